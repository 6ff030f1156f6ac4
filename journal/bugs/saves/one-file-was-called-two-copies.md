---
summary: Linked files never replace true copies, and are not reported as saved
status: fixed
release: 0.5.0
---

# One file was called two copies

- **Found by:** an independent test of 0.4.0, which a model ran.
- **How it showed:** On a disk with a tenth more room than planned, a resumed job went over to hard links, and one flipped bit lost its save. Linked state was also
  reported as saved.
- **Cause:** Each epoch decided anew from the free room, and credited only one of the two copies that were using it.
- **Fix:** A job that has true copies never links. A commit records whether its files are links, and then neither the progress, `jobs list`, `cluster status`, the report
  nor a stop calls it saved. The job still resumes from it. If room has come free, the data term is written anew too.
- **Cost:** If the disk really has filled between launches, saves wait and say why, where they used to halve.
- **Rejected:** Crediting both copies would still have traded a confirmed save for an unconfirmed one when something else took the room. Dropping links would refuse jobs
  that fit today.
- **Tests:** `tests/recon/room/test_small_disk.py`.
