---
summary: Volumes of one shape but of different places are refused by `compare`
status: fixed
release: 0.5.0
---

# `compare` ignored where volumes lie

**Found by.** A lead from an independent test, which a model ran.

**How it showed.** Two slabs, bands or regions of equal size gave a drift, though their voxels show different parts. `--simulation` looked for faint features in the wrong slices of a slab that was off centre.

**Cause.** Only the shapes were compared.

**Fix.** The labels that place an `--initial` volume are compared too. Where they prove that the places differ, the command stops and names the option.
A band and a slab of the whole frame can't be placed without the scan, so they are compared as before, as are other programs' volumes.
At first another `--binning` was refused too. An independent retest, run by a model, showed that a file may have been binned beforehand.

**Test.** `test_compare_refuses_volumes_that_lie_elsewhere` in `tests/cli/test_file_commands.py`.
