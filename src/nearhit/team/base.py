"""What the engine asks of the nodes that share a solve."""

from typing import Protocol

import numpy as np


class Team(Protocol):
    """One node's view of them: `Alone`, or a `Mesh` in shared memory or over sockets.

    A call is *collective* if every node must make it, in the same order.
    """

    rank: int
    size: int

    def check(self) -> None:
        """Raise if the team has ended. Long passes call this now and then, from any thread."""

    def allreduce(self, values: np.ndarray, /) -> np.ndarray:
        """Collective. The sum over the nodes, with the same bits on all of them."""

    def barrier(self) -> None:
        """Collective. Wait until every node has come here."""
