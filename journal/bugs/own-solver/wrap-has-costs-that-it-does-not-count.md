---
summary: A large array as a further argument, or a result of compiled code, slows `wrap` even after it has stepped aside
status: fixed
release: 0.3.0
replaced: The large argument, by [a-call-with-cold-caches](../../decisions/own-solver/a-call-with-cold-caches.md)
---

# A large array as a further argument, or a result of compiled code, slows `wrap` even after it has stepped aside (open)

**Found by** independent testing of the clients, by a model. With a matrix of 24 MB as an argument a solve took 1.8 times as long, and 5.3 times with its transpose. Numba's results
of 4 MB took 1.5 to 2.6 times as long. `stats()` shows almost none of that. The results are right.

**Cause.** Further arguments are hashed to name the location, before the cost rule is asked. A result whose memory NumPy doesn't own is copied, since the function may write to it again.

**Partly fixed.** A transposed argument was copied before it was hashed. It is now hashed as it lies, which took a call with 24 MB from 6.9 to 2.5 ms. See `test_a_transposed_argument_is_told_apart_without_a_copy`.

**Open.** The hash and the result's copy remain: the caller may have changed the array, and nothing shows whether compiled code keeps its buffer. Binding the array with `functools.partial`, and passing `out=`, avoid both. It is only a matter of seconds, so these have no test.
