---
summary: A finished `--out-on-nodes` volume was deleted by a rerun, or by restoring the registry
status: fixed
release: 0.3.0
---

# A finished `--out-on-nodes` volume was deleted by a rerun, or by restoring the registry

- **Found by:** the independent tests of saves and of the operator's tools, each run by a model.
- **How it showed:** A rerun without `--overwrite` that failed left one part of three. After etcd was restored, the
  agents deleted every part.
- **Cause:** Parts always overwrote, took their names one node at a time, and were deleted whenever the record said that
  their epoch had ended. Nothing on the node said that they were finished.
- **Fix:** Nodes write drafts, meet at a barrier, note the parts as whole, and only then name them. The job is done
  after that. Whole parts go only when a finished record names their run: as its own earlier epoch, or as one that
  `--overwrite` replaces. The command asks the nodes for existing parts, and refuses without `--overwrite`.
- **Tried or rejected:** Marking parts when an agent sees the job done would miss nodes that are down. A folder for each
  run would have changed the documented paths.
- **Cost:** One barrier, and room for both volumes while one is replaced. Cancelling an `--overwrite` run in the instant
  in which the nodes rename can leave parts of both runs.
- **Tests:** `test_finished_parts_are_replaced_only_on_request_and_by_whole_ones`, and
  `test_finished_parts_outlast_a_restored_record`.
