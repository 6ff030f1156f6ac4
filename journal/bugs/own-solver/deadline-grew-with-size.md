---
summary: A large lookup was given more than the promised 5 ms
status: fixed
release: 0.3.0
---

# A large lookup was given more than the promised 5 ms

**Found by** the review of the promises, run by a model.

**Showed as** 5 ms for each 4 MB of input or result, and six times that for an input that had to be converted.

**Cause.** The deadline was stretched on purpose, so that large results could hit.

**Fix.** It is 5 ms from the first look at the clock, whatever the size, also for all of a `lookup_many`. A long batch starts on
no more inputs after half of that, so that the hits it has are in time.

**Cost.** What can't be keyed, copied and verified in 5 ms never hits: tens of MB, less over a network. A long batch misses its
later inputs.

**Test.** `tests/cache/test_flat_deadline.py`. Two older tests asserted the stretching, and now assert its absence.

## Lateness that no process can prevent

A function can only read the clock and then return. Between its caller's clock and its first look, and between its last look and
the return, the kernel or a hypervisor may take the core away; [the last look](../../decisions/own-solver/the-last-look-at-the-clock.md) measures that for a
function that does nothing else. Anywhere between the two looks, a pause makes a miss, which then returns late but keeps the promise.

The fault campaign's checker excuses a late hit only by measured waits in those two gaps. The promise campaign's let 1% of lookups be late
as hits too; now that share is for misses, and a run may have one late hit. It is not zero because a machine that stands still shows no
wait. Both still allow 1 or 2 ms for the caller's own clock, which is more than can be proved necessary.
