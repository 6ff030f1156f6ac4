---
summary: The relay's threads could outlive the command, and HDF5 then crashed at exit
status: fixed
release: 0.4.0
---
# Late threads crashed the exit

**Found** by a review that made the relay's threads end 2 s late. With a virtual dataset, `recon` wrote its volume and ended with SIGSEGV in 3 of 3 runs.

**Cause.** `Server.close` woke its handlers but did not wait for them, nor they for their `beat` threads. A daemon thread that is left at exit
keeps the scan's HDF5 objects, and HDF5's exit handler crashes on those.

**Fix.** A handler joins its beat, and `close` joins the handlers. It gives up after 10 s, since one may be waiting for a stalled disk.

**Test.** `tests/cli/test_clean_exit.py` delays those threads in the same way.
