"""What protects one direction of a connection, and how that is done on one machine.

Between machines, `encryption` turns the whole stream into records. On one machine only damage is to
be feared, and payloads move without a copy: a message's head is followed by a *mark*, which has an
XXH3 digest of the payload, and a tag over the head, that digest and the message's number. Either
way a head is verified before its sizes are believed.
"""

import hmac
import socket
from collections.abc import Iterable, Sequence
from typing import Protocol

import xxhash

from nearhit.wire.frames import Buffer, Damaged

_DIGEST_SIZE = _TAG_SIZE = 16
UNCHECKED = bytes(_DIGEST_SIZE)
"""In place of a digest, for a payload that is empty or that its reader verifies in another way."""
_MAX_VECTORS = 1024  # IOV_MAX


def leaves_machine(sock: socket.socket) -> bool:
    try:
        return bool(sock.getsockname()[0] != sock.getpeername()[0])
    except OSError:  # it is still connecting, which takes no time on one machine
        return True


class Seal(Protocol):
    """One direction of a connection, for one thread at a time. All its bytes must pass through."""

    mark_size: int

    @property
    def holds_unread(self) -> bool:
        """Whether `receive` has bytes to give for which the socket won't become readable."""

    def digest(self, payload: Iterable[Buffer]) -> bytes:
        """For `mark`. Thread-safe."""

    def mark(self, head: Buffer, digest: bytes) -> bytes:
        """What follows a message's head. Messages must be marked, and checked, in their order."""

    def check(self, head: Buffer, mark: Buffer) -> "PayloadCheck":
        """Raises `Damaged` unless the head is as it was sent."""

    def send(self, sock: socket.socket, views: Sequence[memoryview]) -> int:
        """Like `sendmsg`. The next call must begin with the bytes that this one didn't count."""

    def receive(self, sock: socket.socket, views: Sequence[memoryview], flags: int = 0) -> int:
        """Like `recvmsg_into`. 0 at the end of the stream."""

    def pack(self, views: Sequence[memoryview]) -> Iterable[Sequence[Buffer]]:
        """In place of `send`, for an event loop: what to write, in batches that it may keep."""

    def unpack(self, data: bytes) -> bytes:
        """In place of `receive`: the bytes of messages that `data` completes."""

    def next_read(self, size: int) -> int:
        """How much to read for `unpack` if `size` bytes are wanted, and nothing beyond them."""


class LocalSeal:
    """The `Seal` of a connection that stays on one machine."""

    mark_size = _DIGEST_SIZE + _TAG_SIZE
    holds_unread = False

    def __init__(self, key: bytes) -> None:
        self._key, self._count = key, 0

    def digest(self, payload: Iterable[Buffer]) -> bytes:
        state: xxhash.xxh3_128 | None = None
        for part in payload:
            (state := state or xxhash.xxh3_128()).update(part)
        return state.digest() if state else UNCHECKED

    def mark(self, head: Buffer, digest: bytes) -> bytes:
        self._count += 1
        message = b"".join([self._count.to_bytes(8, "little"), digest, head])
        return digest + hmac.digest(self._key, message, "sha256")[:_TAG_SIZE]

    def check(self, head: Buffer, mark: Buffer) -> "PayloadCheck":
        digest = bytes(mark[:_DIGEST_SIZE])
        if not hmac.compare_digest(self.mark(head, digest), bytes(mark)):
            raise Damaged("the head of a message was damaged on its way")
        return PayloadCheck(digest)

    def send(self, sock: socket.socket, views: Sequence[memoryview]) -> int:
        return sock.sendmsg(views[:_MAX_VECTORS], (), socket.MSG_NOSIGNAL)

    def receive(self, sock: socket.socket, views: Sequence[memoryview], flags: int = 0) -> int:
        return sock.recvmsg_into(views[:_MAX_VECTORS], 0, flags)[0]

    def pack(self, views: Sequence[memoryview]) -> Iterable[Sequence[Buffer]]:
        return [views]

    def unpack(self, data: bytes) -> bytes:
        return data

    def next_read(self, size: int) -> int:
        return size


class PayloadCheck:
    """Give it a payload's parts in order, and believe them only once `finish` has returned."""

    def __init__(self, digest: bytes) -> None:
        self.is_needed = digest != UNCHECKED
        self._digest, self._state = digest, xxhash.xxh3_128() if self.is_needed else None

    def update(self, *parts: Buffer) -> None:
        if self._state:
            for part in parts:
                self._state.update(part)

    def finish(self, *last: Buffer) -> None:
        self.update(*last)
        if self._state and self._state.digest() != self._digest:
            raise Damaged("a message was damaged on its way")
