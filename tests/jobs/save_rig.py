"""The iterations that a job saves."""

from pathlib import Path

from nearhit.jobs.worker.save_schedule import Schedule
from nearhit.state.arrays import Array, Saves
from nearhit.state.node_arrays import NodeArrays
from nearhit.state.offload.pager import Pager


def saves(cost, pace, iterations=80, resumed=0, set_up=15, machines=16):
    """The iterations at which saves of the state start, if each takes `cost` seconds."""
    schedule, started = Schedule(0, machines, True, resumed * pace - set_up), [resumed]
    schedule.cost = cost
    for iteration in range(resumed + 1, iterations):
        schedule.note_iteration(iteration * pace)
        gap, first = (iteration - started[-1]) * pace, started == [0]
        if (gap >= cost or first) and schedule.is_due(iteration, iterations, gap, first):
            started.append(iteration)
    return started[1:]


def arrays_of(size):
    """A node's data term and state, of so many bytes each. Untouched, they take no memory."""
    arrays = NodeArrays(Pager(Path(), None), 1, 0)
    for name, saves in ("data", Saves.ONCE), ("state", Saves.ALWAYS):
        arrays.allocate(Array(name, (1, size), "u1", saves=saves))
    return arrays
