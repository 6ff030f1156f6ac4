---
summary: The first rule for when reuse pays
status: stands
release: 0.1.0
replaced: Wholly, by [cheap-calls](cheap-calls.md)
---

# When to step aside

Replaced by [cheap-calls.md](cheap-calls.md).

## The problem

A key and a stored copy of a 4 MB result cost about half of a 2 ms recompute, and several times that
on first touch of the arena. Without hits that breaks the limit of 1.05. Yet every solve starts
without hits, so a rule that gives up early loses the whole gain.

## The rule

While reuse pays, every call uses the cache. Otherwise a share of locations does, sized so that
probes cost 1.5% of the compute time, each for six iterations in a row. Single calls now and then
would be cheaper, but could never hit.

## What failed

| Version | What happened |
|---|---|
| Judge by all calls; stop probing when in debt | The first iteration is all misses and page faults. The replay of the users' load bypassed 47 to 87% of its calls and ran at 0.8 to 0.9 times the speed of no cache. One slow first call switched an MPI rank off for good. |
| The whole first iteration free, if the length of the run is known | 1.12 times the uncached time with 4 MB results |
| Open for six iterations whenever a probe pays | 1.11 times where reuse pays only briefly, and 1.15 times with a fifth of the locations useless |
| Budgets of 1.2% and 1.5% in place of 1.5% and 2% | About 0.01 less overhead, but a simulated solve whose hits start at iteration 8 never found them |

## Decision

Misses that only warm a location up are paid for, but are no evidence. Convincing evidence opens or
closes the cache in the middle of an iteration; thin evidence only triples the share. Debt slows probing to a third, and never stops it. A
solve that states its length may spend its 2% at the start. The split operator always gets the first
15% of its iterations, since it is one decision for all planes and its overhead is small.

The price is a slow start: in 12 iterations of the replay on 4 cores, `wrap` ran 1.2 times as fast as
no cache overall, and 1.65 times in the second half. Bare `lookup` and `put`, with no gates and no
cost rule, ran 2.2 times as fast. But with 20 to 50% of the locations useless they took 1.6 to 1.9
times the uncached time, where `wrap` took 1.03 to 1.05 (and 1.10 in one run on an overloaded machine).

## Hit rates near break-even

On three cores, 256²×64 had 61.5 to 61.9% hits in every run, on 2 nodes and on 8. At 128²×32 on 8 nodes,
where reuse about breaks even, five runs had 6, 6, 6, 12 and 33%: the rule stepped aside after losing 0.04
to 0.06 s. Letting a short solve lose 0.1 s first only moved the edge (10, 23, 28, 37 and 58%), so it was
not kept.
