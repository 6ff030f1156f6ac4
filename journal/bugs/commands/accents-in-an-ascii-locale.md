---
summary: An accented path in a parameter file gave a traceback in an ASCII locale
status: fixed
release: 0.6.0
---

# An accented path gave a traceback in an ASCII locale

**Found by** a review by a model, under `LC_ALL=C` with Python's UTF-8 mode off.

**Cause.** A parameter file is UTF-8, but Python encodes paths by the locale. The same held for every path that a node gets from a job, and for printed text such as `µm`.

**Fix.** Where the file system's encoding is ASCII, the command starts itself again in Python's UTF-8 mode, which its children inherit. That mends all paths and text at once.
A program can't be started again, so its paths are tried as they enter (`as_path`), and the error names `PYTHONUTF8=1`. Output that can't hold a character shows an escape.

**Rejected.** UTF-8 mode in every locale: under Latin-1, the names of stored jobs would then mean other files. Encoding each path from a parameter file by hand: the nodes would still fail.

**Tests.** The three about ASCII in `tests/cli/test_surroundings.py`.
