---
summary: Phase that was wrapped, or had each view's offset and ramp, was solved as attenuation
status: open
release: 0.6.0
---

# Raw phase was taken for attenuation

**Found by** a model that tried the product as a user of ptychography would. The manual says that phase counts as attenuation, and nothing checked that it had been unwrapped and levelled.

**The harm,** on a chip of 192 columns whose phase lag has a spread of about 1. Each cell gives the error, and the density over the true one.

| Frames | In air | Wider than the view | Now |
|---|---|---|---|
| Clean | 0.17, 1.00 | 0.12, 1.00 | solved |
| Wrapped, in 0.9% of the wide chip's pixels | 1.33, 0.93 | 0.84, 0.97 | stopped |
| Random offsets of 1 and ramps of 0.3 | 0.34, 0.68 | 0.33, 0.67 | stopped |
| Three tenths of those | 0.19, 0.90 | 0.15, 0.90 | stopped |
| A tenth | 0.17, 0.97 | 0.12, 0.97 | stopped in air; otherwise asked about as a beam |
| The offsets alone | 0.17, 1.00 | 0.32, 0.67 | stopped, unless air in the corners shows them |
| Each view's mean taken out | 0.17, 1.00 | 0.92, 0.005 | the same |
| One ramp of 0.2 in all views | 0.35, 1.00 | 0.21, 1.00 | stopped in air |
| Offsets and ramps that drift | 0.20, 0.89 | 0.16, 0.90 | stopped in air; otherwise asked about as a beam |

The offsets do the harm to the density: they pass for a changing beam, whose level is taken from the first views. Ramps only hide the air that would have shown them.

**Fix.** `checks/raw_phase.py` stops the run and names the cause.

- **Wraps.** A wrap's step is 2π less the true step, so the steps pile up below 2π and end there. An opaque edge gives steps of any size, and a mask or a clipped pixel one shared value. Degrees count too.
- **Ramps that jump.** The second difference of three neighbouring views is a plane, where a sample leaves no such thing. The sample's own slopes are fitted first, since a dome on a stage that jitters gives a plane too.
- **Slow ramps.** The frame's rim is a sloping plane that passes through zero, which no wedge of matter does.

**Rejected.** Telling wraps by a range of exactly 2π: levelling after wrapping hides that, and attenuation clipped at 0.002 has it. Steps of nearly the whole range, in any units: so are the edges of any sharp block.

**A wrong guess.** That a tenth of the steps lie within 2% of 2π. On a grainy plate only 5 to 9% do, since wraps fall on the steepest places.

**False stops.** None of 360 varied, barred and plain scans that were given as attenuation. Of 120 with an unblurred opaque pin on the axis, 8 at first: at 300 photons its edge is a step of about 2π in every view. Leaving out values that come again exactly in another view leaves 5.

Such frames are now [unwrapped and levelled](../../decisions/instruments/levelling-phase.md) under `--normalised phase`, which the stop names.

**Still open.** Without air, a ramp that drifts slowly passes, and so do [some fixed ones](../../decisions/instruments/evidence-for-air-and-sound-views.md). A scan of over 256 MiB is searched in 48 views only.

**Tests.** `tests/scans/test_raw_phase.py`.

**Phase in cycles passed,** as an independent tester, a model, found. Periods of 1 and 2 are now tried too. An ordinary sharp edge casts such steps, so they count only in frames whose values all lie within one period.
