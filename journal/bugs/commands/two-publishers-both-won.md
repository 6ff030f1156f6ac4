---
summary: Two jobs with one output could both succeed, and one volume was lost
status: fixed
release: 0.7.0
---
# Two publishers both won

**Found by** an independent test, which a model ran.

**How it showed.** With one job's rename delayed by 12 s, two jobs on their own clusters both exited with 0. The late rename replaced the other's volume.

**Cause.** A publisher looked at the name, and then renamed to it.

**Fix.** Publishers [withdraw each other's claims](../../decisions/job/publishing.md) before they look. A free name is also taken with `RENAME_NOREPLACE` or a hard link, which holds against other programs.

**Cost.** One more rename and a listing of the output's folder for each volume.

**Tests.** `test_a_publisher_whose_rename_is_late_loses_to_another`, with and without those calls.
