"""The cache's entries while state is offloaded: a stack of packed planes on the node's disk.

A hit costs nothing until the gradient step reads it, and it is verified then. A miss is made, sent
through the exchange and sealed in its entry's place. Pieces that have copies on cache-only nodes
are read from there: see `borrowed_memory`.

It runs at a86eac3, in `nearhit.recon.solve.entries`.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from nearhit.cache.local.packed import PackedEntries
from nearhit.errors import NearhitError
from nearhit.lamino.scratch import scratch
from nearhit.recon.comm.exchange import Spread
from nearhit.recon.comm.stacks import OnDisk
from nearhit.recon.solve.entries.entry_formats import PackedRows, RoundedRows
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
        self._packed = PackedRows(workspace.z, damped)
        self._format: PackedRows | RoundedRows = self._packed
        most = max(
            self._packed.row_bytes, workspace.operator.rounds and RoundedRows(workspace.z).row_bytes
        )
        array = workspace.stacks.banded("entries", g.planes, cuts, (most + -most % 4,), np.uint8)
        super().__init__(array, cuts, workspace.planes.room, workspace.pool)
        self._workspace, self._entries = workspace, entries

    def use_room(self, room: Spread) -> None:
        """Entries take the form of its planes, whole or `rounded`. A change costs a call's hits."""
        if room.local.dtype != self.room.local.dtype:
            whole = room.local.dtype == np.float32
            self._format = self._packed if whole else RoundedRows(self._workspace.z)
            self._entries.reusable[:] = False
        self.room = room

    def forward(self, rows: np.ndarray, chosen: np.ndarray, out: np.ndarray) -> None:
        """The z transform of `rows`, into those rows of a band that is being written."""
        self._format.forward(rows, chosen, out)

    def bands(self, *, read: bool, write: bool, only: Sequence[int] | None = None) -> Iterator[Any]:
        """Reading is collective, since every node has to help make a damaged plane again."""
        return super().bands(read=read, write=write, only=only) if write else self._verified()

    def _verified(self) -> Iterator[Any]:
        number = failures = 0
        (fetched := self._array.copies.fetched).clear()
        while True:
            damaged = np.zeros(self.count, bool)
            for band in self._array.bands(read=True, write=False, first=number):
                if (damaged := self._entries.damaged(number, band)).any():
                    failures += 1
                    break
                yield from map(self._format.planes, self._cut(number, band, self.cuts))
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
        self._format.unpack(codes, room)

    def _store(self, plane: int, pieces: list[np.ndarray], room: np.ndarray) -> None:
        codes = self._codes()
        values = self._format.pack(room, codes)
        super()._store(plane, pieces, codes)
        self._entries.seal(plane, values, pieces)

    def _codes(self) -> np.ndarray:
        return scratch("packed", self._array.shape[1:], np.uint8)
