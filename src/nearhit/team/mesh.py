"""The connections among the workers of one epoch, and the collective calls made over them.

A mesh is all or nothing. Once a peer is lost every call raises `MeshBroken`, and closing the
connections tells the other workers at once. The next epoch builds a new mesh, so a message from an
old epoch has nowhere to arrive.

It has two lanes, each with its own thread and connections. Posted messages take the `bulk` lane.
Collective calls and pulses take the `control` lane, along a tree, and so never wait behind them.
"""

import logging
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from itertools import count
from typing import Any

import msgspec
import numpy as np

from nearhit.team import tree
from nearhit.team.ending import Ending, Evidence
from nearhit.team.groups import Groups, group_count
from nearhit.team.lane import Handler, Lane
from nearhit.team.links import Tag
from nearhit.team.silence import Silence
from nearhit.team.window import MACHINE_BYTES

__all__ = ["PATIENCE", "Mesh", "MeshBroken", "Tag"]

log = logging.getLogger(__name__)

PATIENCE = 3600.0
"""The longest wait for a peer that still answers."""
_NAP = 60.0


class MeshBroken(Exception):
    """The epoch cannot go on."""


def _encode(value: Any) -> np.ndarray:
    return np.frombuffer(msgspec.msgpack.encode(value), np.uint8)


class Mesh:
    """One worker's connections to the others of its epoch, which are named in order of rank.

    Its `silence` finds lost peers, with the help of `is_starved` and `is_serving`. Every worker
    must have the same number of `groups`, and the same `hosts`.
    """

    def __init__(
        self,
        rank: int,
        names: Sequence[str],
        is_starved: Callable[[int, float], bool] = lambda *_: False,
        is_serving: Callable[[int], bool] = lambda _: False,
        groups: int | None = None,
        hosts: Sequence[str] = (),
    ) -> None:
        self.rank, self.size, self.names = rank, len(names), names
        self.peers = [peer for peer in range(self.size) if peer != rank]
        self.children = tree.children(rank, self.size)
        self.groups = Groups(rank, self.size, groups or group_count(self.size), hosts)
        self.ended = threading.Event()
        self.ending: Ending | None = None
        self.unreached: set[str] = set()
        """The nodes with which no connection could be made."""
        self.shortcut: Callable[[np.ndarray], np.ndarray | None] | None = None
        """A faster `allreduce`, which declines on every rank or on none."""
        self.on_failure: Callable[[BaseException], None] | None = None
        """Is told first of what `fail` is given, and may end the mesh or the job itself."""
        self._lock = threading.Lock()
        self._calls = count()
        self._cancels: list[Callable[[], object]] = []
        self.lanes = [
            Lane(name, partial(self._dial, number), self._lost, self.fail)
            for number, name in enumerate(("bulk", "control"))
        ]
        self.bulk, self.control = self.lanes
        self.bulk.is_two_way = len(self.groups.all) > 1
        if self.bulk.is_two_way and hosts:
            far = {peer for peer, host in enumerate(hosts) if host != hosts[rank]}
            self.bulk.limit(far, MACHINE_BYTES // (self.size - len(far)))
        self.silence = Silence(self, is_starved, is_serving)

    def open(self, dial: Callable[[int, int], object]) -> None:
        """`dial(lane, peer)` must not block, and must in time give that lane a connection."""
        self._dialler = dial
        self.silence.start()

    @property
    def bytes_sent(self) -> int:
        return sum(box.sent for lane in self.lanes for box in list(lane.outboxes.values()))

    def end(
        self,
        reason: str,
        blamed: str = "",
        evidence: Evidence = Evidence.OWN,
        leave_out: bool = False,
    ) -> None:
        """Only the first call counts. `Ending` explains the arguments."""
        self.end_with(Ending(reason, blamed, evidence, leave_out))

    def end_with(self, ending: Ending) -> None:
        with self._lock:
            if self.ending:
                return
            self.ending = ending
            self.on_failure = None  # it would keep the epoch's arrays
            self.ended.set()
        for lane in reversed(self.lanes):
            lane.close(partial(MeshBroken, ending.reason))
        while self._cancels:
            self._cancels.pop()()

    def fail(self, error: BaseException) -> None:
        """End the mesh for an error in another thread than the one that runs the epoch."""
        if not self.ending:
            log.error("the epoch fails", exc_info=error)
        if on_failure := self.on_failure:
            on_failure(error)
        name = self.names[self.rank]
        self.end(f"node {name} failed: {error!r}", name)

    def on_end(self, cancel: Callable[[], object]) -> None:
        """Call this once the mesh has ended, to wake threads that wait for something else."""
        with self._lock:
            if not self.ending:
                return self._cancels.append(cancel)
        cancel()

    def check(self) -> None:
        if self.ending:
            raise MeshBroken(self.ending.reason)

    def post(self, peer: int, tag: Tag, *payload: np.ndarray) -> Future[None]:
        """Send without blocking, from any thread. The arrays are free once the future is done."""
        return self.bulk.post(peer, tag, *payload)

    def send(self, peer: int, tag: Tag, *payload: np.ndarray) -> None:
        self._wait(self.post(peer, tag, *payload), peer, tag)

    def backlog(self, peer: int) -> int:
        """The bytes that have been posted, and that the kernel has yet to take."""
        outbox = self.bulk.outboxes.get(peer)
        return outbox.posted - outbox.sent if outbox else 0

    def expect(self, peer: int, tag: Tag, into: Sequence[np.ndarray]) -> None:
        """Have a message land in `into`, unless it is empty or has already begun to arrive."""
        self.check()
        self.bulk.expect(peer, tag, into)

    def receive(self, peer: int, tag: Tag) -> np.ndarray:
        """The message's bytes, or none if they went where `expect` said."""
        return self._receive(self.bulk, peer, tag)

    def on_message(self, kind: str, handler: Handler) -> None:
        """Call `handler(peer, tag, payload)` for each message of this kind, earlier ones included.

        It runs on the lane's thread, so it must not block. If it fails, the mesh ends.
        """
        self.bulk.on_message(kind, handler)

    def on(self, kind: str, handler: Callable[[int, Tag], None]) -> None:
        """The same for empty messages."""
        self.on_message(kind, lambda peer, tag, _: handler(peer, tag))

    def next_call(self) -> int:
        """A number that names the same collective call on every rank."""
        return next(self._calls)

    def allreduce(self, values: np.ndarray) -> np.ndarray:
        """The sum over ranks, with the same bits on all of them."""
        if self.shortcut and (total := self.shortcut(values)) is not None:
            return total
        tag = ("sum", self.next_call(), 0)
        total = np.array(values, order="C")
        for child in self.children:
            total += self._receive(self.control, child, tag).view(total.dtype).reshape(total.shape)
        self._pass_up(tag, total)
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
        values = {self.rank: msgspec.Raw(msgspec.msgpack.encode(value))}
        for child in self.children:
            message = self._receive(self.control, child, tag)
            values |= msgspec.msgpack.decode(message.data, type=dict[int, msgspec.Raw])
        if self.rank:
            self._pass_up(tag, _encode(values))
            return []
        return [value, *(msgspec.msgpack.decode(values[peer], type=kind) for peer in self.peers)]

    def share(self, value: Any, kind: Any, tag: Tag | None = None) -> Any:
        """Rank 0's value, of any size. A `tag` frees it from call order."""
        return msgspec.msgpack.decode(self._pass_down(_encode(value), tag).data, type=kind)

    def _pass_up(self, tag: Tag, message: np.ndarray) -> None:
        if self.rank:
            parent = tree.parent(self.rank)
            self._wait(self.control.post(parent, tag, message), parent, tag)

    def _pass_down(self, message: np.ndarray, tag: Tag | None = None) -> np.ndarray:
        tag = tag or ("down", self.next_call(), 0)
        if self.rank:
            message = self._receive(self.control, tree.parent(self.rank), tag)
        for child, sending in [(c, self.control.post(c, tag, message)) for c in self.children]:
            self._wait(sending, child, tag)
        return message

    def _receive(self, lane: Lane, peer: int, tag: Tag) -> np.ndarray:
        self.check()
        try:
            message: np.ndarray = self._wait(lane.message(peer, tag), peer, tag)
            return message
        finally:
            lane.forget(peer, tag)

    def _wait(self, future: Future[Any], peer: int, tag: Tag) -> Any:
        for _ in range(round(PATIENCE / _NAP)):  # so that a long pause uses up only one nap
            with suppress(TimeoutError):
                return future.result(_NAP)
        name = self.names[peer]
        self.end(f"waited {PATIENCE:.0f} s for node {name}, over {tag[0]!r}", name)
        self.check()

    def _dial(self, lane: int, peer: int) -> None:
        self._dialler(lane, peer)

    def _lost(self, peer: int, error: OSError) -> None:
        name = self.names[peer]
        self.end(f"the connection with node {name} ended: {error}", name, Evidence.CLOSED)
