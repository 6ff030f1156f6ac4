---
summary: A warm start from a crop of the whole depth was judged by the written slices, not the solved ones.
status: fixed
release: 0.5.0
---

# A cropped start made a sample too dense

**Found by.** An independent test of the command line and the Python interface, which a model ran.

**How it showed.** With `--slices all` and chosen rows, 15 iterations from the job's own volume left a chip 31% too dense, without a notice.

**Cause.** The guard against a start that lacks slices compared it with the written slab. `--slices all` solves the whole depth.

**Fix.** It compares with the solved slices. Such a start gives only its detail, with the usual notice.

**Test.** `tests/recon/volumes/test_initial.py::test_a_crop_of_the_whole_depth_gives_only_its_detail`.

**A light substrate.** Another such test cropped a plate round its dense layer, and ended 17% too dense without a notice. The ends had 45% of the densest slice's mean, and under 70% counted as air.
That limit suits a solved slab, whose ends read 15 to 70% when it is right. Where the labels show that solved slices were dropped, the limit is now 10%. The next test in that file shows it.
