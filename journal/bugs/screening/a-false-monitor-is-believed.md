---
summary: A beam monitor's false flicker was put into the projections, and so was a false step in noisy air
status: fixed
release: 0.3.0
---

# A beam monitor's false flicker was put into the projections, and so was a false step in noisy air

Found by the project's own trial (what-files-declare.md), and left open there.

**Cause.** The monitor was held only against the spread of the clearest patches, which noise or the sample's own changes swamp.

**Fix.** The frames' mean attenuation hardly bends from one angle to the next, so its second differences are fitted with those of the monitor's quick part.
If they surely lack it, the monitor is smoothed, or ignored where nothing else is left of it.
On 300 fresh varied scans (seeds from 3000), a false flicker of 2% was believed in 4 instead of 110. No true monitor's outcome changed by that rule.

A false step of 5% passed at 25 photons, where noise makes the clearest patches seem clearer than air. Now the patches that change least are averaged over twelve views.
On 207 fresh varied scans with air (seeds from 5000), it is believed in 4 instead of 31.

**Cost.** A sheet that absorbs just what the beam gained has the frames of air under a false step, so the run asks. That is so for 5 more of 1,000 true steps. An earlier attempt was taken out for that cost, but the data can't settle those scans.

**Tests.** `test_a_noisy_monitor_still_gives_the_slow_change`, and `test_a_false_step_of_the_monitor_is_asked_about_in_noisy_air`.
