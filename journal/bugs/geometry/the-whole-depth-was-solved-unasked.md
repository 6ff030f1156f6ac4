---
summary: By default a tilted sample in full view was solved in the whole depth, and read up to 40% low
status: fixed
release: 0.3.0
---

# By default a tilted sample in full view was solved in the whole depth, and read up to 40% low

**Found by** the independent review of the manual and the journal, run by a model. The manual admitted it, but the run said nothing.

**Cause.** Tilted views miss a cone of frequencies, which holds a flat sample's faces. Given spare slices, the solve spreads the mass into them,
and the misfit is as good. So the default was a guess that decided the density.

**Fix.** Every tilted solve with checks asks for `--slices N` or `all`, as a wide one did. Rows alone could mean a crop or the sample's place, so
they ask too, and `--slices N` may now go with rows that hold N slices. Job ids are unchanged, and a job whose geometry is settled isn't asked.

**Still open.** A wide *untilted* sample's mean density rests on [an estimate of its width](../solver/a-very-wide-untilted-sample-read-too-dense.md). The projections are those of a narrower, denser sample too,
and no option gives the width.

**Cost.** Commands that left out `--slices` stop once. `--slices all` gives them their former volume.

**Test.** `test_and_a_tilted_one_in_full_view` in `tests/recon/volumes/test_geometry.py`. The wide sheet's density there is again held to 5%, with the axis found
where the sheet shows one.
