"""The cluster's nodes and active jobs, as rows in the registry that are followed incrementally.

    node/NAME    the `Member`, written only by that node or its launcher
    down/NAME    a verdict on one life of the node, written by whoever found it dead
    stop/NAME    an order to one life of the node to exit
    job/ID       whether the job is active

No row needs a compare-and-swap, so a thousand nodes that join at once do not contend, and a late
verdict cannot harm a node that has since returned.

The rows of a large roster in etcd come from other nodes. Only etcd says which cursor is the latest.
"""

import re
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cache, cached_property

import msgspec

from nearhit.cluster.membership.control import Changes
from nearhit.cluster.membership.informants import FAN_OUT, Informants
from nearhit.cluster.membership.member import Member
from nearhit.cluster.registry.base import Registry, RosterSummary
from nearhit.errors import NearhitError

POLLS_A_SECOND = 100  # what the registry gets from all idle nodes together, at most
MOST_READ_DIRECTLY = 64
"""Up to so many nodes, each reads the rows from the registry itself."""
_decode_member = msgspec.msgpack.Decoder(Member).decode

Rows = dict[str, bytes]


def joined(members: Iterable[Member]) -> Rows:
    return {f"node/{member.name}": msgspec.msgpack.encode(member) for member in members}


def found_dead(members: Iterable[Member]) -> Rows:
    return {f"down/{member.name}": member.life.encode() for member in members}


def stopped(members: Iterable[Member]) -> Rows:
    return {f"stop/{member.name}": member.life.encode() for member in members}


def job_state(job: str, *, active: bool) -> Rows:
    return {f"job/{job}": b"active" if active else b""}


class View(msgspec.Struct, frozen=True, dict=True):
    """The roster at one moment. A change makes a new view, so `is` tells whether there was one."""

    members: dict[str, Member] = {}
    jobs: frozenset[str] = frozenset()
    stopped: frozenset[str] = frozenset()  # lives

    @cached_property
    def in_order(self) -> list[Member]:
        return sorted(self.members.values(), key=lambda member: natural_order(member.name))

    @property
    def poll_interval(self) -> float:
        """How often each node may look for changes, so that the registry's load stays flat."""
        return max(1.0, len(self.members) / POLLS_A_SECOND)


class Copy(msgspec.Struct, frozen=True):
    """All rows up to a cursor, which spare another process on the node from reading them."""

    cursor: int = 0
    rows: Rows = {}


class Roster:
    """Thread-safe. `view` is the last that was read. A node that `is_anothers` is never up."""

    def __init__(
        self,
        registry: Registry,
        secret: bytes = b"",
        cluster: str = "",
        is_anothers: Callable[[Member], bool] = lambda _: False,
    ) -> None:
        self._is_anothers = is_anothers
        self.view = View()
        self.informants, self._cluster = Informants(secret), cluster
        self.restores = 0
        """How often the registry has been found restored from a backup."""
        self._registry = registry
        self._lock = threading.Lock()
        self._catching_up = threading.Lock()
        self._cursor = 0
        self._rows: dict[str, tuple[int, bytes]] = {}
        """Each with the cursor at which it was read."""
        self._read_at = -float("inf")
        self._nodes: dict[str, Member] = {}
        self._marks: dict[str, dict[str, str]] = {"down": {}, "stop": {}, "job": {}}

    def refresh(self, max_age: float = 0.0) -> View:
        """Read what has changed, unless the view is fresh enough."""
        asked_at = time.monotonic()
        if asked_at - self._read_at < max_age:
            return self.view
        with self._lock:
            since, restores = self._cursor, self.restores
        cursor, rows = self._changes(since)
        if restored := cursor < since:
            cursor, rows = self._changes(0)
        with self._lock:
            if since != self._cursor and (restored or restores != self.restores):
                return self.view  # another thread has read on, perhaps in another history
            if restored:
                self.restores += 1
                self._rows = {}
                self._nodes, self._marks = {}, {kind: {} for kind in self._marks}
            if restored or cursor > self._cursor:  # or another thread has already read as far
                self._apply(cursor, rows)
            self._read_at = max(self._read_at, asked_at)
        return self.view

    def copy(self, since: int = 0) -> Copy:
        """It has at least the rows that were set after the cursor `since`."""
        with self._lock:
            rows = {row: value for row, (cursor, value) in self._rows.items() if cursor > since}
            return Copy(self._cursor, rows)

    def jobs_changed(self, since: int) -> set[str]:
        """Those that were seen to begin or end after the cursor `since`."""
        return {row.removeprefix("job/") for row in self.copy(since).rows if row.startswith("job/")}

    def adopt(self, copy: Copy) -> None:
        """Before the first `refresh`."""
        with self._lock:
            self._apply(copy.cursor, copy.rows)

    def answer(self, request: Changes) -> tuple[int, Rows]:
        """For another process. Those that ask at the same time share one refresh."""
        if request.cluster != self._cluster:
            return 0, {}
        if self._cursor < request.until:
            with self._catching_up, suppress(NearhitError):
                if self._cursor < request.until:
                    self.refresh()
        copy = self.copy(request.since)
        return (copy.cursor, copy.rows) if copy.cursor >= request.until else (0, {})

    def _changes(self, since: int) -> tuple[int, Rows]:
        """What `Registry.changes` would give."""
        registry = self._registry
        if not isinstance(registry, RosterSummary):
            return registry.changes(since)
        latest, nodes = registry.latest(since, "node/")
        if latest <= since:
            return latest, {}
        if nodes > MOST_READ_DIRECTLY:
            known, request = self.view.members, Changes(self._cluster, since, latest)
            lacks_many = nodes - len(known) > FAN_OUT
            if len(known) <= MOST_READ_DIRECTLY:
                known = _first_nodes_up(registry) | known
            told = self.informants.ask(known.values(), request, lacks_many)
            # An agent that is further on may be in a history that a restored registry has lost.
            if told and (told[0] == latest or registry.latest(told[0], "node/")[0]):
                return told
        return registry.changes(since)

    def _apply(self, cursor: int, rows: Rows) -> None:
        self._cursor = cursor
        for row, value in rows.items():
            self._rows[row] = cursor, value
            kind, _, name = row.partition("/")
            if kind == "node":
                if self._is_anothers(member := _decode_member(value)):
                    member = msgspec.structs.replace(member, up=False)
                self._nodes[name] = member
            else:
                self._marks[kind][name] = value.decode()
        stopped_lives = frozenset(self._marks["stop"].values())
        ended = stopped_lives.union(self._marks["down"].values())
        members = {
            name: msgspec.structs.replace(member, up=False) if member.life in ended else member
            for name, member in self._nodes.items()
        }
        jobs = frozenset(job for job, state in self._marks["job"].items() if state)
        self.view = View(members, jobs, stopped_lives)


def _first_nodes_up(registry: RosterSummary) -> dict[str, Member]:
    """Those of the first few nodes that have been neither found dead nor stopped."""
    nodes, *marks = (registry.first_rows(kind, FAN_OUT) for kind in ("node/", "down/", "stop/"))
    ended = {life.decode() for rows in marks for life in rows.values()}
    return {m.name: m for m in map(_decode_member, nodes.values()) if m.life not in ended}


@cache
def natural_order(name: str) -> str:
    """Sorts node2 before node10."""
    return re.sub(r"\d+", lambda digits: digits[0].zfill(12), name)
