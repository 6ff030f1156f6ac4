"""Users' solvers on `nearhit.open_state`, whose ranks are threads of the test's process."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import nearhit


class Threads:
    """A communicator."""

    def __init__(self, rank, slots, barrier):
        self.rank, self.size, self._slots, self._barrier = rank, len(slots), slots, barrier

    def allreduce(self, values):
        self._slots[self.rank] = values
        self._barrier.wait(120)
        total = np.sum(self._slots, 0, values.dtype)
        self._barrier.wait(120)
        return total


def launch(cluster, size, program, **options):
    """Each rank's result of `program(state)`, or its error."""
    slots, barrier = [None] * size, threading.Barrier(size)
    options = {"job": "scan-1", "geometry": {"angles": np.arange(3.0)}} | options

    def run(rank):
        try:
            with nearhit.open_state(cluster, Threads(rank, slots, barrier), **options) as state:
                state.rank = rank
                return program(state)
        except (nearhit.NearhitError, KeyboardInterrupt) as error:
            return error

    with ThreadPoolExecutor(size) as pool:
        return list(pool.map(run, range(size)))


def stirring(until, shape=(11, 700), axis=0, then=lambda state: None):
    """Gives the iteration that it resumed from, its rows and the ranks' own number."""

    def program(state):
        x = state.array("x", shape, "i8", axis=axis)
        data = state.array("data", shape, "i8", axis=axis, save="once")
        if not (start := state.resume()):
            data[:] = np.take(inputs(shape), np.r_[state.rows(data)], axis)
            state.values["t"] = 0.1
        for iteration in range(start, until):
            for rows in state.bands(x, data):
                x[rows] = (x[rows] * 31 + data[rows]) % 1_000_003
            state.values["t"] *= 1.1
            state.save(iteration + 1)
        then(state)
        return start, x, state.values["t"]

    return program


def inputs(shape):
    return np.arange(np.prod(shape)).reshape(shape)


def check(results, start, until, axis=0):
    assert not [each for each in results if isinstance(each, BaseException)]
    joined = np.concatenate([x for _, x, _ in results], axis)
    x, t = np.zeros_like(joined), 0.1
    for _ in range(until):
        x, t = (x * 31 + inputs(x.shape)) % 1_000_003, t * 1.1
    assert {(began, own) for began, _, own in results} == {(start, t)}
    assert np.array_equal(joined, x)
