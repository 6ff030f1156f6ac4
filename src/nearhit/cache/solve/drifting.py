"""The hits of a location that hardly moves, which one entry serves for many calls in a row.

They need no search and no blend, so a hit is two passes: the input's key and the result's checksum.
Even a private result need not be copied. Once the caller has let go of its last copy, that is
verified like the entry itself, which also shows whether the caller changed it, and given out again.
"""

import sys

import numpy as np

from nearhit.cache.local.entry import Entry
from nearhit.cache.local.metadata import Metadata
from nearhit.cache.operator_entries import OperatorEntries, is_past
from nearhit.cache.policy.slow_drift import SlowDrift
from nearhit.cache.solve.inputs import RawInput
from nearhit.cache.values import in_memory_order, read_only

_WORTH_KEEPING = 256 << 10  # bytes; a smaller copy stays in the processor's cache


def _references(holder: list[np.ndarray]) -> int:
    return sys.getrefcount(holder[0])


_UNSHARED = _references([np.empty(0)])


class Drifting:
    """One entry, the line along which it may serve, and the memory that its last hit was given."""

    def __init__(
        self,
        entries: OperatorEntries,
        drift: SlowDrift,
        request: RawInput,
        entry: Entry,
        metadata: Metadata,
    ) -> None:
        """`request` is the one that the entry answered."""
        x = request.arrays[0]
        self.drift, self.entry, self.form = drift, entry, metadata.form
        self._layout = x.dtype, x.shape, x.strides, request.identity
        self._entries, self._store, self.metadata = entries, entries.context.store, metadata
        self._copy: list[np.ndarray] = []  # the cache's only reference to the last private result
        self._in_place: tuple[np.ndarray, np.ndarray] | None = None  # writeable, and read-only

    def in_memory_order(self, request: RawInput) -> np.ndarray | None:
        """The input as it is keyed, or None unless its layout and arguments are the entry's."""
        x = request.arrays[0]
        if (x.dtype, x.shape, x.strides, request.identity) != self._layout:
            return None
        return x if x.flags.c_contiguous else in_memory_order(x)

    def read(self, deadline: float, copy: bool) -> np.ndarray | None:
        """The payload, verified. Each caller gets a view of its own, whose shape it may change."""
        entries, store, entry = self._entries, self._store, self.entry
        if entry.size < _WORTH_KEEPING or self.form.parts or not entry.stored:
            return entries.read(entry, deadline, copy)
        if not copy:
            if self._in_place is None and (pinned := store.pin(entry)) is not None:
                self._in_place = pinned, read_only(self.metadata.over(pinned))
            if self._in_place is None:
                return entries.read(entry, deadline, False)
            pinned, given = self._in_place
            return given[...] if store.read(entry, pinned, deadline, entries.usage) else None
        with entries.lock:
            free = self._copy and _references(self._copy) == _UNSHARED
            out = self._copy[0][...] if free else None
        if out is not None:
            if store.confirm(entry, out, deadline):
                return out
            entries.results_are_changed = not is_past(deadline)
        if (out := entries.read(entry, deadline, True)) is None:
            return None
        # The copies are no larger than the entries, so both together fit the client's memory.
        self._copy = [out] if store.is_half_empty and not entries.results_are_changed else []
        return out[...]
