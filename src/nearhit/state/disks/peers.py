"""Calls to other nodes' state services. Each is bounded, and all can be cancelled at once."""

import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager

from nearhit.parallel import parallel_map
from nearhit.state.disks import protocol
from nearhit.state.disks.protocol import Broadcast, Disk, Done, Operation, Refused, Working
from nearhit.state.errors import Fenced, SaveDelayed
from nearhit.state.packs import Advancing, Block
from nearhit.wire.connection import Connection

CONNECT_SECONDS = 2.0
STALL_SECONDS = 10.0  # without a block moving
_MENDING_SECONDS = 60.0  # the holder searches a twentieth of the pack for its parity
FAN_OUT = 16
_SHUNNED_SECONDS = 60.0
_SLOWEST_SYNC = 10e6  # bytes a second
_Working = Callable[[], None] | None
"""Called whenever a disk says that a long operation is advancing."""


def cause(error: Exception) -> str:
    return getattr(error, "strerror", None) or str(error)


class Session:
    """One connection to one disk. A failure or a refusal is an `OSError`."""

    def __init__(self, connection: Connection, disk: Disk, run: str, epoch: int | None) -> None:
        self._connection = connection
        self._heading = (disk.id, run, epoch)

    def call(self, operation: Operation, seconds: float, working: _Working = None) -> Done:
        self._request(operation, seconds)
        return self._done(working)

    def read(
        self, pack: str, offset: int, into: memoryview, trickle: bool = False, mended: bool = False
    ) -> None:
        seconds = _MENDING_SECONDS if mended else STALL_SECONDS
        self.call(protocol.Read(pack, offset, len(into), trickle, mended), seconds)
        self._connection.receive_into(into)

    def put(
        self,
        pack: str,
        size: int,
        contents: Iterable[tuple[Block, memoryview]],
        advancing: Advancing = lambda *_: None,
    ) -> Done:
        """Returns once the pack has been verified and is on that disk."""
        self._request(protocol.Put(pack, size), STALL_SECONDS)
        self._reply()
        self._connection.trickle()
        for number, (block, data) in enumerate(contents):
            protocol.send(self._connection, protocol.Data(block.extents), data)
            if number and isinstance(reply := self._reply(), Working):  # to the block before
                advancing(reply.rate, size - block.offset)
        protocol.send(self._connection, protocol.Data([]))
        self._connection.settimeout(sync_seconds(size))
        while isinstance(reply := self._reply(), Working):
            advancing(reply.rate, 0)
        return reply

    def restore(self, restore: protocol.Restore, advancing: Advancing) -> None:
        self._request(restore, STALL_SECONDS + sync_seconds(sum(e.size for e in restore.extents)))
        while isinstance(reply := self._reply(), Working):
            advancing(reply.rate, reply.left)

    def _request(self, operation: Operation, seconds: float) -> None:
        self._connection.settimeout(seconds)
        protocol.send(self._connection, protocol.Request(*self._heading, operation))

    def _reply(self) -> Working | Done:
        reply = protocol.receive(self._connection, protocol.Reply)
        if isinstance(reply, Refused):
            raise Fenced(reply.reason) if reply.fenced else OSError(reply.reason)
        return reply

    def _done(self, working: _Working = None) -> Done:
        while isinstance(reply := self._reply(), Working):
            if working:
                working()
        return reply


def sync_seconds(size: int) -> float:
    return STALL_SECONDS + size / _SLOWEST_SYNC


class Peers:
    """A client of other nodes' disks, for one epoch of one run.

    With `epoch` None it is never fenced, and cannot write.
    """

    def __init__(self, secret: bytes, run: str, epoch: int | None) -> None:
        self.run = run
        self.epoch = epoch
        self._secret = secret
        self._lock = threading.Lock()
        self._open: set[Connection] = set()
        self._closed, self._closings = False, 0
        self.silent: dict[Disk, float] = {}
        """When disks last failed to answer a broadcast, which for a while then passes them by."""

    @property
    def epoch_to_write(self) -> int:
        if self.epoch is None:
            raise OSError("a change needs an epoch")
        return self.epoch

    def check_open(self) -> None:
        if self._closed:
            raise SaveDelayed("the save was cancelled")

    @contextmanager
    def session(self, disk: Disk) -> Iterator[Session]:
        self.check_open()
        with Connection.open(disk.address, self._secret, CONNECT_SECONDS) as connection:
            with self._lock:
                self._open.add(connection)
            try:
                self.check_open()
                yield Session(connection, disk, self.run, self.epoch)
            finally:
                with self._lock:
                    self._open.discard(connection)

    def call(
        self, disk: Disk, operation: Operation, seconds: float, working: _Working = None
    ) -> Done:
        with self.session(disk) as session:
            return session.call(operation, seconds, working)

    def broadcast(
        self,
        operation: Broadcast,
        disks: Sequence[Disk],
        working: _Working = None,
    ) -> dict[str, list[str]]:
        """Tell every disk, down a tree, so that no node calls more than `FAN_OUT` that answer.

        Returns the packs that each disk then holds, by disk id. Silent disks are left out.
        """

        def tell(branch: Sequence[Disk]) -> dict[str, list[str]]:
            for index, disk in enumerate(branch):
                onward = list(branch[index + 1 :])
                seconds = STALL_SECONDS * (1 + _depth(len(onward)))
                relay = protocol.Relay(protocol.for_disks(operation, branch[index:]), onward)
                try:
                    return self.call(disk, relay, seconds, working).packs
                except OSError:
                    continue
            return {}

        since, closings = time.monotonic() - _SHUNNED_SECONDS, self._closings
        asked = [disk for disk in disks if self.silent.get(disk, since) <= since]
        branches = [asked[first::FAN_OUT] for first in range(min(FAN_OUT, len(asked)))]
        held = {
            id_: packs
            for part in parallel_map(tell, branches, FAN_OUT)
            for id_, packs in part.items()
        }
        if self._closed or self._closings != closings:  # or disks would pass for silent
            raise SaveDelayed("the save was cancelled")
        self.silent |= {disk: time.monotonic() for disk in asked if disk.id not in held}
        return held

    def close(self) -> None:
        with self._lock:
            self._closed, self._closings = True, self._closings + 1
            connections = list(self._open)
        for connection in connections:
            connection.close()

    def reopen(self) -> None:
        self._closed = False


def _depth(disks: int) -> int:
    return 1 + _depth((disks - 1) // FAN_OUT) if disks else 0
