"""A large array beside a wrapped function's input: compared whole, but only for a lookup."""

import time

import numpy as np
import pytest

import nearhit
from nearhit.cache import identity
from nearhit.cache.wrap import calls
from tests.cache.solvers import COARSE, declared_as

START, HEADING = np.random.default_rng(0).standard_normal((2, 4096))


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)


def scaled(x, table):
    return table[1] * x  # a value that no sample has


@pytest.mark.parametrize(("solver", "step"), [(None, 0.0), ("fixed-step", 1e-4), ("unchecked", 0)])
def test_one_changed_value_ends_every_kind_of_hit(solver, step):
    table = np.ones(1 << 18)
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, cost_rule=False) as cache:
        wrapped = cache.operator("f", linear=True, **declared_as(solver)).wrap(scaled)
        for i in range(60):
            table[1], x = 1 + i // 20, START + step * i * HEADING
            error = wrapped(x, table, location="slow") - scaled(x, table)
            assert np.linalg.norm(error) < 0.02 * np.linalg.norm(x)
            wrapped(np.roll(START, i), table, location="wild")
            cache.next_iteration()
        assert cache.stats()["hits_local"] > 40


def test_the_cache_steps_aside_from_the_cost_of_comparing_it(monkeypatch):
    """On a clock by which hashing the table takes as long as the function."""
    table, clock, fingerprint = np.ones(1 << 20), [0.0], calls.fingerprint

    def hashing(array):
        clock[0] += array.size / table.size
        return fingerprint(array)

    def function(x, table):
        clock[0] += 1
        return scaled(x, table)

    monkeypatch.setattr(time, "perf_counter", lambda: clock[0])
    monkeypatch.setattr(calls, "fingerprint", hashing)
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, iterations=80) as cache:
        wrapped = cache.operator("f", linear=True, solver="fixed-step", detail=COARSE).wrap(
            function
        )
        for i in range(80):
            for p in range(4):
                wrapped(np.roll(START, i), table, location=p)
            cache.next_iteration()
    assert clock[0] < 1.05 * 80 * 4


LONG = {
    "floats": lambda: [1.0] * 3000,
    "NumPy's": lambda: list(np.ones(3000)),
    "huge integers": lambda: [1, 1, *[1 << 63] * 50],
    "dict": lambda: dict.fromkeys(range(3000), 1.0),
}


@pytest.mark.parametrize("kind", LONG)
def test_a_long_container_is_compared_whole_but_not_by_a_call_that_bypasses(kind, monkeypatch):
    table, steps, described = LONG[kind](), [], identity.described
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, cost_rule=False) as cache:
        wrapped = (operator := cache.operator("f")).wrap(scaled)
        for value in 1, 1, 2, 2:
            table[1] = type(table[1])(value)
            assert np.array_equal(wrapped(START, table, location=0), value * START)
        cache.next_iteration()
        operator._driver.admission._starts = 0  # as when no further trial can be afforded
        monkeypatch.setattr(identity, "described", lambda *a: steps.append(a) or described(*a))
        monkeypatch.setattr(identity, "fingerprint", lambda array: steps.extend(array) or b"")
        wrapped(START, table, location=1)
        assert (cache.stats()["hits_local"], cache.stats()["bypassed"]) == (2, 1)
        assert 0 < len(steps) < 30


SETTINGS = {
    "dict": lambda p: {f"option{i}": i for i in range(19)} | {"chunk": p},
    "list": lambda p: [0.5] * 2999 + [p],
    "mixed": lambda p: (START, "text", None, np.int64(p), *range(200)),
    "nested": lambda p: [(0, 1)] * 29 + [{"rows": np.arange(p, p + 4)}],
}
UNSAMPLED = pytest.param(
    lambda p: [(0, 1)] * 99 + [(p, 1)],
    marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a sample names it"),
)


@pytest.mark.parametrize("container", [*SETTINGS.values(), UNSAMPLED], ids=[*SETTINGS, "longer"])
def test_one_member_of_a_long_container_tells_locations_apart(container):
    def hits(settings):
        with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, cost_rule=False) as cache:
            wrapped = cache.operator("f", linear=True, solver="fixed-step", detail=COARSE).wrap(
                lambda x, _: 2 * x
            )
            for i in range(40):
                for p in range(6):
                    wrapped(START + 1e-4 * i * HEADING, settings(p))
                cache.next_iteration()
            return cache.stats()["hits_local"]

    assert hits(container) == hits(int) > 60
