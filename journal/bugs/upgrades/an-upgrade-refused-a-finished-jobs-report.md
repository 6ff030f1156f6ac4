---
summary: The command of a job that an earlier release finished alone gets its report
status: fixed
release: 0.5.0
---

# An upgrade refused a finished job's report

- **Found by:** reading the code, and then a run of 0.4.0.
- **How it showed:** A job finished on a standing cluster without its command. After the upgrade, that command said that the volume "already exists".
- **Cause:** The command added the label `flat_dates`, which 0.4.0 lacked, and then found the volume to be labelled otherwise than it wanted.
- **Fix:** A finished job without that label is not given it. Runs of 0.3.0 and 0.4.0 now report, and 0.4.0's with `--out-on-nodes` too.
- **Test:** `test_a_finished_volume_whose_flats_were_never_dated_is_still_asked_for`.
