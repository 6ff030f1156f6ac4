---
summary: Wrong tilts and axes passed, and sound plain shapes stopped, where a small solve can tell
status: fixed
release: 0.3.0
---

# Wrong tilts and axes passed, and sound plain shapes stopped, where a small solve can tell

**Found by** the project's benchmarks, and by an independent test run by a model: over a half turn, a disc with faint grains passed tilts 5° to 12° off, which 0.2.0 stops.

**Cause.** The views' agreement has a bias from the detector's edges and from an arc's mean view, so small gains had to be ignored. Its veto by whole views
let a round outline overrule the grains: the best tilt came with a false roll, which the outline refuted. That tilt is now tried again under the given roll.

**Could the data tell?** Yes, nearly always. The tilt trial's half volumes found the tilt to 0.5° on 24 of the 25 tilted scans among 77000 to 77059 in which some mistake passed.
The other, 77025, shows only noise.

**Fix.** `Refit` fits a small volume to three quarters of up to 96 views, and measures what it leaves of the others. It models the detector's edges, the mean view and the slab.
It is asked only in doubt:

| Doubt | The run stops if |
|---|---|
| The views are faint, or agree best at a tilt nearby | The misfit has a dip there, 4 standard errors and 3% deep on both sides, or 1% if the views point there too |
| They agree best at a distant tilt, or about another axis, but not decisively | That gains 20%, and a tilt also beats its other sign |
| They decisively prefer another tilt | Neither the solves nor whole views surely prefer the given one |
| A slab is given, of at least six binned layers | Two more layers on each side gain 10%, and 0.8% of the views' energy |

**The slab.** At full resolution, two spare layers gained 9% to 84% on six of ten missed scans, and lost on all ten true slabs. For 77018, 77032, 77038 and 120148 they gain
nothing: half the slab foretells the views as well as the whole does, although the volume has 2 to 9 times the error. The binned solve catches about 8 of the 56 misses that chose its limits, and 4 of 36 fresh ones.
Lower limits would stop true slabs: sharp plain edges gained up to 0.5% of the energy, a blur of two pixels 0.4%, and slabs of under six layers more.

A veto of the focus by these solves was not kept. Spare layers lose on 11 of 14 false stops, but also on 7 of 44 true ones.

**Wrong guesses.** A dip on one side alone stopped eight plain shapes of 200, whose misfit only slopes with the tilt. With both sides, a wide lens (22313) still stopped,
so strong views must point the same way. Dropping the veto by whole views altogether stopped two more lenses, and letting the solves overrule it was a toss-up for coarse grains.
Holding out runs of 3 or 6 views gained a little on tissue, but lost a lattice, which shows in few views. Other filters changed nothing.
Two solves under different rolls can't be compared, since turning the views changes their noise; that cost a true stop (130033). Fresh seeds also showed
that a cut ball is fitted sooner under a steeper tilt (24103), and a cut cone under none (24191). Such shapes now get no stop from a solve.

**On fresh seeds** (131000 on, and plain shapes 25000 to 25199), before and now:

| | Scans | Stopped | Wrong, without a stop |
|---|---|---|---|
| A tilt 3° off | 88 | 77, 81 | 1, 0 |
| A tilt 1.5° off | 88 | 63, 74 | 1, 0 |
| An axis 6 columns off | 100 | 97, 98 | 1, 0 |
| Half the slices | 88 | 71, 75 | 12, 8 |
| 20° for an untilted scan | 12 | 10, 10 | 2, 2 |
| Sound | 130 | 0, 0 | |
| Sound, with the axis given half a column off | 130 | 0, 1 (131109, for its tilt) | |
| Sound plain shapes | 199 | 9, 5 | |

**Cost.** A solve takes about 0.3 s, and at most 2 s. Every tilted job with a slab gets two, and one in five sound textured scans and half of the plain ones get three or more besides.
They run one at a time, in the memory of the spectra, which are then made again. A small job's least `--memory` rises by up to 15 MiB.

**Tests.** `tests/lamino/test_second_look.py`. [The figures](../../../docs/performance/geometry.md#mistakes), and [what is still missed](wrong-geometries-pass-the-checks.md).
