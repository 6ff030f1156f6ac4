---
summary: C only where a measurement asks for it
status: stands
release: 0.1.0
replaced: Its limit of 800 lines was dropped
---

# What the cache keeps in C

## The problem

The cache had 1,370 lines of C. They held a hash table, a queue, an allocator, the deadline rules and
the index's grid, and only two of their loops had ever been timed against Python. Everything was
rewritten in Python, and C was let back in where a measurement asked for it. That left 719 lines; the
last section says what has changed since.

All figures are from three cores of a busy 32-core virtual machine, where two runs of one program
differed by up to 30%. So old and new code took turns inside one process, or ran at the same time
on the same cores.

## Each part

| Part | Without C | With C | Kept |
|---|---|---|---|
| Tables by id, bucket and age: adding one of a million keys | 1.2 µs | 1.6 µs | Python |
| The same: the slowest batch of 128, and a full collection | 1.3 and 0.6 ms | 0.7 and 0.1 ms | Python |
| Mapping and pre-faulting an arena | `ctypes`, same calls | | Python |
| A verified copy of 4 MB; without C, NumPy and then XXH3 | 376 µs | 231 µs | C |
| A verified blend of two, 512 KB and 4 MB | 89 and 919 µs | 69 and 622 µs | C |
| The cells to probe, for 1 key and for 64; without C, NumPy | 34 and 144 µs | 2.6 and 99 µs | C, for the arithmetic |

The scan for the nearest keys stays native, and now reads buckets that Python owns. The copy takes
one piece of a payload and reports checksums; Python decides what is late.

**No pauses.** A dictionary is copied whole when it grows, so ids and buckets are spread over 251
dictionaries. Ids are consecutive, and `id % 251` would make all of them grow in the same batch, so
runs of 256 ids stay together. Buckets are `msgspec` structs that the garbage collector doesn't track,
which keeps their dictionaries untracked too.

## Wrong guesses

- **The grid in NumPy.** 30 µs more looked harmless beside a search over the network. But a search
  runs with cold CPU caches, and its median went from 0.24 to 0.38–0.41 ms. A burst on a partitioned
  scope went from 1.9 to 3.0 ms. That version is `experiments/cache_designs/numpy_cells.py`.
- **Calling the scan once for each key, and building each copy's task in a Python loop.** A batch of 64
  reads took 198 µs in place of 111. With whole batches passed down it takes 124 against 101.
- **XXH3 for planes that stay in place.** On a quiet machine it was as fast as our checksum (16.6
  against 16.4 ms for 256 MB). On a busy one it was 15–24% slower. The copy's loop is there anyway, so
  planes use it, within 4% of the old time. Folding a key in the same native pass gained nothing.

## Before and after

| Median | Before | After |
|---|---|---|
| A local hit of 1 KB, 64 KB, 512 KB, µs | 17, 25, 77 | 20, 30, 83 |
| A local hit of 4 MB and 50 MB, ms | 0.43, 3.4 | 0.44, 3.5 |
| A put of 1 KB and 512 KB, µs | 26, 97 | 33, 107 |
| 64 searches: a bucket each, one hot bucket, a partitioned scope, µs | 71, 140, 160 | 108, 122, 199 |
| `benchmarks.cache.burst`, 3 clients, `--sockets`, p50 ms, 4 runs | 2.27–2.40 | 2.08–2.43 |
| The same with `--same-everywhere` | 2.14–2.51 | 2.27–2.87 |
| A 256²×64 job on one node, both at once, 5 pairs, s | 5.2–8.8 | 0 to 5% more; median 0.6% |

So a call costs 3–10 µs more, which shows on small local hits and is lost in the noise of larger ones.
Saved state is not affected: its checksums have always been XXH3.

## Back under 800 lines

Rounded differences and sketching during TV took the C to 986 lines. It is now 798. Old and new took turns
on one core of a busy machine; each figure is the best of three runs, in µs.

| Change | Timed on | Before | After |
|---|---|---|---|
| The copy takes one payload, and Python keeps the batch and the clock | 64 reads of 1 KB; 40 of 4 MB | 114; 9,220 | 132; 8,160 |
| The scan takes one key, and Python finds its buckets | 1 and 64 searches | 2.0, 47 | 2.7, 57 |
| Inner products of keys in NumPy | 1 and 300 locations | 0.8, 106 | 2.4, 248 |
| A result's key is folded by a call after its sealing | 60 pieces of 32 KB; of 2 MB | 162; 9,930 | 459; 9,290 |
| One layout of codes for 4, 8 and 16 bits, and a plain loop for the maximum | Sending and taking 1 MB in 4 bits | 139, 90 | 132, 83 |
| One macro releases buffers, one declares a module, and one inner product serves the grid too | Cells of 64 keys | 92 | 96 |

In `benchmarks.cache.hit`, with the last look at the clock moved as well, a lookup of 1 KB went from 11 to
12 µs. From 0.5 MB on the difference is lost in the noise.

**Tried, and put back.**

- Without the AVX-512 loop, checking 1 MB of rows took a fifth longer, and large blends 1.2 to 1.7 times as long.
- With packing left wholly to the compiler, opening 4-bit codes took a third longer.
- `__builtin_convertvector` needs GCC 9, and clang refuses `unused` beside `target_clones`.

The aim was 740. The grid's 61 lines would get there, at the price given under the wrong guesses above.
