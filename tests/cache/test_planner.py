"""The plans of two nodes for made-up inputs, which serve as their own keys."""

from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pytest

from nearhit.cache.local.codes import WHOLE, Damaged
from nearhit.cache.turns.allowance import Allowance
from nearhit.cache.turns.gate import FIRST_LEAD, Gate
from nearhit.cache.turns.ledger import KeyLedger
from nearhit.cache.turns.planner import Planner
from nearhit.lamino.solver.momentum import momentum

PLANES, SIZE, ITERATIONS = 48, 256, 60
RNG = np.random.default_rng(0)
START, DIRECTION, WOBBLE = RNG.standard_normal((3, PLANES, SIZE))
SPEEDS = np.geomspace(0.005, 0.0002, PLANES)[:, None]
MAY_REST = np.arange(PLANES) >= 4

both_routes = pytest.mark.parametrize("early", [False, True], ids=["in time", "early"])


def steady(iteration):
    return START + iteration * SPEEDS * DIRECTION + 1e-5 * (-1) ** iteration * WOBBLE


def ringing(planes, size):
    """From iteration 31 on, as no earlier key foretells."""
    rings = np.isin(range(PLANES), planes)[:, None]
    return lambda i: steady(i) + (i > 30) * size * (-1) ** i * rings * WOBBLE


class Round(NamedTuple):
    apart: np.ndarray  # each input from its entry, as a share of the usual input's norm
    missed: np.ndarray
    caught_up: np.ndarray
    plans: list


def planned(
    inputs,
    tolerance,
    early,
    damping=1,
    faintest=1,
    meddle=None,
    rounds=True,
    links=True,
    awaits=False,
):
    """The rounds by their iteration, and one node's audits."""
    allowance = Allowance(faintest * SIZE**0.5, damping) if rounds else None
    planners = [
        Planner(Gate(MAY_REST), tolerance, momentum, 1.0, allowance, links, awaits) for _ in "ab"
    ]
    ledger, answers, found, last = KeyLedger((PLANES, SIZE)), np.zeros((2, PLANES)), {}, 0
    for iteration in range(1, ITERATIONS):
        x, planned_early = inputs(iteration).astype(np.float32), planners[0].early
        shares = zip(planners, np.split(x, 2, 1), (answers, 0 * answers), strict=True)
        total = sum(planner.measure(keys, own) for planner, keys, own in shares)
        totals = total, meddle(iteration, total.copy()) if meddle else total
        more, _ = (p.judge(t, iteration, early) for p, t in zip(planners, totals, strict=True))
        plans = [plan for plan in (planned_early, more) if plan]
        places = np.concatenate([plan.missed for plan in plans])
        assert len(set(places)) == len(places), "a plane is computed twice"
        missed, apart = np.isin(range(PLANES), places), np.linalg.norm(x - ledger.entries, axis=1)
        assert np.array_equal(planners[0].hits[-1], ~missed)
        caught_up = np.setdiff1d(places, planned_early.missed if planned_early else places)
        scale = np.linalg.norm(x) / np.sqrt(PLANES)
        found[iteration] = Round(apart / scale, missed, caught_up, plans)
        ledger = KeyLedger(x.shape) if plans[0].fresh else ledger
        sent = ledger.settle(plans[-1].turn, x, x - last) if plans[-1].turn else np.zeros(PLANES)
        answers, last = 0.01 * np.array([sent, np.vecdot(x, x) * missed]), x
    return found, planners[0].audits


def hits(rounds, first=0):
    """`[iteration, plane]`"""
    return np.array([~each.missed for number, each in rounds.items() if number >= first])


@both_routes
@pytest.mark.parametrize("rounds", [False, True], ids=["whole", "rounded"])
def test_even_and_odd_planes_take_turns_and_a_hit_follows_only_a_lead(early, rounds):
    found, audits = planned(steady, 0.1, early and rounds, rounds=rounds)
    assert not hits(found)[:FIRST_LEAD].any()
    for iteration in range(FIRST_LEAD + 2, ITERATIONS):
        rests = ~found[iteration].missed
        assert np.array_equal(rests, MAY_REST & ((np.arange(PLANES) + iteration) % 2 == 1))
        assert np.array_equal(rests, found[iteration - 1].plans[-1].turn.leads)
        assert not len(found[iteration].caught_up)
    assert len(audits) > 10 and max(change for _, change in audits) < 0.02


def test_planes_that_are_not_rounded_go_past_their_entries_until_they_can_lead():
    found, _ = planned(steady, 0.1, False, rounds=False)
    turns = [each.plans[0].turn is not None for each in found.values()]
    assert turns == [iteration >= FIRST_LEAD - 1 for iteration in found]
    assert {each.plans[0].bits for each in found.values()} == {(WHOLE, WHOLE)}
    rough, _ = planned(ringing(range(PLANES), 0.01), 0.1, False, rounds=False)
    assert rough[31].plans[0].turn and not any(rough[i].plans[0].turn for i in range(32, 60))


@both_routes
@pytest.mark.parametrize("tolerance", [0.001, 0.002, 0.003])
def test_no_plane_is_reused_outside_the_tolerance(tolerance, early):
    rounds, _ = planned(steady, tolerance, early)
    used = np.concatenate([each.apart[~each.missed] for each in rounds.values()])
    assert 0.3 * tolerance < used.max() <= tolerance
    assert hits(rounds, 20).mean() > 0.15
    loose, _ = planned(steady, 1000, early)
    assert max(each.apart[~each.missed].max(initial=0) for each in loose.values()) > 0.002


@both_routes
@pytest.mark.parametrize("size", [1e-4, 0.01], ids=["over the median", "over the limit"])
def test_planes_that_ring_miss_at_once_and_the_others_go_on(size, early):
    rounds, _ = planned(ringing([20, 21], size), 0.1, early)
    assert not hits(rounds, 32)[:, 20:22].any()
    assert hits(rounds, 32)[:, 22:].mean() == 0.5
    caught_up = np.concatenate([each.caught_up for each in rounds.values()])
    assert (0 < len(caught_up) <= 2) == early and set(caught_up) <= {20, 21}


@both_routes
def test_a_solve_that_rings_gets_no_hits(early):
    assert not hits(planned(lambda i: steady(i % 2) + 0.001 * (i % 2), 0.1, early)[0]).any()


@both_routes
def test_a_faint_part_makes_the_rounding_finer(early):
    usual, faint = (planned(steady, 0.1, early, faintest=each)[0] for each in (1, 1e-4))
    for coarse, fine in zip(usual[30].plans[0].bits, faint[30].plans[0].bits, strict=True):
        assert coarse < fine < WHOLE


@both_routes
def test_nodes_whose_plans_differ_find_out_with_the_next_sum(early):
    seen = []

    def meddle(iteration, total):
        seen.append(iteration)
        total[PLANES : 2 * PLANES] *= 1e6 if iteration == 30 else 1
        return total

    with pytest.raises(Damaged, match="plans did not match"):
        planned(steady, 0.1, early, meddle=meddle)
    assert seen[-1] == 31


@both_routes
@pytest.mark.parametrize("value", [0, 1e-20, 1e25, np.nan])
def test_inputs_beyond_the_range_of_keys_are_never_reused(value, early):
    with np.errstate(all="ignore"):
        assert not hits(planned(lambda i: value * steady(i), 0.1, early)[0]).any()


@both_routes
def test_an_undamped_solve_rounds_finely_and_often_starts_afresh(early):
    rounds, _ = planned(steady, 0.1, early, damping=0)
    assert min(min(plan.bits) for each in rounds.values() for plan in each.plans) >= 8
    fresh = [n for n, each in rounds.items() if any(plan.fresh for plan in each.plans)]
    assert {later - earlier for earlier, later in pairwise(fresh)} == {16} and len(fresh) == 4
    assert all(rounds[n].missed.all() for n in fresh)


@pytest.mark.parametrize("links", [False, True])
def test_only_planes_that_cross_links_are_rounded_part_by_part(links):
    assert (planned(steady, 0.1, False, links=links)[0][30].plans[0].errors is not None) == links


@pytest.mark.parametrize("awaits", [False, True])
def test_a_timed_solve_takes_no_turns_while_only_a_third_of_its_planes_could(awaits):
    found, _ = planned(steady, 0.001, False, rounds=False, awaits=awaits)
    assert hits(found).any() != awaits
    assert hits(planned(steady, 0.1, False, rounds=False, awaits=awaits)[0]).any()
