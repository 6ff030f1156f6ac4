"""When a slow node is left behind."""

from unittest.mock import MagicMock

import numpy as np
import pytest

from nearhit.jobs.team import Team
from nearhit.jobs.worker.stragglers import Stragglers
from nearhit.recon.worker.pace import Pace

NODES, USUAL, ITERATIONS = 16, 0.7, 80


def first_dropped(delay_of, left_out=0, nodes=NODES):
    """The iteration and the straggler, where `delay_of(iteration)` gives a rank and its delay."""
    judge, random = Stragglers(left_out), np.random.default_rng(0)
    for iteration in range(ITERATIONS):
        rank, delay = delay_of(iteration)
        lateness, stepping = random.uniform(0, 0.1, nodes), np.full(nodes, 0.4)
        lateness[rank] += delay
        lateness[[n for n in (rank - 1, rank + 1) if 0 <= n < nodes]] += delay / 2
        stepping[rank] += delay
        seconds = USUAL + lateness.max()
        if found := judge.judge(seconds, lateness, stepping, ITERATIONS - iteration - 1):
            return iteration, found
    return None


@pytest.mark.parametrize("rank", [0, 7, 15])
def test_a_lasting_straggler_is_named_within_a_few_iterations(rank):
    iteration, found = first_dropped(lambda n: (rank, 1.5 * (n >= 20)))
    assert 22 <= iteration <= 24
    assert found.rank == rank
    assert found.delay == pytest.approx(1.5, abs=0.2)


@pytest.mark.parametrize(
    "delay_of",
    [
        lambda n: (3, 0),
        lambda n: (3, 20 * (n == 20)),
        lambda n: (3, 1.5 * (n % 10 < 2)),
        lambda n: (n // 2 * 5 % NODES, 1.5),
        lambda n: (3, 0.2),
        lambda n: (3, 1.5 * (n >= 70)),
        lambda n: (3, 20 * (n < 3)),
    ],
    ids=["none", "one pause", "passes", "moves", "slight", "near the end", "a cold start"],
)
def test_slowness_that_would_not_repay_it_drops_nobody(delay_of):
    assert first_dropped(delay_of) is None


@pytest.mark.parametrize(("slow_for", "is_dropped"), [(40, False), (1000, True)])
def test_a_quick_job_drops_a_node_only_for_seconds_of_slowness(slow_for, is_dropped):
    judge, found = Stragglers(0), None
    for iteration in range(300):
        delay = 0.04 * (20 <= iteration < 20 + slow_for)
        lateness = np.array([0, 0, 0, delay, 0])
        found = found or judge.judge(0.01 + delay, lateness, np.full(5, 0.004), 2000)
    assert bool(found) == is_dropped


def total_of(steps):
    """The iteration's sum, if the nodes took so long for their rows, and nothing else stood out."""
    return np.r_[steps, np.zeros(7 * len(steps) + 1)]


def dropped_together(slowness, nodes=64, start=0):
    """The names in the first regrouping. `slowness(iteration)` gives a factor for some ranks."""
    mesh, saving, random = MagicMock(), MagicMock(saved=[]), np.random.default_rng(0)
    mesh.rank, mesh.names = 0, [f"node{n}" for n in range(nodes)]
    saving.was_busy_within.return_value = False
    pace = Pace(mesh, MagicMock(), Team([], [], []), saving, bool)
    for iteration in range(start, ITERATIONS):
        steps = random.uniform(0.1, 0.14, nodes)
        for rank, factor in slowness(iteration).items():
            steps[rank] *= factor
        pace.judge(total_of(steps), 2 * steps.max() + 0.05, ITERATIONS - iteration)
        for call in saving.regroup.mock_calls:
            return {call.args[0], *call.args[4]}
    return set()


def test_slow_nodes_that_hide_each_other_go_together():
    slow = dict.fromkeys([3, 26, 27, 63], 5)
    assert dropped_together(lambda _: slow) == {f"node{rank}" for rank in slow}
    assert not dropped_together(lambda _: slow, start=65)


@pytest.mark.parametrize(
    "slowness",
    [
        lambda n: dict.fromkeys(range(0, 64, 4), 5),
        lambda n: dict.fromkeys([3, 26], 1.5),
        lambda n: dict.fromkeys([3, 26], 5 if n % 10 < 2 else 1),
        lambda n: dict.fromkeys([n // 2, 20 + n // 2], 5),
        lambda n: {3: 5, 60: 5, 5 + n % 50: 5},
    ],
    ids=["too many", "slight", "passes", "moves", "another is always as slow"],
)
def test_several_slow_nodes_stay_if_little_would_be_gained(slowness):
    assert not dropped_together(slowness)


def test_each_further_node_needs_more_evidence():
    when = [first_dropped(lambda n: (3, 1.5), left_out)[0] for left_out in range(3)]
    assert when[0] < when[1] < when[2]


def test_one_of_two_nodes_is_never_dropped():
    assert first_dropped(lambda n: (1, 5), nodes=2) is None


def test_a_delay_that_streamed_planes_move_between_iterations_is_still_lasting():
    iteration, found = first_dropped(lambda n: (5, 0.1 if n % 3 == 1 else 3))
    assert iteration <= 6
    assert found.rank == 5


def test_one_long_delay_does_not_make_a_slight_one_seem_worth_a_restart():
    assert first_dropped(lambda n: (3, 5 if n == 30 else 0.35)) is None


@pytest.mark.parametrize("shared", [False, True])
def test_nobody_is_dropped_while_another_job_runs(shared):
    mesh, saving = MagicMock(), MagicMock()
    mesh.rank, mesh.names = 0, [f"node{n}" for n in range(NODES)]
    pace = Pace(mesh, MagicMock(), Team([], [], []), saving, lambda: shared)
    steps = np.full(NODES, 0.4)
    steps[7] = 3
    for iteration in range(20):
        pace.judge(total_of(steps), 3.5, ITERATIONS - iteration)
    assert {call.args[0] for call in saving.regroup.mock_calls} == (set() if shared else {"node7"})


@pytest.mark.parametrize("pause", [0, 3])
def test_a_hiccup_in_a_quick_job_drops_nobody_even_after_a_pause(pause):
    judge, random = Stragglers(0), np.random.default_rng(0)
    for iteration in range(2000):
        lateness = random.uniform(0, 0.002, 4)
        lateness[2] += pause * (iteration == 100) + 0.06 * (110 <= iteration < 118)
        assert not judge.judge(0.01 + lateness.max(), lateness, np.full(4, 0.004), 2000 - iteration)


@pytest.mark.parametrize("saving_lately", [False, True])
def test_the_leaders_work_for_saves_is_not_held_against_it(saving_lately):
    mesh, saving = MagicMock(), MagicMock()
    mesh.rank, mesh.names = 0, [f"node{n}" for n in range(NODES)]
    saving.was_busy_within.return_value = saving_lately
    pace, steps = Pace(mesh, MagicMock(), Team([], [], []), saving, bool), np.full(NODES, 0.4)
    steps[0] = 3
    for iteration in range(20):
        pace.judge(total_of(steps), 3.5, ITERATIONS - iteration)
    assert saving.regroup.called != saving_lately


@pytest.mark.parametrize(("neighbour", "dropped"), [(0.4, set()), (9, {"node1"})])
def test_a_saving_leader_neither_costs_nor_excuses_its_neighbour(neighbour, dropped):
    mesh, saving = MagicMock(), MagicMock(saved=[])
    mesh.rank, mesh.names = 0, [f"node{n}" for n in range(NODES)]
    saving.was_busy_within.return_value = True
    pace, steps = Pace(mesh, MagicMock(), Team([], [], []), saving, bool), np.full(NODES, 0.4)
    steps[:2] = 3, neighbour
    for iteration in range(20):
        pace.judge(total_of(steps), max(steps) + 0.5, ITERATIONS - iteration)
    assert {call.args[0] for call in saving.regroup.mock_calls} == dropped


@pytest.mark.parametrize("is_slow", [False, True])
def test_a_leader_is_judged_in_quiet_iterations_if_saves_never_pause(is_slow):
    mesh, saving = MagicMock(), MagicMock(saved=[])
    mesh.rank, mesh.names = 0, [f"node{n}" for n in range(NODES)]
    pace, steps = Pace(mesh, MagicMock(), Team([], [], []), saving, bool), np.full(NODES, 0.4)
    quiet = []
    for iteration in range(60):
        quiet.append(getattr(pace, "wants_quiet", False))
        saving.was_busy_within.return_value = not quiet[-1]
        steps[0] = 3 if is_slow or not quiet[-1] else 0.4
        pace.judge(total_of(steps), steps[0] + 0.5, 500 - iteration)
        saving.saved.append(iteration)
    assert saving.regroup.called == is_slow
    assert is_slow or sum(quiet) < len(quiet) / 2


@pytest.mark.parametrize(
    ("delay", "spell", "iterations", "is_dropped"),
    [(0.12, 240, 240, False), (0.2, 20, 240, False), (0.35, 80, 80, False), (0.2, 999, 999, True)],
)
def test_a_busy_host_costs_its_node_only_if_that_lastingly_repays(
    delay, spell, iterations, is_dropped
):
    judge, found = Stragglers(0), None
    for n in range(iterations):
        lateness = 0.01 + delay * (n < spell) * (np.arange(NODES) == 5)
        found = found or judge.judge(0.4 + lateness.max(), lateness, 0.1 + lateness, iterations - n)
    assert bool(found) == is_dropped


@pytest.mark.parametrize("factor", [2.1, 2.4])
def test_one_that_doubles_an_iteration_goes_within_a_few(factor):
    usual = USUAL + 0.1
    dropped = first_dropped(lambda n: (7, (factor - 1) * usual * (n >= 10)))
    assert dropped and dropped[0] <= 16


def is_dropped_at_half_speed(spell, iterations):
    """The others take 0.5 s for their work, and 0.2 s more for an iteration."""
    judge = Stragglers(0)
    for n in range(iterations):
        work = 0.5 + 0.5 * (n < spell) * (np.arange(NODES) == 5)
        if judge.judge(0.2 + work.max(), work - 0.5, work / 2, iterations - n):
            return True
    return False


LIKE_A_SPELL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="passing and lasting slowness begin alike"
)


@LIKE_A_SPELL
def test_a_machine_that_is_slow_throughout_a_job_is_dropped():
    assert is_dropped_at_half_speed(240, 240)


@LIKE_A_SPELL
def test_one_that_is_slow_for_a_spell_of_a_long_job_stays():
    """It goes after iteration 100, which saves under 25 s. Its work costs the others 28."""
    assert not is_dropped_at_half_speed(150, 1000)
