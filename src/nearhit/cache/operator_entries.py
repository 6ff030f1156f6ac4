"""One operator's part of the store, which lookups with and without the gates use."""

import threading
import time
from collections.abc import Hashable
from contextlib import AbstractContextManager

import msgspec
import numpy as np

from nearhit.cache.context import Context
from nearhit.cache.keys.key import MARGIN
from nearhit.cache.keys.scope import digest
from nearhit.cache.local.entry import DEADLINE, Entry, StoreUsage
from nearhit.cache.local.metadata import Metadata, describes_payload, read_metadata
from nearhit.cache.policy.counts import Counts
from nearhit.cache.policy.declaration import Declaration
from nearhit.cache.store import Draft
from nearhit.cache.values import axis_order, read_only

_SCOPES_KEPT = 2048  # clearing more than this would be a noticeable pause
_FASTEST_KEYING = 15e9  # bytes a second
_SPREAD = MARGIN * 0.1  # for the usual tolerance, since all of a job's clients need the same grid

HANDING_OVER = 0.0005
"""Seconds of the deadline that are kept for calling and returning, which a lookup can't time."""

Hits = list[list[Entry]]
"""For each hit, the entries that it is made of."""


def deadline_for(started: float) -> float:
    """When a lookup is due, whatever its size."""
    return started + DEADLINE - HANDING_OVER


def is_past(due: float) -> bool:
    """A look at the clock that can be the last: return the hit without calling anything more.

    Python may hand the interpreter to another thread after any call, the clock's included, but not
    after a step of an iterator or a return. Freeing an object may do so too, so free first.
    """
    for now in iter(time.monotonic, None):
        return now > due
    return True


class OperatorEntries:
    """Names the scopes of one operator, stores its results and counts its calls."""

    def __init__(self, context: Context, declared: Declaration) -> None:
        self.context, self.declared = context, declared
        self.usage = StoreUsage(
            spread=None if declared.per_location else _SPREAD,
            accepts=describes_payload,
        )
        self.counts = Counts()
        self.keying_rate = _FASTEST_KEYING
        self.lock = threading.Lock()  # of the tally
        self._scopes: dict[tuple[object, ...], bytes] = {}

    def scope(self, x: np.ndarray, location: Hashable, exact: bool, *more: bytes) -> bytes:
        """The scope of an input. `more` is whatever else must be equal."""
        where = location if self.declared.per_location else None
        # Of plain values, so that the garbage collector need not track it.
        parts = (x.dtype.str, exact, where, x.shape, axis_order(x), *more)
        if (scope := self._scopes.get(parts)) is None:
            if len(self._scopes) >= _SCOPES_KEPT:
                self._scopes.clear()
            scope = self._scopes[parts] = digest(self.context.identity, self.declared.name, *parts)
        return scope

    def put(self, scope: bytes, key: np.ndarray, y: np.ndarray, metadata: Metadata) -> Entry | None:
        packed = msgspec.msgpack.encode(metadata)
        return self.context.store.put(scope, key, np.ascontiguousarray(y), packed, self.usage)

    def putting(
        self, scope: bytes, key: np.ndarray, metadata: Metadata
    ) -> AbstractContextManager[Draft]:
        packed = msgspec.msgpack.encode(metadata)
        return self.context.store.putting(scope, key, metadata.size, packed, self.usage)

    def read(self, entry: Entry, deadline: float, copy: bool) -> np.ndarray | None:
        """The entry's payload, verified. It is read-only unless it is a `copy` or a tensor's."""
        out = self.space_for(entry, copy)
        if not self.context.store.read(entry, out, deadline, self.usage):
            return None
        return self.as_given(entry, out, copy)

    def count_hits(self, hits: Hits, sign: int = 1) -> None:
        """Count hits, before the last look at the clock. Hold `lock`."""
        node, remote = self.context.store.node, 0
        for used in hits:
            for entry in used:
                if entry.holder.node != node:
                    remote += 1
                    break
        self.counts.hits_remote += sign * remote
        self.counts.hits_local += sign * (len(hits) - remote)

    def count_late(self, lookups: int) -> None:
        """Count those of a batch for which no time was left."""
        with self.lock:
            self.counts.lookups += lookups
            self.counts.late += lookups

    def withdraw(self, hits: Hits) -> None:
        """Count as late the hits that the last look at the clock has refused."""
        with self.lock:
            self.count_hits(hits, -1)
            self.counts.late += len(hits)
            self.context.store.withdraw([used[0] for used in hits])

    def in_place(self, entry: Entry) -> np.ndarray | None:
        """One of this client's payloads where it lies, unverified."""
        pinned = self.context.store.pin(entry)
        return None if pinned is None else read_metadata(entry.metadata).over(pinned)

    def space_for(self, entry: Entry, copy: bool) -> np.ndarray:
        """Where to read the entry to. Reading it to where it already lies only verifies it."""
        metadata = read_metadata(entry.metadata)
        pinned = None if copy or _has_tensor(entry) else self.context.store.pin(entry)
        return metadata.empty() if pinned is None else metadata.over(pinned)

    def as_given(self, entry: Entry, out: np.ndarray, copy: bool) -> np.ndarray:
        """What was read to `space_for`, as the caller may have it."""
        return out if copy or _has_tensor(entry) else read_only(out)


def _has_tensor(entry: Entry) -> bool:
    """A tensor can't be made read-only, so it is always a copy."""
    return any(part.kind == "tensor" for part in read_metadata(entry.metadata).form.parts)
