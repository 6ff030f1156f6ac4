---
topic: Bugs
summary: Replaced nodes still count against a majority, since leaving them out gave up a save
---

# Retired nodes count against a majority

- **Found by:** an independent test of 0.4.0, which a model ran, from reading the code.
- **How it shows:** Once half of a cluster's nodes have been replaced under new names, a job whose save is out of reach after a stop of all nodes waits without end. `--restart` begins it again.
- **Cause:** The job starts again only if most nodes are back, and the roster forgets none.
- **Failed attempt:** A node that had drained while others stayed was not counted. A second independent test, also run by a model, drained six nodes in turn and started the first two.
  They were a majority, and set aside a save of iteration 744 with no fault at all. That is worse than waiting, so the change is undone, with its exception in the promises.
- **Rejected:** Letting the mark lapse once the nodes that stayed have left too. The count matters only after that.
- **Still open:** Nothing tells a replaced node from a late one. The operator would have to say.
- **Tests:** `test_after_drains_in_turn_a_job_waits_only_for_nodes_that_will_return`, whose second case is expected to fail.
