---
summary: Hits are limited by how much the resting results change, against the volume's density. That keeps faint features at the worst spots, and leaves at most a fifth of hits
status: stands
release: 0.6.0
---

# A budget for hits

## The problem

Under [turns](turns.md) and a limit on each plane's roughness, a feature of 300 millionths at the worst plain spot of a deep pocket still changed by 14%. Tighter limits left 9 to 11%.

**Worst** below is what such a feature would lose at the worst plain spot, estimated from the cached and the exact volume without it. It is judged against its exact contrast, or a quarter of its true one.
Where features were then placed there, the estimate was within a fifth. **Local** is the largest change of a mean of 3³ voxels, in millionths.
The trials are single runs of a NumPy model around the product's kernels, on an independent tester's phantoms and on the benchmarks' families.

## The turns were unstable

Without the gate, five of eight scans diverged. A linear model is stable up to an eigenvalue of 0.34, in a pattern that only one parity sees, and power iteration on the even planes agreed:

| Scan | Period over thickness | Largest eigenvalue | Local, with turns from iteration 24 to the end |
|---|---|---|---|
| Two pockets | 2.0 | 0.23, 0.26 | 19, 10 |
| A steep pocket | 4.8 | 0.32 | 5 |
| The deep pocket | 1.6 | 0.35 | 1,700 |
| A porous cube | 1.5 | 0.36 | 53,000 |
| Beads; a pocket in a cube; an arc | 1.3 to 1.8 | 0.41 to 0.49 | Millions |

So the old gate let ringing grow to its limit, which was a share of the inputs' norm and had nothing to do with faint features.
The solver itself is no obstacle: its data term's last bit gives a worst of 0.2 to 1.3%, and a tenth of the turns' error gives 0.3 to 1.2%.

## Better gains don't help

| Tried | Result |
|---|---|
| Gains from the linear model, stable up to 0.42, with a negative transient or a third tap. They cut the alternating error 1.5 to 7 times | Stable, and 2 to 8 times worse on the scans that had been stable |
| 270 trials of a search on four scans, with the input's acceleration, the last change, a third tap and a second integral of the debt | A plateau: the porous cube stayed at a local change of 19 to 24 |
| Its simple form (0.55, 0.85, 0.84, transient 0.05) | Stable on the full turns, but 1.5 to 1.8 times worse on three large pockets |
| Four settings around the old gains, on two large pockets | No better |

The gains stay. Opposite errors gave volumes that correlate at only −0.6 to 0.4, so TV and the floor turn a passing error into a lasting one, and no linear repayment can undo that.

## What predicts the error

Over 45 stable scans, the local change was 0.15 to 2 times the root mean square of the resting results' change in one iteration, and usually about a half. The relative roughness told nothing: the deep pocket's was among the lowest.
The largest value of that change, the largest column of it and its far field alone were no better guides.

So the gate now adds up that change from the softest plane down, with the roughness, and stops at a budget. Ringing spends the budget, so the planes that ring drop out: four arcs that had diverged ended within 6%. That replaced the limits on roughness and the rule for ringing.

| Each added to the last | Ordinary chip of 256: hits, worst | Hardest scans: worst |
|---|---|---|
| A budget against the survey's mean density along a ray, at which all are safe | 1%, 0.4% | 5% |
| Against the volume's 99th percentile, and less in a period under twice the thickness | 13%, 2.3% | 9%; at most 4.4% on 120 small scans, but **17%** in pockets of 320 |
| No lead before iteration 40, and the old gains | | 15% in one of 14 large ones, and at most 9% in the others |
| Less for a scan whose noise is under TV's floor, and none without noise | | At most 7.1% in 9 large pockets with noise |

A wrong guess: we gave early iterations the larger budget, since their errors fade. In two pockets of 320, hits in iterations 24 to 44 gave 12 and 18%, and those in 44 to 70 gave 4 and 5%.
The noiseless pockets are smooth ramps with next to no change, so the budget never bound them. With 1,000 to 100,000 photons it did.

## The limit on hits

The same turns from iteration 20 to 74 give about 30% of hits, and a worst of 6 to 8% on ordinary families, 12 to 19% on bead plates and up to 40% in pockets. So **35% of hits and 300 millionths at every spot don't go together.**
The worst spots lie where the exact solve is still moving: at the deep pocket's, on its axis, one more iteration changes the contrast by hundreds of percent. We kept the measure all the same.

At 128 pixels, ordinary families now get 4 to 15% of hits, and some none. Bead plates get none, and keep the last bit's local change of 3 to 5.
The budget is a bound by experience: the largest scans tried have 512 pixels.

## A percentile is a cliff

The density was first taken from 64 rows at 64 heights. An independent tester, a model, laid a dense wall of 0.6% of the volume on sampled rows. It gave 12 times the true percentile, and a feature changed by 17%.
Now every row gives lines at heights of its own, and the quantile is the 98.5th.
