from itertools import pairwise

import pytest

from nearhit.jobs.worker.save_schedule import Schedule
from tests.jobs.save_rig import saves


@pytest.mark.parametrize(("cost", "gap"), [(2.0, 40), (500.0, 600)])
def test_a_long_job_saves_for_a_twentieth_of_its_time_but_every_ten_minutes(cost, gap):
    assert saves(cost, 1.0, 12_000)[:3] == [gap, 2 * gap, 3 * gap]


@pytest.mark.parametrize("pace", [0.55, 1.0, 3.5])
@pytest.mark.parametrize("cost", [1, 3, 5])
def test_a_crash_never_costs_a_job_on_many_machines_over_two_fifths_of_its_time(cost, pace):
    started = [0, *saves(cost, pace), 80]
    longest = max(later - earlier for earlier, later in pairwise(started))
    assert (longest - 1) * pace + cost <= 0.4 * (15 + 80 * pace)


@pytest.mark.parametrize("set_up", [20, 30])
@pytest.mark.parametrize("seconds", [55, 75])
def test_a_large_job_of_80_iterations_saves_near_each_third(set_up, seconds):
    assert saves(8, seconds / 80, set_up=set_up) == pytest.approx([27, 53], abs=1)


@pytest.mark.parametrize(
    ("machines", "gathers", "gap", "due"),
    [
        (2, True, 20, True),
        (64, True, 20, True),
        (64, True, 4, False),
        (64, False, 20, False),
        (1, True, 20, False),
    ],
)
def test_gathering_a_volume_from_several_machines_has_a_save_beside_it(machines, gathers, gap, due):
    assert Schedule(0, machines, gathers, -15.0).is_due_at_the_end(gap) == due


def test_saves_that_are_too_slow_for_that_follow_one_another():
    assert saves(12, 0.55) == [20, 42, 64]


@pytest.mark.parametrize("pace", [0.5, 0.02])
def test_a_job_on_one_machine_saves_half_way(pace):
    assert saves(5 * pace, pace, set_up=10 * pace, machines=1) == [40]


def test_no_save_starts_that_the_iterations_would_outrun():
    assert saves(8, 1.0, resumed=73) == []
    schedule = Schedule(0, 16, False, 0.0)  # no volume is gathered, so no save runs beside that
    schedule.cost = 8
    for now in range(70, 76):
        schedule.note_iteration(now)
    assert [schedule.is_due(iteration, 80, 70, False) for iteration in (65, 75)] == [True, False]


def test_going_back_costs_the_healthy_pace_and_without_a_save_the_set_up_too():
    schedule = Schedule(0, 16, True, 0.0)
    for now in (15, 16, 17, 18, 22, 26, 30, 34, 38):
        schedule.note_iteration(now)
    assert (schedule.seconds_to_redo(9, 2), schedule.seconds_to_redo(9, None)) == (7, 24)
