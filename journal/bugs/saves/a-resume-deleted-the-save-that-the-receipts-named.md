---
summary: A disk deletes a save only once it holds the next one's receipt, and keeps room for that
status: fixed
release: 0.4.0
---
# A resume deleted the save that the only receipts named

- **Found by:** a model's study of the open bugs.
- **How it showed:** All nodes were killed between the commit of save 30 and its receipts. The job was resumed, killed before its next save, and resumed
  without its registry. It asked for `--restart`.
- **Cause:** The resume deleted save 20 but wrote no receipt, so the disks still named save 20. A disk too full for a receipt did the same. And a resume's receipt
  was named after the new epoch and iteration 0, so it kept out the receipt of a real save of iteration 0.
- **Fix:** `PackStore.collect` takes the receipt, and deletes no whole pack until that is synced. A receipt is named after its save. The hand-off folder follows the same rule.
- **A full disk** would then never delete again, which is the one thing that frees it. So a disk takes a pack only if it also holds 64 KiB of room, and the receipt is written over that
  room. Deleting the room first was rejected: whatever filled the disk would take it. A file system that copies on write may still refuse; it then keeps both saves.
- **Writing the receipt in the new epoch was not enough.** The command shows the record's save before any worker runs. So `Recall.catch_up`, which the command and every election call,
  now also brings the disks up to the record. It does so only for a whole save: a restored registry's receipt would hide the manifests of releases that wrote none.
- **What remains:** if the registry is lost before anything has resumed, the job goes on from the save before, which is whole. No run had shown the later one.
- **Tests:** four in `tests/state/test_restored_records.py`, and the extra resume in `test_nodes_find_the_last_save_without_a_command`.

## A backup from just before the commit

If all nodes stopped before a commit's receipts, a backup that named the save before cost the later one. A crash just before the commit leaves the same disks and record, so both must be treated alike.
An election in which no node of the last team has survived now finishes that commit, if every pack is on two disks that answer. So after a power loss a job may resume from one save later than was listed.
A command doesn't do it, since it would take a running team's save in flight. Tests: `test_a_backup_from_just_before_the_last_commit_does_not_cost_it`, and one in `tests/state/test_restored_records.py`.
At first the new receipt went out before that commit, and a second power loss in between broke the campaign's rule on epochs (seed 44). The folders are now synced with the old receipt.
