---
summary: A true FISTA ended up to 6% off over the sample if it was short, or long and unannounced
status: fixed
release: 0.3.0
---

# A true FISTA ended up to 6% off over the sample if it was short, or long and unannounced

**Found by** independent tests of the clients and of reuse, run by models. 0.2.0 has it too.

**Showed as** 2.5 to 6.2% over a faint, noisy sample after 16 to 25 iterations, and 2 to 3% after 400
or more without `iterations=`.

**Cause.** The cap on errors was `20/t` of the usual one, and lower only for an announced length over
150. A short solve ends with long steps, before it has made up for its last errors. A solve of
unknown length may be either kind, and was treated as neither.

**Fix.** Under 60 iterations the cap is multiplied by `(T/60)²`. A solve of unknown length must be fit
to end now, and to last three times as long as it has run. Announced solves of 60 or more are unchanged.

Random deblurrings of 12 to 50 iterations, through `wrap` and split, announced and not:

| Share of the cap | Over 2% | Worst |
|---|---|---|
| 1 | 76 of 800 | 6.8% |
| `T/60` | 5 of 800 | 3.0% |
| `(T/40)²` | 1 of 800 | 3.0% |
| `(T/60)²` | 0 of 4,000 | 1.6% |

Unannounced scans of 400 to 2,500 iterations, three of which were known to fail:

| Taken to last | Off course, of 84 | Hits through `wrap`, and split |
|---|---|---|
| At most 150 | 5 | 44%, 22% |
| As long as it has run | 3 | 34%, 12% |
| Three times that | 0 | 21%, 3% |

Squaring the share for contrast did not mend a plate. Two solves of 2,500 iterations move 2 to 6%
after a change of one unit in the last place, so no cap can hold those.

**Cost.** The long solves' hits are above. Short ones go from 33% to 25% through `wrap`, and from 18%
to 7% split. Unannounced solves of 80 iterations go from 31% to 28%, and from 20% to 13%. Two floors
in tests followed, both for unannounced solves: from 30% to 27% (it gets 28.6%), and from 25% to 21%
(22.8%).

Falsely declared FISTA with restarts gains. Of 400 unannounced solves, 84 get the closing error
instead of 258, and 4 end off course in silence instead of 5. They are mostly other ones, so the
tests of those outcomes have further seeds, and the former cases now end on course.

**Tests.** `tests/cache/test_short_solves.py`, and
`test_a_long_solve_that_does_not_announce_its_length_keeps_its_course`.

**Independent check.** A retest, run by a model, measured the same 28.6% and 22.8%, and judged both floors the cost of this fix. It noted that two tests of other mechanisms now switch off
the lower cap of short solves (`_SHORT_SOLVE`): the renewal of clients in lockstep, and the chunk that hardly moves. Their workloads and limits are unchanged, but their solves are short, and
with the shipped cap the first computes in 84% of its iterations, not 50%.
