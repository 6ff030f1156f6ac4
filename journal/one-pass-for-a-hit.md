# One pass for a hit

## The problem

With 4 MB results that take 2 ms, two clients of the replay ran at 0.97 times the uncached speed
through `wrap`. Timed on one core, for 4 MB from the last cache level or from memory:

| Step | µs |
|---|---|
| Key | 220, 256 |
| Digest of the input, as a second pass | 58, 146 |
| Verify and copy | 97, 185 |
| Verify alone | 75, 145 |
| An inner product for the symmetric correction, by `einsum` | 735, 1,014 |
| The policy, in NumPy, for one location | 180 with warm caches |

## Decisions

- **The digest comes from the key's pass**, as the payloads' checksum of each 8 KB while that is in
  the nearest cache. It adds about 45 µs. It has 64 bits, and counts only beside an identical key.
- **A repeated call is no step.** In the replay, 45% of a client's calls repeat an input of the same
  iteration. Each counted as a step of zero and as proof that the solver was not plain FISTA, which
  shut that location's gates for good. A repeat now gets the last answer again, verified again,
  without the policy. This is limited to marked iterations and 100 repeats, since a solver that has
  stalled on a stale result also repeats its input.
- **Only a client's own entries are pinned.** Pinning another's would need a lock that a crashed
  client could hold. The pin is the array itself, so there is no `release` to forget. It saves less
  than expected, because verifying takes most of the time of copying.
- **`putting` is a block, not an allocator.** The key is known before the space is taken, so eviction
  decides as for `put`, and an error leaves nothing behind.
- The inner product is in C (118 µs), and single calls skip the machinery of batches.

## What failed

- **AVX-512 for the key.** It gave the same bits in 238 µs against 251, and was slower from memory
  (328 against 287). Other batch sizes, aligned signs and other prefetches changed it by under 10%.
  Staging the signed values takes 145 µs by itself; why was not found.
- **Starting the deadline at the call with no allowance** took all hits from transposed inputs and
  tuples of 4 MB, whose keys take 8 to 11 ms. Such inputs now count six times.

## Left

The aims were 0.5 ms for a 4 MB hit, and 1.7 and 2.2 times the uncached speed for `wrap` and `lookup`
with 8 clients. None was met: a hit took 0.9 ms alone and 1.5 to 1.8 ms among 8 clients, and the
replay ran at 0.8 to 0.9 times. The key is a third to a half of a lone hit. Why 8 clients double the time
was not found; memory bandwidth is the guess. Without other clients' entries `wrap` hits 60% of that
load's calls, so even free hits could not give much more than 2 times.

With cold caches the policy's NumPy calls take about 550 of the 950 µs of a 0.5 MB call. A scalar
version for one location would save most of that, but would be a second copy of the safety rules.
