---
summary: A command for other frames of a large scan resumed, joined or changed the first choice's job
status: fixed
release: 0.3.0
---

# A command for other frames of a large scan resumed, joined or changed the first choice's job

- **Found by:** the independent tests of saves, jobs, files and scans, each run by a model.
- **How it showed:** From 1 GiB on, other projections, rows or datasets of one file gave exit status 0 and the first
  choice's volume, 79 to 135% off. A waiting job could be given the second command's frames.
- **Cause:** A large scan's id held its references, angles and the files' stamp, but not what was selected, and an equal
  stamp was taken as proof. Each command then overwrote the stored specification.
- **Fix:** `same_request.py` alone decides whether a stored job is the one asked for. The id now holds every reading
  option that was given, and a digest of the survey's frames. A resumed run keeps its problem, survey and request. A job
  of an earlier release is taken only if the digest of what its nodes read matches, since its stored selection may have
  been overwritten.
- **Tried or rejected:** Putting the selection into `Scan.outline` would have orphaned every stored large job.
- **Cost:** All new jobs have other ids than before. The first resume of an earlier release's large job reads the scan
  once.
- **Tests:** `tests/recon/command/test_same_request.py` tries every option on both paths, and fails on any field that is not
  classified.
