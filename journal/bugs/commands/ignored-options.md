---
summary: Options that would change the volume were accepted and ignored
status: fixed
release: 0.3.0
---

# Options that would change the volume were accepted and ignored

- **Found by:** an independent review of the code, and the independent test of deletion, both run by a model.
- **How it showed:** A recipe with `--flip`, `--normalised` with `--flat-file-name`, a TIFF scan with `--angles-path`,
  or a backprojection with `--tv-weight` gave the same volume, bit for bit, without a word.
- **Cause:** Each mode read the options that it needed, and nothing looked at the others.
- **Fix:** One table of mode against option, in `recon/job/modes.py`. Options that ask for another volume are refused.
  Those that only tune a solver or a search that doesn't run get a note on the command line, so that one command can
  still be switched between modes. Checking where the scan is opened was rejected, since the nodes must still read a
  stored job that holds such an option.
- **Cost and limits:** A command with such an option now stops until it is left out.
- **Test:** `tests/cli/test_idle_options.py`.

A review by a model found that the fix compared `--tv-weight` as text, and so refused `0.00` with `fbp`. It now compares the number.
