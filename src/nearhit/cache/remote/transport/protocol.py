"""The messages between clients and cache processes. A client has one request on a link."""

from typing import Annotated

import msgspec

from nearhit.cache.local.entry import Entry, Holder, Unreachable
from nearhit.cache.local.index import MAX_LIMIT

MOST_KEYS = 256
"""The most keys in one query, entries in one change, or payloads in one fetch."""

RENEWAL = 60.0
"""Seconds between a running client's signs of life to each shard that holds keys of its."""

LINGER = 600.0
"""Seconds for which a client's results are kept after it has gone."""

INLINE = 4096
"""Payloads up to this size travel with their keys, so that a hit needs no fetch."""

_Batch = msgspec.Meta(max_length=MOST_KEYS)
PROVISIONAL_CLIENTS = 16
_Size = Annotated[int, msgspec.Meta(ge=0)]


def provisional_quota(memory: int) -> int:
    """What a client may fill of its node's `memory` while the node is not counting it."""
    return memory // PROVISIONAL_CLIENTS


class Message(msgspec.Struct, array_like=True, tag=True):
    """A request or a reply, tagged with its class's name."""


class Ping(Message):
    """Asks only for a sign of life."""


class Query(Message):
    """Its payload is the keys. `scope` is empty unless the query is of one partitioned scope."""

    job: str
    patience: float
    scope: bytes
    probes: Annotated[list[list[int]], _Batch]
    radii: list[float]
    limit: Annotated[int, msgspec.Meta(ge=1, le=MAX_LIMIT)]
    without: Unreachable | None = None


class Since(msgspec.Struct, array_like=True):
    """Asks for the `most` newest entries from `cursor` on, other than those of `arena`."""

    cursor: _Size
    most: Annotated[int, msgspec.Meta(ge=1, le=MOST_KEYS)]
    arena: int


class Publish(Message):
    """Adds entries to a shard, and removes others."""

    job: str
    added: Annotated[list[Entry], _Batch]
    removed: Annotated[list[tuple[bytes, int]], _Batch]
    """Each is a partitioned scope, or nothing, and an entry's id."""
    since: Since | None = None


class Check(Message):
    """Asks a shard which of these entries it lacks. They are named as in `Publish.removed`."""

    job: str
    held: Annotated[list[tuple[bytes, int]], _Batch]


class HandOver(Message):
    """Asks a shard for some of the job's entries that lie outside its arcs of the ring."""

    job: str
    arcs: list[int]
    """Ascending positions. Each arc begins just after one, and ends at the next."""
    moved: Annotated[list[tuple[bytes, int]], _Batch] = []
    """Those of its last answer that their new shards now hold, and that it may drop."""
    ring: int = 0
    """`ShardRing.name`. Departed clients' entries come too, if another ring indexed them."""
    regrown: int = 0
    """The sum of what the ring's shards have said in `Changes`."""


class Subscribe(Message):
    """Asks for the shard's part of a scope and every later change, unless that is over `most`."""

    job: str
    scope: bytes
    bucket: int | None
    """The scope's bucket, or None if it is partitioned."""
    most: int


class Fetch(Message):
    """Asks a node for payloads in its clients' arenas."""

    job: str
    patience: float
    places: Annotated[list[tuple[int, bytes, int]], _Batch]
    """Each is an arena, extents in it, and a size."""
    holders: Annotated[list[Holder], _Batch] = []
    """Those of the arenas, by which the node can tell whether a missing one may come back."""


class Report(Message):
    """Offers an arena to its own node, and asks how much of the node's memory it may fill."""

    job: str
    holder: Holder
    wanted: Annotated[int, msgspec.Meta(ge=0)]
    used: int
    published: bool
    leaving: bool
    counters: dict[str, int]
    needed: _Size = 0
    """What it expects to fill soon. Beyond that it gets only what no other client needs."""
    kept: list[tuple[_Size, _Size]] = []
    """When it is leaving, the start and end of each result that it still uses in place."""
    ring: int = 0
    """The `ShardRing.name` under which it publishes."""


class Listing(Message):
    """Tells a client's own node what its arena has gained and lost."""

    arena: int
    added: Annotated[list[Entry], _Batch]
    removed: Annotated[list[int], _Batch]


class Inherit(Message):
    """Asks for a departed client's next entries, in order of their ends, beyond `after`."""

    job: str
    arena: int
    after: int


class Claim(Message):
    """Keeps `size` of the node's `whole` memory for a job, for as long as this link is open."""

    size: _Size
    whole: _Size


class Done(Message):
    """The request was carried out."""

    life: int = 0
    """In answer to `Publish`, a number of this cache process's own."""
    evicted: int = 0
    """And how many keys it has ever dropped for want of memory."""


class Lacking(Message):
    """Answers a `Check` with ids."""

    ids: list[int]


class Newest(Done):
    """Answers a `Publish` that has a `Since`. Oldest first; the next begins at `cursor`."""

    entries: list[Entry] = msgspec.field(default_factory=list)
    cursor: _Size = 0


class Shed(Message):
    """The request was not worth answering: it had expired, or asked for too much."""


class Found(Message):
    """The entries near each key of a query."""

    entries: list[list[Entry]]


class Changes(Message):
    """What a subscribed scope has gained and lost."""

    added: list[Entry]
    removed: list[int]
    complete: bool = False
    """Set on the last part of what the scope held at first, or of the answers to `HandOver`."""
    regrown: int = 0
    """For a `HandOver`: the keys that the shard had evicted when its memory last grew."""


class Payloads(Message):
    """Its payload is those of the places that are still there, each followed by its stamp."""

    present: list[bool]
    absent: dict[int, bool] = {}
    """The arenas that are not served, and whether each is gone for good."""


class Quota(Message):
    """The bytes that the reporting client may fill."""

    size: int
    estates: list[tuple[Holder, int]] = []
    """The arenas that the job's departed clients left here, and how much of each is kept."""
    served: bool = True
    """False if the node can't open the client's arena, as from another machine."""
    life: int = 0
    """As in `Done`."""


_ToShard = Query | Publish | Check | HandOver | Subscribe
Request = Ping | _ToShard | Fetch | Report | Listing | Inherit | Claim
Reply = Done | Newest | Lacking | Shed | Found | Changes | Payloads | Quota
