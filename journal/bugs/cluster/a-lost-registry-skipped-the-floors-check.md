---
summary: After a lost registry the floor's check was skipped, and with etcd down its refusal never came
status: fixed
release: 0.3.0
---

# After a lost registry the floor's check was skipped, and with etcd down its refusal never came

- **Found by:** a review by a model.
- **How it showed:** A job whose volume the floor's check refuses was resumed after its registry had been lost. It wrote the spoilt volume and exited 0.
  With etcd down at the job's end, the command waited 120 s and then blamed the registry.
- **Cause:** The measured pixels that the check needs were kept only in the registry, and without them it passed. The refusal travelled only through the job's record.
- **Fix:** Such a job's manifests carry those pixels, so any save that can be loaded can be checked. A job that reads its scan again replaces the pixels that an earlier release kept.
  All nodes learn of a refusal, and the leader tells the commands itself until it can record it, as it does with a report.
- **Not done:** Putting the pixels in the receipts. Every disk gets one at every commit, and a full disk goes without.
- **Cost:** 140 KB in each manifest of a wide, tilted scan with checks. Manifests have a new optional field.
- **Tests:** `test_so_is_one_whose_job_has_lost_its_registry` and `test_the_refusal_reaches_the_command_while_etcd_is_down` in `tests/recon/volumes/test_wide_densities.py`.
