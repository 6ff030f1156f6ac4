"""The threads and the working memory that a process's projectors share between calls.

First touching a page costs more than using it, and each thread has scratch of several planes
(journal/decisions/solver/projector.md). Both are given back when the last projector that used them
is dropped.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from weakref import WeakValueDictionary

import numpy as np

from nearhit.cluster.resources import machine_cores
from nearhit.lamino.scratch import aligned_bytes
from nearhit.parallel import PhasedPool


class Workers:
    """A thread on each core, and one array to work in. Thread-safe.

    Left free, the threads may all be woken on a few cores (journal/decisions/solver/projector.md).
    """

    def __init__(self) -> None:
        self.pool = PhasedPool(machine_cores(), "projector", sorted(os.sched_getaffinity(0)))
        self._spare: dict[int, np.ndarray] = {}  # at most one, by its size

    @contextmanager
    def borrow(self, size: int) -> Iterator[np.ndarray]:
        """So many uninitialised floats. After an error they are dropped: a thread may still run."""
        memory = self._spare.pop(size, None)
        self._spare.clear()
        if memory is None:
            memory = aligned_bytes(4 * size).view(np.float32)
        yield memory
        self._spare = {size: memory}


_in_use: WeakValueDictionary[tuple[int, frozenset[int]], Workers] = WeakValueDictionary()


def shared_workers() -> Workers:
    """Those for the caller's cores. A forked child gets its own, since it inherits no thread."""
    key = os.getpid(), frozenset(os.sched_getaffinity(0))
    return _in_use.get(key) or _in_use.setdefault(key, Workers())
