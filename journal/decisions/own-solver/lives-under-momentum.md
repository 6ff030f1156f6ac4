---
summary: A solver with momentum gets lives near its end while its path is smooth, and must end settled; errors count as under the longest stable step
status: stands
release: 0.6.0
---

# Lives under momentum

## The problem

[Planned lives](planned-lives.md) gave FISTA no hits, since one with an inexact TV step drifted by up to 97%. And an ADMM whose declared step was far too small ended 38% off without an error.

## Why FISTA drifted

`benchmarks/reuse/momentum.py` draws such solvers, most of them harsher than a user's. With the first rule's limits, 45 of 600 ended off course, by up to 89%.

The likely cause is the solver's own. A prox of a few warm-started steps lags, and a lag undoes the damping of 3/t that FISTA has left. All 45 ended ringing, with bends of over a quarter of a step, mostly over half, and of over 0.06% of the inputs' norm.
That is a limit cycle, and an error shifts its phase. Noise of 1e-7 on the results, without a cache, moved those solves by up to 5%, and most by far less. So smaller errors would not cure it.

| Idea | Why not |
|---|---|
| Extrapolate results exactly from the last two | Linearity gives the result at the extrapolated point from those at two iterates, but each iterate is new. No call is saved |
| A proof from the declaration | The cache sees the prox only through the path. For an unknown one, a step can amplify by 1 + √2, so no useful number of steps can be bounded |
| Refuse inexact proxes | The laminography solver that is to gain has one, and it settles |
| Judge the path at call 20, and then trust it | 8 of the 190 that passed the strictest such test still went off course |

So these hits are measured to be safe, not proved.

## The rule

| Change, each on top of the last | Solves | Off course in silence | Errors |
|---|---|---|---|
| The first rule | 600 | 45 | |
| Lives only in the last 72 calls, while bends are under a quarter of a step | 900 | 1, by 1.2% | |
| Not before 11 bends, or while they rise; an error if the solve ends ringing | 1,000 | 1, with restarts | 10 |
| The longest stable step; bends of a third; an error for a large restart | 1,500 | 1, with a small restart | 31 |

The horizon does most. It gives ringing time to show before any hit, and leaves it little to grow afterwards.
A quarter kept the example's FISTA shut until call 30, since its bends fall as 7/t.
All 31 errors were false alarms, with drifts under 0.1%, so their limit went from 0.5% of the norm to 2%, unless the bends have grown sixfold. A restart after hits is now an error at any size: at 0.05% of the norm one had moved a value by 55% of the detail.
[The manual](../../../docs/performance/reuse.md#drift-in-your-own-solver) has the final rule on fresh seeds.

The first version judged only the locations on trial. On a busy machine the loss budget cut those trials short, and the example got no hits. The path is now watched by keys alone, one pass for each input, and trials wait until it is smooth.

## False steps

The step was measured from the solver's reaction to hits, and an excess raised an error. ADMM's outer steps hide that reaction. Injecting a known error would have the same flaw, and under a step that is a hundred times too small it does the harm that it is to find.

There is a bound that needs no reaction. No gradient solver is stable under a step of over 2 / ‖N‖, and every gain that a location has shown is at most ‖N‖. So errors now count as under `max(step, 1 / gain)`.
A false step can then still make a held result ring, but that raises the result's change, which ends its lives. The error for a false step is gone.
The price is hits where the true step is far below 1 / gain, or a client has only weak chunks: an ISTA with a gain of 0.03 and a fine detail now has none.

A solver that fails the test for momentum used to get no hits. It now gets momentum's, and the looser limits once its reaction shows that it has none. The ADMM on three ranks has one that fails that test.
