---
summary: An earlier release's job with a detector blur stops only if the ends that its blur joined differ
status: fixed
release: 0.5.0
---

# A harmless blur stopped an upgrade

- **Found by:** a model, in resuming real jobs of 0.4.0.
- **How it showed:** Every unfinished job with `--detector-blur` and little or no tilt was refused, though some were within 0.1% of today's volume.
- **Cause:** [That blur joined the slab's ends](../solver/detector-blur-joined-the-frames-ends.md), and the review went by the options alone. Joining air to air does no harm.
- **Fix:** The slab's rows of 16 views are blurred in both ways, and the job goes on if they differ by under 0.25%. Undoing the blur enlarges that up to five times. Under a tilt, both ends must lie in air.
  Of nine real jobs, the five within 0.3% of a new job's volume resume, and the four that are 2 to 8% off stop. Eleven jobs with other options all resumed.
- **A thin pin** at one end hardly counts in that sum. An independent test by a model resumed such a job, whose pin was 31 to 59% off in the end slices. So no row of the mean view may change by over 0.5% of a usual one either.
  Of twelve real jobs, the same five resume.
- **Limit:** Noise differs between the ends too. At 300 photons a pixel it moves the volume by 0.8 to 0.9%, and the job stops. Without its scan, `jobs collect` still doubts any such job.
- **Test:** `tests/recon/test_earlier_solves.py`.

**Open.** An independent retest, run by a model, resumed 0.4.0's job of the measured tooth with `--detector-blur 1`. Its two rows pass both limits, and it ended 2.5% from a new job's volume.
No cure was tried. `test_a_blur_joined_the_measured_tooths_rows` is an expected failure.

**Since 0.6.0.** No frames are compared. Under [the table of faults](../../decisions/job/converting-stored-jobs.md), every such job is doubted, the tooth's and the harmless ones too.
