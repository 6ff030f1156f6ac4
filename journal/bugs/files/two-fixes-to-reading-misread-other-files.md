---
summary: Two of the fixes to reading misread files that 0.2.0 had read rightly
status: fixed
release: 0.3.0
---

# Two of the fixes to reading misread files that 0.2.0 had read rightly

**Found by** the independent test of those fixes, run by a model. Both gave a wrong volume with exit status 0.

**Times from two fields.** Projections were now timed by a linked detector's `count_time`, and their flats still by Data Exchange's `exposure_time`. A time as read back
against one as set gave 1.21 times the density, and unstated milliseconds 50 times. Data Exchange's fields now give only the flats' ratio to the projections.

**A counter after a dot.** `scan7.951` to `scan7.1071`, with one file removed, was sorted as decimal fractions, and the volume was 77% off. Names now keep their order if
only one run of digits varies, and it rises in even steps.

**Cost.** None.

**Tests.** `test_flats_share_the_projections_time_however_that_is_stated` in `tests/scans/test_found_declarations.py`, and
`test_a_counter_after_a_digit_and_a_dot_is_no_fraction` in `tests/scans/test_tiff_names.py`.
