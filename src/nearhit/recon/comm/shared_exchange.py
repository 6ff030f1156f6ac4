"""The exchange among workers on one machine: they map the same memory, and only meet at barriers.

The memory belongs to one epoch and has no name, so it ends with the last process that maps it, and
a paused worker of an old epoch can write only where nobody reads.
"""

import math
import mmap
import os
from collections.abc import Callable, Sequence
from concurrent.futures import Executor

import numpy as np
from numpy.typing import DTypeLike

from nearhit.libc import HUGE_PAGE, map_aligned, memfd_create, populate_huge
from nearhit.parallel import parallel_map
from nearhit.recon.comm.exchange import Allocate, Spread, Work, owned, owned_table
from nearhit.recon.comm.mesh import Mesh, MeshBroken
from nearhit.recon.comm.shared_sums import SharedSums

_SKEW = 5 * 64
"""Bytes between planes, so that one pixel of each falls in a different set of the CPU cache."""


class SharedExchange:
    """The `Exchange` for workers on one machine."""

    def __init__(self, mesh: Mesh, pool: Executor, allocate: Allocate | None = None) -> None:
        """With `allocate`, planes have fixed owners, who keep their tables to themselves."""
        self._mesh, self._pool, self._allocate = mesh, pool, allocate

    def start(self) -> bool:
        """Collective. False if containers or users keep the workers apart."""
        memory = self._map(SharedSums.size(self._mesh.size))
        if memory is not None:
            self._mesh.shortcut = self._sums = SharedSums(self._mesh, memory)
        return memory is not None

    def spread(
        self, planes: int, spans: Sequence[slice], tail: tuple[int, ...], dtype: DTypeLike
    ) -> Spread:
        whole = self._array(planes, (spans[-1].stop, *tail), np.dtype(dtype))
        return Spread(whole[:, spans[self._mesh.rank]], spans, whole)

    def table(
        self,
        name: str,
        planes: int,
        shape: tuple[int, ...],
        fill: Callable[[int, np.ndarray], None],
    ) -> dict[int, np.ndarray]:
        if self._allocate:
            return owned_table(self._mesh, self._pool, self._allocate, name, planes, shape, fill)
        table = dict(enumerate(self._array(planes, shape, np.dtype(np.float32))))
        self._deal(range(planes), lambda plane: fill(plane, table[plane]))
        return table

    def run(self, planes: Sequence[int], source: Spread, work: Work, target: Spread) -> None:
        sources, targets = source.whole, target.whole
        assert sources is not None and targets is not None
        self._mesh.barrier()
        self._deal(planes, lambda plane: work(plane, sources[plane], targets[plane]))

    def close(self) -> None:
        self._mesh.shortcut = None

    def _deal(self, planes: Sequence[int], task: Callable[[int], None]) -> None:
        """Unless planes have owners, each goes to the first thread of any node that is free."""
        if self._allocate:
            parallel_map(task, owned(planes, self._mesh.rank, self._mesh.size), self._pool)
        else:
            draw = self._sums.new_counter()

            def work(_: int) -> None:
                while (number := draw()) < len(planes):
                    self._mesh.check()
                    task(planes[number])

            parallel_map(work, range(getattr(self._pool, "_max_workers", 1)), self._pool)
        self._mesh.barrier()

    def _array(self, planes: int, shape: tuple[int, ...], dtype: np.dtype) -> np.ndarray:
        size = math.prod(shape) * dtype.itemsize
        stride = size + -size % mmap.PAGESIZE + _SKEW
        memory = self._map(planes * stride)
        if memory is None:
            raise MeshBroken("the workers can no longer share memory")
        whole = np.frombuffer(memory, np.uint8)
        if not self._allocate:
            # Small pages take ten times as long to touch and to free, in every worker.
            pages = range(whole.ctypes.data, whole.ctypes.data + whole.size - HUGE_PAGE, HUGE_PAGE)
            self._deal(pages, lambda address: populate_huge(address, HUGE_PAGE))
        rows = whole.reshape(planes, stride)[:, :size]
        return rows.view(dtype).reshape(planes, *shape)

    def _map(self, size: int) -> memoryview | None:
        """Rank 0 makes the memory, and the others open it through its descriptor."""
        mesh, memory = self._mesh, None
        name = f"nearhit-planes-{os.urandom(8).hex()}"
        with open(memfd_create(name), "r+b") as own:
            own.truncate(size)
            path, name = mesh.share(
                (f"/proc/{os.getpid()}/fd/{own.fileno()}", name), tuple[str, str]
            )
            try:
                if name in os.readlink(path):
                    with open(path, "r+b") as file:
                        memory = map_aligned(file.fileno(), size, HUGE_PAGE, writable=True)[0]
            except OSError:
                pass
            mapped = mesh.allreduce(np.array([memory is not None], np.int64))[0]
        return memory if mapped == mesh.size else None
