---
summary: One machine keeps its gradient and convolves only steps, in half floats, in place of hits and a race against the clock
status: stands
release: 0.6.0
---

# The incremental gradient

## The problem

On one machine [hits only paid for their ledger](../reuse/turns.md#what-it-costs). A default job timed its first turns against exact steps, and nearly always left the cache.
So it was no faster than `--no-cache`, and its volume depended on a clock.

A model's prototype had halved an iteration on a Xeon by transforming only the last step, in half floats, with exact refreshes. Most of that gain came from turns and from AVX512-FP16.
The machines that we time on are EPYCs with AVX2, where the passes wait for memory. So we counted bytes.

## The forms that we counted

Bytes for each voxel and iteration, outside the convolutions, with 2 plane values a voxel.

| Form | Forward | Inverse | TV | All | Catch |
|---|---|---|---|---|---|
| Exact | 12 | 20 | 28 | 60 | |
| The momentum, read from today's state, with the cached route's total | 12 | 20 | 28 | 60 | And 4 more to verify the total |
| **The step of `ahead` in half floats, and the gradient step in TV** | **6** | **12** | **34** | **52** | |
| The descended volume in place of `ahead` and the gradient | 8 | 16 | 26 | 50 | Saves need `ahead` made for them. The volume moves by rounded steps |
| The prototype's: the volume, its rounded step and the gradient | 6 | 6 | 34 | 46 | The same, and the answers are rounded twice |

We took the form that leaves the state as it is. Saves, previews and halos need no change, and a solve can stop anywhere.
Its state doesn't move by the rounded step either. The gradient is then for a volume that is slightly off, which shifts the result by no more than that.
An error in the state itself would be carried on by momentum, where the operator sees nothing and so corrects nothing.

The step needs one scale. It is a power of two, from the last two steps' norms, which bound every value. A step that leaves the range is followed by a refresh.
Half planes lie in the first half of each row of the refreshes' stack, so there is one stack and one exchange.

The prototype gave the rest: refreshes after 2, 5, 11, 22 and 44 steps, and single precision under 8 waves.

## Accuracy

Local changes are in millionths of the densest shade. "Placed" features, of 300 millionths, were put at the six worst plain spots of a first run.

| Scans | Count | Worst change of contrast | Largest local change |
|---|---|---|---|
| Those that a tester, a model, had found against turns, placed anew | 9 | 1.4% | 6 |
| Fresh ones of its kinds: cubes, arcs, few views, TV of 0.1 to 1, tilts from 5°, 30 to 300 iterations, warm starts; placed | 146 | 1.3% | 26, and then 7 |
| `bead_plates.py`: 40 deep plates, 24 cubes, 8 of 384²×96 and 4 of 256³ | 76 | 1.4% | 15 |
| The 19 families of `scan_families.py` at 128²×48, with TV of 0 to 1, but for dense markers | 180 | 1.2% | 50 |
| Dense markers | 10 | 0.1% | 494 |

In those families, changing the data term's last bits moved the exact solve just as far: the median ratio of the two local changes was 1.0, and the largest 5.9.
For dense markers that is 722 at most, and once a third of the increments'. Such scans stay exact all the same. So do offset scans, whose operator takes no half planes, and slabs in which half of the planes are stiff.

## Speed

Milliseconds at 1024²×256 and 271 planes on 32 EPYC cores, as 8 processes of 4 threads. Those add two volumes at 120 GB/s. Medians of 11, in turn:

| | Exact | Of the roofline | Incremental | Of the roofline |
|---|---|---|---|---|
| Forward | 37 | 75% | 20 | 70%; 18 ms with no traffic |
| Inverse | 63 | 73% | 38 | 74% |
| TV | 84 | 75% | 109 | 70% |
| All three | 184 | | 167 | |
| Planes, in one process | 275 | | 265 | |

One whole job each took 45.6 s, against 44.7 with `--no-cache`. **So by itself this form gains nothing there.** What it buys is a convolution that needs few bits.

Lines that are an odd number of cache lines apart changed no pass by over 5% on the EPYC. On a Xeon they took a fifth off the forward pass of half floats, so those arrays have them.

[TV's seams](seams.md) then took the three passes to 152 ms, against 175. With a work array of 16 bits for changes the planes take 177 ms, against 242.

With that work array we ran the tester's scans again, and 112 fresh ones, of which 48 had 10, 21 or 43 iterations. The worst placed feature changed by 1.9%.
Three bead plates of 512²×128 had 0.6%. No faint feature was tried at 1024.

## The whole job

Seconds for `simulate --size 1024 --seed 907` on those 32 cores, in turn. The drift was 0.0002%.

| | Command | Iterations | Forward | Planes | Inverse | TV | Waiting in the sum |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 50.7, 47.7, 42.4 | 40.6, 40.4, 36.3 | 5.8 | 19.6 | 5.0 | 6.5 | 1.6 |
| `--no-cache` | 41.8, 41.1, 38.8 | 35.9, 34.3, 33.5 | 2.7 | 18.5 | 5.2 | 5.4 | 1.7 |
| Default | 37.1, 36.5, 33.3 | 29.3, 30.9, 28.1 | 1.7 | 14.8 | 3.3 | 7.1 | 1.5 |

**The aims are missed.** It is 1.31 times as fast as 0.5.0, where we wanted 2, and 1.13 times `--no-cache`, where we wanted 1.4. None of that is from hits.

The passes can't close the gap. At their roofline they would take 121 ms, for 151. The convolutions of steps take 168 ms, which is mostly arithmetic.
That makes 23 s of iterations and 28 s in all, or 1.7 times. Twice as fast needs a third fewer convolutions, and neither hits nor a shorter padding gives that and keeps faint features.
We built no arithmetic in half floats for AVX512-FP16, and timed no job on such a processor.

## Narrower still

| Idea | Bytes saved | Result |
|---|---|---|
| The gradient in 16 bits, with a unit for every 128 values | 6 | Emulated. Local changes rose up to twentyfold. A placed feature changed by 12%, and one beside beads without TV by 38% |
| The last two volumes in the state's arrays, in turn, so that TV writes no `ahead` (`experiments/iteration/two_volumes.patch`) | 4 | The same bits. TV took 89 ms for 97, but every refresh and save needs a pass of 40 ms that makes `ahead`. That leaves 1% of a job, for a state that is seldom what its names say |
| Hits on top | | Not built. By count a ledger of 4 bytes a value costs 40 ms in an iteration whose rests save 88, and keys cost 15 ms in every one. That is a loss unless a third of the iterations have full turns |

The second also showed that GCC fuses a product with its sum in some copies of a loop and not in others. The first step's bits matched, so only a test of two steps found it.
