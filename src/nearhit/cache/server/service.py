"""The cache process: one shard of the index, and this node's payloads for other nodes.

Nothing that a client needs in order to go on is kept here, so the process may stop or die at any
moment. It loads nothing heavy, not even NumPy.
"""

import asyncio
import gc
import os
import resource
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

import uvloop

from nearhit.cache.local.entry import Entry
from nearhit.cache.remote.background import give_way_on_one_core
from nearhit.cache.remote.transport import protocol
from nearhit.cache.server.quotas import Tenants
from nearhit.cache.server.scheduler import FairScheduler
from nearhit.cache.server.shard import Shard, Topic
from nearhit.cluster import limits
from nearhit.cluster.agent.cache_process import CacheSetup
from nearhit.wire import WireError, frames
from nearhit.wire.stream import FrameProtocol

_KEYS_A_STEP = 16
_ENTRIES_A_STEP = 64
_STEPS_A_HAND_OVER = 64
_MOST_KEY_BYTES = 16 << 20
_BACKLOG = 8 << 20  # unsent bytes at which a subscriber is dropped
_BACKLOGS_SHARE = 8  # all subscribers' may take one in so many bytes of the memory, if that is more
_SWEEP = 1.0
_SUBSCRIBERS_SHARE = 4  # they may take one in so many of the descriptors

_Reply = Callable[..., None]  # takes a reply, and the buffers of its payload


class CacheService:
    """What the connections of one cache process share. Make it inside the running loop."""

    def __init__(self, secret: bytes, memory: int) -> None:
        self.secret = secret
        self.life = int.from_bytes(os.urandom(7)) + 1
        self.memory = self._most = memory
        self._claims: dict[ClientSession, protocol.Claim] = {}
        self.totals: Counter[str] = Counter()
        self.scheduler = FairScheduler()
        self.shard = Shard(memory // 2, self._note_removal)
        self.tenants = Tenants()
        self.subscribers: dict[Topic, set[ClientSession]] = {}
        self.subscriptions = 0
        self._lagging: set[ClientSession] = set()  # subscribers with unsent bytes
        self._changes: dict[Topic, protocol.Changes] = defaultdict(lambda: protocol.Changes([], []))
        self._sweeping = False
        self._regrown = 0  # keys that had been evicted when its memory last grew

    @property
    def arena_budget(self) -> int:
        """What the keys leave, in coarse steps so that quotas seldom change."""
        step = self.memory // 16 + 1
        return self.memory - (self.shard.used + self.tenants.listed + step * 7 // 8) // step * step

    def note_claim(self, session: "ClientSession", claim: protocol.Claim | None) -> None:
        """Make do with what the node's jobs leave. None ends the session's claim."""
        if claim:
            self._claims[session] = claim
        elif not self._claims.pop(session, None):
            return
        taken = sum(each.size for each in self._claims.values())
        left = [max(each.whole - taken, 0) for each in self._claims.values()]
        before, self.memory = self.memory, min([self._most, *left])
        if self.memory > before:
            self._regrown = self.shard.evicted
        self.shard.resize(self.memory // 2)
        self.tenants.sweep(self.arena_budget)
        self._push_changes()

    def answer(self, request: protocol.Request, payload: memoryview, reply: _Reply) -> None:
        match request:
            case protocol.Query(job, patience, _, probes, radii):
                if not probes or len(radii) != len(probes) or len(payload) % (4 * len(probes)):
                    raise WireError("a query needs a key and a radius for each list of buckets")
                task = self._query(request, payload, time.monotonic() + patience, reply)
                self.scheduler.submit(job, task)
            case protocol.Fetch(job, patience):
                self.scheduler.submit(job, self._fetch(request, time.monotonic() + patience, reply))
            case protocol.Publish(job):
                self.scheduler.submit((job, "background"), self._publish(request, reply))
            case protocol.HandOver(job):
                self.scheduler.submit((job, "background"), self._hand_over(request, reply))
            case protocol.Check(job, held):
                table = self.shard.table
                reply(protocol.Lacking([i for scope, i in held if not table(job, scope).get(i)]))
            case protocol.Ping():
                reply(protocol.Done())

    def publish(self, request: protocol.Publish) -> None:
        job = request.job
        for entry in request.added:
            known = self.shard.table(job, entry.table).get(entry.id)
            if known is not None and known.node != entry.node:  # its client has found a node
                self.shard.remove(job, entry.table, entry.id)
        self._push_changes()
        for scope, entry_id in request.removed:
            self.shard.remove(job, scope, entry_id)
        if self.subscribers:
            for entry in request.added:
                if (job, entry.scope) in self.subscribers:
                    self._changes[job, entry.scope].added.append(entry)
        self.shard.add(job, request.added)
        self.totals["keys_published"] += len(request.added)
        self._push_changes()

    def keep_sweeping(self) -> None:
        if not self._sweeping:
            self._sweeping = True
            asyncio.get_running_loop().call_later(
                _SWEEP, lambda: self.scheduler.submit(None, self._sweep())
            )

    def metrics(self) -> bytes:
        from nearhit.cache.server.metrics import (
            Snapshot,  # a node that is never scraped stays small
        )

        totals = {
            **self.totals,
            **{f"client_{name}": count for name, count in self.tenants.counters.items()},
            "keys_evicted": self.shard.evicted,
            "subscriptions": self.subscriptions,
            "index_bytes": self.shard.used,
            "limit_bytes": self.memory,
        }
        by_job = {"keys": self.shard.keys_by_job(), "arena_bytes": self.tenants.bytes_by_job()}
        return Snapshot(totals, by_job).text()

    def _shed_if_past(self, deadline: float, reply: _Reply) -> bool:
        if late := time.monotonic() > deadline:
            self.totals["shed"] += 1
            reply(protocol.Shed())
        return late

    def _query(
        self, query: protocol.Query, keys: memoryview, deadline: float, reply: _Reply
    ) -> Iterator[None]:
        found: list[list[Entry]] = []
        size = len(keys) // len(query.probes)
        for start in range(0, len(query.probes), _KEYS_A_STEP):
            if start:
                yield
            if self._shed_if_past(deadline, reply):
                return
            stop = start + _KEYS_A_STEP
            found += self.shard.table(query.job, query.scope).find(
                query.probes[start:stop],
                keys[start * size : stop * size],
                query.radii[start:stop],
                query.limit,
                query.without,
            )
        self.totals["lookups"] += len(found)
        self.totals["lookups_matched"] += len(found) - found.count([])
        try:
            reply(protocol.Found(found))
        except ValueError:  # too large for a frame
            reply(protocol.Shed())

    def _fetch(self, fetch: protocol.Fetch, deadline: float, reply: _Reply) -> Iterator[None]:
        if not self._shed_if_past(deadline, reply):
            payloads = [self.tenants.payload(fetch.job, *place) for place in fetch.places]
            views = [view for payload in payloads for view in payload or ()]
            present = [payload is not None for payload in payloads]
            self.totals["fetches"] += sum(present)
            self.totals["fetched_bytes"] += sum(map(len, views))
            reply(protocol.Payloads(present, self.tenants.absent(fetch.holders)), *views)
        yield from ()

    def _publish(self, request: protocol.Publish, reply: _Reply) -> Iterator[None]:
        self.publish(request)
        self.keep_sweeping()
        if request.since is None:
            reply(protocol.Done(self.life, self.shard.evicted))
        else:
            entries, cursor = self.shard.newest(request.job, request.since)
            try:
                reply(protocol.Newest(self.life, self.shard.evicted, entries, cursor))
            except ValueError:  # too large for a frame
                reply(protocol.Newest(self.life, self.shard.evicted, [], cursor))
        yield from ()

    def _hand_over(self, request: protocol.HandOver, reply: _Reply) -> Iterator[None]:
        for scope, entry_id in request.moved:
            self.shard.drop_moved(request.job, request.arcs, scope, entry_id)
        if orphans := self.tenants.unindexed(request):
            reply(protocol.Changes(orphans, []))
            return
        strays = protocol.Changes([], [], regrown=self._regrown)
        for _ in range(_STEPS_A_HAND_OVER):
            more = self.shard.strays(request.job, request.arcs)
            strays.added += more or []
            strays.complete = more is None
            if strays.complete or len(strays.added) > protocol.MOST_KEYS // 2:
                break
            yield
        self._push_changes()
        reply(strays)

    def _sweep(self) -> Iterator[None]:
        self._sweeping = False
        self.tenants.sweep(self.arena_budget)
        while self.shard.expire(_ENTRIES_A_STEP):
            yield
        for topic in self.subscribers:  # even no change shows a mirror that its feed is alive
            self._changes.setdefault(topic, protocol.Changes([], []))
        self._push_changes()
        if self.tenants or self.shard.used or self.subscribers:
            self.keep_sweeping()

    def _note_removal(self, job: str, entry: Entry) -> None:
        if (job, entry.scope) in self.subscribers:
            self._changes[job, entry.scope].removed.append(entry.id)

    def _push_changes(self) -> None:
        while self._changes:
            topic, changes = self._changes.popitem()
            frame = frames.encode_head(changes, 0)
            for session in list(self.subscribers.get(topic, ())):
                session.send_encoded(frame)
                self._lagging.add(session)
        self._drop_laggards()

    def _drop_laggards(self) -> None:
        """End the subscriptions that are furthest behind, until the others' backlogs fit."""
        open_ones = [each for each in self._lagging if not each.transport.is_closing()]
        sizes = {each: each.transport.get_write_buffer_size() for each in open_ones}
        self._lagging = {session for session, size in sizes.items() if size}
        excess = sum(sizes.values()) - max(self.memory // _BACKLOGS_SHARE, _BACKLOG)
        for session in sorted(self._lagging, key=sizes.__getitem__, reverse=True):
            if excess <= 0 and sizes[session] <= _BACKLOG:
                break
            session.transport.abort()
            excess -= sizes[session]


class ClientSession(FrameProtocol):
    """One client's link."""

    unchecked = (protocol.Payloads,)

    def __init__(self, service: CacheService) -> None:
        super().__init__(service.secret, protocol.Request, max_payload=_MOST_KEY_BYTES)
        self._service = service
        self._totals = service.totals
        self._topic: Topic | None = None
        self._open = self._busy = False
        self._paused_snapshot: Iterator[None] | None = None

    def authenticated(self) -> None:
        self._open = True
        self._totals.update(("connections", "connections_accepted"))

    def closed(self, error: Exception | None) -> None:
        self._totals["connections"] -= self._open
        self._service.note_claim(self, None)
        self._totals["connections_refused"] += isinstance(error, WireError)
        if self._topic is not None:
            sessions = self._service.subscribers[self._topic]
            sessions.discard(self)
            self._service.subscriptions -= 1
            if not sessions:
                del self._service.subscribers[self._topic]

    def frame_received(self, header: protocol.Request, payload: memoryview) -> None:
        if self._busy:
            raise WireError("a request came before the last one was answered")
        service = self._service
        self._busy = True
        self._totals["requests"] += 1
        match header:
            case protocol.Subscribe(job):
                service.scheduler.submit((job, "background"), self._subscribe(header))
            case protocol.Report():
                quota = service.tenants.update(header, service.arena_budget)
                quota.life = service.life
                self._reply(quota)
                service.keep_sweeping()
            case protocol.Listing():
                service.tenants.note(header)
                self._reply(protocol.Done())
            case protocol.Claim():
                service.note_claim(self, header)
                self._reply(protocol.Done())
            case protocol.Inherit():
                self._reply(protocol.Changes(service.tenants.bequeath(header), []))
            case _:
                service.answer(header, payload, self._reply)

    def resume_writing(self) -> None:
        super().resume_writing()
        if self._paused_snapshot is not None and self._topic is not None:
            self._service.scheduler.submit((self._topic[0], "background"), self._paused_snapshot)
            self._paused_snapshot = None

    def _reply(self, reply: protocol.Reply, *buffers: memoryview) -> None:
        self._busy = False
        self.send(reply, *buffers)

    def _subscribe(self, request: protocol.Subscribe) -> Iterator[None]:
        partitioned = request.bucket is None
        table = self._service.shard.table(request.job, request.scope if partitioned else b"")
        first = table.items(request.bucket, 1)
        most = max(request.most, 0) // first[0].overhead if first else 1
        entries = table.items(request.bucket, min(most, len(table)) + 1)
        files = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        crowded = self._service.subscriptions >= files // _SUBSCRIBERS_SHARE
        if crowded or len(entries) > most or self.transport.is_closing():
            self._reply(protocol.Shed())
            return
        self._topic = request.job, request.scope
        self._service.subscribers.setdefault(self._topic, set()).add(self)
        self._service.subscriptions += 1
        self._service.keep_sweeping()
        yield from self._snapshot(entries)

    def _snapshot(self, entries: list[Entry]) -> Iterator[None]:
        while not self.transport.is_closing():
            part = entries[:_ENTRIES_A_STEP]
            del entries[:_ENTRIES_A_STEP]
            self.send(protocol.Changes(part, [], complete=not entries))
            if not entries:
                return
            if self._stalled:
                self._paused_snapshot = self._snapshot(entries)
                return
            yield


def serve(setup: CacheSetup) -> None:
    """Run until killed."""

    async def run() -> None:
        service = CacheService(setup.secret, setup.memory)
        loop = asyncio.get_running_loop()
        server = await loop.create_server(
            lambda: ClientSession(service), sock=setup.listener, backlog=4096
        )
        setup.answer_agent(service.metrics)
        await server.serve_forever()

    limits.allow_all_files()
    give_way_on_one_core()
    gc.freeze()
    uvloop.run(run())
