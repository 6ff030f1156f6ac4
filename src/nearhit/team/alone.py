"""The team of one node, which needs no socket and no shared memory."""

from collections.abc import Callable, Sequence
from concurrent.futures import Executor

import numpy as np
from numpy.typing import DTypeLike

from nearhit.parallel import parallel_map, threads_of
from nearhit.state.arrays import Array
from nearhit.state.offload.pager import in_memory
from nearhit.team.exchange import Allocate, Spread, Work, skewed


class Alone:
    """The `Team` of a solve in one process."""

    rank, size = 0, 1

    def check(self) -> None:
        pass

    def allreduce(self, values: np.ndarray) -> np.ndarray:
        return np.array(values)

    def barrier(self) -> None:
        pass


class LocalExchange:
    """The `Exchange` of a node that holds every row and owns every plane, so nothing moves."""

    def __init__(self, pool: Executor, allocate: Allocate) -> None:
        self._pool, self._allocate = pool, allocate

    @property
    def threads(self) -> int:
        return threads_of(self._pool)

    def spread(
        self, layers: int, spans: Sequence[slice], tail: tuple[int, ...], dtype: DTypeLike
    ) -> Spread:
        shape = spans[-1].stop, *tail
        return Spread(skewed(layers, shape, dtype, lambda size: in_memory((size,), "u1")), spans)

    def table(self, array: Array, room: int | None = None) -> dict[int, np.ndarray]:
        return dict(enumerate(self._allocate(array, room)))

    def each(self, owners: np.ndarray, task: Callable[[int], None]) -> None:
        layers = iter(range(len(owners)))

        def work(_: int) -> None:
            for layer in layers:
                task(layer)

        threads = min(self.threads, len(owners))
        parallel_map(work, range(threads), self._pool if threads > 1 else None)

    def run(self, owners: np.ndarray, source: Spread, work: Work, target: Spread) -> None:
        self.each(owners, lambda layer: work(layer, source.local[layer], target.local[layer]))

    def begin(
        self, owners: np.ndarray, source: Spread, work: Work, target: Spread
    ) -> Callable[[], object]:
        layers = range(len(owners))
        tasks = [self._pool.submit(work, i, source.local[i], target.local[i]) for i in layers]
        return lambda: [task.result() for task in tasks]

    def close(self) -> None:
        pass
