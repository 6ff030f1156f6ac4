---
summary: A roll that the nodes found could raise the least `--memory` that `plan` gave
status: fixed
release: 0.3.0
---

# A roll that the nodes found could raise the least `--memory` that `plan` gave

- **Found by:** an independent retest, run by a model.
- **How it showed:** A small job was given `plan`'s least `--memory`, examined its scan, and stopped for want of about 150 MiB.
- **Cause:** Filling a roll's corners takes a small solve, and `plan` knew of no roll.
- **Fix:** As for the axis, `plan`'s least allows for any roll unless `--rotation-axis-roll` is given, which `plan` now takes and counts. A refusal by `recon` names both figures.
- **Not done:** Refusing at the start every job that a roll could overfill, since most have none and fit. Filling only where there is room, since the volume would depend on `--memory`.
- **Cost:** Without that option, `plan`'s least is about 320 MiB for most small scans. Large scans need more than that anyway.
- **Test:** `test_the_least_memory_suffices_for_a_roll_that_is_found`.
