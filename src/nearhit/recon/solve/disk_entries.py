"""The cache's entries while state is offloaded: a stack of packed planes on the node's disk.

A hit costs nothing until the gradient step reads it, and it is verified then. A miss is made, sent
through the exchange and sealed in its entry's place. Pieces that have copies on cache-only nodes
are read from there: see `borrowed_memory`.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from nearhit.cache.local.packed import PackedEntries, Packing
from nearhit.errors import NearhitError
from nearhit.lamino.scratch import scratch
from nearhit.recon.comm.stacks import OnDisk
from nearhit.recon.solve.workspace import Workspace

_MOST_FAILURES = 3
"""Of one band in a row, after which the disk can't be trusted with the solver's state either."""


class DiskEntries(OnDisk):
    """One solve's entries. Set the two callbacks before each pass that reads their bands."""

    recompute: Callable[[np.ndarray], None]
    """Collective. Makes these planes again, from the volume as it is in the middle of a step."""
    count_as_remote: Callable[[np.ndarray], None]
    """Is told, after a pass, of the planes that came mostly from other nodes."""

    def __init__(self, workspace: Workspace, entries: PackedEntries, damped: bool) -> None:
        g, cuts = workspace.geometry, workspace.local.cuts
        assert isinstance(workspace.planes, OnDisk)
        self._packing = Packing(2 * g.n, damped)
        tail = (self._packing.row_bytes,)
        array = workspace.stacks.banded("entries", g.planes, cuts, tail, np.uint8)
        super().__init__(array, cuts, workspace.planes.room, workspace.pool)
        self._workspace, self._entries = workspace, entries

    def forward(self, rows: np.ndarray, chosen: np.ndarray, out: np.ndarray) -> None:
        """The z transform of `rows`, into those rows of a band that is being written."""
        planes = scratch("unpacked", (self.count, 1, 2, rows.shape[2]))
        for row in range(len(rows)):
            self._workspace.z.forward(rows[row : row + 1], chosen, planes)
            self._packing.pack(planes, out[:, row : row + 1], chosen)

    def bands(self, *, read: bool, write: bool, only: Sequence[int] | None = None) -> Iterator[Any]:
        """Reading is collective, since every node has to help make a damaged plane again."""
        return super().bands(read=read, write=write, only=only) if write else self._verified()

    def _verified(self) -> Iterator["_Unpacking"]:
        number = failures = 0
        (fetched := self._array.copies.fetched).clear()
        while True:
            damaged = np.zeros(self.count, bool)
            for band in self._array.bands(read=True, write=False, first=number):
                if (damaged := self._entries.damaged(number, band)).any():
                    failures += 1
                    break
                n = self._workspace.geometry.n
                yield from (
                    _Unpacking(self._packing, codes, n) for codes in self._cut(number, band)
                )
                number, failures = number + 1, 0
            if failures == _MOST_FAILURES:
                raise NearhitError(
                    f"the disk of {self._workspace.node.data_dir} keeps changing what is written"
                )
            # A node that has found damage waits here for the others to end their passes.
            anywhere = np.flatnonzero(self._workspace.mesh.allreduce(damaged.astype(np.float32)))
            if not len(anywhere):
                break
            self.recompute(anywhere)
        half = math.prod(self._array.shape[1:]) / 2
        self.count_as_remote(np.array([p for p in fetched if fetched[p] > half], int))

    def _load(self, plane: int, pieces: list[np.ndarray], room: np.ndarray) -> None:
        super()._load(plane, pieces, codes := self._codes())
        self._packing.unpack(codes[None], room[None])

    def _store(self, plane: int, pieces: list[np.ndarray], room: np.ndarray) -> None:
        codes = self._codes()
        self._packing.pack(room[None], codes[None], np.arange(1))
        super()._store(plane, pieces, codes)
        self._entries.seal(plane, room, pieces)

    def _codes(self) -> np.ndarray:
        return scratch("packed", self._array.shape[1:], np.uint8)


class _Unpacking:
    """Packed rows of every plane. `[:, rows]` unpacks some, into the calling thread's scratch."""

    def __init__(self, packing: Packing, codes: np.ndarray, n: int) -> None:
        self._packing, self._codes, self._n = packing, codes, n

    def __getitem__(self, index: tuple[slice, slice]) -> np.ndarray:
        codes = self._codes[index]
        planes = scratch("unpacked", (*codes.shape[:2], 2, self._n))
        self._packing.unpack(codes, planes)
        return planes
