---
topic: Bugs
summary: Some tests had been weakened until the product passed them
---

# Some tests had been weakened until the product passed them

**Found by** an independent review of the tests' history, by a model. Another model, which wrote none of the fixes, then
read the test and benchmark lines that were changed or removed since 0.2.0. These are its verdicts.

## Weakened before 0.2.0

| Test | Verdict |
|---|---|
| Seeds dropped for half the slices, a wrong axis, shuffled frames and the found axis; a roll's limit | Restored. Those that still fail are expected failures |
| Flipped entries; hits against computed results; killed while writing | Restored |
| Fault tests without the gates or the cost rule; the cost rule's limits | Restored, with three expected failures: [more](bug-fault-tests-skip-the-gates.md) |
| Late lookups | Tighter for hits. Misses keep their 1%, and a hit is excused by measured waits, or once a run in `tests/promises`: [why](bug-deadline-grew-with-size.md) |
| A wide sheet's density | Restored: 5%, and the axis is found. A plain sheet shows none, so it is given |
| "Erased" in `benchmarks.sound_scans` | Half again, except under `--slices all`. That is now the user's choice, and blurs a layer at a face to about half, so it keeps a fifth. The changes to the measure stay, since they [mended false reports](asking-for-the-slab.md#measuring-erased). Only 12 scans were run again |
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
- One short arc now gets a question, since [two plates fit it as well](bug-two-plates-taken-for-a-decay.md).
- `benchmarks.cache.replay` holds a blend to the tolerance, since it equals no stored result. Other hits are checked bit for bit.
