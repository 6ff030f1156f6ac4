---
summary: A job's saves took a third more disk than `plan` said, and `--memory` leaves some things out
status: fixed
release: 0.3.0
---

# A job's saves took a third more disk than `plan` said, and `--memory` leaves some things out

**Found by** the independent review of the manual, run by a model. `benchmarks/state/planning.py --size 256` measured 103 MiB against 74.

**Cause.** When the first save held the data term and a state, as with `--save-every`, both went into one pack. The data term kept that pack to the end,
so there were three states on disk and not two. Widening was the first suspect; listing the files at the peak settled it.

**Fix.** The data term has packs of its own.

**Still open.** Filling a detector's gaps takes 90 to 150 MB and the spectra, and the margin up to 90 MB under a tilt of 1°, which the plan doesn't count.
A job is also given the room of its node's cache, so the two together can pass `--memory`. Taking `--cache-memory` from every job would refuse `plan`'s least
memory on a standing cluster; the cache should give way instead. Neither has been attempted.

**Cost.** One more pack for each node in such a first save.

**Tests.** `tests/recon/room/test_planned_room.py`.
