---
summary: A resume starts a node for each copy, and a collect keeps --memory
status: fixed
release: 0.5.0
---
# A private cluster forgot its job's settings

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** A job with `--copies 3` was resumed on two nodes. `jobs collect` ran a job without its `--memory`, and has no such option.

**Cause.** The nodes were started from the new command's options alone.

**Fix.** The default number of nodes follows the unfinished jobs' copies. A collect starts the nodes that the folder last had, if they had one machine and a limit. It stays on the CPU, so that any machine can collect.

**Tests.** `test_later_commands.py` and `test_collecting.py`.
