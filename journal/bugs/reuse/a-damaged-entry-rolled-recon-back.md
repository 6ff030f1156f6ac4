---
summary: A damaged entry sent `recon` back to its last save, although it is promised to be a miss
status: fixed
release: 0.3.0
---

# A damaged entry sent `recon` back to its last save, although it is promised to be a miss

**Found by** the independent listing of the promises, made by a model. Repeated damage stopped the job.

**Cause.** Only the total of the planes' results is kept, and it was verified by the step that used
it. By then the step had overwritten the volume and sent its halos.

**Fix.** Before each step a node verifies its total, and one small sum tells all nodes of any damage:
there, in a held input, or in what an owner still owed. All planes are then computed afresh from the
current volume, as in a first iteration. A damaged piece reads as zeros, so that an owner's answer
that is already on its way lacks only an old rounding error.

The fault test of flipped entries is back inside `no_rollback`, with six rounds, and waits for its
trap. Its recorder again compares what hits stand on with the computed results.

**Cost.** One more read of the total (2 or 4 bytes a voxel) and one more small sum in an iteration.
Each fault costs an iteration without hits.

**What is left.** Damage to the total between that check and the step's own is still caught, but
rolls back. Going on with a zero there would have been a wrong gradient, and to take the step back
would need a second copy of the state.

We built the first to measure it: the step goes on with the damaged piece as zeros, and the next
iteration computes every plane. Damage at iteration 10 of 80 did little harm. At 70 it changed a faint
feature of a noisy scan by 54%, and at 78 it moved a mean of 3³ voxels by 9,000 millionths, where
reuse moves one by 30. So the rollback stays. A mirror of the total in memory would avoid it, for
4 more bytes a voxel in every cached job; that was not built.

**Test.** `test_a_damaged_entry_is_computed_again` and `test_cached_jobs.py` in `tests/recon/`.
