"""A solve's path and verdict are its own, whatever shares its client or its function."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import numpy as np
import pytest

import nearhit
from benchmarks.reuse import momentum as sweep
from tests.cache.chunks import CHUNKS, DECLARED, ITERATIONS, TRUTH, exactly, normal, solve
from tests.cache.solvers import drift

FISTA = DECLARED | {"momentum": True}


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    for module in ("operator_entries", "split.stream"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)


def connect(**options):
    options = {"tolerance": 0.1, "iterations": ITERATIONS, "cost_rule": False} | options
    return nearhit.connect(None, job="j", geometry={}, memory="64M", **options)


def alone(declared):
    with connect() as cache:
        solve(cache.linear(normal, **declared).many, momentum=declared["momentum"])
    return cache.stats()["hits_local"]


@pytest.mark.parametrize("declared", [DECLARED, FISTA], ids=["ISTA", "FISTA"])
@pytest.mark.parametrize("is_declared_first", [False, True])
def test_solves_in_threads_each_get_the_hits_that_they_would_alone(declared, is_declared_first):
    together, momentum = threading.Barrier(6, timeout=60), declared["momentum"]

    def hits(operator):
        operator = operator or cache.linear(normal, **declared)
        x = solve(operator.many, lambda: (together.wait(), cache.next_iteration()), momentum)
        assert drift(x, solve(exactly, momentum=momentum)) < 0.002
        return operator.stats()["hits_local"]

    with connect() as cache, ThreadPoolExecutor(6) as pool:
        operators = [is_declared_first and cache.linear(normal, **declared) for _ in range(6)]
        assert min(pool.map(hits, operators)) > 0.9 * alone(declared) > 0


def test_marks_during_a_call_leave_its_location_alone():
    def marking(x, location):
        for _ in range(8):
            cache.next_iteration()
        return normal(x, location)

    with connect() as cache:
        np.testing.assert_array_equal(solve(cache.linear(marking, **DECLARED).many), solve(exactly))


@pytest.mark.parametrize("has_own_operator", [False, True])
@pytest.mark.parametrize("marks", [False, True])
def test_fistas_in_turn_on_one_client_end_without_an_error(marks, has_own_operator):
    with connect() as cache:
        operator = cache.linear(normal, **FISTA)
        for truth in (TRUTH, TRUTH[::-1], -TRUTH):
            x = solve(operator.many, cache.next_iteration if marks else lambda: None, True, truth)
            assert drift(x, solve(exactly, momentum=True, truth=truth)) < 0.002
            assert operator.stats()["hits_local"] > 0.2 * CHUNKS * ITERATIONS
            operator = cache.linear(normal, **FISTA) if has_own_operator else operator


def fista(many, x, truth):
    data, ahead = np.array(exactly(truth)), x
    for i in range(ITERATIONS):
        last, x = x, ahead - many(ahead) + data
        ahead = x + i / (i + 3) * (x - last)
    return x


def test_fistas_that_each_start_from_the_last_answer_end_without_an_error():
    x = exact = 0 * TRUTH
    with connect() as cache:
        operator = cache.linear(normal, **FISTA)
        for truth in (TRUTH, -TRUTH, TRUTH[::-1]):
            x, exact = fista(operator.many, x, truth), fista(exactly, exact, truth)
        assert cache.stats()["hits_local"] and drift(x, exact) < 0.002


@pytest.mark.parametrize("seed", range(4))
def test_a_fista_from_a_large_first_guess_ends_without_an_error(seed):
    problem = sweep.Solve(sweep.Setting(prior="none", gain=0.1, detail=100, seed=seed))
    problem._start = 10 * problem.exact
    problem.exact = problem.solve(problem._exactly)
    assert (outcome := problem.outcome()).on_course, outcome


@pytest.mark.parametrize("seed", [70010, 70082, 70177, 70226, 70305, 70367, 70568])
def test_a_heavy_ball_that_settles_ends_without_an_error(seed):
    outcome = sweep.measure(sweep.Setting.drawn(seed)._replace(solver="heavy ball"))
    assert outcome.on_course, outcome


def test_the_turning_point_of_a_swing_is_no_restart():
    start, heading = np.random.default_rng(0).normal(size=(2, 512))
    with connect() as cache:
        operator = cache.linear(lambda x: x / 100, **FISTA)
        for i in range(ITERATIONS):
            swung = 6 / np.pi * np.sin(np.pi * (i - 30.45) / 6) if i > 30 else i - 30.45
            operator(start + 1e-3 * swung * heading)
        assert cache.stats()["hits_local"]


@pytest.mark.parametrize(("period", "said"), [(40, "kept swinging"), (3, "began to ring")])
@pytest.mark.parametrize("goes_on", [False, True])
def test_a_solver_that_swings_or_rings_after_hits_ends_in_an_error(period, said, goes_on):
    """Also if that begins past its length, and whatever solve follows."""
    start, heading, swing = np.random.default_rng(0).normal(size=(3, 512))
    cache = connect()
    operator, onset = cache.linear(lambda x: x / 100, **FISTA), 90 if goes_on else 25
    for i in range(onset + 55):
        size = min(max(i - onset, 0) / 30, 1) ** 2 * (0.6 if period > 3 else 0.02)
        operator(start + 1e-3 * i * heading + size * np.cos(2 * np.pi * i / period) * swing)
    for i in range(30):
        operator(1e-3 * i * heading)
    assert cache.stats()["hits_local"]
    with pytest.raises(nearhit.NearhitError, match=said):
        cache.close()


@pytest.mark.parametrize("way", ["wrap", "split"])
@pytest.mark.parametrize("stopping", [1, CHUNKS])
def test_outer_steps_that_stop_one_location_are_no_restart(way, stopping):
    """Every eighth step turns these locations' paths, as ADMM's do, and the last all but stops."""
    random, x, steps = np.random.default_rng(0), TRUTH.copy(), np.float32(1e-3) * TRUTH[::-1]
    cache, told = connect(), {"solver": "fixed-step", "detail": 1.0}
    if way == "split":
        many = cache.split_operator("n", None, blend=True, **told).wrap(normal)
    else:
        one = cache.operator("n", linear=True, **told).wrap(normal)
        many = lambda xs: [one(x, location=p) for p, x in enumerate(xs)]  # noqa: E731
    for i in range(1, 60):
        if i % 8 == 0:
            steps[:stopping] = random.permuted(steps[:stopping], axis=1) / (10 if i == 56 else 1)
        many(x := x + steps)
        cache.next_iteration()
    assert cache.stats()["hits_local"]
    with pytest.raises(nearhit.NearhitError, match="restarted") if stopping > 1 else nullcontext():
        cache.close()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no path shows what hits have done")
def test_a_heavy_ball_that_rings_only_after_its_hits_ends_without_an_error():
    outcome = sweep.measure(sweep.Setting.drawn(10025))
    assert outcome.on_course, outcome
