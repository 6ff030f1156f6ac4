---
summary: A split FISTA ended up to 9% off over a light part, so it now blends by default and has a lower cap where it can't
status: fixed
release: 0.4.0
---
# Unblended hits spoilt a light part

**Symptom.** A bound held a light half at zero, beside one 1,000 times as dense. Through a split operator with its default options, all of 16 solves ended over the limit of 2% there.

**Cause.** Such a part looks like air. Blends already got 0.4 of the cap beside many zeros, but single results did not, since that cost most of their hits.

| Rule | Worst over the light part | Hits on small ordinary problems |
|---|---|---|
| As it was | 8.7% | 15% |
| Hardly two hits in a row | 6.7% | 15% |
| The dim part's share to the fifth power | 6.8% | 15% |
| 0.8 of the cap beside many zeros | 4.1% | 11% |
| 0.6 | 2.1% | 7% |
| 0.5 | 0.7% | 3% |
| Blends | 1.8% | 28% |

Each row has 6 to 16 solves of each kind.

**Fix.** A watched FISTA blends by default. It can still lack the memory, or be told `blend=False`, so single results get 0.4 of the cap too.
That comes by degrees, from 30 to 40% of zeros: a chip has just 30%, and a sudden fall took most of its hits.

**What the default then showed.** A falsely declared line search ended 1.2% off in silence, after three blends under the cautious gates. `wrap` corrects a blend's energy, and a split operator can't.
So a split FISTA gets no blends while its declaration is in doubt. The example keeps its 513 hits.

**Cost.** Blends take four results' memory, and have no near misses. Unblended solves with much air get hardly any hits.

**Tests.** `tests/cache/test_bright_parts.py`, `test_fista_hits.py` and `test_split_wrap.py`.
