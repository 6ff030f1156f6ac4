"""A solve leaves the cache, on every node at once, if its real hits and times don't pay."""

from functools import cache

import pytest

from benchmarks.reuse.trials import Case, Trial
from nearhit.engine import iteration
from nearhit.engine.payoff import Race
from nearhit.engine.reuse import CachedSolve
from tests.engine.team import on_team

pytestmark = pytest.mark.usefixtures("one_blas_thread")


@cache
def trial():
    return Trial(Case("tissue", 64, slices=32))


def steps_until_lost(exact, cached):
    race = Race()
    laps = [(seconds, False) for seconds in exact] + [(seconds, True) for seconds in cached]
    return next((n for n, lap in enumerate(laps, 1) if race.note(*lap) or race.is_lost), None)


def test_a_race_is_lost_soon_by_slow_steps_and_never_by_a_few_stalls():
    assert steps_until_lost([1] * 12, [1.0] * 60) == 19
    assert steps_until_lost([1] * 12, [3, 2, 0.8, 5, 0.8, 5, *[0.8] * 60]) is None


def test_a_race_without_hits_is_lost_and_one_without_exact_steps_is_not():
    assert steps_until_lost([1] * 80, []) == 32
    assert steps_until_lost([], [9] * 80) is None


@pytest.fixture
def slow_entries(monkeypatch):
    """An iteration takes a second, but one through the entries takes the last node ten."""
    note = iteration.Engine._watch_payoff

    def timed(engine, seconds):
        is_slow = engine.team.rank == engine.team.size - 1 and any(
            isinstance(solve, CachedSolve) and solve.has_used_entries for solve in engine.solves
        )
        engine.tally.iteration_seconds[-1] = 10.0 if is_slow else 1.0
        note(engine, seconds)

    monkeypatch.setattr(iteration.Engine, "_watch_payoff", timed)


@pytest.mark.usefixtures("slow_entries")
@pytest.mark.parametrize(
    ("way", "must_pay", "leaves"),
    [("shared", True, True), ("shared", False, False), ("streamed", True, False)],
)
def test_all_nodes_leave_a_slow_cache_unless_it_is_asked_for_or_spares_links(way, must_pay, leaves):
    (volume,), tally = on_team(trial(), way, cache_must_pay=must_pay)
    assert tally.left_cache == leaves == ("1" not in "".join(tally.hits[45:]))
    assert "1" in "".join(tally.hits) and len(tally.hits) == 80
    assert tally.lookups + tally.bypassed == 80 * trial().geometry.convolved_planes
    assert trial().judge(trial().output(volume), 0, 0).local < 50e-6
