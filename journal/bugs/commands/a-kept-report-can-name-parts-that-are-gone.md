---
summary: A command could succeed and name `--out-on-nodes` parts that the user had moved away
status: fixed
release: 0.3.0
---

# A command could succeed and name `--out-on-nodes` parts that the user had moved away

- **Found by:** an independent retest, run by a model, of finishing while the registry is down.
- **How it showed:** A job finished while etcd was down, its parts were moved away, and the cluster restarted. The same command, if it came before the job's end was recorded, exited 0 and
  named them. That was 2 runs of 3. Nothing was lost.
- **Cause:** A later team records the kept report without looking for its files, and a command that joined a running job trusted the report.
- **Fix:** Such a command asks the nodes for the parts, as one that comes after the end already did. If one is gone it says so, and the next command makes the volume anew.
  Parts whose names begin with a dot are now listed too.
- **Not done:** Having the team solve again. That would replace the parts that were not moved, so the test that asked it of the team now asks it of the command.
- **Cost:** One more question to each node, at the end of an `--out-on-nodes` job that was joined or resumed.
- **Test:** `test_a_kept_report_whose_parts_have_been_moved_away_does_not_count`.
