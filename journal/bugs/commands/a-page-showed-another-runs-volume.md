---
summary: `report` showed another run's slices as this run's
status: fixed
release: 0.3.0
---

# `report` showed another run's slices as this run's

**Found by** the independent tests of files and of scans, run by models. After `--overwrite`, the first run's page had the second's pictures.

**Cause.** The page drew whatever lay at the report's path.

**Fix.** The volume's `job` must be the report's, at that path or beside the report. Otherwise the page says that the volume was replaced.

**Cost.** None.

**Test.** `test_a_page_shows_only_its_own_runs_volume` in `tests/test_replacing_outputs.py`.
