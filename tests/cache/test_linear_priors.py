"""`linear` in solvers whose momentum or prior once sent it off course, or into an error."""

import time
from itertools import count, islice

import numpy as np
import pytest
from scipy import ndimage

import nearhit
from benchmarks.reuse import momentum as sweep
from tests.cache.coupled_planes import CASES, Case, outcome

SIDE, SLICES = 12, 4


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)


def gradient(x):
    return np.stack([np.diff(x, axis=a, append=x.take([-1], a)) for a in range(3)])


def divergence(p):
    return sum(np.diff(p[a], axis=a, prepend=0.0) for a in range(3))


def ascend(dual, x, step, weight):
    dual += step * gradient(x)
    dual /= np.maximum(1, np.linalg.norm(dual, axis=0) / weight)


def fista(normal, data, x, weight, iterations, inner):
    """The total variation's prox is `inner` dual steps, from where the last one ended."""
    dual, ahead, t = np.zeros((3, *x.shape)), x, 1.0
    for _ in range(iterations):
        new = ahead - (normal(ahead) - data)
        for _ in range(inner):
            ascend(dual, new + divergence(dual), 1 / 12, weight)
        new += divergence(dual)
        later = (1 + np.sqrt(1 + 4 * t * t)) / 2
        ahead, x, t = new + (t - 1) / later * (new - x), new, later
    return x


def drift(gain, detail, weight, inner, iterations=80, momentum=True):
    truth = np.full((SLICES, SIDE, SIDE), 0.3)
    truth[ndimage.gaussian_filter(np.random.default_rng(5).normal(size=truth.shape), 2) > 0.1] = 1

    def blur(x, _=None):
        return gain * ndimage.gaussian_filter(x, 1.5, mode="wrap")

    def exact(xs):
        return np.stack([blur(x) for x in xs])

    given = exact(truth), ndimage.gaussian_filter(truth, (0, 2, 2)), weight, iterations, inner
    with nearhit.connect(
        None, job="priors", geometry={}, tolerance=0.1, iterations=iterations, cost_rule=False
    ) as cache:
        normal = cache.linear(blur, step=1, momentum=momentum, detail=detail, spread=1)
        answer = fista(lambda xs: np.stack(normal.many(list(xs))), *given)
    wanted = fista(exact, *given)
    return np.linalg.norm(answer - wanted) / np.linalg.norm(wanted)


@pytest.mark.parametrize("momentum", [True, False])
@pytest.mark.parametrize(
    ("gain", "detail", "weight", "inner"),
    [(0.1, 0.3, 0.006, 50), (0.1, 1, 0.02, 3), (0.03, 1, 0.05, 3)],
)
def test_a_fista_that_never_settles_stays_on_course_however_it_is_declared(
    gain, detail, weight, inner, momentum
):
    assert drift(gain, detail, weight, inner, 150, momentum) < 0.001


@pytest.mark.parametrize("case", CASES, ids=lambda case: f"{case.solver} {case.prior} {case.seed}")
def test_a_solve_on_coupled_planes_ends_on_course_without_an_error(case):
    drift, change, hits = outcome(case)
    assert drift < 0.01 and change < 0.1
    assert hits or case.solver != "ISTA" or case.gain < 0.1  # which could hide a longer step


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize(("step", "detail"), [(0.01, 0.003), (0.1, 0.003), (0.01, 0.1)])
def test_a_false_step_that_a_short_admm_hides_keeps_the_detail(step, detail, seed):
    assert outcome(Case("ADMM", "L1", seed, detail, 0.9, 1, step=step))[1] < 0.1


@pytest.mark.parametrize("hides", [False, True])
@pytest.mark.parametrize(("light", "detail"), [(0.3, 0.3), (0.01, 0.03)])
@pytest.mark.parametrize("iterations", [80, 200])
def test_a_fista_with_an_inexact_prox_that_settles_gets_hits(iterations, light, detail, hides):
    setting = sweep.Setting(weight=1e-4, light=light, detail=detail, iterations=iterations)
    outcome = sweep.measure(setting._replace(shape=(8, 16, 16)), hides)
    assert outcome.on_course and outcome.hits > 0.02, outcome


def test_a_solver_that_restarts_after_hits_ends_in_an_error():
    outcome = sweep.measure(sweep.Setting.drawn(3057))
    assert outcome.hits and outcome.refused, outcome


@pytest.mark.parametrize("seed", [3277, 3517, 10121])
def test_a_solver_that_swings_from_its_start_gets_exact_results(seed):
    outcome = sweep.measure(sweep.Setting.drawn(seed))
    assert outcome.drift == 0 and not outcome.refused, outcome


@pytest.mark.parametrize("seed", [50011, 50651, 51355])
def test_a_heavy_ball_that_swings_against_a_bound_ends_on_course_or_in_an_error(seed):
    """Its path is smooth, but chaotic. Each was 1.1 to 1.2 times a limit off, without an error."""
    setting = sweep.Setting.drawn(seed)._replace(solver="heavy ball", prior="none", momentum=0.99)
    outcome = sweep.measure(setting._replace(detail=2.6) if seed == 50651 else setting)
    assert outcome.refused or outcome.on_course, outcome


@pytest.mark.parametrize("cost_rule", [False, True])
def test_a_fista_that_overruns_its_length_and_then_rings_ends_in_an_error(cost_rule, monkeypatch):
    """Also where the cache has long stepped aside. Each look at the clock takes 1 ms."""
    ticks, solve = (
        count(),
        sweep.Solve(sweep.Setting(weight=0.001, inner=1, shape=(4, 12, 12), iterations=300)),
    )
    monkeypatch.setattr(time, "monotonic", lambda: next(ticks) * 1e-3)

    def slow(x, location):
        next(islice(ticks, 500, None))
        return solve.plane(x, location)

    options = {"tolerance": 0.1, "iterations": 60, "cost_rule": cost_rule}
    cache = nearhit.connect(None, job="j", geometry={}, **options)
    solve.solve(cache.linear(slow, step=1, momentum=True, detail=1).many)
    with pytest.raises(nearhit.NearhitError, match="began to ring"):
        cache.close()
    cache.close()
