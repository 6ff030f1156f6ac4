"""The nodes that share a split operator, and their collective sums."""

from collections.abc import Callable
from typing import Protocol

import numpy as np

from nearhit.errors import NearhitError

Work = Callable[[int, np.ndarray, np.ndarray], None]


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
        """Collective. Join all nodes' rows of each `source[location]` on one node, always the same.

        Call `work(location, joined, result)` there, and deal its rows out to `target[location]`.
        """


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


def least_of_all(group: Group, detail: float, name: str) -> float:
    """Collective. Each node may have judged by its own rows, but all must decide alike."""
    details = group.allreduce(detail * (np.arange(group.size) == group.rank))
    if details.any() and not details.all():
        raise NearhitError(
            f"the operator {name!r} has `solver=` and `detail=` on some ranks, but not on "
            f"rank {details.argmin()}. Declare it alike on all"
        )
    return float(details.min())
