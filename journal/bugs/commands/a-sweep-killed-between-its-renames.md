---
summary: A resumed sweep neither starts from its own result nor keeps an old pixel size
status: fixed
release: 0.5.0
---
# A sweep that was killed between its renames

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** A sweep whose `--initial` was one of its outputs started its other weights from the new volume (3 to 12% off). With a corrected `--pixel-size`, the volume that had its name kept the old one.

**Cause.** A resuming command stored whatever `--initial` now held. A volume counted as written if its run was the job's.

**Fix.** A warm start has a save before it names any volume, whatever `--save-every` says. The job keeps the start that it began with, and stops if it needs that and it has gone. A volume counts as written only with the wanted pixel size.

**A first try** kept the stored start, but the command still served the new file under the old one's name.

**Tests.** `test_a_warm_start_saves_before_it_writes_any_volume`, `test_a_job_never_takes_its_own_result_for_its_start`, and `test_later_commands.py`.
