---
summary: The first copy of a 0.2.0 work folder to run claimed the saves in `NEARHIT_DATA_DIR`, and could delete the original's
status: fixed
release: 0.3.0
---

# The first copy of a 0.2.0 work folder to run claimed the saves in `NEARHIT_DATA_DIR`, and could delete the original's

**Found by** the independent test of the fixes for copied folders, run by a model. After `--restart` in a copy, the original could no longer resume.

**Cause.** 0.2.0 named the folder of local saves after the cluster's secret, which a copy shares. Nothing says where the work folder was, so the original and its copy
hold the very same bytes. The first to run became the owner.

**Fix.** A folder that holds packs but names no owner is nobody's. Every work folder links to those saves from a folder of its own, and names the old one. `jobs cancel` only names it too.

**Rejected.** The marker's change time is later in a copy, but it comes from another machine's clock, and a `chown` moves it.

**Cost.** A job that 0.2.0 began with local saves leaves one save on each machine, until the user deletes it.

**Tests.** `test_a_copy_does_not_claim_the_saves_that_an_earlier_release_left` and `test_a_copy_of_the_work_folder_leaves_the_originals_saves_alone`.
