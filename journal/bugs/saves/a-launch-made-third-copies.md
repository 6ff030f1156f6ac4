---
summary: A launch's first ranks copied the saves of those that had yet to join
status: fixed
release: 0.3.0
---

# Each resume under a launcher left more copies of the save

- **Found by:** an independent retest, run by a model.
- **How it showed:** After a few resumes with five ranks, packs had three to five copies. On a disk that had just held the job, saving then stopped.
- **Cause:** Ranks join one by one. The first ones took the others' copies of the idle job for lost, and made new ones, which nothing deletes before the job ends.
- **Fix:** A private cluster's nodes leave idle jobs alone for their first 30 s, which is how long ranks wait for one another. The job that is resumed has its copies restored by its leader.
- **Cost:** Another unfinished job in the same work folder gets a lost copy back up to 30 s later. A rank that is later than that can still cause a third copy.
- **Test:** `test_the_first_nodes_of_a_launch_make_no_copies_for_the_late_ones`.
