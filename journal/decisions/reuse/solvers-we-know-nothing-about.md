---
summary: Cautious gates, unless a solver is declared and behaves so
status: stands
release: 0.1.0
replaced: Its cost model, by [cheap-calls](../own-solver/cheap-calls.md)
---

# A default for solvers that we know nothing about

[cheap-calls.md](../own-solver/cheap-calls.md) replaces "One cost model".

## The problem

The gates were tuned on FISTA, which bears errors of several steps. Used as the docs said, they made
a plug-and-play solver stop 42% from its answer, kept a double-precision solve from ever finishing, and
left dim chunks 63% off beside a bright one. No audit raised an alarm: each hit was as accurate as the
gates had asked.

## Options

Errors must be small beside the change since the previous call. The last result is wrong by exactly
that change, so only blends can pass. The question was which change: the input's or the result's.
Mean hits and worst drift on the ten tuning problems of `benchmarks.reuse.families`, blends of three:

| Step gate | Gain gate, against the result's change | FISTA | FISTA with restarts and a stopping rule |
|---|---|---|---|
| 0.1 | off | 18%, 0.02% | 31%, 4.6% |
| 0.4 | off | 40%, 0.15% | 47%, 12% |
| 0.3 | 2 | 33%, 0.13% | 39%, 1.03% |
| 0.3 | 1 | 25%, 0.08% | 28%, 0.04% |
| 0.3 | 0.5 | 13%, 0.02% | 15%, 0.02% |

The input's change alone is not enough even at a tenth. A solver moves along the operator's weak
directions and a residual lies along its strong ones, so a small residual can outweigh the whole change
in the result. One false restart then shortens the step, and the stopping rule fires. We first took 0.3
and 0.75. Blends of four added at most three points to blends of three.

That was too loose. One of 3,360 held-out solves (seeds 3 and 4) restarted falsely and ended 7% off. On 40
more problems, a gain gate of 0.75 gave up to 7% drift, and 0.4 gave 0.05%, with 13% hits instead of 21%.
Some hits were wrong by several times the result's change; we think because a gain is measured at a miss,
whose residual is smoother than a hit's. So the gate is 0.4, and the gain is a fading maximum. We did not
measure that second change by itself. The published table is from seeds that played no part in this.

Solvers that are chaotic under any error (Barzilai-Borwein, L-BFGS, LSQR, inner CG) are kept out by the
bend rule: no hit until several steps in a row have been alike. They get no hits, and lose nothing.

## Evidence or a declaration

We wanted to unlock FISTA's gates on evidence. But FISTA with restarts takes the same path as FISTA
without, until a stale result makes it restart; under FISTA's gates it ended up to 30% off. Withdrawing
the gates at the first restart still left up to 12 to 30%, since the solver had by then stopped. So the
gates are declared, and the value is `"plain-fista"` rather than `"fista"`, so that the condition is in
the name. The loop still withdraws them when it sees a restart or an inner loop.
With every solver falsely declared (`--quick --misdeclare`), all ADMM forms stayed under 1%, but 59 of 420
solves went off course, the denoiser by 47%: it stops at the first stale result, before anything shows.

Declared, blends of three raised PyProximal's FISTA from 34% to 46% hits at equal drift, so `wrap` always
keeps three entries. Doubling the cap for blends added at most two points.

## Line searches

The first eighteen solvers all passed, including two line searches. Then we wrote the worst one that
we could think of: its objective comes from `xᵀ(AᴴA x)`, it never transforms a point twice, and its step
never grows again. It ended up to 33% off in 16 of 20 solves. Its test compares values that differ by the
square of the step, and a hit's error in them is of first order, so no gate on the residual can help.
`LineSearchWatch` now ends approximate reuse at the first step that is partly taken back: 0 of 20.

A search whose trials have all succeeded looks like gradient descent, and still stalled: 18 of 20 solves,
by up to 29%. For a symmetric operator we now make `xᵀy` right to second order (`cache/policy/energy.py`):
0 of 20, with 19% hits. We add a multiple of `x` rather than scale the blend, since that is a projection and
can only shrink the error. It needs the products of stored inputs with stored results. Keeping the inputs
would double the memory, so each miss reads up to three local results instead, and the products travel
in the metadata. The same products test the symmetry. We did not measure the time that this adds.

## Checking the declaration

With every solver falsely declared, 38 of 220 solves ended off course in silence.

- **Prevention.** The wide gates now wait for a smooth path, and for a result that does not just follow
  its input. The denoiser went from 49% off to exact. A function that lengthens steps can't be a
  denoiser, so it is let through.
- **An error, where prevention fails.** It is raised on closing, so that a false alarm loses no work.
- **Raising only if the solver stops right after a restart** was too little: restarted FISTA with a fixed
  number of iterations ended up to 6% off.
- **Raising at any step under 0.4 of the last** gave false alarms in 16 of 160 true FISTA solves. The step
  that makes up for a run of hits is two or three times too long, and the next one falls. The same rule had
  been costing these solves their gates. A real restart falls to about a tenth of the *shortest* recent step,
  and a false one to 0.46 or more. Comparing with that gave 0 of 160, and hits rose from 48% to 50%
  (PyProximal) and from 49% to 53% (SigPy). Steps across bypassed calls are left out. The split operator
  keeps the simple rule, with which its drift was measured.
- **Blends of four** for declared FISTA: 46% hits instead of 48%, and 43% instead of 41% without `iterations`.

On unseen seeds (`--quick --misdeclare`), 1 of 480 solves ended off course in silence: an ADMM that did not
mark its iterations, by 2.3%. Without `iterations`, a stop that no restart precedes looks like
the end of a fixed run. And true FISTA on
three unknowns can swing as a restart does: 2 of 12 such solves got the error, and 0 of 12 on 2,048.

## Smaller errors for a declared solver

Falsely declared, 6 of 1,920 unseen solves still ended off course in silence, and 13 of 1,020 through the
split operator. Declared FISTA also had only 37 to 41% hits without `iterations`. There were three causes.

**Errors as long as a step.** FISTA with a stopping rule makes the very calls of plain FISTA until it
stops, so no test can tell them apart. The gates must suit both. `recon`'s gain gate, 1.25 steps, changes
the step's length and so the stop. We expected a narrower gate to cost hits. But it was the cap, not the
gate, that held hits down without `iterations`, and the two can be traded. On ten tuning problems:

| Gain gate | Cap for blends | Depth | FISTA's hits | With a stopping rule: drift, change in iterations |
|---|---|---|---|---|
| 1.25 | 0.13% | 3 | 41% | 1.35%, 15% |
| 1.25 | 0.13% | 6 | 44% | 1.83%, 21% |
| 1.25 | 0.27% | 3 | 48% | 1.58%, 18% |
| 0.4 | 0.6% | 3 | 46% | 0.28%, 3% |
| 0.15 | 2% | 3 | 42% | 0.09%, 1% |

`CHECKED` has 0.35, 0.6% and blends of four, which add two points. It costs one or two points with
`iterations`, and two or three through the split operator. A step gate of 1 left the split operator 6% of
hits, since the last result is always one step away; 1.5 gave 27% and 2.5 gave 29%. `recon` keeps its gates.
A path that stays smooth along the operator's strongest direction shows a step size far under `1/norm`, and
keeps the gain gate of 1.25. Without that, a function that doubles its input never hit.

**Evidence from one moment.** One smooth step, or any call after a gap, unlocked the gates for good. L-BFGS
and an unmarked inner loop both offer that. Six smooth steps in a row cost FISTA nothing (46.6, 46.9 and
46.6% hits for 4, 6 and 9), and four still let L-BFGS in. One step that bends by under 5% is enough too.
Near misses for undeclared solvers now wait for the same run: their rounding had changed one L-BFGS solve's
iterations by 22%.

**Defaults that were not the default.** Before and after the wide gates, a declared operator lacked the
correction of `xᵀy`, and a line search that had been seen still got coarse near misses. Both now follow the
gates in force. Correcting under the wide gates too cut errors on closing from all Armijo solves to 5%, but
it reads four results at each miss and can't blend other nodes' entries, so we left it out.

We also found false alarms in 5 of 30 true FISTA solves of one kind: a hit that came *after* a natural fall
of the step was blamed for it. Only an earlier hit under the wide gates now counts.

**Proof of momentum did not work out.** We measured each step's projection on the recent motion, which a
restart takes to zero. True FISTA reached −2.2 under the old gates, and still −0.2 under narrow ones,
when it turns by itself. So it is no contradiction, and the rule on step lengths stays.

On unseen seeds, 0 of 1,920 and 0 of 1,360 falsely declared solves ended off course in silence. True FISTA
had 47 to 50% hits on 100 more problems, and no false alarm. Its worst drift on unseen seeds was 0.79%, and
0.90% through the split operator, which leaves little room.

## Restarts that hits prevent

In 3 of 2,040 tuning solves through the split operator, the exact FISTA restarted once and stopped. The
cached one never did, and ended up to 5.4% away in silence. We could not find those three again, but a search
on restarted FISTA alone showed that `wrap` has the fault too, and more often. The earlier zeros came from
too few seeds. It also found a second fault.

**A restart that a hit caused, and that we missed.** The first step after it holds the hit's error, so the
steps can fall too gently for the rule on lengths. One such solve ended 20% off in silence. That step is the
very gradient step that opposed the momentum, and the momentum can be rebuilt from the keys: it is a mean of
the steps that fades by half. Their cosine was −0.13 to 0.17 at 40 restarts. In true FISTA it was under 0.3
in 24 of 25,041 calls, which is too often for an alarm by itself. So it counts only if the solve ends within
eight calls, on a shorter step.

**A restart that never came.** Without a gradient, FISTA's momentum fades as `k⁻³` in iteration `k`, so the
usual criterion says that it fades faster than that. On 120 tuning problems (ramp-weighted and undersampled,
seeds 1 to 60, through `wrap`, without `iterations`), and 20 for true FISTA:

| Design | Off course in silence | Off course | Mean drift | True FISTA: hits, mean drift |
|---|---|---|---|---|
| As before | 6 | not counted | not measured | 46.9%, 0.13% |
| No hits while it fades faster than `k⁻²`, from iteration 100 | 1 | 64 | 2.8% | 44.6%, 0.13% |
| The same at `k⁻²·⁵`, from iteration 20 | 0 | 47 | 2.2% | 46.2%, 0.13% |
| Provoke a restart, with 24 hits at four times the allowance | 1 | 90 | 6.4% | 48.2%, 0.17% |

We took `k⁻²·⁵`, measured over ten calls, since one call's figure is mostly the errors of hits.
Provoking (`experiments/cache_designs/provoked_restarts.py`) turns small silent errors into large reported ones. Doing it
earlier, where a restart does less harm, more than halved the mean drift of false declarations, but took true
FISTA to 1.28%. Shrinking the gain gate as `1/√k` after that cut it further, but left more solves silent:
false restarts are what gives most of these solvers away.

On unseen seeds (201 to 240), through `wrap`, 1 of 320 restarted solves was silently off course, in its number
of iterations alone, against 2 before (by 2.0% and 4.2%). Through the split operator it was 0 of 160 both times.
These counts are too small to prove a gain. The solves that end in an error are as many and as far off as
before, up to 31%. True FISTA on 50 problems lost two points of hits, to 45.9% with `iterations` and 45.6%
without. Its worst drift was 0.48% instead of 0.47%, and 0.57% through the split operator both times.

What remains: some restarts come without warning. In about half of the late restarts of exact solves, the
criterion was far off until one or two iterations before, we think when a pixel met its bound. No watch on the
path can foresee that. One unseen problem (ramp-weighted, seed 302) ends 16% off in silence, as it did before.

## What else failed

- **Treating a sharp fall in the step as a restart from the start.** Steps shrink that fast in a solve's
  first iterations. `recon` lost its gates on some scans, and mean hits fell from 56% to 44%.
- **Removing the mean to find an input's size.** The margin and edges of a wide plate hide its low
  contrast; see `cache/keys/contrast.py`.
- **A milder rule for unsettled solves.** Lowering the cap only for steps over 1.25 times it kept 3 more
  points of hits on a 512-pixel chip from three angles, but changed a feature by 9.6% instead of 4.5%.
- **Copying every computed result,** in case the function reuses its buffer, would add a pass over the
  result even while the cache steps aside. A result is copied only if reference counts show that
  something else can reach its memory. Tensors are always copied.

## One cost model

Searching, fetching, blending and stepping aside had four estimates and accounts in four files. They now
share one `CostModel` and one recompute time for each operator, with their rules unchanged. Prefetching
keeps its own count of hits, since nobody waits for it and it serves all of a client's operators.

Deriving the probed locations from the round, so that clients in lockstep agree, exposed a trap: the rule
opened the cache to all locations, judged them before they could hit, and closed it again, for ever. A
simulated solve took 0.97 times the uncached time instead of under 0.92. It now waits two rounds.
