import pytest

from nearhit.recon.worker.save_schedule import Schedule


def saves(cost, pace, iterations=80, resumed=0):
    """The iterations at which saves start, if each takes `cost` seconds."""
    schedule, started = Schedule(0, resumed * pace), [resumed]
    schedule.cost = cost
    for iteration in range(resumed + 1, iterations):
        schedule.note_iteration(iteration * pace)
        gap = (iteration - started[-1]) * pace
        idle = gap >= cost or len(started) == 1
        if idle and schedule.is_due(iteration, iterations, started[-1], gap):
            started.append(iteration)
    return started[1:]


@pytest.mark.parametrize(("cost", "gap"), [(2.0, 40), (500.0, 600)])
def test_saves_take_a_twentieth_of_the_time_but_start_every_ten_minutes(cost, gap):
    assert saves(cost, 1.0, 10_000)[:3] == [gap, 2 * gap, 3 * gap]


@pytest.mark.parametrize(("cost", "start"), [(4, 36), (8, 32), (25, 32)])
def test_a_short_job_saves_by_half_way_but_never_before_two_fifths(cost, start):
    assert saves(cost, 1.0) == [start]


def test_a_resumed_job_saves_half_way_only_if_it_has_not_yet():
    assert saves(8, 1.0, resumed=19) == [32]
    assert saves(8, 1.0, resumed=32) == []


def test_no_save_starts_that_the_job_would_outrun():
    schedule = Schedule(0, 0.0)
    schedule.cost = 5.0
    schedule.note_iteration(1.0)
    assert schedule.is_due(990, 1000, 800, gap=190.0)
    assert not schedule.is_due(997, 1000, 800, gap=197.0)
