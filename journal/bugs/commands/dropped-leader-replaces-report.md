---
summary: A dropped leader replaced a finished job's report with parts that don't exist
status: fixed
release: 0.3.0
---

# A dropped leader replaced a finished job's report with parts that don't exist

- **Found by:** the independent test of jobs, run by a model.
- **How it showed:** The command listed four parts, none of which existed.
- **Cause:** All epochs posted to one key, before the fenced change of status.
- **Fix:** A report's key has its run and epoch, and commands read the one that the record names. A report that is told
  to the command carries its epoch too. Listed parts are checked on the nodes before they are collected.
- **Cost:** None.
- **Tests:** `test_a_dropped_leader_cannot_replace_the_report`, and `test_parts_that_have_gone_are_not_collected`.
