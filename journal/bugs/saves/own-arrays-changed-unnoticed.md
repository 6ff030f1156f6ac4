---
summary: A look at an offloaded array hid its damage, and an earlier view changed an array that is saved once
status: fixed
release: 0.7.0
---

# A look at an offloaded array hid its damage, and an earlier view changed an array that is saved once

**Found by** two independent tests, which a model ran. After `x.mean()`, a flipped bit of the scratch file went into a confirmed save. And a flat view of a `save="once"` array changed it after its only save, so a resumed solve ended at 1.01 in place of 2.

**Causes.** The pager took every page that the process had touched for changed, and so noted its damage as sound. And NumPy's read-only flag belongs to one array object.

**Fix.** A user's pager is strict: it verifies every piece that has ever been written, touched or not. `finish` and the block's end read all offloaded arrays through, since results may have been taken outside `bands`. Each save checksums the arrays that are saved once.

| Rejected | Why |
|---|---|
| Tell a read from a write by soft-dirty bits | They need a kernel option, and clearing them affects the whole process |
| Map idle pages privately, so that writes show | Those pages can't be written out, so one `x[:] = 0` would exhaust the memory |
| `mprotect` | A write would kill the process |

A piece that was never written may still be filled outside `bands`. It comes from no disk, since the file's room is only allocated.

**Cost.** One read of the offloaded arrays at the end, and one of the `"once"` arrays at each save. A second change outside `bands`, which the manual forbids, now always raises.

**Test.** `tests/jobs/test_own_state_faults.py`.
