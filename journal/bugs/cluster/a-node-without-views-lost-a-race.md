---
summary: A node without views could have all its spectra before it looked for them, which failed the job
status: fixed
release: 0.7.0
---
# A node without views lost a race

**Found** by an independent test, which a model ran. Eight views on 16 nodes over sockets failed with a `ValueError` in about half of the runs.

**Cause.** The streamed set-up read a trip's array of spectra after the trip had begun. A trip lets go of that array once all rows are there, and a node without views sends none of them itself.

**Fix.** The set-up makes the array and lends it to the trip, whose own is now private. It costs nothing.

**Test.** `test_a_node_without_views_may_get_all_its_spectra_at_once`.
