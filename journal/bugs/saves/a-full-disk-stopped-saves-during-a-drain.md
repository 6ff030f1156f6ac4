---
summary: A save is committed once two disks hold it, and a draining node waits for it
status: fixed
release: 0.5.0
---

# A full disk stopped all saves during a drain

- **Found by:** an independent test of 0.4.0, which a model ran.
- **How it showed:** With one of three disks full, draining another failed every save. The node left after 25 s with status 0, and 200 iterations were repeated. `--copies
  3` on those nodes saved nothing either.
- **Cause:** A commit needed every copy that the disks which are up could hold, full ones included. The drain's patience was a guess at a healthy save's time, which each
  stall of 10 s ate into.
- **Fix:** Two disks, on two hosts if there are several, make a save. The rest is tried at each commit and by the guard, and the job says what is lacking. A draining disk
  stands in where no other can. The node waits at least 10 minutes for the last save, and then for its copies.
- **Cost:** Under `--copies 3` with room on only two disks, a save of two copies replaces one of three.
- **Tests:** Two in `tests/state/test_placement.py`, the fault `drain_beside`, and the drain's patience in `tests/jobs/test_regrouping.py`.
