---
summary: Failed saves and surplus copies go without a commit, and the plan has room for a lost node
status: fixed
release: 0.7.0
---

# Only a commit freed room, and leftovers left none for a commit

- **Found by:** two independent tests, which models ran.
- **How it showed:** After a spell with one full disk, a crash in the first save, one reboot or one drain, a job never saved again. On one machine, a lost node left no room for the volume or the registry.
- **Causes:** Only a commit deleted packs, except those of earlier epochs once a save had been loaded. The plan had no room for any change of team. Copies that shared one file were restored as true copies. Packs could take a disk's last byte.
- **Fix:** See [freeing room without a commit](../../decisions/saving/freeing-room-without-a-commit.md).
- **Cost:** A larger plan between machines, given there. A failed save ends with one more listing and order to the disks.
- **Tests:** `tests/state/test_leftovers.py`, `tests/state/test_planned_disks.py`, and the campaign's seeds from `ROOM_FROM` on.
