---
summary: Weights and rows were put before a name's last dot, even if no format followed it.
status: fixed
release: 0.5.0
---

# A sweep split a dotted name

**Found by.** Two independent tests, of the command line and of the operator's tools, which models ran.

**How it showed.** A sweep of `cell_3.2V` wrote `cell_3_tv0.5.2V`. A part of `v_tv0.5` was named `v_tv0_y00000.5`.

**Cause.** Both used the path's stem.

**Fix.** One function, `tagged`, adds to the bare name. A stored sweep with split names is still found, and gets the whole ones.

**Test.** `tests/recon/command/test_same_request.py::test_a_sweep_keeps_a_dotted_name_whole_and_finds_a_job_that_split_it`.
