"""What shows that a message arrived as it was sent, without any I/O.

A message's head is followed by a *mark*: a digest of the payload, and a tag over the head, that
digest and the message's number, keyed for this connection and direction. So a head is verified
before its sizes are believed. Between machines the digest is SHA-256, which makes the mark a
signature. On one machine only damage is to be feared, and XXH3 is ten times as fast.
"""

import hashlib
import hmac
import socket
from collections.abc import Iterable
from typing import Protocol

import xxhash

from nearhit.wire.frames import Buffer, Damaged

_DIGEST_SIZE = _TAG_SIZE = 16
MARK_SIZE = _DIGEST_SIZE + _TAG_SIZE
UNCHECKED = bytes(_DIGEST_SIZE)
"""In place of a digest, for a payload that is empty or that its reader verifies in another way."""


class _Hash(Protocol):
    def update(self, data: Buffer, /) -> None: ...
    def digest(self) -> bytes: ...


def leaves_machine(sock: socket.socket) -> bool:
    try:
        return bool(sock.getsockname()[0] != sock.getpeername()[0])
    except OSError:  # it is still connecting, which takes no time on one machine
        return True


class Seal:
    """One direction of a connection. Messages must be marked, and checked, in their order."""

    def __init__(self, key: bytes, *, signs: bool) -> None:
        self._key, self._count = key, 0
        self._new_hash = hashlib.sha256 if signs else xxhash.xxh3_128

    def digest(self, payload: Iterable[Buffer]) -> bytes:
        """Thread-safe."""
        state: _Hash | None = None
        for part in payload:
            (state := state or self._new_hash()).update(part)
        return state.digest()[:_DIGEST_SIZE] if state else UNCHECKED

    def mark(self, head: Buffer, digest: bytes) -> bytes:
        self._count += 1
        message = b"".join([self._count.to_bytes(8, "little"), digest, head])
        return digest + hmac.digest(self._key, message, "sha256")[:_TAG_SIZE]

    def check(self, head: Buffer, mark: Buffer) -> "PayloadCheck":
        digest = bytes(mark[:_DIGEST_SIZE])
        if not hmac.compare_digest(self.mark(head, digest), bytes(mark)):
            raise Damaged("the head of a message was damaged on its way")
        return PayloadCheck(digest, None if digest == UNCHECKED else self._new_hash())


class PayloadCheck:
    """Give it a payload's parts in order, and believe them only once `finish` has returned."""

    def __init__(self, digest: bytes, state: _Hash | None) -> None:
        self._digest, self._state = digest, state
        self.is_needed = state is not None

    def update(self, *parts: Buffer) -> None:
        if self._state:
            for part in parts:
                self._state.update(part)

    def finish(self, *last: Buffer) -> None:
        self.update(*last)
        if self._state and self._state.digest()[:_DIGEST_SIZE] != self._digest:
            raise Damaged("a message was damaged on its way")
