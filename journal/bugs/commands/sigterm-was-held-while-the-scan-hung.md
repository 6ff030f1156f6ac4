---
summary: `recon` ignored SIGTERM if the scan's mount hung as it started
status: fixed
release: 0.3.0
---

# `recon` ignored SIGTERM if the scan's mount hung as it started

The independent test of the hand-off's fixes, run by a model, found it with a FUSE mount that never answers. To hand a save off, the command had begun to put signals off from its first line. But a Python handler can't run while the thread hangs in a system call, and reading the arguments looks at the scan before anything watches for stalls.

Signals have their default effect again while the arguments are read. One that comes in those milliseconds ends the command without a hand-off, as in 0.2.0. One that came during the imports is kept, but a hang after it needs a second.

Test: `test_sigterm_ends_a_command_whose_scan_hangs_at_its_start`.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.
