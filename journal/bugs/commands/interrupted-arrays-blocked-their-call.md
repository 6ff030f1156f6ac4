---
summary: A job that never read its arrays gives way to the next call with arrays
status: fixed
release: 0.5.0
---

# Interrupted arrays blocked their own call

- **Found by:** an independent test of the Python interface, which a model ran.
- **How it showed:** `reconstruct` on arrays of 1 GiB or more, on a standing cluster, was interrupted before the nodes had read them. The same call was then refused, since "another scan" was still making the volume.
- **Cause:** Until it is read, a large scan is known by its file, and each call copies its arrays to a new one. An unread job without a command gave way only to a scan of the same path.
- **Fix:** All calls' arrays count as one path there. Such a job has no save, so nothing is lost.
- **Test:** `test_nor_do_the_arrays_of_a_call_that_was_interrupted`.
