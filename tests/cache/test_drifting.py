"""A chunk that hardly moves beside the rest is served by one entry."""

import numpy as np
import pytest

import nearhit

SIZE = 1 << 16
START, HEADING, SIDE = np.random.default_rng(0).standard_normal((3, SIZE))


class Solve:
    """One chunk that follows `path`, and perhaps one that jumps about."""

    def __init__(self, cache, copy=True, beside=True):
        self.cache, self.beside, self.computed, self.factor = cache, beside, 0, 2.0
        self.wrapped = cache.operator("f", linear=True, solver="fixed-step").wrap(
            self.compute, copy
        )

    def compute(self, x, location):
        self.computed += location == "slow"
        return self.factor * np.roll(x, 1)

    def step(self, x):
        y = self.wrapped(x, location="slow")
        if self.beside:
            self.wrapped(np.roll(START, self.cache.stats()["lookups"]), location="wild")
        self.cache.next_iteration()
        return y

    def lags(self, path):
        """For each input, how far the result is from its own, in steps of 1e-4."""
        errors = [np.linalg.norm(self.step(x) - 2 * np.roll(x, 1)) for x in path]
        return np.array(errors) / np.linalg.norm(2e-4 * HEADING)


def line(count, first=0):
    return (START + 1e-4 * i * HEADING for i in range(first, first + count))


@pytest.fixture
def cache(monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, cost_rule=False) as made:
        yield made


@pytest.mark.parametrize("copy", [True, False])
def test_one_entry_serves_for_many_steps_and_each_renewal_is_an_audit(cache, copy):
    solve = Solve(cache, copy)
    assert 8 < solve.lags(line(100)).max() <= 50.1
    assert solve.computed <= 3 + 100 / 8
    assert cache.stats()["operators"]["f"]["audit_count"] >= solve.computed - 3
    assert cache.stats()["store"]["entries"] == 1 + 3


@pytest.mark.parametrize("case", ["alone", "bent"])
def test_any_other_chunk_gets_results_that_follow_it(cache, case):
    bend = 1e-6 * (case == "bent")
    path = (x + bend * i * i * SIDE for i, x in enumerate(line(40)))
    assert Solve(cache, beside=case != "alone").lags(path).max() < 1


@pytest.mark.parametrize("change", [0.5 * HEADING, 2 * HEADING, HEADING + SIDE, 1e4 * SIDE])
def test_the_first_step_off_the_line_ends_it(cache, change):
    solve = Solve(cache)
    assert solve.lags(line(10))[-1] > 5
    assert solve.lags([START + 1e-4 * (9 * HEADING + change)])[0] < 1e-6


def test_a_private_result_stays_the_callers_whether_it_is_kept_changed_or_dropped(cache):
    solve = Solve(cache)
    solve.lags(line(4))
    first, second = (solve.step(x) for x in line(2, 4))
    assert not np.shares_memory(first, second)
    address, part = second.ctypes.data, first[::2]
    wanted = first.copy()
    del first, second
    again = solve.step(*line(1, 6))
    assert again.ctypes.data == address and again.flags.writeable
    again[5] += 1
    again.shape = 2, -1
    del again
    for x in line(3, 7):
        np.testing.assert_array_equal(solve.step(x), wanted, strict=True)
    np.testing.assert_array_equal(part, wanted[::2])
    assert solve.computed == 3


@pytest.mark.parametrize("copy", [True, False])
def test_every_hit_is_verified(cache, copy):
    solve = Solve(cache, copy)
    solve.lags(line(6))
    operator = cache.operator("f", linear=True, solver="fixed-step")
    (place,) = [p for p in operator._driver.admission.places.values() if p.drifting]
    given = place.drifting._copy[0].view("u1") if copy else place.drifting._in_place[0]
    given[1007] ^= 64
    assert solve.lags(line(1, 6))[0] < 4.1


def test_a_function_that_has_changed_is_noticed_at_the_renewal(cache):
    solve = Solve(cache)
    solve.lags(line(6))
    solve.factor = 3.0
    solve.lags(line(54, 6))
    assert cache.stats()["operators"]["f"]["audit_alarms"] == 1
