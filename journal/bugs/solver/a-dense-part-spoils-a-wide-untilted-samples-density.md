---
summary: Around a dense pin or core, a light, wide, untilted sample gets a wrong density
status: open
release: 0.3.0
---

# A dense part spoils the density of a light, wide, untilted sample

- **Found by:** a model's search for limits that follow [a dense pin's peak](a-dense-pin-hid-a-light-samples-reach.md). Mended for compact parts.
- **How it showed:** A light cylinder of 1.2 detector widths read 0.39 of its density around a pin that is 700 times as dense, and 0.96 without it.
  The run says that the density is an estimate.
- **Cause:** Coarse cells can't fit the part's sharp outline. Level rays leave a [wide sample's mean](a-very-wide-untilted-sample-read-too-dense.md) open, so the coarse solve moves the light body to make up for that.
  With the margin of the same scan without its pin, 24 of 24 scans came within 4%.
- **Fix:** A part that never leaves the view casts no shadow in the margin. Under 10° of tilt, its shadow is bridged before the coarse solve (`lamino/solver/dense_parts.py`), if it has the same mass in every view.
  Of 48 fresh scans at 0° or 3°, with a pin, a core or grains, 40 were over 20% off, the worst by 89%. Now the worst is 6% off. At 8°, the worst of 16 went from 13% to 10%.

**What failed.** We guessed that the dense part narrows the disc from which the coarse solve starts, and chose that disc in three other ways.
These are the scans that ended over 20% off, of 23 or 24 fresh ones of each kind, with 64 columns and a sample of 1.1 to 2.8 widths:

| The first disc | Pin on the axis | Pin off it | Dense core | Grains | Pin in a strip |
|---|---|---|---|---|---|
| As it is: least squares on the mean view | 15 | 15 | 19 | 6 | 8 |
| Its radius from that view, capped at 1.3 times its median | 17 | 15 | 17 | 6 | 4 |
| Its density too | 18 | 15 | 15 | 6 | 5 |
| Its radius by least absolute differences | 19 | 16 | 14 | 7 | 4 |

None is better, so none was kept. The worst were 61% off with a pin, and 122% with a core. Without a dense part, 72 scans were within 4%.
At 2° of tilt the worst was 47% off, and at 20° it was 16%.

**Parts that leave the view** could still empty the body, since they do cast a shadow in the margin. They now get a coarse solve of their own, confined to the cells
that nearly always lie in a dense shadow, and that volume is added to the body's. It is used only if it explains those shadows to 30%. On 117 varied scans it left under 22% or over 68%.

On 200 fresh scans at 0° to 8° it was used in 95. Of those, 56 had been over 20% off, and 31 under 0.3 of their density. Now 11 and 1 are.
Three that had been within 20% are no longer. Two of them are about three widths wide and untilted, where [the width is a guess](a-very-wide-untilted-sample-read-too-dense.md), and read 0.55 and 0.13.

| On 12 scans with one such pin | The body's density over the truth |
|---|---|
| Before | 0.00–1.17 |
| Only bridging its shadow | 0.53–1.38 |
| Filling the margin again from the rough solve | 0.00–1.14 |
| Both | 0.48–1.17 |
| **A solve of its own** | 0.80–1.07 |

Looking again for parts of 1.6 or 1.2 times the body's shade mended five more scans and spoilt five, so it was not kept.

**The scans that this spoilt** got too wide a first disc: a radius of 336 pixels for the one that read 0.13, whose body has 99.
We first tried other choices on 20 untilted scans, picked to include the worst:

| The body's width | That scan | Over 20% off | Range |
|---|---|---|---|
| **From the bridged views' mean** | 0.13 | 9 | 0.13–1.13 |
| From their median | 0.33 | 9 | 0.30–1.03 |
| From their lower quartile | 0.33 | 9 | 0.28–1.08 |
| Wider cells only if the unbridged views ask for them too | 1.20 | 10 | 0.40–2.29 |

Each mends some scans and spoils others, so none was kept. Giving the fit the body's true views then showed two causes:

- **The parts were smoothed** with the rest of the outside. Their fit puts some shadows into far, wide cells, which then shaded rays that miss them, and that shade was taken from the data. Parts in the wider cells now stay sharp.
- **Shadows that were too faint to be bridged** stayed in the body's views. Each pixel of those is now the median of seven neighbouring views.

The three spoilt scans had read 0.13, 0.55 and 0.85. They now read 0.64, 0.99 and 0.96.
Of 260 other scans, with strips, pores, noise and few views among them, 148 change:

| Their body's density | Range | Mean error | Over 20% off | Over 50% |
|---|---|---|---|---|
| Before | 0.10–1.44 | 9.3% | 14 | 3 |
| Now | 0.63–1.46 | 6.0% | 8 | 0 |

Fifteen are over 10 points better, and one that much worse, from 1.01 to 1.15. Two cross the 20%, from 0.80 and 0.83 to 0.75.

| Not kept | Why |
|---|---|
| Dropping the parts in far cells | Samples that do reach so far read up to 1.74 |
| Leaving all parts sharp | It was as good on those scans, but took a pin just outside the grid from 1.03 to 0.87 |
| Fitting the near cells first | It changed little |
| Bridging wherever the fitted parts cast a shadow | It left the worst scan at 0.41 |
| An opening in place of the median | It takes that scan to 0.80, but noise biases it: noisy bodies read up to 1.40 |
| Stopping, or leaving the parts in, where the bridged and the plain views give unlike widths | They do in most of the scans that the separate solve mends, and no option gives the width |

`test_crowded_grains_leave_a_wide_body_its_density` is still expected to fail. It reads 0.63 to 0.68 under six draws of its noise.

**A new false stop.** An independent retest, run by a model, found 20 of its 89 samples better and 2 slightly worse. Two stops were gone, and one was new:
on a half turn at 4°, a disc with a pin at its far edge has the right density, but its misfit rose from 0.78 to 1.28, so it is doubted. It does so without the median too, which points to the sharp part.
That is less harm than the wrong densities, so the fix stays. `test_a_sound_volume_beside_a_far_pin_is_not_doubted` is expected to fail.

**Still open.** Crowded grains, tracks, wires and tubes have no separate shadows, and can still put the body far off, or empty it: 47 of the other 112 scans are over 20% off.
At 20°, a pin costs 25% for another reason, and as much in a sample that fits the view: [the floor lifts its streaks](noise-turns-into-mass.md). Without the floor the body is within 6%.

**With a known outline**, [which a solve now asks for](a-very-wide-untilted-sample-read-too-dense.md#asking-for-the-width), the crowded grains and the far pin pass their tests.
Of 40 fresh bodies with dense grains or pins, 1 is over 20% off, where 10 were. That one reads 0.38, and is expected to fail. [Fitting the levels again](noise-turns-into-mass.md) did not mend the pin at 20°.

**Under a tilt it is worse than we knew, and the run now says so.** Of 60 light bodies with one to six pins or beads of 20 to 700 times their density, at 8° to 35° and 60 to 120 views, 15 were over 20% off. The worst read 2.2.
Without the floor 12 were, from 0.59 to 1.88, so that is no cure. All 15 have a densest shade of over 30 times the faintest, and a floor that added at least 0.3% to the mass. Those two signs now give a note.
So do about half of the sound ones, which is why it is no doubt: that would stop most scans with markers, and offer them nothing.

- **Test:** `test_a_light_sample_keeps_its_density_beside_a_dense_pin`, with an expected failure for the pin at 20°. `tests/recon/volumes/test_crowded_grains.py` has the parts that leave the view.
