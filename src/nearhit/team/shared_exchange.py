"""The exchange among workers on one machine: they map the same memory, and only meet at barriers.

The memory belongs to one epoch and has no name, so it ends with the last process that maps it, and
a paused worker of an old epoch can write only where nobody reads.
"""

import os
from collections.abc import Callable, Sequence, Sized
from concurrent.futures import Executor

import numpy as np
from numpy.typing import DTypeLike

from nearhit.libc import HUGE_PAGE, map_aligned, memfd_create, populate_huge
from nearhit.parallel import parallel_map, threads_of
from nearhit.state.arrays import Array
from nearhit.team.exchange import Spread, Work, skewed
from nearhit.team.mesh import Mesh, MeshBroken
from nearhit.team.shared_sums import SharedSums


class SharedExchange:
    """The `Exchange` for workers on one machine.

    It runs each layer on any worker that is free, unless it must be `by_owner`.
    """

    def __init__(self, mesh: Mesh, pool: Executor, by_owner: bool = False) -> None:
        self._mesh, self._pool, self._by_owner = mesh, pool, by_owner

    def start(self) -> bool:
        """Collective. False if containers or users keep the workers apart."""
        memory = self._map(SharedSums.size(self._mesh.size))
        if memory is not None:
            self._mesh.shortcut = self._sums = SharedSums(self._mesh, memory)
        return memory is not None

    def spread(
        self, layers: int, spans: Sequence[slice], tail: tuple[int, ...], dtype: DTypeLike
    ) -> Spread:
        whole = skewed(layers, (spans[-1].stop, *tail), dtype, self._bytes)
        return Spread(whole[:, spans[self._mesh.rank]], spans, whole)

    def table(self, array: Array, room: int | None = None) -> dict[int, np.ndarray]:
        return dict(enumerate(skewed(array.shape[0], array.shape[1:], array.dtype, self._bytes)))

    def each(self, owners: Sized, task: Callable[[int], None]) -> None:
        """Each layer goes to the first thread of any node that is free."""
        draw = self._sums.new_counter()

        def work(_: int) -> None:
            while (layer := draw()) < len(owners):
                self._mesh.check()
                task(layer)

        threads = min(threads_of(self._pool), -(-len(owners) // self._mesh.size))
        parallel_map(work, range(threads), self._pool if threads > 1 else None)
        self._mesh.barrier()

    def run(self, owners: np.ndarray, source: Spread, work: Work, target: Spread) -> None:
        sources, targets = source.whole, target.whole
        assert sources is not None and targets is not None

        def task(layer: int) -> None:
            work(layer, sources[layer], targets[layer])

        self._mesh.barrier()
        if not self._by_owner:
            return self.each(owners, task)
        parallel_map(task, np.flatnonzero(owners == self._mesh.rank).tolist(), self._pool)
        self._mesh.barrier()

    def begin(
        self, owners: np.ndarray, source: Spread, work: Work, target: Spread
    ) -> Callable[[], object]:
        self.run(owners, source, work, target)
        return lambda: None

    def close(self) -> None:
        self._mesh.shortcut = None

    def _bytes(self, size: int) -> np.ndarray:
        memory = self._map(size)
        if memory is None:
            raise MeshBroken("the workers can no longer share memory")
        whole = np.frombuffer(memory, np.uint8)
        # Small pages take ten times as long to touch and to free, in every worker.
        pages = range(whole.ctypes.data, whole.ctypes.data + whole.size - HUGE_PAGE, HUGE_PAGE)
        self.each(pages, lambda page: populate_huge(pages[page], HUGE_PAGE))
        return whole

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
