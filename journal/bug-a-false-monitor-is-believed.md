# A beam monitor's false flicker was put into the projections, and a false step in noisy air still is

Found by the project's own trial (what-files-declare.md), and left open there.

**Cause.** The monitor was held only against the spread of the clearest patches, which noise or the sample's own changes swamp.

**Fix.** The frames' mean attenuation hardly bends from one angle to the next, so its second differences are fitted with those of the monitor's quick part.
If they surely lack it, the monitor is smoothed, or ignored where nothing else is left of it.
On 300 fresh varied scans (seeds from 3000), a false flicker of 2% was believed in 4 instead of 110. No true monitor's outcome changed by that rule.

**What failed.** A false step of 5% passes at 25 photons, where the clearest patches are biased. Averaging the steady patches over all views cut the misses with air
from 19 of 126 to 5, but stopped 2 more of 600 true steps: in that noise a sheet that absorbs the step is air. So it was taken out, and the step stays open.

**Tests.** `test_a_noisy_monitor_still_gives_the_slow_change`, and the failing `test_a_false_step_of_the_monitor_is_asked_about_in_noisy_air`.
