import logging
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from scipy.sparse.linalg import lsqr

import nearhit
from nearhit import NearhitError
from nearhit.cache.adapters import cached_linear_operator

SIZE = 2048
SPECTRUM = 1 / (1 + np.arange(SIZE) / 4)


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr("nearhit.cache.wrap.DEADLINE", 10.0)


def connect(tolerance=0.1, **options):
    options = {"cost_rule": False, "memory": 1 << 26} | options
    return nearhit.connect(None, job="j", geometry={}, tolerance=tolerance, **options)


def normal(x, location):
    return x * np.roll(SPECTRUM, location) / (1 + location)


def fista(apply, after=lambda: None, chunks=6, iterations=120, each=map):
    truth = np.random.default_rng(0).random((chunks, SIZE))
    truth *= [np.roll(SPECTRUM, p) ** 0.75 for p in range(chunks)]
    data = np.array([normal(row, p) for p, row in enumerate(truth)])
    x = v = np.zeros_like(truth)
    for i in range(iterations):
        gradient = np.array(list(each(apply, v, range(chunks)))) - data
        new = np.maximum(v - gradient, 0)
        x, v = new, new + i / (i + 3) * (new - x)
        after()
    return x


def drift(x, exact):
    return np.linalg.norm(x - exact) / np.linalg.norm(exact)


@pytest.mark.parametrize("tolerance", [0.1, 100.0])
@pytest.mark.parametrize("told", [True, False])
@pytest.mark.parametrize("linear", [True, False])
def test_a_solve_reuses_results_and_stays_on_course(tolerance, told, linear):
    with connect(tolerance) as cache:
        wrapped = cache.operator("n", linear=linear).wrap(normal)
        x = fista(wrapped, cache.next_iteration if told else lambda: None)
        stats = cache.stats()
    assert drift(x, fista(normal)) < 0.01
    assert stats["hits_local"] > (0.4 if linear else 0.2) * stats["lookups"]
    assert stats["operators"]["n"]["audit_count"] > 0


def test_threads_may_share_a_client():
    with connect() as cache, ThreadPoolExecutor(6) as pool:
        wrapped = cache.operator("n", linear=True).wrap(normal)
        x = fista(wrapped, cache.next_iteration, chunks=24, each=pool.map)
        stats = cache.stats()
    assert drift(x, fista(normal, chunks=24)) < 0.01
    assert stats["lookups"] == 24 * 120
    assert stats["hits_local"] > 0.4 * stats["lookups"]


def test_audits_catch_an_operator_that_is_not_what_its_history_says():
    rng = np.random.default_rng(1)
    start, heading = rng.random((2, SIZE))
    turned = False

    def treacherous(x):
        return x + (rng.random(SIZE) if turned else 0)

    with connect() as cache:
        wrapped = cache.operator("t", linear=True).wrap(treacherous)
        hits = []
        for i in range(60):
            turned = i >= 10
            for location in range(100):
                wrapped(start + 1e-3 * i * heading + 1e-6 * rng.random(SIZE), location)
            cache.next_iteration()
            hits.append(cache.stats()["hits_local"])
        stats = cache.stats()["operators"]["t"]
    assert hits[9] - hits[4] > 450
    assert stats["audit_alarms"] > 0
    assert stats["audit_error_max"] > 0.1
    assert hits[-1] - hits[-21] < 100


def test_locations_that_never_repeat_do_not_cost_the_others_their_hits():
    rng = np.random.default_rng(4)
    start, heading = rng.random((2, SIZE))
    with connect() as cache:
        wrapped = cache.operator("f").wrap(lambda x: 2 * x)
        for i in range(40):
            wrapped(start + 2e-4 * i * heading, "slow")
            wrapped(start + 2e-3 * i * heading, "fast")
            wrapped(rng.random(SIZE), "wild")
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
        with pytest.raises(NearhitError, match="must return one NumPy array"):
            cache.operator("g").wrap(lambda x: (x, x))(np.ones(3))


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
