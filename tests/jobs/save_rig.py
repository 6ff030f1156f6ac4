"""The iterations that a job saves."""

import math
from pathlib import Path

from nearhit.jobs.worker.save_schedule import Schedule
from nearhit.state.arrays import Array, Saves
from nearhit.state.node_arrays import NodeArrays
from nearhit.state.offload.pager import Pager


def simulate(duration, cost, pace, iterations=80, resumed=0, set_up=15, machines=16, late=1.0):
    """A job whose saves of the state last and cost so many seconds.

    The second half's iterations take `late` times the `pace`.

    Returns the iterations that it saves, its seconds, and the most work that a crash would lose.
    """
    schedule, started = Schedule(0, machines, True, -set_up), []
    schedule.duration = duration
    now = began = saved_at = lost = 0.0
    until = -math.inf
    for iteration in range(resumed + 1, iterations + 1):
        pace *= late if iteration == iterations // 2 else 1
        beside = min(max(until - now, 0), pace)
        if 0 < beside == until - now:
            lost, saved_at = max(lost, until - saved_at), began
        now += pace + beside * cost / (duration - cost)
        until += beside * cost / (duration - cost)
        schedule.note_iteration(now, until)
        is_free, is_owed = now >= until and iteration < iterations, not (started or resumed)
        if is_free and schedule.is_due(iteration, iterations, now - began, is_owed):
            schedule.note_save(1)
            began, until = now, now + duration - cost
            started.append(iteration)
    return started, set_up + now, max(lost, now - saved_at)


def arrays_of(size):
    """A node's data term and state, of so many bytes each. Untouched, they take no memory."""
    arrays = NodeArrays(Pager(Path(), None), 1, 0)
    for name, saves in ("data", Saves.ONCE), ("state", Saves.ALWAYS):
        arrays.allocate(Array(name, (1, size), "u1", saves=saves))
    return arrays
