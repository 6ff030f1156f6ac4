---
summary: The manual's figures for users' solvers before they were measured again, most of them from 0.5.0 or earlier
status: stands
release: 0.6.0
---

# Earlier figures for users' solvers

[The manual](../../../docs/performance/cache.md) now has only figures of the released code. This is its page as it stood before. The section on `linear` is from the middle of 0.6.0, with an MPI solver that is not in the repository. The rest is older.

Figures are speeds against no cache, over the caller's whole loop, with every answer checked. Ranges are over two or three runs on a virtual
machine with 32 AMD EPYC cores, which holds all clients and nodes. Run the commands from the repository's root.
Its host was busy during the runs for eight jobs and the deadline, which are this version's. The other figures are from earlier code.

## `linear`

These are two runs each, in turn with no cache, on three cores of a busy Zen 5 machine. Equal runs differ by up to a fifth.
The solver has three MPI ranks, a volume of 240²×60 with densities of 0.3 to 1, a NUFFT of 5 to 8 ms for each plane, and `detail=0.3`. No value moved by over 1% of that.

| Solver | Hits | Speed |
|---|---|---|
| FISTA with TV | 48% | 1.12–1.34× |
| The same through a split operator | 53% | 1.42–1.74× |
| The same with a fifth of the planes changing node in each step | 38%, and 13% remote | 1.33–1.45× |
| ADMM with gradient steps | 55% | 1.60–1.64× |
| The same with planes that move | 40%, and 14% remote | 1.46–1.55× |
| ADMM with conjugate gradients | None | 0.97–1.01× |

[The FISTA example](../../../examples/laminography_fista.py) gets 51% of hits, and runs 1.4 to 1.6 times as fast. [The whole MPI solver](../../../examples/mpi_solver.py) ran at 1.7 at a size of 192, with its saves. The next figures are from `python -m benchmarks.cache.planned`, with three clients.

| Result | The function takes | Speed |
|---|---|---|
| 4 MB | 2 ms | 0.93–1.01×: it steps aside |
| 4 MB | 4 ms | 0.94–0.99× |
| 512 KB, with inputs that never repeat | 2 ms | 0.96–0.97× |

| Microseconds of CPU, from memory | 64 KB | 512 KB | 4 MB |
|---|---|---|---|
| Key and checksum | 19 | 95 | 600 |
| A hit, with those | 110 | 300 | 920 |
| A miss, beyond its function | 270 | 790 | 2,850 |

With 64 clients on those three cores, and two of eight cache processes killed or paused, no result was wrong and at most 1.2% were late. But that ran at 0.8×, so give each client a core.

The rest of this page is about `wrap` and `lookup`.

## Large results that are cheap to compute

Four clients each transform 30 chunks of 4 MB, with an FFT of 2 ms, for 80 iterations. Four chunks in five drift slowly along a
straight line, which is the easiest case. `python -m benchmarks.cache.large_results` is such a load.

The cache gains nothing here, and steps aside. A hit must read its input for the key, and blend and verify several results, which costs about as much as this FFT.
`python -m benchmarks.cache.floor` times those passes on your machine.

## Eight jobs, results up to 4 MB

Thirty-two clients in lockstep, one for each core, look up Zipf-skewed locations that take 2 ms. A fifth of the chunks change owner in each iteration.

    python -m benchmarks.cache.replay --clients 32 --nodes 32 --jobs 8 --lookups 15000 --cache-memory 2G --iterations 10 --ways none private-wrap wrap

| Caches | Speed | In the second half | Hits | Of those, remote | If they were free and perfect |
|---|---|---|---|---|---|
| Private | 0.96–1.15 | 0.98–1.20 | 39% | | 1.86 |
| Shared, in one machine's memory | 1.01–1.12 | 1.14–1.27 | 53% | 58–60% | 3.49 |
| Shared, with `--sockets` | 0.92–1.04 | | 36–38% | | |

These are three runs. The last column is counted by `benchmarks.cache.ceiling`.
The jobs compete for the machine. One alone (`--clients 4 --nodes 4 --jobs 1 --lookups 1875`) ran at 1.33 with private caches and 1.65 with shared ones, in one run.

Only identical inputs hit here, since each input has a very bright part; `--plain` gives inputs without one. With `--sockets`, fetching a result takes about as long as computing it, and shared caches get only the private ones' hits.

## Another node's results

One client stores 1,500 results of 32 KB, and another looks each up once over loopback sockets. Single runs of `python -m benchmarks.cache.found --nodes 17 64 1000 --results 1500`.

| Nodes | Found | Median | Within 5 ms | The client's links |
|---|---|---|---|---|
| 17 | 99.5% | 1.8 ms | 99.93% | 24 |
| 64 | 99.7% | 1.6 ms | 100% | 24 |
| 100 | 99.9% | 1.1 ms | 100% | 24 |
| 1,000 | 98.5% | 1.8 ms | 99.93% | 112 |

Between two machines on a tunnelled network, a fetch took
2.3 ms for 64 KB and 4.7 ms for 512 KB, so there few remote results meet the deadline.

## Where reuse doesn't pay

Time through `wrap` over the time without, for calls of 2 ms, connecting and closing aside.

    python -m benchmarks.cache.replay --iterations 40 --zipf 0 --cache-memory 512M --ways none wrap --useless 1 --clients 10 --nodes 10 --lookups 1000

With inputs that never repeat, two runs each gave 1.03. The limit is 1.05. A call that bypasses the cache costs 0.02 ms, or 1%,
and in lockstep everyone waits for the client with the most trials.

## The deadline while nodes fail

Twelve nodes and their clients share four cores with four busy loops, and a cache process is paused or killed every 4 s. Results have 1 KB to 4 MB. These are two runs.

    taskset -c 0-3 python -m benchmarks.cache.deadline --clients 12 --seconds 120 --pause 0.002 --locations 300

| By the caller's clock | Result |
|---|---|
| Lookups within 5 ms | 97.7–97.9% |
| The same, less their waits for a core | 99.98–99.99% |
| Hits after 5 ms | 2 in 10,000 |
| The same, less their waits for a core | none of 380,000 |

A hit is late only if its process [loses the core](../../../docs/limits.md#your-own-solver) in the microseconds of calling or returning.

`benchmarks/cache/large.py` checks the promises on [many machines](../iteration/on-many-machines.md), of which 5% fail. On 64, earlier code answered 99.46% of calls within 5 ms.

## The index

These use `lookup` without gates.

| Case | Result | `python -m benchmarks.cache.`… |
|---|---|---|
| 64 clients each submit 64 lookups at once, on one scope of 4,096 entries | 99.84–99.94% answered within 5 ms; median 1.7 ms, p99 2.5–3.5 ms | `burst` |
| A cache process is paused or killed | No client waited over 25 ms in an iteration; 12–22 ms is usual | `replay --clients 24 --lookups 11250 --largest 64K --iterations 16 --sockets --ways lookup --fault pause` |
| A million keys in one scope | 99.8% of near keys found, in 0.4 ms (p99 1.5) | `recall` |
| Memory for 25 to 75% of the results | 98–100% of the best possible hits; 87% with skewed repeats or drifting inputs | `eviction --locations 500 --seed 7` |
| 2.4 million puts into full nodes | Memory stayed within 2%. On three busy cores 1 put in 1,600 took over 5 ms, and the longest 48 ms | `churn --clients 3 --nodes 3 --cache-memory 32M --floats 1100` |

All but the first are single runs. A hot scope is copied to the clients that use it. Until the copies arrive, in about half a second, its lookups may miss.
