import logging
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from scipy.sparse.linalg import lsqr

import nearhit
from nearhit.cache.adapters import cached_linear_operator
from tests.cache.solvers import COARSE, SIZE, SPECTRUM, drift, fista, normal


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)


def connect(tolerance=0.1, **options):
    options = {"cost_rule": False, "memory": 1 << 26} | options
    return nearhit.connect(None, job="j", geometry={}, tolerance=tolerance, **options)


@pytest.mark.parametrize("tolerance", [0.1, 100.0])
@pytest.mark.parametrize("told", [True, False])
@pytest.mark.parametrize(
    ("solver", "iterations", "least"),
    [("fixed-step", None, 0.17), ("plain-fista", 120, 0.2)],
)
def test_a_solve_reuses_results_and_stays_on_course(tolerance, told, solver, iterations, least):
    with connect(tolerance, iterations=iterations) as cache:
        wrapped = cache.operator("n", linear=True, solver=solver, detail=COARSE).wrap(normal)
        x = fista(wrapped, cache.next_iteration if told else lambda: None)
        stats = cache.stats()
    assert drift(x, fista(normal)) < 0.01
    assert stats["hits_local"] > least * stats["lookups"]
    assert stats["operators"]["n"]["audit_count"] > 0


def test_threads_may_share_a_client():
    with connect() as cache, ThreadPoolExecutor(6) as pool:
        wrapped = cache.operator("n", linear=True, solver="fixed-step", detail=COARSE).wrap(normal)
        x = fista(wrapped, cache.next_iteration, chunks=24, each=pool.map)
        stats = cache.stats()
    assert drift(x, fista(normal, chunks=24)) < 0.01
    assert stats["lookups"] == 24 * 120
    assert stats["hits_local"] > 0.13 * stats["lookups"]


@pytest.mark.parametrize("solver", ["fixed-step", "plain-fista"])
@pytest.mark.usefixtures("no_horizon")
def test_audits_catch_an_operator_that_is_not_what_its_history_says(solver, caplog, monkeypatch):
    rng = np.random.default_rng(1)
    start, heading = rng.random((2, SIZE))
    turned = False

    def treacherous(x):
        return x + (rng.random(SIZE) if turned else 0)

    with connect(iterations=70 if solver == "plain-fista" else None) as cache:
        wrapped = cache.operator("t", linear=True, solver=solver, detail=COARSE).wrap(treacherous)
        hits = []
        for i in range(70):
            turned = i >= 20
            for location in range(100):
                wrapped(start + 1e-3 * i * heading + 1e-6 * rng.random(SIZE), location=location)
            cache.next_iteration()
            hits.append(cache.stats()["hits_local"])
        stats = cache.stats()["operators"]["t"]
    assert hits[19] - hits[14] > 200
    assert stats["audit_alarms"] > 0
    assert stats["audit_error_max"] > 0.1
    assert hits[-1] - hits[21] < 100
    assert "an audit found a large error" in caplog.text


def test_locations_that_never_repeat_do_not_cost_the_others_their_hits():
    rng = np.random.default_rng(4)
    start, heading = rng.random((2, SIZE))
    with connect(iterations=40) as cache:
        wrapped = cache.operator("f", linear=True, solver="plain-fista", detail=COARSE).wrap(
            lambda x: 2 * x
        )
        for i in range(40):
            wrapped(start + 2e-4 * i * heading, location="slow")
            wrapped(start + 2e-3 * i * heading, location="fast")
            wrapped(rng.random(SIZE), location="wild")
            cache.next_iteration()
        assert cache.stats()["hits_local"] >= 30


def test_a_repeated_input_gets_the_same_bits_in_a_new_array():
    calls = []
    with connect() as cache:
        wrapped = cache.operator("f", linear=True).wrap(lambda x: calls.append(1) or np.fft.fft(x))
        x = np.random.default_rng(2).random(500)
        wrapped(x)[:] = 0
        wrapped(x)[:] = 0
        np.testing.assert_array_equal(wrapped(x), np.fft.fft(x), strict=True)
    assert len(calls) == 1


def test_the_function_gets_the_location_only_if_it_wants_it():
    def with_default(x, factor=5):
        return x * factor

    x = np.ones(4)
    with connect() as cache:
        for name, function, wanted in [
            ("a", lambda x, location=0: x * location, 3),
            ("b", lambda x, plane: x * plane, 3),
            ("c", with_default, 5),
            ("d", np.negative, -1),
        ]:
            assert cache.operator(name).wrap(function)(x, location=3)[0] == wanted


def test_non_finite_values_and_errors_pass_through_and_are_not_stored():
    outcomes = [ZeroDivisionError(), np.full(3, np.nan), np.ones(3), np.zeros(3)]

    def function(x):
        if isinstance(outcome := outcomes.pop(0), Exception):
            raise outcome
        return outcome

    with connect() as cache:
        wrapped = cache.operator("f").wrap(function)
        with pytest.raises(ZeroDivisionError):
            wrapped(np.ones(3))
        assert np.isnan(wrapped(np.ones(3))).all()
        assert wrapped(np.ones(3)).all()
        assert not wrapped(np.full(3, np.nan)).any()
        assert cache.stats()["bypassed"] == 1


def test_with_fresh_directions_the_cache_steps_aside_and_says_why(monkeypatch, caplog):
    ticks = iter(np.arange(0, 1e3, 1e-3).tolist())
    monkeypatch.setattr(time, "perf_counter", lambda: next(ticks))
    rng = np.random.default_rng(3)
    matrix = rng.standard_normal((300, 200)) * np.geomspace(1, 1e-3, 200)
    data = rng.standard_normal(300)
    options = {"iter_lim": 100, "atol": 0, "btol": 0}
    with connect(cost_rule=True) as cache, caplog.at_level(logging.WARNING):
        x = lsqr(cached_linear_operator(cache, "A", matrix), data, **options)[0]
        stats = cache.stats()
    np.testing.assert_array_equal(x, lsqr(matrix, data, **options)[0])
    assert stats["bypassed"] > 3 * stats["lookups"]
    assert "fresh direction" in stats["operators"]["A"]["stepped_aside"]
    assert "stepping aside for A" in caplog.text
    assert stats["operators"]["A"]["seconds_saved"] == -stats["operators"]["A"]["seconds_spent"] < 0


def test_an_audit_catches_a_function_that_changes_for_an_identical_input():
    factor, x = 1, np.arange(9.0)
    with connect() as cache:
        wrapped = cache.operator("f").wrap(lambda x: factor * x)
        wrapped(x)
        factor = 2
        results = [wrapped(x)[1] for _ in range(110)]
        factor = 3
        assert results[-1] == 2
        assert [wrapped(x)[1] for _ in range(6)][-1] == 3


@pytest.mark.parametrize("solver", ["fixed-step", "plain-fista"])
def test_a_double_precision_solve_reaches_a_precision_that_keys_cannot_see(solver):
    gains, truth = np.linspace(0.2, 1, SIZE), np.random.default_rng(0).random(SIZE)

    def descend(apply):
        x = np.zeros(SIZE)
        for count in range(1000):
            x = x - (gradient := apply(x) - gains * truth)
            if np.linalg.norm(gradient) < 1e-10:
                return count
        return np.inf

    steps = descend(lambda x: gains * x)
    with connect(iterations=steps if solver == "plain-fista" else None) as cache:
        wrapped = cache.operator("n", linear=True, solver=solver, detail=COARSE).wrap(
            lambda x: gains * x
        )
        assert descend(wrapped) <= 1.2 * steps


@pytest.mark.parametrize("solver", ["fixed-step", "plain-fista"])
def test_inputs_that_differ_by_less_than_the_keys_rounding_are_not_taken_for_equal(solver):
    rng = np.random.default_rng(5)
    with connect(iterations=60 if solver == "plain-fista" else None) as cache:
        wrapped = cache.operator("d", linear=True, solver=solver, detail=COARSE).wrap(np.diff)
        for background in [1e6] * 30 + [1e10] * 30:
            x = background + rng.random(SIZE)
            np.testing.assert_array_equal(wrapped(x), np.diff(x))


@pytest.mark.parametrize("solver", ["fixed-step", "plain-fista"])
@pytest.mark.parametrize("form", ["chunks", "chunks with a scale", "tuple"])
def test_dim_chunks_stay_on_course_beside_a_bright_one(solver, form):
    brightness = np.array([1000, 1, 1, 1])[:, None]
    data = brightness * SPECTRUM**1.75 * np.random.default_rng(6).random((4, SIZE))

    def solve(wrap):
        each, whole = (
            wrap("each", lambda x: SPECTRUM * x),
            wrap("all", lambda xs: tuple(SPECTRUM * xs)),
        )
        x = v = np.zeros_like(data)
        for i in range(100):
            scale = np.linalg.norm(v) / 2 if "scale" in form else None
            if form == "tuple":
                product = whole(tuple(v))
            else:
                product = [each(row, location=p, scale=scale) for p, row in enumerate(v)]
            new = v - product + data
            x, v = new, new + i / (i + 3) * (new - x)
        return x

    exact = solve(lambda _, function: lambda x, **_: function(x))
    with connect(iterations=100) as cache:
        x = solve(
            lambda name, f: cache.operator(name, linear=True, solver=solver, detail=COARSE).wrap(f)
        )
        least = 0.1 if solver == "plain-fista" else 0.07
        assert cache.stats()["hits_local"] > least * cache.stats()["lookups"]
    assert max(map(drift, x, exact)) < 0.01


@pytest.mark.parametrize("dtype", [np.float32, np.float64, np.complex128])
@pytest.mark.parametrize("chunks", [1, 4])
def test_a_line_search_that_has_never_failed_does_not_stall_at_a_hit(dtype, chunks):
    truth = np.random.default_rng(7).random((chunks, SIZE)) * SPECTRUM**0.5
    spectrum = SPECTRUM.astype(dtype)
    data = (spectrum * truth * (1 + 1j if dtype == np.complex128 else 1)).astype(dtype)

    def search(apply):
        x, value, gradient, step = np.zeros_like(data), 0.0, -data, 0.9
        for _ in range(100):
            for _ in range(30):
                trial = x - step * gradient
                slope = np.array([apply(row, location=p) for p, row in enumerate(trial)]) - data
                reached = np.vdot(trial.astype(complex), slope - data).real / 2
                if reached <= value - step / 2 * np.linalg.norm(gradient) ** 2:
                    break
                step /= 2
            x, value, gradient = trial, reached, slope
        return x

    with connect() as cache:
        x = search(
            cache.operator("n", linear=True, solver="fixed-step", detail=COARSE).wrap(
                lambda x: spectrum * x
            )
        )
        assert cache.stats()["hits_local"] > 10 * chunks
    assert drift(x, search(lambda x, location: spectrum * x)) < 0.001


def test_a_declared_solver_that_stops_early_gets_an_error_that_names_the_declaration():
    cache = connect(iterations=120)
    fista(
        cache.operator("n", True, solver="plain-fista", detail=COARSE).wrap(normal),
        cache.next_iteration,
        2,
        100,
    )
    with pytest.raises(nearhit.NearhitError, match=r"plain-fista.*after 100 of 120 iterations"):
        cache.close()
    cache.close()


def test_an_error_in_a_declared_solver_is_not_hidden():
    with pytest.raises(KeyError), connect(iterations=120) as cache:
        wrapped = cache.operator("n", True, solver="plain-fista", detail=COARSE).wrap(normal)
        fista(wrapped, cache.next_iteration, 2, 60)
        raise KeyError


def test_two_declared_solves_may_share_a_client():
    with connect(iterations=120) as cache:
        wrapped = cache.operator("n", True, solver="plain-fista", detail=COARSE).wrap(normal)
        for chunks in (2, 3):
            x = fista(wrapped, cache.next_iteration, chunks)
            assert drift(x, fista(normal, chunks=chunks)) < 0.01
        assert cache.stats()["hits_local"] > 30


@pytest.mark.parametrize("solver", ["fixed-step", "plain-fista"])
def test_a_call_that_is_repeated_within_an_iteration_gets_its_answer_and_is_no_step(solver):
    def solve(times):
        with connect(iterations=120) as cache:
            wrapped = cache.operator("n", linear=True, solver=solver, detail=COARSE).wrap(normal)
            cache.next_iteration()

            def apply(x, location):
                first, *others = (wrapped(x, location) for _ in range(times))
                assert all(np.array_equal(first, other) for other in others)
                return first

            return fista(apply, cache.next_iteration), cache.stats()["hits_local"]

    (once, hits), (thrice, more_hits) = solve(1), solve(3)
    np.testing.assert_array_equal(once, thrice)
    assert more_hits == hits + 2 * 6 * 120


@pytest.mark.usefixtures("no_horizon")
def test_closing_again_does_not_raise_for_a_second_operator():
    with connect(iterations=500) as cache:
        for name in "ab":
            wrapped = cache.operator(name, linear=True, solver="plain-fista", detail=COARSE).wrap(
                normal
            )
            fista(wrapped, cache.next_iteration, chunks=1)
        with pytest.raises(nearhit.NearhitError, match="stopped after"):
            cache.close()


def test_in_fista_a_chunk_that_hardly_moves_beside_the_rest_does_not_lag():
    start, heading = np.random.default_rng(0).standard_normal((2, SIZE))

    def lags(others):
        with connect(iterations=40) as cache:
            wrapped, found = (
                cache.operator("f", linear=True, solver="plain-fista", detail=COARSE).wrap(
                    lambda x: 2 * x
                ),
                [],
            )
            for i in range(40):
                wrapped(start[::-1] + others * i * heading, location="rest")
                x = start + 1e-4 * i * heading
                found.append(drift(wrapped(x, location="slow"), 2 * x))
                cache.next_iteration()
        return max(found)

    assert max(lags(1e-4), lags(0.02)) < 1.5e-4
