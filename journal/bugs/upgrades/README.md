# Bugs of upgrades

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [a-batch-skipped-an-approximated-region](a-batch-skipped-an-approximated-region.md) | A region that 0.4.0 had approximated passed for the exact one. | 0.5.0 | fixed |
| [a-copy-claims-an-earlier-releases-local-saves](a-copy-claims-an-earlier-releases-local-saves.md) | The first copy of a 0.2.0 work folder to run claimed the saves in `NEARHIT_DATA_DIR`, and could delete the original's | 0.3.0 | fixed |
| [a-harmless-blur-stopped-an-upgrade](a-harmless-blur-stopped-an-upgrade.md) | An earlier release's job with a detector blur stops only if the ends that its blur joined differ | 0.5.0 | fixed |
| [a-node-of-another-release-hung-the-job](a-node-of-another-release-hung-the-job.md) | One node of an earlier release took a job alone, and never delivered the volume | 0.3.0 | fixed |
| [a-restore-past-an-upgrade-misled-the-command](a-restore-past-an-upgrade-misled-the-command.md) | A command on a standing cluster ends at once, and truly, if a restored record waits for it | 0.5.0 | fixed |
| [a-resume-kept-the-mends-of-older-exposures](a-resume-kept-the-mends-of-older-exposures.md) | A large scan's job kept its mends after its linked exposure times had been corrected | 0.3.0 | fixed |
| [a-resume-kept-the-wrong-darks](a-resume-kept-the-wrong-darks.md) | A job resumed after its darks' exposure times had been corrected | 0.3.0 | fixed |
| [a-resumed-job-kept-an-earlier-caches-errors](a-resumed-job-kept-an-earlier-caches-errors.md) | A resumed 0.2.0 job kept the errors that its cache had made beside a dense bead | 0.3.0 | fixed |
| [a-resumed-job-kept-an-earlier-releases-data-term](a-resumed-job-kept-an-earlier-releases-data-term.md) | A resumed 0.2.0 job kept a data term that this release would make differently | 0.3.0 | replaced |
| [a-resumed-job-skipped-the-new-checks](a-resumed-job-skipped-the-new-checks.md) | A job that 0.2.0 had examined skipped every check that came later | 0.3.0 | Replaced: The stop, by [knowing-a-job-by-its-request](../../decisions/saving/knowing-a-job-by-its-request.md) |
| [a-resumed-warm-start-kept-misplaced-densities](a-resumed-warm-start-kept-misplaced-densities.md) | A job that 0.4.0 began from a misplaced initial volume stops for review | 0.5.0 | fixed |
| [an-earlier-releases-wrong-work-was-delivered](an-earlier-releases-wrong-work-was-delivered.md) | An earlier release's job kept those of its faults that only its frames show | 0.5.0 | fixed |
| [an-upgrade-refused-a-finished-jobs-report](an-upgrade-refused-a-finished-jobs-report.md) | The command of a job that an earlier release finished alone gets its report | 0.5.0 | fixed |
| [an-upgraded-job-needs-its-registry](an-upgraded-job-needs-its-registry.md) | A job that an earlier release began started again if its registry was lost | 0.3.0 | fixed |
| [earlier-releases-jobs-were-misjudged](earlier-releases-jobs-were-misjudged.md) | The command resumed two kinds of spoilt job, and gave up two others for a false reason | 0.3.0 | Replaced: Starting afresh for other corrections, by [knowing-a-job-by-its-request](../../decisions/saving/knowing-a-job-by-its-request.md) |
| [misread-job-of-first-release-resumes](misread-job-of-first-release-resumes.md) | A job that 0.1.0 began on a misread scan was resumed | 0.3.0 | fixed |
| [nodes-finished-an-earlier-releases-spoilt-job](nodes-finished-an-earlier-releases-spoilt-job.md) | After an upgrade, the nodes finished an earlier release's spoilt job by themselves | 0.3.0 | fixed |
| [old-jobs-at-their-least-memory-were-refused](old-jobs-at-their-least-memory-were-refused.md) | An earlier release's job at its least `--memory` did not resume under its own command | 0.4.0 | open |
| [some-faults-of-0-4-0-passed-the-upgrade](some-faults-of-0-4-0-passed-the-upgrade.md) | `recon` and `jobs collect` share one review of an earlier release's job, with two more known faults | 0.5.0 | replaced |
| [steering-another-releases-nodes](steering-another-releases-nodes.md) | Steering a job on another release's nodes announced a length that it never made | 0.7.0 | fixed |
| [up-stopped-an-earlier-releases-running-jobs](up-stopped-an-earlier-releases-running-jobs.md) | `cluster up` stopped the jobs of a 0.2.0 cluster that was still running | 0.3.0 | fixed |
