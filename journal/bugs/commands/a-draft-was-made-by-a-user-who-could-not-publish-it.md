---
summary: Nodes of another account made a draft that nobody could publish, and --overwrite accepted a folder that could not be moved
status: fixed
release: 0.7.0
---
# A draft was made by a user who could not publish it

**Found by** an independent test, which a model ran.

**How it showed.** With a umask of 002 and a folder of mode 755, a job on a service account's nodes failed after its solve, at every rerun. `--overwrite` on a colleague's Zarr volume also failed only after the solve.

**Cause.** A node tested only whether it could write the draft, and the command could not rename out of the node's folder. Nobody tested the right to move the earlier volume.

**Fix.** `staging.check_rights` asks whether this user could rename a volume to its name. A command asks before the solve. A node that could not leaves the draft and its naming to the command.

**Cost.** None.

**Tests.** `test_a_user_who_could_not_rename_the_volume_is_told_before_the_solve`.
