---
summary: A hit reads its input once and its result once
status: stands
release: 0.1.0
---

# One pass for a hit

[cheap-calls.md](cheap-calls.md) replaces "Sharing that never started" and "Left".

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

## The floor

The aims were 0.5 ms for a 4 MB hit, and 1.7 and 2.2 times the uncached speed for `wrap` and `lookup`
with 8 clients. A hit took 0.9 ms alone and 1.6 ms among 8, and the replay ran at 0.9 times. Version
0.1.0 was suspected of being faster, but in turn on one quiet machine it ran at 0.92 against 0.89, and at
1.52 against 1.47 with results of mixed sizes.

`benchmarks.cache.floor` only reads the input and moves the payload, with NumPy. Milliseconds:

| Machine | Clients | In place | With a copy | First touch of 4 MB |
|---|---|---|---|---|
| Zen 5, shared | 1 | 0.23 | 0.25 | 0.34 |
| Zen 3, quiet | 1 | 0.29 | 0.37 | 0.57 |
| Zen 3, quiet | 8, three placements | 0.55 to 0.72 | 1.10 to 1.72 | 0.84 to 0.88 |

So it is memory that doubles the time among 8 clients. With 89% hits, a free key and free misses, a hit of
1.10 ms would give 1.6 times the uncached speed. A result that belongs to its caller can't reach 2.2 there.

## The policy in plain numbers

With cold caches, the policy's NumPy calls on arrays of one element took longer than reading the result.
A scalar copy of the safety rules was refused, and so was C. The rules are now written over twenty
operations (`policy/each.py`), each a line long for arrays and for Python's numbers. Median µs inside a
4 MB call, on busy cores, where the unchanged key took 546 in the first run and 336 in the second:

| Step | Arrays of one | Plain numbers |
|---|---|---|
| Fitting | 89 | 22 |
| Following the path | 93 | 40 |
| Deciding | 296 | 59 |
| Learning from a miss | 273 | 113 |

The solver families took 17% less processor time. Their hits and drift were the same, but for one point
of hits in one family. What is left is arithmetic on keys, and 90 µs for the contrast's sample.

## Sharing that never started

`wrap` took 2% of its hits from other clients where version 0.1.0 took 28%. Publishing earned its budget
from remote hits, and searching from finding what was published, so neither began. With 4 clients and
results of 64 to 256 KB:

| Design | Hits | From other clients |
|---|---|---|
| Version 0.1.0, no budgets | 69% | 28% |
| Budgets from compute time and remote hits | 59% | 2% |
| Also a tenth of the net gain, spent only when this client's entries lack | 60% | 15 to 22% |
| **Also asking for a nearer entry where its own failed last time** | 67 to 69% | 26 to 36% |

A client that has gained nothing spends nothing more than before.

## Moving the bytes

`experiments/cache_designs/hit_designs.py` takes the designs in turn. Milliseconds for a hit, and for a hit whose result
the caller then reads, on a shared Zen 5 while its memory was busy:

| Design | 1 client | 4 clients |
|---|---|---|
| Ordinary stores | 0.51, 0.62 | 1.95, 2.31 |
| **Stores past the caches, from 2 MB on** | 0.46, 0.68 | 1.29, 1.97 |
| A second core takes half of each pass | 0.53, 0.71 | 1.81, 2.46 |
| A second core copies a guessed entry during the key | 0.36, 0.52 | 1.92, 2.36 |
| A copy-on-write mapping, verified in place | 0.61, 0.73 | 1.27, 1.90 |

Stores past the caches save reading the lines that they replace, which counts where memory is the limit.
A second core helps only a lone client, and a wrong guess wastes a whole copy. Copy-on-write costs a caller
who changes the result 3 to 6 ms, and is safe only for pinned entries.

A `lookup` also remembers each scope's last hit in another arena on its machine, and checks it like any
other proposal. That saves a search: the median hit of 64 to 256 KB went from 0.13 to 0.09 ms. The first
version read entries that an arena had given back, which took the memory again, so it now asks `mincore`.

These changed nothing, or too little:

- **Non-temporal prefetches, and two or four interleaved streams,** in a bare loop on Zen 5: 121 to 176 µs
  and 127 µs or more for a payload, against 125.
- **A key for AVX-512.** The key is bound by arithmetic: 216 µs from any cache, where reading takes 55 to 80.
  Wide vectors gave 176 µs, and rotating in registers 155, with the same bits. That is 60 µs of a hit, for a
  second copy of the loop, and nothing on a processor without AVX-512. Widening only the folds gave 186.
- **Pages.** Arenas are already mapped as huge pages by their readers too, a thread touches them ahead of
  need, and the allocator reuses the results' buffers: a call of the replay took 1.4 page faults.

## Left

None of the aims is met. A lone `lookup` took 0.47 ms at its best on Zen 5, and 0.7 to 1.3 ms in most runs.
The designs above were compared only on a shared machine; Zen 3 may rank them differently. With 4 clients
there, a hit of the replay went from 1.20 to 0.88 ms, and `wrap` lost 16 to 21% of the time.

A miss of `lookup` makes the key twice, since the input may have
changed before `put`. Two thirds of that load's hits are other clients' entries, which `copy=False` has
to copy. Pinning those would bring the floor down to the figures in place; it was not built.
