"""What is known about a stored result, and about the operator that it belongs to."""

from __future__ import annotations

import math
import os
import struct
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Annotated

import msgspec
import xxhash

from nearhit.cache.policy.budget import LossBudget

if TYPE_CHECKING:
    import numpy as np

PIECE = 4 << 20
"""Bytes of a payload that have one checksum."""

DEADLINE = 0.005
"""Seconds that a lookup may take, whatever its size."""

EXTENT = struct.Struct("=QQ")
STAMP = 8
"""Bytes at the end of an entry's extents that say whose they are."""

_MEMORY = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
_SEARCH_SHARE = 0.01  # of the compute time, that may go on searches that find nothing
_BOOKKEEPING = 700  # bytes of Python objects and index records for each entry


class Holder(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """An arena, the node that serves it, and how processes on its machine can open it."""

    node: str
    arena: int
    pid: int
    file: int


class Entry(msgspec.Struct, array_like=True, gc=False, eq=False):
    """One stored result. `sums` covers its scope, key, metadata, size and payload together."""

    id: int
    scope: bytes
    key_bytes: bytes
    metadata: bytes
    size: int
    holder: Holder
    bucket: Annotated[int, msgspec.Meta(ge=0)]
    """The part of the scope that it is indexed under."""
    partitioned: bool = False
    cost: float = 0.0
    extents: bytes = b""
    sums: bytes = b""
    seal: int = 0
    """The `description_sum` when published: lets the metadata be trusted before the fetch."""
    payload: bytes | None = None
    """Set where the payload travels with the key: small results, and those fetched ahead."""

    # The rest has meaning only within one store.
    prefetched: bool = False  # found without a search by the lookup that uses it
    stored: bool = False
    published: bool = False
    site: int = 0
    used: int = 0
    slot: int = 0
    order: int = 0

    @property
    def key(self) -> np.ndarray:
        import numpy as np  # the cache process handles entries without loading NumPy

        return np.frombuffer(self.key_bytes, np.float32)

    @property
    def node(self) -> str:
        return self.holder.node

    @property
    def stamp(self) -> bytes:
        return (self.id % (1 << 8 * STAMP)).to_bytes(STAMP)

    def description_sum(self) -> int:
        return xxhash.xxh3_64_intdigest(self.scope + self.key_bytes + self.metadata, self.size)

    def is_intact(self) -> bool:
        """Whether a description that came from another process is undamaged and makes sense."""
        return (
            0 <= self.size < _MEMORY
            and 0 <= self.cost < math.inf
            and len(self.extents) % EXTENT.size == 0
            and (self.payload is None or len(self.payload) == self.size)
            and self.seal == self.description_sum()
        )

    @property
    def table(self) -> bytes:
        """The table of its shard that it belongs in."""
        return self.scope if self.partitioned else b""

    @property
    def overhead(self) -> int:
        """Bytes that it takes outside the arena."""
        return _BOOKKEEPING + len(self.key_bytes) + len(self.metadata) + len(self.payload or b"")


class Unreachable(msgspec.Struct, array_like=True, frozen=True):
    """Where a client can't fetch from. Such entries must not take the places of others."""

    arenas: frozenset[int] = frozenset()
    nodes: frozenset[str] = frozenset()

    def __bool__(self) -> bool:
        return bool(self.arenas or self.nodes)

    def holds(self, entry: Entry) -> bool:
        holder = entry.holder
        return entry.payload is None and (holder.arena in self.arenas or holder.node in self.nodes)


def spans(extents: bytes, size: int) -> Iterator[tuple[int, int]]:
    """The offset and length of each stretch of a payload in its arena."""
    for offset, length in EXTENT.iter_unpack(extents):
        yield offset, min(length, size)
        size -= min(length, size)


def end_of(entry: Entry) -> int:
    """The offset in its arena below which all of an entry lies."""
    return max(map(sum, EXTENT.iter_unpack(entry.extents)), default=0)


def stamp_place(extents: bytes) -> slice:
    """Where in its arena an entry's stamp lies."""
    end = sum(EXTENT.unpack(extents[-EXTENT.size :])) if extents else 0
    return slice(max(end - STAMP, 0), end)


@dataclass(eq=False)
class StoreUsage:
    """How one operator uses the store. Pass the same object with all its calls."""

    spread: float | None = None
    """Accepted key distance over key norm, if the scope is large and to be partitioned by key."""
    recompute: float = 0.0
    """Seconds that a result takes to compute, or 0 if that is not known."""
    searches: LossBudget = field(default_factory=lambda: LossBudget(0, 2 * DEADLINE, _SEARCH_SHARE))
    """For the time that its lookups wait for other nodes."""
    adopts: bool = True
    """Whether a payload that came over the network is kept."""
    publish: bool = True
    """Whether other clients can find its entries."""
    accepts: Callable[[Entry], bool] = lambda entry: True
    """Whether another client's entry has metadata that the operator can use, or is a miss."""
    touching: float = 0.0
    """Processor seconds that any thread has spent on new memory for its puts."""
    touching_in_puts: float = 0.0
    """The part of that for which the puts themselves waited."""
