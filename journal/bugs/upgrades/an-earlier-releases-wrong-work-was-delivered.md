---
summary: An earlier release's job kept those of its faults that only its frames show
status: fixed
release: 0.5.0
---
# An earlier release's wrong work was delivered

**Found by** independent tests of upgrades, which models ran.

**How it showed.** A job of 0.1.0 that ignored the flats' exposure was resumed, and ended 58% off. `recon --overwrite` reported a volume of 0.3.0, 61% off, as just written.

**Cause.** A stored job kept its corrections, with at most a note. A finished job that no command had collected was reported whatever its release.

**Fix.** The first command of a new release screens the scan again, also a large one, and `recon/command/earlier_work.py` compares the two readings: which projections are used, and 32 views as the solver gets them. Over 1%, or if a new job would be refused, it stops and keeps the save. `--restart` solves afresh, and `--no-checks` then goes on. `--overwrite` solves an earlier release's finished volume again, in a batch too; volumes now name their release. Format 4 of the specification makes the jobs of 0.4.0 wait for that command.

**Calibration.** A limit of 0.5% stopped an archived job of 0.2.0 whose volume is only 0.24% from today's. The archived wide plate of 0.3.0 now stops: its frames differ by 4.4%, and its volume by 3.5% (8.7% over the sample).

**Cost.** One more screening of a large scan, once for each upgrade.

**Tests.** `test_migration.py` and `test_released_0_4_0.py`. The former ran under a screening that refused everything, to show that old jobs need none; that is now the case that must stop.

**After a second independent test.** Comparing frames missed a grid that was too narrow, an axis that 0.1.0 assumed (66% off), and faults that come after the frames, which are now listed by name. A job of 0.1.0 now has its geometry examined, and is doubted if that fails. `jobs collect` skipped the review; it now reviews if the scan is there, and doubts rather than refuses. A batch with checks skipped what only `--no-checks` had let through, so such a volume is labelled.

**What the nodes fit** was still not compared, so a job kept a sagging beam (48% off), or the vertical jitter that `--align` had left in a pillar. Stopping all such jobs would stop mostly sound ones. So `earlier_fits.py` makes both fits in the command, on the job's own views. It stops if today's beam differs from the job's by 2% of the mean attenuation, or today's shifts from the job's by 0.4 pixels. Aligning the aligned views again refused sound half turns, as a retest by a model found. That costs one coarse solve, and for `--align` one more alignment. A band with Paganin's filter is now compared as its release filtered it, and no longer refused unseen. `test_earlier_solves.py` has these.

**In 0.6.0** the scan was not read again, and [the table of faults](../../decisions/job/converting-stored-jobs.md) replaced these comparisons. So a fault that only the frames show passed again, with a note.

**Since 0.7.0** the table has one comparison beside it, in `recon/upgrade/rescreening.py`. The conversion screens the scan, and the volume is doubtful if that stops, if the job uses a projection that is now left out, or if the frames differ by over 1%. `jobs collect` does the same if the scan is still there. A sound job gets no note.
It compares every view, and not 32: six spoilt views of 160 would escape a quarter of such samples. Equal corrections cost no reading at all.

We weighed comparing the pixels that the job stored for its misfit, which show what the old code really read. They cover only 13 views, and include filled gaps and fitted beams, which a screening can't repeat. So the rule is that stored corrections go on preparing the frames that they did, and each new mend hangs on a new field.

The conversion also measures a cached job's shades anew. At first every cached job of 0.6.0 did its iterations again, which would have cost each user with a running job their work. Now it keeps them if today's rule would allow it every form of the cache, since the form that it had is not stored.

The tests are `test_a_job_is_doubted_for_what_only_its_frames_show`, and those on the archives of each release.
