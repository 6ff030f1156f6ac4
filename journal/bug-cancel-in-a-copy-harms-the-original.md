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
