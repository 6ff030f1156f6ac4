import pytest

from nearhit.jobs.worker.save_schedule import Schedule
from tests.jobs.save_rig import simulate


@pytest.mark.parametrize(("iterations", "pace"), [(80, 7.0), (560, 1.0)])
@pytest.mark.parametrize(("duration", "cost"), [(1, 0.1), (4, 1), (10, 2), (6, 3)])
def test_in_ten_minutes_saves_cost_under_5_percent_and_a_crash_under_15(
    duration, cost, iterations, pace
):
    _, seconds, lost = simulate(duration, cost, pace, iterations, set_up=40)
    assert seconds < 1.05 * 600
    assert lost + 5 + duration < 0.15 * seconds


@pytest.mark.parametrize(("duration", "cost"), [(20, 5), (20, 8), (50, 12)])
def test_where_both_cannot_be_had_saves_still_cost_under_5_percent(duration, cost):
    _, seconds, _ = simulate(duration, cost, 1.0, 560, set_up=40)
    assert 1.025 * 600 < seconds < 1.05 * 600


@pytest.mark.parametrize("pace", [0.15, 1.2, 2.5, 7.0])
@pytest.mark.parametrize(("lasting", "costing"), [(1, 0.3), (5, 1.6), (7, 5.5), (12, 4)])
def test_whatever_saves_cost_a_crash_repeats_about_two_fifths_at_most(pace, lasting, costing):
    _, seconds, lost = simulate(lasting * pace, costing * pace, pace, set_up=16 * pace)
    assert lost < 0.42 * seconds


@pytest.mark.parametrize(("duration", "cost"), [(18, 5), (22, 6), (26, 7)])
def test_quicker_late_iterations_bring_no_further_saves(duration, cost):
    steady, _, steady_loss = simulate(duration, cost, 2.5, set_up=28)
    saved, _, lost = simulate(duration, cost, 2.5, set_up=28, late=0.55)
    assert len(saved) <= len(steady)
    assert lost <= steady_loss


def test_saves_that_last_as_long_come_more_often_if_they_cost_less():
    assert len(simulate(20, 2, 1.0, 560)[0]) > 2 * len(simulate(20, 10, 1.0, 560)[0])


@pytest.mark.parametrize("pace", [0.02, 0.5, 1.2])
@pytest.mark.parametrize("lasting", [1, 5, 12])
def test_on_one_machine_a_short_job_saves_its_state_once_near_half_way(pace, lasting):
    [saved], _, _ = simulate(lasting * pace, lasting * pace / 3, pace, set_up=20 * pace, machines=1)
    assert 34 <= saved <= 40


@pytest.mark.parametrize("duration", [2, 500])
def test_a_long_job_saves_every_ten_minutes(duration):
    first, second, third, *_ = simulate(duration, duration / 100, 1.0, 12_000)[0]
    assert all(550 < gap <= 600 for gap in (first, second - first, third - second))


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
def test_gathering_a_volume_from_several_machines_has_a_save_standing_by(
    machines, gathers, gap, due
):
    assert Schedule(0, machines, gathers, -15.0).is_due_at_the_end(gap) == due


@pytest.mark.parametrize(("gap", "seconds"), [(20, 80), (71, 15), (90, 5)])
def test_that_save_begins_before_a_crash_would_repeat_two_fifths(gap, seconds):
    schedule = Schedule(0, 16, True, 0.0)
    schedule.duration = 20
    schedule.note_iteration(200)
    assert schedule.seconds_of_long_writing(gap) == pytest.approx(seconds)


def test_no_save_starts_that_the_iterations_would_outrun():
    schedule = Schedule(0, 16, False, 0.0)
    schedule.duration = 8
    for now in range(2000, 2006):
        schedule.note_iteration(now)
    assert [schedule.is_due(done, 80, 2000, False) for done in (65, 75)] == [True, False]


def test_going_back_costs_the_healthy_pace_and_without_a_save_the_set_up_too():
    schedule = Schedule(0, 16, True, 0.0)
    for now in (15, 16, 17, 18, 22, 26, 30, 34, 38):
        schedule.note_iteration(now)
    assert (schedule.seconds_to_redo(9, 2), schedule.seconds_to_redo(9, None)) == (7, 24)
