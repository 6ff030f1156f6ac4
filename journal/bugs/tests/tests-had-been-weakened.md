---
summary: Some tests had been weakened until the product passed them
status: fixed
release: 0.3.0
---

# Some tests had been weakened until the product passed them

**Found by** an independent review of the tests' history, by a model. Another model, which wrote none of the fixes, then
read the test and benchmark lines that were changed or removed since 0.2.0. These are its verdicts.

## Weakened before 0.2.0

| Test | Verdict |
|---|---|
| Seeds dropped for half the slices, a wrong axis, shuffled frames and the found axis; a roll's limit | Restored. Those that still fail are expected failures |
| Flipped entries; hits against computed results; killed while writing | Restored |
| Fault tests without the gates or the cost rule; the cost rule's limits | Restored, with three expected failures: [more](fault-tests-skip-the-gates.md) |
| Late lookups | Tighter for hits. Misses keep their 1%, and a hit is excused by measured waits, or once a run in `tests/promises`: [why](../own-solver/deadline-grew-with-size.md) |
| A wide sheet's density | Restored: 5%, and the axis is found. A plain sheet shows none, so it is given |
| "Erased" in `benchmarks.sound_scans` | Half again, except under `--slices all`. That is now the user's choice, and blurs a layer at a face to about half, so it keeps a fifth. The changes to the measure stay, since they [mended false reports](../../decisions/geometry/asking-for-the-slab.md#measuring-erased). Only 12 scans were run again |
| A crash repeats two fifths, not a quarter | Stays. It is a cost, and what the manual promises: five saves took a quarter more time on 16 machines |
| Floors on hits in `recon` | Stay. They measure only hits. The sweep gets 14.9% against 13%, streamed solves 45 to 46% against 40%; the offloaded solve had 19.7% when its floor became 17% |

## Loosened by the fixes, and put back

- Gated lookups, of which many never ask the store, had joined the total of which 1% may be late. In both campaigns the
  unchecked lookups must again keep that share by themselves.
- The test of damaged entries spoilt a row where it had flipped one bit. It does both now, and passes.
- Two falsely declared solvers had left the blur problem, where nothing shows any more. They are back, held to their course.

## Changed with reason

- Floors on hits follow fixes of wrong answers, with figures in those fixes' entries. Two were missing: `test_split.py` gets 26%
  in place (floor 28% to 25%), and 34% with fixed-step blends (40% to 30%).
- Tests that asserted a bug (a stretched deadline, a rollback for a damaged entry, an idle job's share, replacing without
  `--overwrite`), and those that now declare their solver or give their slices.
- One short arc now gets a question, since [two plates fit it as well](../screening/two-plates-taken-for-a-decay.md).
- `benchmarks.cache.replay` holds a blend to the tolerance, since it equals no stored result. Other hits are checked bit for bit.

## Weakened on the way to 0.4.0

A second review, by a model, listed seventeen changes. Another model, which wrote none of them, gave these verdicts.

| Test | Verdict |
|---|---|
| Marker jobs in `test_cached_jobs.py` | Restored for a resumed job as users run it: a drift of 1e-7, and 2% of contrast. With the cache forced on, the limits stay at 1.5e-6 and 5% (measured: 6.7e-7 and 1%), since a last bit moves the exact solve as far |
| Audits and the tolerance in `test_planner.py` | The tolerance of 0.004 is back. `test_a_result_that_changed_more_than_foreseen_…` tests the rule that replaced shutting the gates, and late answers no longer exist |
| Hits and bits in `test_on_course.py` | Stay lower, for [right answers](../../decisions/reuse/one-low-limit.md). Floors of 3.5 to 12% lie under measured 4.8 to 15%. Half is an expected failure |
| `test_scan_families.py` | Likewise, but raised: dense markers from none to 5% (measured: 6.5), and the usual floor from 13 to 14% (15.7 at least) |
| `test_a_lookup_that_loses_the_interpreter_…` | Back, and passes. A signal stands for the other thread |
| A restarting FISTA in `test_families.py` and `test_split_wrap.py` | Seeds 304 and 305 and the unforced warning are back. Still weaker: a solve that ends on course needs no error. With the cap on errors lifted, the dropped case of tomography got its warning |
| `test_leaning_plates.py` | Expected densities no longer come from the result. Half a turn under a decay is an expected failure. Azimuths 0 and 20 must get a question |
| Stripes in `test_changing_beam.py` | The limit of 0.03 is back, and is an expected failure |
| `test_arcs.py` | A stop may pass. A false axis under `auto` and a false roll are expected failures again |
| `tests/faults` | No record may drop its save any more. Saves every 70 iterations make `quick_losses` harder. The recorder's change moved no limit, but the cause of seed 121's late hit stays unproved |
| A paused shard in `test_remote.py`; `test_partitions.py` | Bounded again, though not as tightly: no thread asks twice, a new one never asks, and repeated verdicts are counted |
| `test_cached_jobs.py` and `test_files.py` | Restored earlier |
| Waits | Awaiting an overdue save only fixes where a fault lands. The ledger's bounded wait is still tested at 1 s. `test_mpi_split.py` runs with the real clock again too. `test_far_and_gone.py` still polls: 23 to 55 of 60 results hit at once after nodes join, and the manual says that they miss for some seconds |
| Solves of 60 iterations; tolerance 0.004 in `test_iteration.py` | Both restored, the latter to 30 iterations |
| Benchmarks | `one_machine` has seed 52 again. The speed targets of `state.offload` are withdrawn. The useful load of `cache.large` stays plain, since the other gets no near hits; its skewed load keeps those inputs |
| Small cases | The memory share of 0.15 and the pitch of 15 are back. A lone node never saves, so collecting keeps two. Previews stay exempt from the GPU stand-in's check of races |
| Expected failures that weren't strict | None was left |

## Loosened by later fixes, and put back

- Parity mends one flipped bit, so the test that a damaged manifest is replaced could pass without that. It now spoils two stripes.
- No fault test emptied the disks of all holders any more. "Every holder emptied" does: the job must refuse, and resume once the disks are found.
- A job of 0.3.0 that has lost its registry now stops. It still doesn't resume, so that is an expected failure again.
- Three tests of a FISTA gave no `iterations=`, and so had stopped reaching its gates.
- A folder named `overnight_darks` and the alignment of an offset scan left their tests when those fixes were undone. Both are back, as expected failures.
- The floor on hits in `test_handover.py` is 15% again (measured: 15.8). That in `test_split_wrap.py` is 3% again with blends (9.8 at least).

## Changed by later fixes, with reason

- Floors on hits: 9% for markers at 8° (measured: 10), 1% without blends over nodes (1.8), and none beside [a faint location](../own-solver/planes-hid-a-light-slice.md).
- A wrong initial volume is no longer refused, so its tests compare the volume with a solve from zero.
- An untilted scan's decay now gets a question, and its test keeps its limit.
