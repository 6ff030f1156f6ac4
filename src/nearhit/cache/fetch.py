"""Copies payloads out of other clients' arenas, and learns what that costs.

An arena on this machine is read directly, so its readers need nothing of its node's cache process
and never queue. Any other is read over a socket. Neither way verifies: the caller does.
"""

import os
import time
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from io import FileIO

from nearhit.cache import protocol
from nearhit.cache.arena import open_arena
from nearhit.cache.entry import DEADLINE, EXTENT, Entry, Holder, spans
from nearhit.cache.peers import Call, Peer, exchange
from nearhit.cache.placement import Placement

SOCKETS_ONLY_VARIABLE = "NEARHIT_SOCKETS_ONLY"
_VERIFY_RATE = 8e9  # bytes a second; time is left for it before the deadline
_DOUBT = 0.995  # an estimate that rules out a fetch fades, so that it is tested now and then


class FetchCosts:
    """Seconds to fetch a payload, by node and by size to within a factor of two."""

    def __init__(self) -> None:
        self._seconds: dict[tuple[str | None, int], float] = {}

    def record(self, entry: Entry, seconds: float) -> None:
        """An estimate rises slowly, since one slow fetch is often chance, and falls fast."""
        for node in (entry.node, None):
            known = self._seconds.get((node, entry.size.bit_length()), 0.0)
            rate = 0.3 if seconds > known else 0.7
            self._seconds[node, entry.size.bit_length()] = known + rate * (seconds - known)

    def within(self, entry: Entry, seconds: float) -> bool:
        """Whether a fetch is expected to take less. An untried node is taken to be typical."""
        kind: tuple[str | None, int] = entry.node, entry.size.bit_length()
        if kind not in self._seconds:
            kind = None, kind[1]
        if (estimate := self._seconds.get(kind, 0.0)) < seconds:
            return True
        self._seconds[kind] = estimate * _DOUBT
        return False


class Fetcher:
    def __init__(self, job: str, node: str, placement: Placement) -> None:
        self.costs = FetchCosts()
        self._job = job
        self._node = node
        self._placement = placement
        self._sockets_only = bool(os.environ.get(SOCKETS_ONLY_VARIABLE))
        self._arenas: dict[Holder, FileIO | None] = {}

    def is_direct(self, entry: Entry) -> bool:
        return entry.payload is not None or self._open(entry.holder) is not None

    def can_reach(self, entry: Entry, patient: bool = False) -> bool:
        if self.is_direct(entry):
            return True
        peer = self._placement.peers.get(entry.node)
        return peer is not None and peer.ready(patient)

    def fetch(
        self,
        entries: Sequence[Entry],
        buffers: Sequence[memoryview],
        deadline: float,
        patient: bool = False,
    ) -> list[bool | None]:
        """For each entry: True if its buffer was filled, False if it is gone, None if late."""
        outcomes: list[bool | None] = [None] * len(entries)
        distant: dict[Peer, list[int]] = defaultdict(list)
        for i, entry in enumerate(entries):
            if (arena := self._open(entry.holder)) is None:
                if (peer := self._placement.peers.get(entry.node)) is not None:
                    distant[peer].append(i)
            elif (started := time.monotonic()) < deadline:
                outcomes[i] = _read_directly(arena, entry, buffers[i])
                self.costs.record(entry, time.monotonic() - started)
        if distant:
            self._fetch_distant(distant, entries, buffers, outcomes, deadline, patient)
        return outcomes

    def forget_departed(self) -> None:
        """An open arena cannot be freed, so close those whose clients have left."""
        for holder, arena in list(self._arenas.items()):
            if arena is not None and (file := open_arena(holder)) is not None:
                os.close(file)
            elif arena is not None or len(self._arenas) > 4096:
                del self._arenas[holder]

    def close(self) -> None:
        self._arenas.clear()

    def _open(self, holder: Holder) -> FileIO | None:
        try:
            return self._arenas[holder]
        except KeyError:
            allowed = holder.node == self._node or not self._sockets_only
            file = open_arena(holder) if allowed else None
            arena = self._arenas[holder] = None if file is None else _ArenaFile(file)
            return arena

    def _fetch_distant(
        self,
        distant: dict[Peer, list[int]],
        entries: Sequence[Entry],
        buffers: Sequence[memoryview],
        outcomes: list[bool | None],
        deadline: float,
        patient: bool,
    ) -> None:
        grace = max(entry.grace for entry in entries)
        deadline -= min(sum(entry.size for entry in entries) / _VERIFY_RATE, DEADLINE / 5)
        calls, rows_of = [], []
        for peer, all_rows in distant.items():
            rows = all_rows[: protocol.MOST_KEYS]
            places = [(entries[i].holder.arena, entries[i].extents, entries[i].size) for i in rows]
            request = protocol.Fetch(self._job, deadline - time.monotonic(), places)
            calls.append(Call(peer, request, sinks=partial(_sinks, [buffers[i] for i in rows])))
            rows_of.append(rows)
        exchange(calls, deadline, patient=patient, grace=grace)
        for call, rows in zip(calls, rows_of, strict=True):
            arrived = call.received
            if isinstance(call.reply, protocol.Payloads):
                for i, present in zip(rows, call.reply.present, strict=False):
                    arrived -= entries[i].size * present
                    outcomes[i] = present and (arrived >= 0 or None)
            if call.seconds and not patient:
                finished = outcomes[rows[-1]] is not None
                self.costs.record(entries[rows[0]], call.seconds / len(rows) * (2 - finished))


class _ArenaFile(FileIO):
    """Closed when the last reader lets go of it, so never under a read."""

    def __del__(self) -> None:
        self.close()


def _sinks(buffers: list[memoryview], reply: protocol.Reply) -> list[memoryview]:
    if not isinstance(reply, protocol.Payloads):
        return []
    return [buffer for buffer, present in zip(buffers, reply.present, strict=False) if present]


def _read_directly(arena: FileIO, entry: Entry, buffer: memoryview) -> bool:
    if len(entry.extents) % EXTENT.size:
        return False
    done = 0
    try:
        for offset, length in spans(entry.extents, entry.size):
            done += os.preadv(arena.fileno(), [buffer[done : done + length]], offset)
    except (OSError, OverflowError):
        return False
    return done == entry.size
