"""The cost model, on a simulated clock where a computation takes one second."""

import itertools
import time

import numpy as np
import pytest

import nearhit
from nearhit.cache.policy.costs import CostModel


def run(locations, overhead, hit_chance, rounds=400, told=False):
    """Time with the cache over time without. A location hits only after two rounds in use."""
    rng = np.random.default_rng(0)
    rule, warmth, total = CostModel(0.0, range(rounds * told)), np.zeros(locations), 0.0
    positions = [0.0, *rng.random(locations - 1)]
    for i in range(rounds):
        for p, position in enumerate(positions):
            used = rule.allows(position)
            hit = used and warmth[p] >= 2 and rng.random() < hit_chance(i)
            warmth[p] = warmth[p] + 1 if used else 0
            rule.record(1.0, overhead if used else None, float(hit), warmth[p] == 1)
            total += used * overhead + (not hit)
        rule.next_round()
    return total / (rounds * locations)


@pytest.mark.parametrize("locations", [1, 8, 200])
@pytest.mark.parametrize("overhead", [0.01, 0.2, 0.6, 2.0])
@pytest.mark.parametrize("share_of_break_even", [0, 0.5, 0.9])
def test_reuse_that_does_not_pay_costs_at_most_five_percent(
    locations, overhead, share_of_break_even
):
    assert run(locations, overhead, lambda i: overhead * share_of_break_even) <= 1.05


@pytest.mark.parametrize("locations", [1, 8, 200])
def test_reuse_is_found_when_it_starts_to_pay_and_dropped_when_it_stops(locations):
    assert run(locations, 0.2, lambda i: 0.8 * (i >= 100)) < 0.7
    assert run(locations, 0.2, lambda i: 0.8 * (i < 100)) < 0.92


@pytest.mark.parametrize("overhead", [0.1, 0.15])
def test_a_solve_of_known_length_may_wait_for_its_first_hits(overhead):
    assert run(1, overhead, lambda i: float(i >= 8), rounds=80, told=True) < 0.35
    assert run(1, overhead, lambda i: 0, rounds=80, told=True) <= 1.05


@pytest.mark.parametrize("overhead", [0.05, 0.2, 0.5])
@pytest.mark.parametrize("told", [False, True])
def test_whole_rounds_of_probing_cost_a_short_solve_two_percent(overhead, told):
    assert run(1, overhead, lambda i: 0, rounds=80, told=told) <= 1.021


@pytest.mark.parametrize("overhead", [0.1, 0.2, 0.35])
def test_a_solver_that_is_believed_only_after_a_long_run_of_calls_gets_its_hits(overhead):
    """As a declared FISTA: nothing hits until one location has been followed for 12 rounds."""
    rule, streaks, believed, total = CostModel(0.0, range(80), job=1), np.zeros(16), False, 0.0
    rule.settled = False
    for i in range(80):
        if i == 9:
            rule.settle()
        for p in range(16):
            used = rule.allows(p * 0.618 % 1)
            believed |= streaks[p] >= 12
            hit = used and believed and streaks[p] >= 2
            streaks[p] = (streaks[p] + 1) * used
            rule.record(1.0, overhead if used else None, float(hit), streaks[p] <= 3)
            total += used * overhead + (not hit)
        rule.next_round()
    assert total / (80 * 16) < 0.23 + 0.85 * overhead


def lockstep(clients, rounds, told, near=True):
    """The slowest client's time in each round, where nothing is ever reused and chunks move."""
    rng = np.random.default_rng(1)
    rules = [CostModel(0.0, range(rounds * told), job=5) for _ in range(clients)]
    positions, longest = rng.random(100 * clients), []
    for _ in range(rounds):
        seconds = np.zeros(clients)
        for c, chunks in enumerate(rng.permutation(positions).reshape(clients, -1).tolist()):
            for position in chunks:
                spent = rng.uniform(0.2, 0.6) if rules[c].allows(position) else None
                if spent:
                    rules[c].record_nearness(near)
                rules[c].record(1.0, spent)
                seconds[c] += 1 + (spent or 0)
            rules[c].next_round()
        longest.append(seconds.max() / 100)
    return np.array(longest)


@pytest.mark.parametrize("clients", [10, 64])
@pytest.mark.parametrize("told", [False, True])
def test_a_lockstep_job_pays_for_a_probe_once(clients, told):
    longest = lockstep(clients, 80, told)
    assert longest.mean() <= 1.025
    assert (longest[26:] == 1).mean() == pytest.approx(2 / 3)  # three whole cycles


@pytest.mark.parametrize("told", [False, True])
def test_inputs_that_are_never_near_cost_a_short_lockstep_job_one_percent(told):
    assert lockstep(64, 40, told, near=False).mean() <= 1.012


def skewed_lockstep(miss, hit, rounds, seed):
    """The job's time over the uncached, where a few locations are hot and the warm ones hit.

    Each client has locations of its own, so each finds its gain in another round.
    """
    rng = np.random.default_rng(seed)
    weights = np.arange(1, 301) ** -0.8
    seconds = np.zeros((8, rounds))
    for client in seconds:
        rule, positions, streaks = CostModel(0.0, range(rounds)), rng.random(300), np.zeros(300)
        rule.record_recompute(1.0)
        chunks = rng.choice(300, 300, p=weights / weights.sum()).tolist()
        for i in range(rounds):
            for p in chunks:
                used = rule.allows(positions[p], bool(streaks[p]))
                found = used and streaks[p] >= 3 and rng.random() < 0.9
                streaks[p] = (streaks[p] + 1) * used
                spent = (hit if found else miss) * used
                rule.record(1.0, spent or None, float(found), not found and streaks[p] <= 3)
                client[i] += spent + (not found)
            rule.next_round()
    return seconds.max(0).mean() / 300


@pytest.mark.parametrize("rounds", [10, 40])
@pytest.mark.parametrize(("miss", "hit"), [(1.0, 0.6), (1.5, 0.6), (1.5, 0.8)])
def test_clients_that_warm_a_dear_cache_in_turn_do_not_hold_the_job_up(miss, hit, rounds):
    assert skewed_lockstep(miss, hit, rounds, seed=0) <= 1.03


def test_a_cheap_cache_is_warmed_all_at_once():
    assert skewed_lockstep(0.2, 0.1, 20, seed=0) < 0.55


def test_a_client_that_was_idle_or_resumed_probes_with_the_others():
    def probed(rule, first, idle=()):
        rounds = set()
        for i in range(first, 200):
            if i in idle:
                rule.skip_round()
                continue
            for position in np.linspace(0, 1, 200, endpoint=False):
                used = rule.allows(position)
                rule.record(1.0, 0.5 if used else None)
                rounds |= {i} if used and i >= 100 else set()
            rule.next_round()
        return rounds

    usual = probed(CostModel(0.0, job=1), 0)
    assert 20 < len(usual) < 40
    assert probed(CostModel(0.0, job=1), 0, idle={7, 8, 30}) == usual
    assert probed(CostModel(0.0, range(41, 200), job=1), 41) == usual
    assert not probed(CostModel(0.0, job=2), 0) & usual


def test_only_a_tenth_of_a_net_gain_is_put_into_sharing():
    rule = CostModel()
    rule.record_recompute(1.0)
    rule.record(1.0, 2.0)
    rule.record_remote(5.0)
    assert rule.reinvest() == 0
    assert not rule.searching_pays
    for _ in range(22):
        rule.record(1.0, 0.0, saved=1.0)
    assert sum(rule.reinvest() for _ in range(100)) == pytest.approx(2.0)
    assert rule.searching_pays


@pytest.mark.parametrize("jumping", [False, True])
def test_a_split_operator_waits_for_hits_only_while_its_inputs_head_somewhere(monkeypatch, jumping):
    """Only the clock's own readings move it, so using the cache costs far more than computing."""
    monkeypatch.setattr(time, "perf_counter", itertools.count().__next__)
    start, heading, *noise = np.random.default_rng(0).standard_normal((82, 3, 8, 64), np.float32)
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.001, iterations=80) as cache:
        layout = {"locations": 3, "rows": (0, 8), "shape": (8, 64)}
        split = cache.split_operator("f", None, solver="plain-fista", **layout)
        for i in range(80):
            x = start + (noise[i] if jumping else i * heading)
            split.apply(split.keys_of(x), np.zeros_like(x), lambda missed: None)
            cache.next_iteration()
        assert cache.stats()["lookups"] == 3 * (3 if jumping else 12)
