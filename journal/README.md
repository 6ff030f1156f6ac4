# The journal

A decision's entry gives the problem, the options with their figures, and what failed. A bug's
entry says who found it, how it showed, its cause, the fix, its cost and its test. There is one
entry for each cause. Figures and names are those of the day.
[The manual](../docs/architecture.md) describes today's product, and
[experiments](../experiments/README.md) holds the designs that lost.

`scripts/index-journal` writes every index from the entries' front matter: `summary`, `status`,
the `release` that first held the entry and, if something has taken its place, `replaced`.

## Read first

| Entry | Summary |
| --- | --- |
| [baseline](decisions/solver/baseline.md) | The plain first version, against which the others are timed |
| [rival-solvers](decisions/solver/rival-solvers.md) | FISTA, after a race with uncached solvers |
| [faint-features-that-no-detector-finds](bugs/reuse/faint-features-that-no-detector-finds.md) | Reuse changed faint features in plain and light parts by 20 to 90%, and a plain region by 2.7%, so the limit is now low for every scan |
| [turns](decisions/reuse/turns.md) | Even and odd planes take turns to hit, and a ledger for each plane repays the errors of its hits, which keeps faint features beside beads |
| [incremental-gradient](decisions/iteration/incremental-gradient.md) | One machine keeps its gradient and convolves only steps, in half floats, in place of hits and a race against the clock |
| [where-the-time-goes](decisions/iteration/where-the-time-goes.md) | The full job's time on 64 machines, phase by phase, beside the least that they could need |
| [a-thousand-nodes](decisions/cluster/a-thousand-nodes.md) | The 2048³ job is right on 1,024 nodes and survives a lost machine, once a window bounds each machine's bytes in flight |
| [samples-wider-than-the-detector](decisions/solver/samples-wider-than-the-detector.md) | A slightly wider grid, with a margin from a coarse solve |
| [planned-lives](decisions/own-solver/planned-lives.md) | A solver that declares its step gets results that serve up to four calls, under limits on the largest change of any one value |
| [rot-showed-only-at-a-recovery](bugs/saves/rot-showed-only-at-a-recovery.md) | Damage at rest showed only at a recovery, so one rotten copy and one crash lost a save |

## Decisions

| Topic | Entries |
| --- | --- |
| [The solver](decisions/solver/README.md) | 17 |
| [When a result may be reused](decisions/reuse/README.md) | 19 |
| [An iteration of `recon`](decisions/iteration/README.md) | 26 |
| [State larger than memory](decisions/offloading/README.md) | 11 |
| [The start and the end of a job](decisions/job/README.md) | 26 |
| [Reading a scan](decisions/reading/README.md) | 8 |
| [Real instruments](decisions/instruments/README.md) | 11 |
| [Checking the geometry](decisions/geometry/README.md) | 13 |
| [The cache in users' solvers](decisions/own-solver/README.md) | 25 |
| [The cache across nodes](decisions/cache-sharing/README.md) | 10 |
| [Saving](decisions/saving/README.md) | 14 |
| [Failures](decisions/failures/README.md) | 14 |
| [Clusters and their machines](decisions/cluster/README.md) | 15 |
| [The code and its tests](decisions/code/README.md) | 7 |

## Bugs

| Topic | Entries |
| --- | --- |
| [Bugs of reuse in `recon`](bugs/reuse/README.md) | 34 |
| [Bugs of the cache in users' solvers](bugs/own-solver/README.md) | 106 |
| [Bugs of the cache across nodes](bugs/cache-sharing/README.md) | 28 |
| [Bugs of saves and offloaded state](bugs/saves/README.md) | 68 |
| [Bugs of clusters and their teams](bugs/cluster/README.md) | 68 |
| [Bugs of commands, batches and outputs](bugs/commands/README.md) | 96 |
| [Bugs of reading files](bugs/files/README.md) | 36 |
| [Bugs of screening and correcting frames](bugs/screening/README.md) | 70 |
| [Bugs of finding and checking the geometry](bugs/geometry/README.md) | 37 |
| [Bugs of the solver and its memory](bugs/solver/README.md) | 43 |
| [Bugs of upgrades](bugs/upgrades/README.md) | 21 |
| [Bugs of the tests](bugs/tests/README.md) | 16 |

## Open bugs

| Entry | Summary |
| --- | --- |
| [faint-features-that-no-detector-finds](bugs/reuse/faint-features-that-no-detector-finds.md) | Reuse changed faint features in plain and light parts by 20 to 90%, and a plain region by 2.7%, so the limit is now low for every scan |
| [small-jobs-paid-for-the-cache](bugs/reuse/small-jobs-paid-for-the-cache.md) | Small or very noisy jobs took up to 1.14 times as long as with `--no-cache` |
| [a-restart-stopped-a-supposed-fixed-step-solver](bugs/own-solver/a-restart-stopped-a-supposed-fixed-step-solver.md) | A hit made a FISTA that was declared "fixed-step" restart, and the short step met its stopping rule |
| [a-sum-of-operators-burst](bugs/own-solver/a-sum-of-operators-burst.md) | A solver that adds up several `linear`s for one chunk ended 1.7% off, since each judged its lives by its own norm |
| [sound-solvers-were-said-to-swing](bugs/own-solver/sound-solvers-were-said-to-swing.md) | A second FISTA, a large first guess or a heavy ball ended in the error for swinging, although on course |
| [the-queue-miscounts-memory-between-jobs](bugs/cluster/the-queue-miscounts-memory-between-jobs.md) | Waiting workers and recoveries can take memory that another job holds |
| [a-pin-at-the-scans-end-cost-views](bugs/screening/a-pin-at-the-scans-end-cost-views.md) | Screening left out sound views in which a dense pin was at the frame's side, and filled a level foil as a gap |
| [a-small-obstruction-was-solved-as-sample](bugs/screening/a-small-obstruction-was-solved-as-sample.md) | Something that covered a few percent of the frame for some views was solved as sample |
| [declared-fringes-passed-in-silence](bugs/screening/declared-fringes-passed-in-silence.md) | Phase fringes spoilt a volume in silence, though the file declared the distance that makes them |
| [faults-that-look-like-a-sample](bugs/screening/faults-that-look-like-a-sample.md) | Faults of the beam, the exposure or the references give a wrong volume that no screening can find |
| [fringed-scans-passed-in-silence](bugs/screening/fringed-scans-passed-in-silence.md) | Most fringed scans got a poor volume without a word; light above the open beam, chosen in neighbouring views, now shows them without knowing the noise |
| [noisy-air-gives-the-beam-a-wrong-level](bugs/screening/noisy-air-gives-the-beam-a-wrong-level.md) | A changing beam that is followed in very noisy air can be about 0.3% off in its level, which matters beside a faint sample |
| [paganins-filter-drew-on-cropped-rows](bugs/screening/paganins-filter-drew-on-cropped-rows.md) | A band's phase filter ends its rows where they leave the least halo |
| [pores-in-a-medium-read-as-grains](bugs/screening/pores-in-a-medium-read-as-grains.md) | An even medium beside a phase object was taken for air. Under the usual sign it no longer is. |
| [raw-phase-was-taken-for-attenuation](bugs/screening/raw-phase-was-taken-for-attenuation.md) | Phase that was wrapped, or had each view's offset and ramp, was solved as attenuation |
| [rows-that-go-dark-are-solved-as-sample](bugs/screening/rows-that-go-dark-are-solved-as-sample.md) | Rows, columns or blocks that were dark, bright or frozen in only some frames were solved as part of the sample |
| [a-placed-thickness-cuts-a-faint-layer](bugs/geometry/a-placed-thickness-cuts-a-faint-layer.md) | Under --thickness, a strong layer at one face pulls the slab, and a faint layer loses slices at the other |
| [align-left-a-slow-wobble](bugs/geometry/align-left-a-slow-wobble.md) | A thin mesh is aligned again in a window with less binning; two cures for wide untilted samples failed, so each half of the views is aligned again as a check |
| [blur-lowers-the-tilt](bugs/geometry/blur-lowers-the-tilt.md) | Behind blurring optics, a small dense sample's true tilt is stopped, and a lower one is named |
| [rolls-and-an-axis-hid-in-the-mean-view](bugs/geometry/rolls-and-an-axis-hid-in-the-mean-view.md) | The roll is also sought in views that keep their mean, which can refute a half turn's false axis too |
| [wrong-geometries-pass-the-checks](bugs/geometry/wrong-geometries-pass-the-checks.md) | The checks pass some wrong geometries, and stop some sound plain shapes |
| [a-dense-part-spoils-a-wide-untilted-samples-density](bugs/solver/a-dense-part-spoils-a-wide-untilted-samples-density.md) | Around a dense pin or core, a light, wide, untilted sample gets a wrong density |
| [a-very-wide-untilted-sample-read-too-dense](bugs/solver/a-very-wide-untilted-sample-read-too-dense.md) | An untilted sample of over three detector widths read up to three times too dense, and no run called its density an estimate |
| [filtered-noise-passed-for-a-wide-sample](bugs/solver/filtered-noise-passed-for-a-wide-sample.md) | Noisy phase-filtered air passes for a wide sample, but mending that left the densities as they were |
| [the-floor-empties-a-layer-beside-fringes](bugs/solver/the-floor-empties-a-layer-beside-fringes.md) | With the true slices, the floor at zero empties a plain layer beside strong phase fringes |
| [old-jobs-at-their-least-memory-were-refused](bugs/upgrades/old-jobs-at-their-least-memory-were-refused.md) | An earlier release's job at its least `--memory` did not resume under its own command |
| [two-seeds-of-the-campaign-failed-once](bugs/tests/two-seeds-of-the-campaign-failed-once.md) | Seeds 129 and 411 of the fault campaign failed once before 0.5.0, left no record, and have not failed again |
