"""The nodes that share a split operator, and their collective sums."""

from typing import Protocol

import numpy as np

from nearhit.cache.split.near_misses import Work


class Group(Protocol):
    """The nodes of a job. Every node makes the same calls in the same order."""

    @property
    def rank(self) -> int: ...

    @property
    def size(self) -> int: ...

    def allreduce(self, values: np.ndarray, /) -> np.ndarray:
        """The sum over nodes, with the same bits on each."""


class Alone:
    """The group of a solver that runs in one process."""

    rank, size = 0, 1

    def allreduce(self, values: np.ndarray, /) -> np.ndarray:
        return values


class ExchangingGroup(Group, Protocol):
    """A group that can also bring the pieces of each location together."""

    def exchange(
        self, locations: list[int], source: np.ndarray, work: Work, target: np.ndarray
    ) -> None:
        """See `Stages.exchange`."""


class OneNode(Alone):
    """The group of a solver that runs in one process, with its exchange."""

    def exchange(
        self, locations: list[int], source: np.ndarray, work: Work, target: np.ndarray
    ) -> None:
        for location in locations:
            work(location, source[location].copy(), target[location])


def sums(group: Group, *arrays: np.ndarray) -> list[np.ndarray]:
    """Collective. The sum of each array over the nodes, in one message."""
    total = group.allreduce(np.concatenate([array.ravel() for array in arrays]))
    parts = np.split(total, np.cumsum([array.size for array in arrays[:-1]]))
    return [part.reshape(array.shape) for part, array in zip(parts, arrays, strict=True)]


def any_node(group: Group, *flags: np.ndarray) -> list[np.ndarray]:
    """Collective. Where any node has set each of these flags."""
    return [votes > 0 for votes in sums(group, *(each.astype(np.float32) for each in flags))]
