"""A job without laminography: rows of integers, each stirred by the sum of all at every iteration.

Its result is exact on any number of nodes, and any lost or repeated iteration changes it.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from nearhit.jobs.kinds import Job
from nearhit.jobs.worker.epoch import BaseEpoch
from nearhit.state.arrays import Array, Saves
from nearhit.state.node_arrays import NodeArrays
from nearhit.state.offload.pager import Pager

ROWS, COLUMNS, PRIME = 12, 50, 1_000_003


class Spec(msgspec.Struct):
    iterations: int
    memory: int = 1 << 20
    hold: str = ""
    """While this file exists, the job waits in the iteration that it names."""
    pause: float = 0.0
    """Seconds that each iteration takes."""
    log: str = ""
    """The leader adds each iteration's number to this file."""
    kind: str = "tests.jobs.mixing:Mixing"


class Report(msgspec.Struct):
    total: int
    nodes: int
    resumed_from: list[int]


def inputs():
    return np.arange(ROWS * COLUMNS, dtype=np.int64).reshape(ROWS, COLUMNS)


def stir(state, constant, total):
    state[:] = (state * 31 + constant + total) % PRIME


def expected(iterations):
    state = np.zeros_like(constant := inputs())
    for _ in range(iterations):
        stir(state, constant, state.sum())
    return state.sum()


@dataclass
class Sizing:
    memory: int
    leeway = 0

    def __post_init__(self):
        self.least_memory = self.iterating_memory = self.useful_memory = self.memory

    def needs(self, nodes, cores, encrypts, disks):
        return self

    def disk(self, team, disks, memory, copies):
        return 1 << 20


class Mixing(Job):
    most_nodes, most_iterations = ROWS, 10**6

    def __init__(self, spec):
        self.spec, self.iterations = spec, spec.iterations

    @classmethod
    def load(cls, stored):
        return cls(msgspec.json.decode(stored, type=Spec))

    def sizing(self, registry, record):
        return Sizing(self.spec.memory)

    def run_epoch(self, seat):
        Epoch(seat, self.spec).run()


CONSTANT = Array("inputs", inputs().shape, np.int64, saves=Saves.ONCE)
STATE = Array("mixed", inputs().shape, np.int64, saves=Saves.ALWAYS)


class Epoch(BaseEpoch):
    """It is its own `Solver`."""

    def __init__(self, seat, spec):
        super().__init__(seat, spec.iterations)
        self.iteration, self.last_iteration, self.hold = 0, spec.iterations, Path(spec.hold)
        self.spec = spec
        self.pager = Pager(Path(self._node.data_dir, "scratch", seat.job), None)
        self.arrays = NodeArrays(self.pager, seat.mesh.size, seat.mesh.rank)
        self.constant, self.state = map(self.arrays.allocate, (CONSTANT, STATE))

    def _run(self):
        with ExitStack() as stack, ThreadPoolExecutor(1) as pool:
            stack.callback(self.pager.close)
            self._begin_saving(stack, self.arrays, 1 << 20)
            if self._record.saved:
                self.iteration = self._saving.resume(self._record, 1).iteration
            else:
                self.constant[:] = inputs()[self.arrays.region(CONSTANT)]
            if not self._iterate(self, pool):
                return self._suspend()
            resumed = [recovery.iteration for recovery in self._team.recoveries]
            report = Report(self.total(), self._mesh.size, resumed)
            self._link.conclude(self._record, report if self._leads else None, self._post)

    @property
    def length(self):
        return self.last_iteration

    def set_length(self, iterations):
        self.last_iteration = max(iterations, min(self.iteration + 1, self.last_iteration))

    def total(self):
        return int(self._mesh.allreduce(np.array([self.state.sum()]))[0])

    def iterate(self, vote):
        stir(self.state, self.constant, self.total())
        self.iteration += 1
        time.sleep(self.spec.pause)
        if self.spec.log and self._leads:
            with open(self.spec.log, "a") as log:
                print(self.iteration, file=log)
        while self.hold.name == str(self.iteration) and self.hold.exists():
            self._mesh.check()
            time.sleep(0.01)
        return self._mesh.allreduce(np.array(vote(), float))
