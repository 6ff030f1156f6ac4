---
summary: A job that was lengthened after it had named its volume reported the old volume as the new
status: fixed
release: 0.6.0
---
# A named volume passed for another length

**Found** by a model's independent test. A job named its volume of 80 iterations while etcd was away, and then lost its nodes. `jobs set --iterations 120` was accepted. The job solved on, and reported 120 iterations with status 0, but the file was the old one.

**Cause.** An epoch writes nothing if its run has published the volume, and that test ignored the length.

**Fix.** It now stops with both lengths and keeps its state. Once the user has moved the old volume away, it writes the new one.

**Test.** `test_a_published_volume_never_passes_for_one_of_another_length`.
