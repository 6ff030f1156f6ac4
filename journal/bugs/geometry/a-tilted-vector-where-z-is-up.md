---
summary: A tilted rotation `vector` could reverse the angles of a file whose z is up
status: fixed
release: 0.3.0
---

# A tilted rotation `vector` could reverse the angles of a file whose z is up

A lead from a review by a model. In files of the nxtomo package before version 3, (0, −0.4, 0.9) points up, but was read as pointing down.

**Cause.** The sense of rotation came from y wherever y wasn't zero, although the flips already knew such files.

**Fix.** Both ask `hdf5_flips.z_is_up`.

**Limit.** A file without that package's `gravity` axis is read as NeXus prescribes, with y up.

**Test.** `test_a_tilted_rotation_in_a_file_whose_z_is_up`.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.
