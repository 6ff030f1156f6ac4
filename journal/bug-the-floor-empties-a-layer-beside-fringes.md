# With the true slices, the floor at zero empties a plain layer beside strong phase fringes

**Found by** the independent review of the journal, run by a model. **It is open.**

**How it shows.** In `benchmarks.layered_scans` 74006, a coated foil, half of the voxels are zero, and the foil's slices have 0 to 4.7 times their density.
With `--allow-negative` they have 1.1 to 1.7 times. The misfits, 0.179 and 0.165, hardly differ.

**Cause.** Fringes make the coating's pores negative. The floor raises them, and the solve takes that mass from other slices, which no view of a wide sample can contradict.

**Considered, not yet tried.** Leaving the floor out for every wide tilted sample would change the ids of stored jobs, and for grains in air the floor is what finds each slice's
level. Better would be to ask for `--allow-negative` when a small solve without the floor has deep negative values.

**Test.** `test_a_plain_layer_beside_strong_phase_fringes_is_not_emptied` in `tests/lamino/test_plate_density.py`, expected to fail.
