"""An mpi4py communicator as the group of a split operator."""

import sys
from itertools import pairwise, zip_longest
from typing import Any

import numpy as np

from nearhit.cache.split.group import Work

_LONGEST = 1 << 30  # bytes in one message; before version 4, MPI counts in 32-bit integers


def is_communicator(group: object) -> bool:
    return hasattr(group, "Allreduce")


class MpiGroup:
    """The sums and the exchange that a split operator needs, over an mpi4py communicator.

    Location `p` is joined on rank `p % size`. Every method is collective.
    """

    def __init__(self, communicator: Any) -> None:
        # A copy, so that the solver's own receives can't take the exchange's messages.
        self._communicator = communicator.Dup()
        self.rank: int = communicator.Get_rank()
        self.size: int = communicator.Get_size()

    def allreduce(self, values: np.ndarray, /) -> np.ndarray:
        """MPI's own `Allreduce` need not give each rank the same bits."""
        mine = np.asarray(values, order="C")
        total = np.empty_like(mine)
        self._communicator.Reduce(mine, total)
        self._communicator.Bcast(total)
        return total

    def exchange(
        self, locations: list[int], source: np.ndarray, work: Work, target: np.ndarray
    ) -> None:
        """See `ExchangingGroup.exchange`. A rank holds one whole location at a time."""
        counts = np.empty(self.size, np.int64)
        self._communicator.Allgather(np.array([source.shape[1]], np.int64), counts)
        ends = np.cumsum([0, *counts])
        spans = [slice(*pair) for pair in pairwise(ends)]
        joined = np.empty((ends[-1], *source.shape[2:]), source.dtype)
        result = np.empty((ends[-1], *target.shape[2:]), target.dtype)
        owned = [[p for p in locations if p % self.size == rank] for rank in range(self.size)]
        for turn in zip_longest(*owned):
            mine, busy = turn[self.rank], {r: p for r, p in enumerate(turn) if p is not None}
            pieces = dict(enumerate(spans)) if mine is not None else {}
            self._swap(
                {rank: source[p] for rank, p in busy.items()},
                {rank: joined[span] for rank, span in pieces.items()},
            )
            if mine is not None:
                work(mine, joined, result)
            self._swap(
                {rank: result[span] for rank, span in pieces.items()},
                {rank: target[p] for rank, p in busy.items()},
            )

    def close(self) -> None:
        """After `MPI.Finalize` any call would abort the program, and the copy has gone anyway."""
        mpi = sys.modules.get("mpi4py.MPI")
        if not (mpi and mpi.Is_finalized()):
            self._communicator.Free()

    def _swap(self, sent: dict[int, np.ndarray], received: dict[int, np.ndarray]) -> None:
        requests = [
            start(data[first : first + _LONGEST], rank)
            for start, arrays in (
                (self._communicator.Irecv, received),
                (self._communicator.Isend, sent),
            )
            for rank, array in arrays.items()
            for data in [np.frombuffer(array, np.uint8)]
            for first in range(0, len(data), _LONGEST)
        ]
        if requests:
            requests[0].Waitall(requests)
