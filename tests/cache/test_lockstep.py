"""Ranks that hold one chunk each and wait for one another, on a clock that only the test moves."""

import threading

import numpy as np
import pytest

from nearhit.cache.context import Context
from nearhit.cache.policy.counts import Counts
from nearhit.cache.solve.admission import Admission
from nearhit.cache.solve.lockstep import BEAT
from nearhit.cache.store import EntryStore

ITERATIONS, FIRST_HIT, SOLVERS_OWN = 80, 14, 0.3


class Rank:
    """Its transform takes a second. The gates pass its third call, and at times its second."""

    def __init__(self, store, cost, random, can_hit):
        context = Context(store, b"", 0.1, None, None, range(ITERATIONS), True)
        self.admission = Admission(context, Counts(), threading.Lock(), id, id)
        self.cost, self.random, self.can_hit, self.misses, self.hits = cost, random, can_hit, 0, []

    def call(self, now):
        admission = self.admission
        if not (place := admission.admit((0,), False)):
            admission.bypassed_seconds += 1
            self.misses = 0
            return 1.0
        admission.time_round(now)
        is_early = admission.iteration < FIRST_HIT - 3  # when no result is stored
        load = [4.0, self.random.uniform(0.5, 1.6), 0.8][min(self.misses, 2)]
        hit = self.can_hit and admission.iteration >= FIRST_HIT and load <= 1
        hit = hit and admission.is_on_the_beat
        self.misses = 0 if hit else self.misses + 1
        self.hits += [admission.iteration] * hit
        place.streak += 1
        admission.record(place, 1.0, cost := self.cost / (1 + 2 * is_early), float(hit), is_early)
        return cost + (not hit)


def solve(ranks, cost, seed, hitting=99):
    """The time over that without the cache, and the first rank's iterations with a hit."""
    random, store, now = np.random.default_rng(seed), EntryStore(None, "j"), 0.0
    team = [Rank(store, cost, random, rank < hitting) for rank in range(ranks)]
    for _ in range(ITERATIONS):
        now += max(rank.call(now) for rank in team) + SOLVERS_OWN + random.uniform(-0.05, 0.05)
        for rank in team:
            rank.admission.next_iteration()
    store.close()
    return now / ITERATIONS / (1 + SOLVERS_OWN), team[0].hits


@pytest.mark.parametrize("ranks", [4, 64])
@pytest.mark.parametrize(("cost", "limit"), [(0.05, 0.9), (0.15, 0.97)])
def test_ranks_come_to_hit_in_the_same_iterations(ranks, cost, limit):
    assert max(solve(ranks, cost, seed)[0] for seed in range(8)) < limit


@pytest.mark.parametrize("cost", [0.05, 0.1, 0.15])
def test_they_step_aside_if_one_of_them_never_hits(cost):
    assert max(solve(4, cost, seed, hitting=3)[0] for seed in range(8)) <= 1.05


def test_a_rank_that_waits_for_nobody_keeps_to_no_beat():
    for seed in range(8):
        assert any(i % BEAT for i in solve(1, 0.1, seed)[1][-10:])
