---
summary: No majority is counted, and a command whose save's holders stay away ends and names them
status: fixed
release: 0.5.0
---

# Retired nodes count against a majority

- **Found by:** an independent test of 0.4.0, which a model ran, from reading the code.
- **How it shows:** Once half of a cluster's nodes have been replaced under new names, a job whose save is out of reach after a stop of all nodes waits without end. `--restart` begins it again.
- **Cause:** The job starts again only if most nodes are back, and the roster forgets none.
- **Failed attempt:** A node that had drained while others stayed was not counted. A second independent test, also run by a model, drained six nodes in turn and started the first two.
  They were a majority, and set aside a save of iteration 744 with no fault at all. That is worse than waiting, so the change is undone, with its exception in the promises.
- **Rejected:** Letting the mark lapse once the nodes that stayed have left too. The count matters only after that.
- **Fix:** No majority is counted, since [a job never starts again by itself](a-job-gave-up-a-save-that-was-out-of-reach.md). Nothing tells a replaced node from a late one, so the operator says which. The notice names the holders and `--restart`. After 10 minutes the command ends with that error, so no script or batch hangs. The job waits on, and resumes as soon as a node of any name brings one of the data folders.
- **Test:** `test_a_command_names_replaced_holders_and_only_restart_gives_up_their_save`.
