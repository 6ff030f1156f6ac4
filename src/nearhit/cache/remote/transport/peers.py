"""Requests to cache processes, each behind a circuit breaker.

A process that lets a request run past its deadline gets no other until it has answered that one,
so a paused or vanished process costs each client one deadline in all. One that answers, but late
again and again, is left alone for longer each time.

In a large cluster a client has links to one process only, its gateway, which relays the rest.
"""

import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass

from nearhit.cache.remote.transport import link as links
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.addresses import Addresses
from nearhit.cache.remote.transport.link import Link, Sinks
from nearhit.wire import Address, Buffer, WireError, frames

_FORGIVEN = 3  # late answers in a row before a pause
_FIRST_PAUSE, _LONGEST_PAUSE = 0.02, 4.0
_RETRY = 3.0  # seconds after which an unanswered link is replaced
_IDLE = 60.0
_SPIN = 0.0004
_SPARE_LINKS = 4
_WORTH_DRAINING = 1 << 20
_RISE = 0.1
_CONNECTING = 3  # round trips that a first request takes
_RELAYS_SHARE = 0.8  # of the time left, so that the gateway answers with what it has


class RoundTrip:
    """How long a small request takes. Until it is measured, it follows from `like`, or is 0."""

    def __init__(self, like: "RoundTrip | None" = None) -> None:
        self.seconds = 0.0
        self.like = like
        self.doubted = False  # it has kept a lookup from waiting, and is to be measured again

    def record(self, seconds: float, patient: bool) -> None:
        """A background thread also waits for the interpreter, so its times are upper bounds."""
        if self.like is not None:
            self.like.record(seconds, patient)
        if not self.seconds or (patient and seconds < self.seconds):
            self.seconds = seconds
        elif not patient:
            self.seconds += _RISE * (seconds - self.seconds)

    def within(self, seconds: float, guess: bool = True) -> bool:
        """Without `guess`, one that has yet to be measured is too long."""
        expected = self.seconds or (_CONNECTING * self.like.seconds if self.like else 0.0)
        short = expected <= seconds and (guess or self.seconds > 0)
        self.doubted |= not short
        return short

    def failed_to_connect(self, seconds: float) -> None:
        """Others like it are then not tried until something has been measured."""
        if self.like is not None:
            self.like.seconds = self.like.seconds or seconds


class Peer:
    """One life of a node's cache process. Thread-safe; connects when first used."""

    def __init__(self, name: str, address: Address, addresses: Addresses, secret: bytes) -> None:
        self.name = name
        self.silent_since: float | None = None
        self.used_at = 0.0
        self.requests = self.connections = 0
        self.address = address
        self.round_trip = RoundTrip()
        self.way: Way | None = None  # None if it is reached directly
        self.has_restarted = False  # so a process that knows nothing answers in its place
        self._life = 0
        self._addresses = addresses
        self._secret = secret
        self._lock = threading.Lock()
        self._idle: list[Link] = []
        self._posted: deque[Link] = deque()  # whose answers nobody waits for
        self._overdue: Link | None = None
        self._retry_at = self._paused_until = 0.0
        self._late_in_a_row = 0
        self._closed = False

    def ready(self, patient: bool = False) -> bool:
        """Whether a request is worth sending. A patient one can bear a slow answer."""
        if (way := self.way) is not None:
            return way.gateway.ready(patient) and time.monotonic() >= way.blocked_until
        if self.silent_since is not None:
            self.tend()
        return self.silent_since is None and (patient or time.monotonic() >= self._paused_until)

    def connect(self, deadline: float) -> Link:
        host, port = self.address
        link = Link((self._addresses.of(host, deadline), port), self._secret)
        self.connections += 1
        return link

    def borrow(self, deadline: float) -> Link:
        self.used_at = time.monotonic()
        self.requests += 1
        if self._posted:
            self._collect()
        try:
            return self._idle.pop()
        except IndexError:
            return self.connect(deadline)

    def post(self, request: protocol.Request, payload: Buffer) -> None:
        """Send a request if that takes no waiting, and discard its answer when that comes."""
        self._collect()
        if len(self._posted) < _SPARE_LINKS and self.ready():
            link = None
            try:
                link = self.borrow(0)
                link.send(request, payload)
                self._posted.append(link)
            except OSError:
                if link is not None:
                    link.close()

    def answered(self, link: Link, patient: bool) -> None:
        if not patient:
            self._late_in_a_row = 0
        self._keep(link)

    def note_life(self, life: int) -> None:
        with self._lock:
            self._life = self._life or life
            self.has_restarted |= life not in (0, self._life)

    def failed(self, link: Link | None) -> None:
        """A request ran out of time on `link`, or broke it."""
        now = time.monotonic()
        with self._lock:
            self._late_in_a_row += 1
            if (excess := self._late_in_a_row - _FORGIVEN) >= 0:
                self._paused_until = now + min(_FIRST_PAUSE * 2 ** min(excess, 16), _LONGEST_PAUSE)
            if link is not None and link.unread > _WORTH_DRAINING:
                link.close()  # the peer is answering, so only this link is given up
                return
            self.silent_since = self.silent_since or now
            if link is not None and self._overdue is None and not self._closed:
                link.abandon()
                self._overdue, self._retry_at = link, now + _RETRY
            elif link is not None:
                link.close()

    def tend(self) -> None:
        """Look, without waiting, for the sign of life that closes the breaker."""
        if not self._lock.acquire(blocking=False):
            return
        now = time.monotonic()
        try:
            if self._overdue is not None and self._overdue.advance(now + 0.0002) is not None:
                self._keep(self._overdue)
                self._overdue = self.silent_since = None
                self._retry_at = 0.0
            elif self.silent_since and now >= self._retry_at:
                self._drop_links()
                self._retry_at = now + _RETRY
                self._overdue = self.connect(now)
                self._overdue.send(protocol.Ping())
            elif not self.silent_since and now - self.used_at > _IDLE:
                self._drop_links()
        except OSError:
            self._drop_links()
            self._retry_at = now + _RETRY / 20
        finally:
            self._lock.release()

    def hang_up(self) -> None:
        """Close the links that are idle."""
        with suppress(IndexError):
            while True:
                (self._idle or self._posted).pop().close()

    def close(self) -> None:
        with self._lock:
            self._closed = True
            self._retry_at = float("inf")
            self._drop_links()

    def _collect(self) -> None:
        """Take back the posted links that have been answered."""
        with suppress(IndexError):  # another thread is at it too
            for _ in range(len(self._posted)):
                link = self._posted.popleft()
                try:
                    (self._posted.append if link.advance() is None else self._keep)(link)
                except OSError:
                    link.close()

    def _keep(self, link: Link) -> None:
        self._idle.append(link)
        if self._closed or len(self._idle) > _SPARE_LINKS:
            with suppress(IndexError):
                self._idle.pop().close()

    def _drop_links(self) -> None:
        self.hang_up()
        if self._overdue is not None:
            self._overdue.close()
            self._overdue = None


@dataclass(slots=True)
class Way:
    """How a peer is reached through a gateway. `route` gives the hops for each attempt."""

    gateway: Peer
    route: Callable[[int], list[Address]]
    failures: int = 0
    blocked_until: float = 0.0


@dataclass(slots=True)
class Call:
    """One request to a cache process, and what has come of it."""

    peer: Peer
    request: protocol.Request
    payload: Buffer = b""
    sinks: Sinks | None = None
    reply: protocol.Reply | None = None
    """Set once its header has arrived; `received` bytes of its payload have."""
    received: int = 0
    seconds: float = 0.0
    """How long it took, not counting a call that had to connect first."""


def exchange(calls: Sequence[Call], deadline: float, *, patient: bool = False) -> None:
    """Make all calls at once, and return when they have been answered or at the deadline."""
    direct: list[Call] = []
    relayed: dict[Peer, list[tuple[Call, Way]]] = defaultdict(list)
    for call in calls:
        if (way := call.peer.way) is None or not isinstance(call.request, protocol.Routable):
            direct.append(call)
        elif call.peer.ready(patient):
            relayed[way.gateway].append((call, way))
    bundles = [_Bundle(gateway, some, deadline) for gateway, some in relayed.items()]
    _exchange(direct + [bundle.call for bundle in bundles], deadline, patient)
    for bundle in bundles:
        bundle.hand_out(patient)
    for call in calls:
        if isinstance(call.reply, protocol.Done | protocol.Quota):
            call.peer.note_life(call.reply.life)
        if call.seconds and isinstance(call.request, protocol.Query | protocol.Ping):
            trip = call.peer.round_trip
            if call.reply is not None:
                trip.record(call.seconds, patient)
            elif 2 * call.seconds > trip.seconds:  # a relay's prompt refusal is no short trip
                trip.record(2 * call.seconds, patient)


def post(call: Call) -> None:
    """Send a call, and go on without its answer. It may be lost."""
    if (way := call.peer.way) is not None:
        call = _Bundle(way.gateway, [(call, way)], time.monotonic() + _RETRY / 12).call
    call.peer.post(call.request, call.payload)


class _Bundle:
    """Calls that travel to a gateway as one."""

    def __init__(self, gateway: Peer, calls: list[tuple[Call, Way]], deadline: float) -> None:
        self._calls = calls
        self._replies = memoryview(bytearray())
        requests = []
        for call, _ in calls:
            views = frames.byte_views([call.payload])
            head = frames.encode_head(call.request, sum(map(len, views)))
            requests.append(b"".join([head, *views]))
        routes = [way.route(way.failures) for _, way in calls]
        patience = _RELAYS_SHARE * max(deadline - time.monotonic(), 0)
        request = protocol.Relay(patience, routes, list(map(len, requests)))
        self.call = Call(gateway, request, b"".join(requests), self._sinks)

    def hand_out(self, patient: bool) -> None:
        reply, rest = self.call.reply, self._replies
        whole = isinstance(reply, protocol.Relayed) and self.call.received == len(rest)
        sizes = reply.sizes if whole and isinstance(reply, protocol.Relayed) else []
        for call, _ in self._calls:
            call.seconds = self.call.seconds
        for (call, way), size in zip(self._calls, sizes, strict=False):
            frame, rest = rest[:size], rest[size:]
            try:
                header, payload = protocol.unpack(frame, protocol.Reply)
            except WireError:
                if patient:  # some node on the way is silent, so the next attempt goes round it
                    way.failures += 1
                    way.blocked_until = time.monotonic() + _RETRY / 12
                continue
            sinks = call.sinks(header) if call.sinks else []
            if sum(map(len, sinks)) == len(payload):
                call.reply, call.received = header, len(payload)
                for sink in sinks:
                    sink[:], payload = payload[: len(sink)], payload[len(sink) :]

    def _sinks(self, reply: protocol.Reply) -> list[memoryview]:
        if isinstance(reply, protocol.Relayed):
            self._replies = memoryview(bytearray(sum(reply.sizes)))
        return [self._replies]


def _exchange(calls: Sequence[Call], deadline: float, patient: bool) -> None:
    started = time.monotonic()
    waiting: dict[int, tuple[Call, Link, bool]] = {}
    for call in calls:
        if time.monotonic() < deadline and call.peer.ready(patient):
            link = None
            try:
                link = call.peer.borrow(deadline)
                link.send(call.request, call.payload, call.sinks)
                waiting[link.socket.fileno()] = call, link, link.fresh
            except OSError:
                _broke(call, link)
    spin = 0.0 if patient else _SPIN
    try:
        while waiting and (ready := links.wait([w[1] for w in waiting.values()], deadline, spin)):
            for file in ready:
                call, link, was_fresh = waiting[file]
                try:
                    reply = link.advance(deadline)
                except OSError:
                    _broke(call, waiting.pop(file)[1])
                    continue
                call.reply, call.received = reply or link.header, link.received
                if reply is not None:
                    call.seconds = 0.0 if was_fresh else time.monotonic() - started
                    del waiting[file]
                    call.peer.answered(link, patient)
    finally:
        for call, link, was_fresh in waiting.values():
            call.seconds = 0.0 if was_fresh else time.monotonic() - started
            if was_fresh:
                call.peer.round_trip.failed_to_connect(time.monotonic() - started)
            call.peer.failed(link)
            call.peer.tend()  # the answer may be there, if it was this process that was held up


def _broke(call: Call, link: Link | None) -> None:
    if link is not None:
        link.close()
    call.peer.failed(None)
