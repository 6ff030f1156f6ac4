"""Hits and drift of many solvers through `Operator.wrap`, with the cost rule off.

    python -m benchmarks.reuse.families [--seeds 5 6] [--only ADMM] [--misdeclare [SOLVER]]
                                        [--quick] [--split] [--lookup] [--beside]

Each solver runs on five kinds of problem for each seed, at four tolerances, with and without
`iterations` and `next_iteration`. The gates were tuned on other seeds. Fails if a solve ends over
1% from its exact answer, or stops after a number of iterations that differs by over 20%.
With `--misdeclare`, every solver is declared as SOLVER, by default plain-fista, and an error that
names a false declaration passes too.
With `--split`, the solvers that use a normal operator call it through `split_operator`.
With `--lookup`, they call `lookup`, and `put` after a miss.
With `--beside`, each call comes after one at another location, whose input jumps about. So the
solver's own chunk hardly moves beside the rest, although nothing else bears on its course.
Hits are those at a tolerance of 0.1.
"""

import argparse
import logging
import math
import sys
from collections.abc import Callable
from functools import cache, partial
from itertools import product
from typing import Any, NamedTuple

import numpy as np

import nearhit
from benchmarks.reuse.problems import KINDS, problem
from benchmarks.reuse.solvers import FAMILIES, Run
from benchmarks.reuse.trials import on_each_core
from nearhit.cache.operator import Operator

DRIFT_LIMIT, ITERATIONS_LIMIT = 0.01, 0.2
DETAIL = 0.3  # the faintest of the problems' discs
TOLERANCES = (1e-3, 1e-2, 0.1, 1.0)
_NO_NORMAL = ("ISTA with back", "SIRT", "Primal-dual", "Linearized", "LSQR", "Plug-and-play")
SPLIT_FAMILIES = [name for name in FAMILIES if not name.startswith(_NO_NORMAL)]


class Setting(NamedTuple):
    """One solve through the cache."""

    family: str
    kind: str
    seed: int
    tolerance: float = 0.1
    gives_iterations: bool = True
    marks_iterations: bool = True


class Outcome(NamedTuple):
    """How a solve differs from the exact one."""

    hits: float
    drift: float
    iterations: float  # the relative change in their number
    refused: bool = False  # whether closing the cache raised an error about the declaration

    @property
    def on_course(self) -> bool:
        return self.drift <= DRIFT_LIMIT and self.iterations <= ITERATIONS_LIMIT


def _solve(
    family: str, kind: str, seed: int, wrap: Callable, after: Callable
) -> tuple[np.ndarray, int]:
    ticks, (solve, iterations, _) = [], FAMILIES[family]
    image = solve(problem(kind, seed), Run(wrap, lambda *_: ticks.append(after()), iterations))
    return image, len(ticks)


@cache
def _exact(family: str, kind: str, seed: int, split: bool) -> tuple[np.ndarray, int]:
    def wrap(name: str, function: Callable, linear: bool = True) -> Callable:
        return _in_single_precision(lambda x: _on_image(function)(x[0], 0)) if split else function

    return _solve(family, kind, seed, wrap, lambda: None)


def _on_image(function: Callable) -> Callable:
    return lambda image, _: function(image.ravel().astype(float)).reshape(image.shape)


def _in_single_precision(function: Callable) -> Callable:
    """A function of `x[1, n, n]`, as a split operator takes it, for a solver of flat vectors."""

    def call(x: np.ndarray) -> np.ndarray:
        image = x.reshape(1, math.isqrt(x.size), -1).astype(np.float32)
        return function(image).astype(np.float32).ravel().astype(float)

    return call


def _by_lookup(operator: Operator, function: Callable) -> Callable:
    def call(x: np.ndarray) -> np.ndarray:
        if (y := operator.lookup(x)) is None:
            operator.put(x, y := function(x))
        return y

    return call


def _beside_another(wrapped: Callable) -> Callable:
    random = np.random.default_rng(0)

    def call(x: np.ndarray) -> np.ndarray:
        wrapped(random.permutation(x) * random.standard_normal(), location="other")
        return wrapped(x, location="own")

    return call


def measure(
    setting: Setting,
    misdeclare: str | None = None,
    split: bool = False,
    lookup: bool = False,
    beside: bool = False,
    blend: bool | None = None,
) -> Outcome:
    family = FAMILIES[setting.family]
    solver = misdeclare or family.declared
    client = nearhit.connect(
        None,
        job="families",
        geometry=setting[:3],
        tolerance=setting.tolerance,
        iterations=family.iterations if setting.gives_iterations else None,
        cost_rule=False,
        memory=1 << 24,
    )
    refused, detail = False, None if solver == "unchecked" else DETAIL
    with client:

        def wrap(name: str, function: Callable, linear: bool = True) -> Callable:
            if split:
                operator = client.split_operator(
                    name, None, solver=solver, detail=detail, blend=blend
                )
                return _in_single_precision(operator.wrap(_on_image(function)))
            whole = client.operator(name, linear, solver=solver, detail=detail)
            if beside:
                return _beside_another(whole.wrap(function))
            return _by_lookup(whole, function) if lookup else whole.wrap(function)

        after = client.next_iteration if setting.marks_iterations else lambda: None
        image, count = _solve(*setting[:3], wrap, after)
        stats = client.stats()
        try:
            client.close()
        except nearhit.NearhitError:
            refused = True
    exact, exact_count = _exact(*setting[:3], split)
    drift = problem(setting.kind, setting.seed).drift(image, exact)
    hits = stats["hits_local"] / stats["lookups"] * (1 + beside)
    return Outcome(hits, drift, abs(count / exact_count - 1), refused)


def _measure_each(settings: list[Setting], **how: Any) -> list[Outcome]:
    logging.getLogger("nearhit").setLevel(logging.ERROR)
    return [measure(setting, **how) for setting in settings]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102])
    parser.add_argument("--only", default="", help="families whose name contains this")
    parser.add_argument("--misdeclare", nargs="?", const="plain-fista", help="declare all as this")
    parser.add_argument("--split", action="store_true", help="through `split_operator`")
    parser.add_argument("--lookup", action="store_true", help="through `lookup` and `put`")
    parser.add_argument("--beside", action="store_true", help="a chunk that jumps about")
    parser.add_argument("--quick", action="store_true", help="two settings of the sixteen")
    options = parser.parse_args()
    ways = list(product(TOLERANCES, (True, False), (True, False)))
    ways = [(0.1, True, True), (0.1, False, False)] if options.quick else ways
    names = [n for n in (SPLIT_FAMILIES if options.split else FAMILIES) if options.only in n]
    problems = list(product(KINDS, options.seeds))
    batches = [[Setting(name, *each, *way) for way in ways] for name in names for each in problems]
    how = {name: getattr(options, name) for name in ("misdeclare", "split", "lookup", "beside")}
    results = on_each_core(partial(_measure_each, **how), batches)
    print(
        "| Solver | Hits | Hits without `iterations` | Worst drift | Worst change in iterations |"
    )
    print("|---|---|---|---|---|")
    remaining, failures = iter(batches), []
    for name in names:
        runs = [pair for _ in problems for pair in zip(next(remaining), next(results), strict=True)]
        # A refusal is right for a false declaration, and wrong for a true one.
        declared = FAMILIES[name].declared
        is_true = options.misdeclare in (None, declared)
        failures += [(s, o) for s, o in runs if (is_true if o.refused else not o.on_course)]
        if refusals := sum(outcome.refused for _, outcome in runs):
            print(f"{name}: {refusals} of {len(runs)} ended in an error", file=sys.stderr)
        usual = [(s.gives_iterations, outcome.hits) for s, outcome in runs if s.tolerance == 0.1]
        told, untold = (np.mean([h for gives, h in usual if gives == way]) for way in (True, False))
        _, drift, iterations, _ = np.max([outcome for _, outcome in runs], axis=0)
        print(
            f"| {name} | {told:.0%} | {untold:.0%} | {drift:.2%} | {iterations:.0%} |", flush=True
        )
    for setting, outcome in failures:
        print(
            "OFF COURSE",
            *setting,
            f"drift {outcome.drift:.2%}, iterations {outcome.iterations:.0%}",
        )
    print(f"{len(failures)} of {len(batches) * len(ways)} solves off course")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
