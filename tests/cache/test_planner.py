"""The plans of two nodes for made-up inputs, which serve as their own keys."""

from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pytest

from nearhit.cache.local.codes import WHOLE, Damaged
from nearhit.cache.split.allowance import FIRST_HIT, Allowance, Moment
from nearhit.cache.split.owners import evened_hits
from nearhit.cache.split.planner import Planner

PLANES, SIZE, ITERATIONS = 48, 256, 60
RNG = np.random.default_rng(0)
START, DIRECTION = RNG.standard_normal((2, PLANES, SIZE))
SPEEDS = np.geomspace(0.005, 0.0002, PLANES)[:, None]
OWNERS = np.arange(PLANES) // 12  # so that the first has most of the misses

both_routes = pytest.mark.parametrize("early", [False, True], ids=["in time", "early"])


def steady(iteration):
    return START + iteration * SPEEDS * DIRECTION


def jumping(iteration):
    """From iteration 20 on, one slow plane after another jumps, as no earlier key foretells."""
    jumped = PLANES - np.arange(PLANES)[:, None] <= (iteration - 17) // 3
    return steady(iteration) + 0.006 * jumped * START[::-1]


class Round(NamedTuple):
    apart: np.ndarray  # each input from its entry, as a share of the usual input's norm
    missed: np.ndarray
    caught_up: np.ndarray
    plans: list


def planned(
    inputs, tolerance, early, owners=OWNERS, spoilt=None, damping=1, faintest=1, meddle=None
):
    """The rounds, and one node's audits. `spoilt` says when and where large errors begin."""
    allowance = Allowance(faintest * SIZE**0.5, damping)
    planners = [Planner(PLANES, tolerance, 1.0, allowance, owners) for _ in "ab"]
    entries, answers, rounds = np.zeros((PLANES, SIZE)), np.zeros((2, PLANES)), []
    for iteration in range(1, ITERATIONS):
        x, planned_early = inputs(iteration).astype(np.float32), planners[0].early
        shares = zip(planners, np.split(x, 2, 1), (answers, 0 * answers), strict=True)
        total = sum(planner.measure(keys, own) for planner, keys, own in shares)
        totals = total, meddle(iteration, total.copy()) if meddle else total
        more, _ = (p.judge(t, iteration, early) for p, t in zip(planners, totals, strict=True))
        plans = [plan for plan in (planned_early, more) if plan]
        places = np.concatenate([[], *(plan.missed for plan in plans)]).astype(int)
        assert len(set(places)) == len(places), "a plane is computed twice"
        missed, apart = np.isin(range(PLANES), places), np.linalg.norm(x - entries, axis=1)
        assert np.array_equal(planners[0].hits[-1], ~missed)
        caught_up = np.setdiff1d(places, planned_early.missed if planned_early else places)
        scale = np.linalg.norm(x) / np.sqrt(PLANES)
        rounds.append(Round(apart / scale, missed, caught_up, plans))
        entries[missed] = x[missed]
        answers = np.array([0.1 * apart, 0.1 * np.linalg.norm(x, axis=1)]) ** 2 * missed
        if spoilt and 0 <= iteration - spoilt[0] < 6:
            answers[0, spoilt[1]] = answers[1, spoilt[1]]
    return rounds, planners[0].audits


def hit_rate(rounds):
    return 1 - np.mean([each.missed for each in rounds])


@both_routes
@pytest.mark.parametrize("owners", [None, OWNERS], ids=["shared", "owned"])
@pytest.mark.parametrize("inputs", [steady, jumping])
@pytest.mark.parametrize("tolerance", [0.002, 0.003, 0.004])
def test_no_plane_is_reused_outside_the_tolerance(tolerance, inputs, owners, early):
    rounds, _ = planned(inputs, tolerance, early, owners)
    used = np.concatenate([each.apart[~each.missed] for each in rounds])
    assert 0.5 * tolerance < used.max() <= tolerance
    assert hit_rate(rounds[FIRST_HIT:]) > 0.25
    loose, _ = planned(inputs, 1000, early, owners)
    assert max(each.apart[~each.missed].max(initial=0) for each in loose) > tolerance


def test_a_wrong_early_plan_is_made_good_and_a_right_one_needs_nothing():
    assert not any(len(each.caught_up) for each in planned(steady, 0.005, True)[0])
    assert sum(len(each.caught_up) for each in planned(jumping, 0.005, True)[0]) >= 5


@both_routes
@pytest.mark.parametrize("owners", [None, OWNERS], ids=["shared", "owned"])
def test_a_result_that_changed_more_than_foreseen_is_reported_and_not_reused(owners, early):
    plane = PLANES - 1
    rounds, audits = planned(steady, 0.1, early, owners)
    assert len(audits) > 10 and max(change for _, change in audits) < 0.02
    for before, each in pairwise(rounds):
        assert each.missed[~before.missed].all(), "a hit is not checked by the next iteration"
    at = next(n for n in range(30, 40) if rounds[n - 1].missed[plane])
    spoilt, audits = planned(steady, 0.1, early, owners, (at, plane))
    assert dict(audits)[at] == pytest.approx(1)
    after = slice(at + early, at + 6)
    assert all(each.missed[plane] for each in spoilt[after])
    assert not all(each.missed[plane] for each in rounds[after])


@both_routes
def test_an_answer_leads_by_less_than_half_and_only_after_hits(early):
    rounds, _ = planned(steady, 0.1, early)
    for before, each in pairwise(rounds):
        for plan in each.plans:
            assert np.array_equal(plan.leads > 0, ~before.missed) and plan.leads.max() < 0.5


@both_routes
def test_a_faint_part_takes_the_hits_but_only_makes_the_rounding_finer(early):
    usual, faint = (planned(steady, 0.1, early, faintest=each)[0] for each in (1, 1e-4))
    assert hit_rate(faint[10:]) == 0 < 0.45 < hit_rate(usual[FIRST_HIT:])
    for coarse, fine in zip(usual[30].plans[0].bits, faint[30].plans[0].bits, strict=True):
        assert coarse < fine < WHOLE


@both_routes
def test_a_solve_that_rings_gets_no_hits(early):
    assert hit_rate(planned(lambda i: steady(i % 2), 0.1, early)[0]) == 0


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
        assert hit_rate(planned(lambda i: value * steady(i), 0.1, early)[0]) == 0


@both_routes
def test_an_undamped_solve_rounds_finely_and_often_starts_afresh(early):
    rounds, _ = planned(steady, 0.1, early, damping=0)
    assert min(min(plan.bits) for each in rounds for plan in each.plans) >= 8
    fresh = [n for n, each in enumerate(rounds) if any(plan.fresh for plan in each.plans)]
    assert fresh == [0, 16, 32, 48] and all(rounds[n].missed.all() for n in fresh)


def test_only_misses_that_are_nearly_or_just_due_move_to_even_out_the_owners():
    busy, idle, lost = [5, 1.2, 1.1, 1.4], [0.9, 0.1, 0.6, 0.2], [np.inf, np.nan, np.inf]
    load = np.r_[np.array([busy[:3], idle[:3], lost]).T.ravel(), busy[3], idle[3]]
    missed = ~evened_hits(load, np.arange(len(load)) % 3)
    assert missed[0::3].tolist() == [True, True, False, True]
    assert missed[1::3].tolist() == [True, False, False, False]
    assert missed[2::3].all()
    assert np.array_equal(evened_hits(load, np.zeros(len(load), int)), load <= 1)


@pytest.mark.parametrize("value", [np.inf, np.nan])
def test_however_busy_its_owner_a_plane_outside_the_tolerance_is_missed(value):
    load = np.r_[np.full(12, value), np.zeros(36)]
    assert np.array_equal(evened_hits(load, OWNERS), load == 0)


def test_a_hit_counts_for_more_at_either_end_of_a_solve_and_in_a_short_one():
    def load(iteration, iterations):
        at, one = Moment(iteration, iterations - 1 - iteration), np.ones(1)
        return Allowance(1.0).loads(one, 0.1 * one, one, at, step=1e9)[0]

    assert load(2, 80) > 4 * load(40, 80) < load(79, 80)
    assert 4 * load(40, 80) < load(78, 79) == load(39, 40) < load(19, 20)


def test_only_planes_that_have_owners_are_rounded_part_by_part():
    for owners in None, OWNERS:
        plan = planned(steady, 0.1, False, owners)[0][30].plans[0]
        assert (plan.errors is None) == (owners is None)
