---
summary: A corrected `--pixel-size` was ignored for a finished `--out-on-nodes` job
status: fixed
release: 0.3.0
---

# A corrected `--pixel-size` was ignored for a finished `--out-on-nodes` job

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The job finished without its command. The command was run again with another `--pixel-size` and `--overwrite`, said "wrote", and the parts kept the old size.

**Cause.** The labels were compared only for volumes that are written whole.

**Fix.** They are compared for all volumes.

**Cost.** Such a command solves again, as it does without `--out-on-nodes`.

**Test.** `test_the_latest_command_says_how_the_parts_are_labelled`.
