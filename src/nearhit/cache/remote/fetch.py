"""Reaches the payloads in other clients' arenas, and learns what that costs.

An arena on this machine is mapped, so its readers need nothing of its node's cache process
and never queue. Any other is read over a socket. The caller verifies the checksums.
"""

import math
import os
import time
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from itertools import compress

from nearhit.cache.local.arena import is_open_here, view_arena
from nearhit.cache.local.entry import DEADLINE, STAMP, Entry, Holder, Unreachable
from nearhit.cache.local.payloads import GOOD, LATE, Outcome
from nearhit.cache.remote.shard_ring import ShardRing
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.peers import Call, Peer, exchange

SOCKETS_ONLY_VARIABLE = "NEARHIT_SOCKETS_ONLY"
_VERIFY_RATE = 8e9  # bytes a second; time is left for it before the deadline
_ABSENCE = 1.0  # an arena that its node lacks may be back once a restarted process is told of it
_MOST_ABSENT = 1024
_DOUBT = 0.995  # an estimate that rules out a fetch fades, so that it is tested now and then


class FetchTimes:
    """Measured seconds to fetch a payload, by node and by size to within a factor of two."""

    def __init__(self) -> None:
        self._seconds: dict[tuple[str | None, int], float] = {}

    def record(self, node: str, size: int, seconds: float) -> None:
        """An estimate rises slowly, since one slow fetch is often chance, and falls fast."""
        for kind in ((node, size.bit_length()), (None, size.bit_length())):
            known = self._seconds.get(kind, 0.0)
            self._seconds[kind] = known + (0.3 if seconds > known else 0.7) * (seconds - known)

    def within(self, node: str, size: int, seconds: float) -> bool:
        """Whether a fetch is expected to take less. An untried node is taken to be typical."""
        kind: tuple[str | None, int] = node, size.bit_length()
        if kind not in self._seconds:
            kind = None, kind[1]
        if (estimate := self._seconds.get(kind, 0.0)) < seconds:
            return True
        self._seconds[kind] = estimate * _DOUBT
        return False


class Fetcher:
    """A client's access to other clients' payloads, by mapping their arenas or over sockets."""

    def __init__(self, job: str, placement: ShardRing) -> None:
        self.times = FetchTimes()
        self._job = job
        self._placement = placement
        self._sockets_only = bool(os.environ.get(SOCKETS_ONLY_VARIABLE))
        self.unreachable = Unreachable()  # of the holders that have been met
        self._absent: dict[int, float] = {}  # until when an arena is not asked for again
        self._arenas: dict[Holder, memoryview | None] = {}

    def is_direct(self, entry: Entry) -> bool:
        return entry.payload is not None or self.arena(entry.holder) is not None

    def can_reach(self, entry: Entry, patient: bool = False) -> bool:
        if self.is_direct(entry):
            return True
        if self._absent.get(entry.holder.arena, 0.0) > time.monotonic():
            return False
        peer, known = self._placement.peers.get(entry.node), self.unreachable
        if peer is not None and peer.ready(patient):
            return True
        if entry.node not in known.nodes and self._is_down(entry.node):
            self.unreachable = Unreachable(known.arenas, known.nodes | {entry.node})
        return False

    def is_within(self, entry: Entry, seconds: float) -> bool:
        """Whether fetching it is expected to take less time than that."""
        peer = self._placement.peers.get(entry.node)
        near = peer is not None and peer.answers_within(seconds)
        return near and self.times.within(entry.node, entry.size, seconds)

    def forget_departed(self) -> None:
        """A mapped arena cannot be freed, so let go of those whose clients have left."""
        self._review()
        for holder, arena in self._arenas.copy().items():
            if len(self._arenas) > 4096 if arena is None else not is_open_here(holder):
                self._arenas.pop(holder, None)

    def _is_down(self, node: str) -> bool:
        peer = self._placement.peers.get(node)
        return peer is None or time.monotonic() - (peer.silent_since or math.inf) > _ABSENCE

    def _review(self) -> None:
        now, latest = time.monotonic(), list(self._absent.items())[-_MOST_ABSENT:]
        self._absent = absent = {arena: end for arena, end in latest if end > now}
        nodes = filter(self._is_down, self.unreachable.nodes)
        self.unreachable = Unreachable(frozenset(absent), frozenset(nodes))

    def close(self) -> None:
        self._arenas.clear()

    def may_map(self, holder: Holder) -> bool:
        return holder.node == self._placement.home or not self._sockets_only

    def arena(self, holder: Holder) -> memoryview | None:
        """The holder's arena, if it can be read directly."""
        try:
            return self._arenas[holder]
        except KeyError:
            arena = self._arenas[holder] = view_arena(holder) if self.may_map(holder) else None
            return arena

    def fetch(
        self,
        entries: Sequence[Entry],
        buffers: Sequence[memoryview],
        deadline: float,
        patient: bool = False,
    ) -> list[Outcome]:
        """Whether each buffer was filled in time, from memory that was still its entry's."""
        outcomes, stamps = [LATE] * len(entries), [memoryview(bytearray(STAMP)) for _ in entries]
        distant: dict[Peer, list[int]] = defaultdict(list)
        for i, entry in enumerate(entries):
            if (peer := self._placement.peers.get(entry.node)) is not None:
                distant[peer].append(i)
        if not distant:
            return outcomes
        verifying = sum(entry.size for entry in entries) / _VERIFY_RATE
        deadline -= min(max(verifying, DEADLINE / 16), DEADLINE / 5)
        calls, rows_of = [], []
        for peer, all_rows in distant.items():
            rows = all_rows[: protocol.MOST_KEYS]
            places = [(entries[i].holder.arena, entries[i].extents, entries[i].size) for i in rows]
            holders = list({entries[i].holder for i in rows})
            request = protocol.Fetch(self._job, deadline - time.monotonic(), places, holders)
            sinks = partial(sinks_for, [(buffers[i], stamps[i]) for i in rows])
            calls.append(Call(peer, request, sinks=sinks))
            rows_of.append(rows)
        exchange(calls, deadline, patient=patient)
        for call, rows in zip(calls, rows_of, strict=True):
            arrived = call.received
            if isinstance(call.reply, protocol.Payloads):
                for i, present in zip(rows, call.reply.present, strict=False):
                    arrived -= (entries[i].size + STAMP) * present
                    if present and arrived >= 0:
                        is_it = stamps[i] == entries[i].stamp
                        outcomes[i] = GOOD if is_it else Outcome(spoilt=[entries[i]])
                    if not present and entries[i].holder.arena not in call.reply.absent:
                        outcomes[i] = Outcome(spoilt=[entries[i]])  # its arena has been trimmed
                for arena, for_good in call.reply.absent.items():
                    self._absent[arena] = math.inf if for_good else time.monotonic() + _ABSENCE
                if call.reply.absent:
                    self._review()
            if call.seconds and not patient:
                finished = call.reply is not None and arrived >= 0
                seconds = call.seconds / len(rows) * (2 - finished)
                self.times.record(entries[rows[0]].node, entries[rows[0]].size, seconds)
        return outcomes


def sinks_for(
    pairs: list[tuple[memoryview, memoryview]], reply: protocol.Reply
) -> list[memoryview]:
    if not isinstance(reply, protocol.Payloads):
        return []
    return [sink for pair in compress(pairs, reply.present) for sink in pair]
