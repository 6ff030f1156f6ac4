---
summary: On less than a full turn a found axis or roll is named and not used, and the far side of an off-centre arc is always solved
status: stands
release: 0.4.0
---

# Asking about an arc's axis and roll

**The problem.** Of 1,275 upright scans, mostly awkward ones, 10 of 717 arcs got a false roll and 2 a false axis. None of 558 full turns did.

| Option | Outcome |
|---|---|
| Confirm a roll on held-out views | Refused 9 of the 10 false rolls, but also 83 of 155 true ones. It doubted none of three known false axes |
| A notice | The volume is still wrong, with status 0 |
| **Stop, and name the value** | Every half turn needs `--rotation-axis auto` or a number. A stage's roll is given once for a beamtime |

Projections that screening left out count towards the turn, so a rig that blocks some views asks nothing. One plate that drifts during a full turn still gets a roll of 0.8°, and is an expected failure.

**The far side.** Whether a sample reached the far edge of an off-centre arc was read from its shadow, which missed parts under 2% and 49 of 260 noisy ones. It is now assumed, unless the near edge cuts the shadow.
An axis 10% off the middle makes the grid 1.44 times as large, and a half turn of 640 columns with its axis at 295.6 gives 686 voxels a side.
An arc that another edge cuts used to stop if it had such a part. Without the guess that would have stopped every tall rod, so its margin is filled around the wider grid instead.

**A tilt's value.** A test's limit on the tilt that a stop names had been widened from 0.3° to 1.2°, for one foil of 25 photons that is 1.06° off. The limit is back, and that foil is an expected failure.
Refining the value by the small solves brought it to 0.13°, but on 22 fresh scans raised the worst error from 0.26° to 1.36°. Their gain was never sure enough to choose by.
