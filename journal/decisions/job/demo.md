---
summary: A flat scan, sized to the machine
status: stands
release: 0.2.0
---

# A demo that shows what the cache does

## The problem

The demo solved one scan of 512²×48 on every machine. It gained 1.3 to 1.4 times on 4 cores and nothing on 32, where its
hits were 6% in one run and 63% in the next. Its picture showed two volumes that looked alike, but not why anybody
would wait for either. The aim was half of all planes reused, and a gain of 1.3 times, in every run on both machines.

The unsteady hits came from the cost rule, which `recon` [no longer has](../iteration/one-path.md). What remained was size. A small
job is mostly start-up and small sums, which the cache can't shorten. At 256²×64 on 32 cores it has 61% hits, yet takes
0.94 to 1.11 times the exact solve's time on 8 nodes, and 1.07 to 1.14 times on 32.

## Options

Only the last was built, so the others have reasons and no figures.

| Option | Why not, or why |
|---|---|
| Time only the iterations | Users wait for the whole job |
| More iterations, a looser tolerance or plain least squares | The gain would not be that of the defaults |
| One large scan everywhere | Minutes on a laptop, and more memory than it may have |
| **Default settings, on a flat scan whose width follows the cores and the memory** | About a minute in all. It prints the size, and that smaller scans gain less |

The scan is a sixteenth as thick as it is wide, with half as many views as columns. It was chosen to show the cache
and the solver well, so it is no benchmark: `benchmarks/one_machine.py` is one.

Both solves are timed alike, from the scan's file to the volume's, with the nodes' start, the checks and the saves.
Filtered backprojection runs first, so that neither solve pays for imports or a cold file.

## Result

Five runs of `nearhit demo` on an idle virtual machine of 32 AMD EPYC cores, and five under `taskset -c 0-3`:

| Cores | Volume | Exact, s | Cached, s | Gain in each run | Hits | Drift |
|---|---|---|---|---|---|---|
| 32 | 896²×56 | 24.4 to 27.8 | 14.2 to 17.2 | 1.62, 1.75, 1.73, 1.83, 1.65 | 63% | 0.13% |
| 4 | 640²×40 | 28.2 to 31.4 | 18.6 to 20.4 | 1.55, 1.51, 1.53, 1.49, 1.62 | 62% | 0.12% |

The number of hits was the same in every run. Filtered backprojection is 76% from the truth, and the iterative
volumes 26 to 28%. The sizes for other machines have no such figures.

## The picture

The truth, filtered backprojection and the cached volume stand side by side on one grey scale, each as a layer, a detail
and a cut across the layers. The truth alone decides which parts are shown. A fourth column is the cached volume less
the exact one, on a scale 100 times finer.

## With the incremental solve

Once hits were held to a budget, the demo's `--cache on` had 9% of them and ran at 0.96 times the exact solve's speed. It now uses the defaults, so it shows
[the incremental solve](../iteration/incremental-gradient.md). That keeps 16 planes in single precision, so the slab is now an eighth as thick as it is wide.
[It gains](../iteration/one-machine-against-its-roofline.md) 1.09 times on 32 cores and 1.02 on four, where a busy machine can show a loss.
