---
summary: Found shifts never take the place of the run's own --shifts-file
status: fixed
release: 0.5.0
---

# `--align` replaced the list that it was given

**Found by.** An independent test of scans, which a model ran.

**How it showed.** `--align --shifts-file out.shifts.txt --out out.h5` wrote over that list. With `--end-proj`, the other views' shifts were lost, and the same command no longer meant the same job.

**Cause.** A list gave way to a new one as soon as its volume had gone. Nothing asked whether it was an input.

**Fix.** The given file, by any link, is no place for the new list, which takes its volume's whole name.

**Test.** `test_the_list_that_a_run_was_given_stays`.
