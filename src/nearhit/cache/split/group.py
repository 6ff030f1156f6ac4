"""The nodes that share a split operator, and their collective sums."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Protocol

import numpy as np

from nearhit.cache.context import Context, Group
from nearhit.errors import NearhitError

Work = Callable[[int, np.ndarray, np.ndarray], None]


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


def gathered(group: Group, own: Sequence[float]) -> np.ndarray:
    """Collective. Each node's numbers, one row for each."""
    table = np.zeros((group.size, len(own)))
    table[group.rank] = own
    return group.allreduce(table)


def strictest(group: Group, context: Context, name: str, *kind: int) -> Context:
    """Collective. The settings by which all nodes decide alike. Their `kind`s must be equal."""
    span = context.iterations or range(0)
    own = context.tolerance, context.cost_rule, span.start, span.stop, len(span), *kind
    table = gathered(group, own)
    if (differs := (table[:, 2:] != table[0, 2:]).any(1)).any():
        raise NearhitError(
            f"the operator {name!r} has other `iterations=`, `solver=` or `blend=` on rank "
            f"{differs.argmax()} than on rank 0. Declare it alike on all"
        )
    return replace(context, tolerance=float(table[:, 0].min()), cost_rule=bool(table[:, 1].any()))


def least_of_all(group: Group, detail: float, name: str) -> float:
    """Collective. Each node may have judged by its own rows, but all must decide alike."""
    details = gathered(group, [detail])[:, 0]
    if details.any() and not details.all():
        raise NearhitError(
            f"the operator {name!r} has `solver=` and `detail=` on some ranks, but not on "
            f"rank {details.argmin()}. Declare it alike on all"
        )
    return float(details.min())
