"""Small sums among workers that share memory. Over sockets each takes about a millisecond."""

import mmap
from collections.abc import Callable
from functools import partial

import numpy as np

from nearhit.team import _barrier
from nearhit.team.mesh import PATIENCE, Mesh

_SLOT = 256 << 10
_NAP_NANOSECONDS = 50_000_000


class SharedSums:
    """`Mesh.allreduce` through shared memory.

    Calls alternate between two sets of slots, so that one barrier is enough for each.
    """

    def __init__(self, mesh: Mesh, memory: memoryview) -> None:
        self._mesh, self._memory, self._calls = mesh, memory, 0
        self._slots = np.frombuffer(memory, np.uint8, offset=mmap.PAGESIZE).reshape(2, -1, _SLOT)
        self._counters = [memory[start : start + 4] for start in (128, 256)]

    @staticmethod
    def size(workers: int) -> int:
        return mmap.PAGESIZE + 2 * workers * _SLOT

    def new_counter(self) -> Callable[[], int]:
        """Collective, with a barrier before the next. Gives out 0, 1, ... to whoever asks first."""
        self._counters.reverse()
        if self._mesh.rank == 0:
            self._counters[1][:] = bytes(4)
        return partial(_barrier.draw, self._counters[0])

    def __call__(self, values: np.ndarray) -> np.ndarray | None:
        """The sum over workers, or None on all of them if `values` is too large."""
        if values.nbytes > _SLOT:
            return None
        mesh = self._mesh
        mesh.check()
        self._calls += 1
        slots = self._slots[self._calls % 2, :, : values.nbytes].view(values.dtype)
        slots[mesh.rank] = values.ravel()
        for nap in range(int(PATIENCE * 1e9 / _NAP_NANOSECONDS)):
            if _barrier.meet(self._memory, not nap, self._calls * mesh.size, _NAP_NANOSECONDS):
                break
            mesh.check()
        else:
            mesh.end(f"waited {PATIENCE:.0f} s for the other workers on this machine")
            mesh.check()
        total: np.ndarray = slots.sum(0, values.dtype)
        return total.reshape(values.shape)
