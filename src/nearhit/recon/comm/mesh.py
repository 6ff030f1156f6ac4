"""The connections among the workers of one epoch, and the collective calls made over them.

A mesh is all or nothing. Once a peer is lost every call raises `MeshBroken`, and closing the
connections tells the other workers at once. The next epoch builds a new mesh, so a message from an
old epoch has nowhere to arrive.
"""

import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from typing import Any

import msgspec
import numpy as np

from nearhit.recon.comm.ending import Ending, Evidence
from nearhit.recon.comm.silence import PULSE, Silence
from nearhit.wire.connection import Connection
from nearhit.wire.frames import byte_views

PATIENCE = 3600.0
"""The longest wait for a peer that still answers."""
_FAN_OUT = 8
_NAP = 60.0
_PART_BYTES = 2 << 20

Tag = tuple[str, int, int]
_LEAVING = "leaving: "
"""Starts the tag of a last message. The rest of the tag is the reason."""


class MeshBroken(Exception):
    """The epoch cannot go on."""


class _Header(msgspec.Struct, array_like=True):
    tag: Tag


class _Slot:
    """One message, which may be awaited before or after it arrives."""

    def __init__(self, into: Sequence[np.ndarray] | None = None) -> None:
        self.into = into
        self.filled: Future[np.ndarray] = Future()


def _encode(value: Any) -> np.ndarray:
    return np.frombuffer(msgspec.msgpack.encode(value), np.uint8)


def _parts(buffers: Sequence[np.ndarray]) -> Iterator[list[memoryview]]:
    """The buffers in runs of a few megabytes, so that a long message still shows life."""
    part, size = [], 0
    for view in byte_views(buffers):
        for start in range(0, len(view), _PART_BYTES):
            part.append(view[start : start + _PART_BYTES])
            if (size := size + len(part[-1])) >= _PART_BYTES:
                yield part
                part, size = [], 0
    if part:
        yield part


class Mesh:
    """One worker's connections to the others of its epoch, which are named in order of rank.

    Its `silence` finds lost peers, with the help of `is_starved` and `is_serving`.
    """

    def __init__(
        self,
        rank: int,
        names: Sequence[str],
        is_starved: Callable[[int, float], bool] = lambda *_: False,
        is_serving: Callable[[int], bool] = lambda _: False,
    ) -> None:
        self.rank, self.size, self.names = rank, len(names), names
        self.peers = [peer for peer in range(self.size) if peer != rank]
        self.ended = threading.Event()
        self.unreached: set[str] = set()
        """The nodes with which no connection could be made."""
        self.bytes_sent = 0
        self.shortcut: Callable[[np.ndarray], np.ndarray | None] | None = None
        """A faster `allreduce`, which declines on every rank or on none."""
        self.ending: Ending | None = None
        self._reason = self._parting = ""
        self._lock = threading.Lock()
        self._links: dict[int, Connection] = {}
        self._outboxes = {peer: ThreadPoolExecutor(1, "outbox") for peer in self.peers}
        self._slots: dict[tuple[int, Tag], _Slot] = {}
        self._handlers: dict[str, Callable[[int, Tag], None]] = {}
        self._calls = count()
        self._joined = threading.Semaphore(0)
        self.silence = Silence(self, self._links, is_starved, is_serving)

    def serve(self, peer: int, link: Connection) -> None:
        """Read from a peer until the mesh ends. Never waits on anything but the peer."""
        link.settimeout(None)
        with self._lock:
            self._links[peer] = link
            self.silence.connected(peer)
        self._joined.release()
        try:
            while not self.ended.is_set():
                header, size = link.receive(_Header)
                self.silence.heard(peer)
                self._deliver(peer, header.tag, size, link)
        except OSError as error:
            self._lost(peer, error)
        finally:
            self.end(f"could not take a message from node {self.names[peer]}")
            link.close()

    def wait_for_peers(self) -> None:
        """Raises if one doesn't connect, which counts as silence."""
        for _ in self.peers:
            while not self._joined.acquire(timeout=0.05):
                self.check()

    def _lost(self, peer: int, error: OSError) -> None:
        name = self.names[peer]
        self.end(f"the connection with node {name} ended: {error}", name, Evidence.CLOSED)

    def end(
        self,
        reason: str,
        blamed: str = "",
        evidence: Evidence = Evidence.OWN,
        leave_out: bool = False,
    ) -> None:
        with self._lock:
            if self.ended.is_set():
                return
            self.ending = Ending(reason, blamed, evidence, leave_out)
            if self._parting:
                self.ending = Ending(self._parting)
            self._reason = reason = self.ending.reason
            self.ended.set()
            for slot in self._slots.values():
                if not slot.filled.done():
                    slot.filled.set_exception(MeshBroken(reason))
            links = list(self._links.values())
        for link in links:
            link.close()

    def leave(self, reason: str) -> None:
        """Like `end`, but the peers that are listening get the reason too."""
        self._parting = reason
        for peer in list(self._links):
            self.post(peer, (_LEAVING + reason, 0, 0))
        self.ended.wait(PULSE)  # so that all have the reason before any sees a connection close
        self.end(reason)

    def check(self) -> None:
        if self.ended.is_set():
            raise MeshBroken(self._reason)

    def send(self, peer: int, tag: Tag, *payload: np.ndarray) -> None:
        try:
            self._links[peer].send(_Header(tag), *payload)
        except OSError as error:
            self._lost(peer, error)
        self.bytes_sent += sum(part.nbytes for part in payload)
        self.check()

    def post(self, peer: int, tag: Tag, *payload: np.ndarray) -> Future[None]:
        """Send in the background. One connection alone rarely fills a node's link."""
        return self._outboxes[peer].submit(self.send, peer, tag, *payload)

    def expect(self, peer: int, tag: Tag, into: Sequence[np.ndarray]) -> None:
        """Have a message land in `into`, unless it is empty or has already begun to arrive."""
        with self._lock:
            self.check()
            self._slots.setdefault((peer, tag), _Slot(into))

    def receive(self, peer: int, tag: Tag) -> np.ndarray:
        """The message's bytes, or none if they went where `expect` said."""
        with self._lock:
            self.check()
            slot = self._slots.setdefault((peer, tag), _Slot())
        try:
            for _ in range(round(PATIENCE / _NAP)):  # so that a long pause uses up only one nap
                with suppress(TimeoutError):
                    return slot.filled.result(_NAP)
            self.end(f"waited {PATIENCE:.0f} s for {tag[0]!r} from node {self.names[peer]}")
            raise MeshBroken(self._reason)
        finally:
            with self._lock:
                del self._slots[peer, tag]

    def awaited(self, kind: str) -> list[str]:
        """The nodes from which a message of this kind is being waited for."""
        with self._lock:
            slots = self._slots.items()
            return [
                self.names[p] for (p, tag), s in slots if tag[0] == kind and not s.filled.done()
            ]

    def on(self, kind: str, handler: Callable[[int, Tag], None]) -> None:
        """Call `handler`, which must not block, for each empty message of this kind."""
        self._handlers[kind] = handler

    def next_call(self) -> int:
        """A number that names the same collective call on every rank."""
        return next(self._calls)

    def allreduce(self, values: np.ndarray) -> np.ndarray:
        """The sum over ranks, with the same bits on all of them."""
        if self.shortcut and (total := self.shortcut(values)) is not None:
            return total
        tag = ("sum", self.next_call(), 0)
        total = np.array(values, order="C")
        for child in self._children():
            total += self.receive(child, tag).view(total.dtype).reshape(total.shape)
        if self.rank:
            self.send(self._parent(), tag, total)
        return self.broadcast(total)

    def broadcast(self, values: np.ndarray) -> np.ndarray:
        """Rank 0's array. The others pass one of the same shape and type."""
        values = np.asarray(values, order="C")
        return self._pass_down(values).view(values.dtype).reshape(values.shape)

    def barrier(self) -> None:
        self.allreduce(np.zeros(1, np.uint8))

    def gather(self, value: Any, kind: Any, tag: Tag | None = None) -> list[Any]:
        """Every rank's value at rank 0, and nothing elsewhere. A `tag` frees it from call order."""
        tag = tag or ("gather", self.next_call(), 0)
        if self.rank:
            self.send(0, tag, _encode(value))
            return []
        messages = (self.receive(peer, tag).data for peer in self.peers)
        return [value, *(msgspec.msgpack.decode(message, type=kind) for message in messages)]

    def share(self, value: Any, kind: Any) -> Any:
        """Rank 0's value, of any size."""
        return msgspec.msgpack.decode(self._pass_down(_encode(value)).data, type=kind)

    def _pass_down(self, message: np.ndarray) -> np.ndarray:
        tag = ("down", self.next_call(), 0)
        if self.rank:
            message = self.receive(self._parent(), tag)
        for child in self._children():
            self.send(child, tag, message)
        return message

    def _parent(self) -> int:
        return (self.rank - 1) // _FAN_OUT

    def _children(self) -> range:
        first = self.rank * _FAN_OUT + 1
        return range(first, min(first + _FAN_OUT, self.size))

    def _deliver(self, peer: int, tag: Tag, size: int, link: Connection) -> None:
        if tag[0].startswith(_LEAVING):
            self._parting = tag[0].removeprefix(_LEAVING)
            return
        if tag[0] in self._handlers:
            self._handlers[tag[0]](peer, tag)
            return
        with self._lock:
            slot = self._slots.setdefault((peer, tag), _Slot())
        message = np.empty(0 if slot.into else size, np.uint8)
        for part in _parts(slot.into or [message]) if size else ():
            link.receive_into(*part)
            self.silence.heard(peer)
        with self._lock:
            if not slot.filled.done():
                slot.filled.set_result(message)
