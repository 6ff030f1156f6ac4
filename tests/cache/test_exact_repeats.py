"""Locations that use the cache only for inputs that come again within an iteration."""

import time

import numpy as np
import pytest

import nearhit
from nearhit.cache.keys.key import Sketch
from nearhit.cache.solve.judge import Judge
from nearhit.cache.solve.repeats import Repeats
from tests.cache.solvers import COARSE

ITERATIONS = 30


@pytest.fixture
def solve(monkeypatch):
    """On a clock that computing moves by 1, the gates by 0.6 and a key by 0.1."""
    clock = [0.0]

    def taking(seconds, function):
        def timed(*arguments):
            clock[0] += seconds
            return function(*arguments)

        return timed

    monkeypatch.setattr(time, "perf_counter", lambda: clock[0])
    monkeypatch.setattr(Sketch, "encode", taking(0.1, Sketch.encode))
    monkeypatch.setattr(Judge, "decide", taking(0.6, Judge.decide))
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    double = taking(1.0, lambda x: 2 * x)

    def run(way, second_input):
        """The time over that without the cache. Half of the locations are called twice."""
        random = np.random.default_rng(0)
        with nearhit.connect(None, job="j", geometry={}, tolerance=0.1) as cache:
            op = cache.operator("f", linear=True, solver="fixed-step", detail=COARSE)

            def lookup(x, location):
                if (y := op.lookup(x, location)) is None:
                    op.put(x, y := double(x), location)
                return y

            call = op.wrap(lambda x: double(x)) if way == "wrap" else lookup
            for i in range(ITERATIONS):
                for p, x in enumerate(random.standard_normal((40, 2048))):
                    for each in (x, second_input(x, i))[: 2 - p % 2]:
                        assert np.array_equal(call(each, location=p), 2 * each)
                cache.next_iteration()
            assert op.stats()["seconds_saved"] == pytest.approx(60 * ITERATIONS - clock[0], abs=5)
            assert cache.stats()["store"]["entries"] <= 60
        return clock[0] / (60 * ITERATIONS)

    return run


@pytest.mark.parametrize("way", ["wrap", "lookup"])
def test_repeats_gain_without_paying_for_the_gates(solve, way):
    assert solve(way, lambda x, _: x.copy()) < 0.8  # 0.93 at best through the gates


@pytest.mark.parametrize("way", ["wrap", "lookup"])
@pytest.mark.parametrize("change", [1e-12, 1e-3])  # the first leaves the key as it is
def test_an_input_that_is_only_near_never_hits_there_and_costs_little(solve, way, change):
    assert solve(way, lambda x, i: x * (1 + change * (i >= 4))) < 1.03


def test_lone_calls_are_let_in_only_while_other_clients_results_make_them_gain():
    repeats = Repeats()
    for shared, chosen in [(0.0, {"twice"}), (1.0, {"once", "twice"})]:
        repeats.calls.extend(["once", "twice", "twice"])
        repeats.record(True, 0.3, shared, 0.3)
        repeats.record(False, 0.2, 1.0, 0.2)
        repeats.next_round(3)
        assert repeats.sites == chosen


def test_a_large_input_needs_more_repeats_than_a_small_one():
    repeats, sizes = Repeats(), {"small": 1 << 16, "large": 1 << 22, "large and busy": 1 << 22}
    for site, calls in [("small", 2), ("large", 2), ("large and busy", 9)]:
        repeats.calls.extend([site] * calls)
        cost = 0.07 if site == "small" else 0.7
        for call in range(calls):
            repeats.record(call == 0, cost, float(call > 0), cost, sizes[site])
    repeats.next_round(3, sizes.get)
    assert repeats.sites == {"small", "large and busy"}
