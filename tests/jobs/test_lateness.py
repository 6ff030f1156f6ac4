"""A node counts as late only for the time that the others lose by it."""

import numpy as np
import pytest

from nearhit.jobs.worker.stragglers import Stragglers
from nearhit.team.lateness import Lateness, Round

NODES, SLOW, TRIPS, LANES, WORK = 4, 2, 60, 4, 0.005


def replayed(rounds):
    """Each round is the time at which it opens, and at which each rank's message comes."""
    now, events = [0.0], []
    lateness = Lateness(NODES, lambda: now[0])
    for opens, arrivals in rounds:
        due = Round(dict.fromkeys(arrivals, 1))
        events.append((opens, lateness.open, (due,)))
        events += [(time, lateness.note, (due, rank, 1)) for rank, time in arrivals.items()]
    for now[0], call, arguments in sorted(events, key=lambda event: event[0]):
        call(*arguments)
    return lateness.take()


def exchange(slowness):
    """Its seconds and lateness. A trip starts once the one `LANES` before it is answered."""
    work, free, ends, rounds = np.full(NODES, WORK), np.zeros(NODES), [0.0] * LANES, []
    work[SLOW] *= slowness
    for trip in range(TRIPS):
        free = np.maximum(free, ends[trip]) + work
        ends.append(free.max())
        rounds.append((ends[trip], dict(enumerate(free))))
    return ends[-1], replayed(rounds)


@pytest.mark.parametrize("slowness", [1, 1.05, 1.12, 2, 5])
def test_in_overlapping_trips_a_node_is_as_late_as_it_makes_the_exchange(slowness):
    seconds, lateness = exchange(slowness)
    assert lateness == pytest.approx((np.arange(NODES) == SLOW) * (seconds - TRIPS * WORK))


@pytest.mark.parametrize(("slowness", "dropped"), [(1.05, set()), (1.12, set()), (4, {SLOW})])
def test_a_queue_at_a_slightly_slower_node_does_not_get_it_dropped(slowness, dropped):
    (seconds, lateness), judge, steps = exchange(slowness), Stragglers(0), np.full(NODES, 0.03)
    found = [judge.judge(seconds + 0.03, lateness, steps, left) for left in range(79, 0, -1)]
    assert {each.rank for each in found if each} == dropped


def test_in_a_single_trip_lateness_counts_from_the_median_sender():
    assert replayed([(0, {0: 1, 1: 2, 2: 9, 3: 3})]).tolist() == [0, 0, 7, 1]
    assert replayed([(0, {1: 5})]).tolist() == [0, 0, 0, 0]


def test_an_answer_is_not_late_before_its_rows_have_come():
    assert replayed([(6, {0: 1, 1: 2, 2: 9, 3: 3})]).tolist() == [0, 0, 3, 0]
