---
summary: Another program's volume had to be as wide as the detector, though the output is wider.
status: fixed
release: 0.5.0
---

# An offset scan's foreign start was refused

**Found by.** An independent test of the command line and the Python interface, which a model ran.

**How it showed.** A TIFF of the output's shape, 24×150×150, was refused for not being 24×96×96.

**Cause.** The expected width ignored the axis.

**Fix.** The offset scan's width is accepted too. That needs `--rotation-axis`, since the start is read before the axis is found. The error says so.

**Test.** `tests/recon/volumes/test_initial.py::test_another_programs_volume_may_be_as_wide_as_an_offset_scans`.
