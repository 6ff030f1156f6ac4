---
summary: `jobs cancel` in a copy of a work folder deleted the original's draft and saves
status: fixed
release: 0.3.0
---

# `jobs cancel` in a copy of a work folder deleted the original's draft and saves

- **Found by:** the independent test of the operator's tools, run by a model.
- **How it showed:** The original solved to the end and failed, or could not resume from its local disks.
- **Cause:** The copy's records name the original's paths and disks.
- **Fix:** A job stores its cluster's folder. If that is another folder that still needs the run, cancelling deletes
  only what lies in this one, and forgets the record.
- **Tried or rejected:** The first version of deleting a down node's saves made this worse, since the copy's roster
  names the original's data folders.
- **Cost:** None.
- **Tests:** `test_cancelling_in_a_copy_leaves_the_original_whole`.

**A second way**, found by an independent test, run by a model. Once the job had gone on in the copy with fewer nodes, the copy was its home, but still listed the
original's other nodes. `cancel` deleted their saves. It now passes over nodes that served another folder that still exists, and only names folders in
`NEARHIT_DATA_DIR` that are another copy's. The tests are `test_so_it_does_after_the_copy_has_run_on_fewer_nodes` and `test_cancel_in_a_copy_only_names_the_local_saves_of_an_original_that_has_moved`.

**The first fix undid `--restart`**, as the same test found. A copy only forgot the job, so the next run began at epoch 0, and the old run's receipts, on disks
outside the folder, passed for those of a later run. The next command went back to it. Now a copy for which nodes are running records the end as any cluster does,
and only spares the draft. The test is `test_a_restart_in_a_copy_is_recorded_and_leaves_the_original_whole`.
