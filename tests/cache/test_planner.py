"""The plans of two nodes for made-up inputs, which serve as their own keys."""

from typing import NamedTuple

import numpy as np
import pytest

from nearhit.cache.local.codes import WHOLE, Damaged
from nearhit.cache.turns.allowance import Allowance, Moment
from nearhit.cache.turns.gate import FIRST_LEAD, Gate
from nearhit.cache.turns.ledger import KeyLedger
from nearhit.cache.turns.planner import Planner
from nearhit.lamino.solver.momentum import momentum

PLANES, SIZE, ITERATIONS = 48, 256, 76
RNG = np.random.default_rng(0)
START, DIRECTION, WOBBLE = RNG.standard_normal((3, PLANES, SIZE))
SPEEDS = np.geomspace(0.005, 0.0002, PLANES)[:, None]
MAY_REST = np.arange(PLANES) >= 4

both_routes = pytest.mark.parametrize("early", [False, True], ids=["in time", "early"])


def steady(iteration):
    return START + iteration * SPEEDS * DIRECTION + 1e-5 * (-1) ** iteration * WOBBLE


def ringing(planes, size):
    """From iteration 47 on, as no earlier key foretells."""
    rings = np.isin(range(PLANES), planes)[:, None]
    return lambda i: steady(i) + (i > 46) * size * (-1) ** i * rings * WOBBLE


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
    detail=1.0,
):
    """The rounds by their iteration, and one node's audits."""
    allowance = Allowance(faintest * SIZE**0.5, damping) if rounds else None
    gate = Gate(MAY_REST)
    gate.detail = detail * 0.2 * SIZE**0.5
    planners = [Planner(gate, tolerance, momentum, 1.0, allowance, links) for _ in "ab"]
    ledger, answers, found, last = KeyLedger((PLANES, SIZE)), np.zeros((4, PLANES)), {}, 0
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
        answers, last = 0.01 * np.array([sent, np.vecdot(x, x) * missed, 0 * sent, 0 * sent]), x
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


@pytest.mark.filterwarnings("error")
def test_a_plane_that_the_operator_wipes_out_raises_no_warning():
    planner = Planner(Gate(MAY_REST), 0.1, momentum, 1.0, Allowance(SIZE**0.5), True)
    for iteration in 1, 2:
        total = planner.measure(steady(iteration).astype("f4"), np.zeros((4, PLANES)))
        assert len(planner.judge(total, iteration, False).missed) == PLANES


def test_planes_that_are_not_rounded_go_past_their_entries_until_they_can_lead():
    found, _ = planned(steady, 0.1, False, rounds=False)
    turns = [each.plans[0].turn is not None for each in found.values()]
    assert turns == [iteration >= FIRST_LEAD - 3 for iteration in found]
    assert {each.plans[0].bits for each in found.values()} == {(WHOLE, WHOLE)}


@both_routes
@pytest.mark.parametrize("tolerance", [0.001, 0.002, 0.003])
def test_no_plane_is_reused_outside_the_tolerance(tolerance, early):
    rounds, _ = planned(steady, tolerance, early)
    used = np.concatenate([each.apart[~each.missed] for each in rounds.values()])
    assert 0.3 * tolerance < used.max() <= tolerance
    assert hits(rounds, FIRST_LEAD).mean() > 0.15
    loose, _ = planned(steady, 1000, early)
    assert max(each.apart[~each.missed].max(initial=0) for each in loose.values()) > 0.002


@both_routes
def test_planes_that_ring_miss_at_once_with_all_stiffer_ones_and_the_softer_go_on(early):
    rounds, _ = planned(ringing([20, 21], 0.03), 0.1, early)
    assert not hits(rounds, 48)[:, :22].any()
    assert hits(rounds, 48)[:, 22:].mean() == 0.5
    caught_up = np.concatenate([each.caught_up for each in rounds.values()])
    assert bool(len(caught_up)) == early and all(caught_up < 22)


@both_routes
def test_a_solve_that_rings_gets_no_hits(early):
    assert not hits(planned(lambda i: steady(i % 2) + 0.01 * (i % 2), 0.1, early)[0]).any()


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
        total[PLANES : 2 * PLANES] *= 1e6 if iteration == 50 else 1
        return total

    with pytest.raises(Damaged, match="plans did not match"):
        planned(steady, 0.1, early, meddle=meddle)
    assert seen[-1] == 51


@both_routes
@pytest.mark.parametrize("value", [0, 1e-20, 1e25, np.nan])
def test_inputs_beyond_the_range_of_keys_are_never_reused(value, early):
    with np.errstate(all="ignore"):
        assert not hits(planned(lambda i: value * steady(i), 0.1, early)[0]).any()


@both_routes
def test_an_undamped_solve_rounds_finely(early):
    rounds, _ = planned(steady, 0.1, early, damping=0)
    assert min(min(plan.bits) for each in rounds.values() for plan in each.plans) >= 8


@pytest.mark.parametrize("links", [False, True])
def test_only_planes_that_cross_links_are_rounded_part_by_part(links):
    assert (planned(steady, 0.1, False, links=links)[0][30].plans[0].stepped is not None) == links


@both_routes
def test_a_finer_detail_leaves_only_the_softest_planes_to_rest_and_then_none(early):
    resting = [hits(planned(steady, 0.1, early, detail=d)[0]).any(0) for d in (1, 0.02, 1e-3, 0)]
    counts = [int(each.sum()) for each in resting]
    assert counts[0] > counts[1] > counts[2] == counts[3] == 0
    assert resting[1][-counts[1] :].all()


def test_rounding_in_a_long_solve_adds_up_to_little_more_than_in_a_usual_one():
    def total(length):
        moments = (Moment(done, length - 1 - done) for done in range(40, length))
        return sum(each.leeway**2 for each in moments) ** 0.5

    assert total(80) < total(1000) < 1.15 * total(80)
