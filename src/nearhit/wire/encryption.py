"""The `Seal` of a connection between machines: its whole stream as AES-256-GCM records.

    size (uint32) | the size's complement (uint32) | `size` encrypted bytes | tag (16 bytes)

A record's nonce is its number in the stream, and its first eight bytes are its associated data. No
byte counts as received until its record has been verified. docs/wire.md has the whole protocol.
"""

import hmac
import os
import socket
import struct
from collections import deque
from collections.abc import Iterable, Iterator, Sequence

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from nearhit.wire.frames import Buffer, Damaged, WireError, drop_front
from nearhit.wire.seal import UNCHECKED, PayloadCheck

RECORD_SIZE = 256 << 10
"""At most. A record and its plain text stay in a core's cache."""
RECORDS_A_KEY = 1 << 18
_PREFIX = struct.Struct("<II")
_ALL_BITS = 0xFFFFFFFF
_TAG_SIZE, _NONCE_SIZE = 16, 12
_LARGEST = _PREFIX.size + RECORD_SIZE + _TAG_SIZE
_NOTHING = memoryview(b"")
_VERIFIED = PayloadCheck(UNCHECKED)
_POOLED_FROM = 64 << 10
_pool: deque[bytearray] = deque(maxlen=8)
"""Large buffers, since fresh pages cost more than the cipher. An idle connection holds none."""


class EncryptingSeal:
    """One direction. Messages need no mark, since the records vouch for every byte."""

    mark_size = 0

    def __init__(self, key: bytes) -> None:
        self._key, self._cipher, self._count, self._process = key, AESGCM(key), 0, os.getpid()
        self._unsent, self._unsent_holds = _NOTHING, 0
        """The rest of a record that the kernel has taken in part, and its plain text's size."""
        self._prefix = memoryview(bytearray(_PREFIX.size))
        self._body = _NOTHING
        self._missing = self._prefix
        """What has yet to arrive of the next record's prefix, or else of its body."""
        self._unread = _NOTHING
        """Verified bytes for which the reader has had no room."""
        self._is_broken = False

    @property
    def holds_unread(self) -> bool:
        return bool(self._unread)

    def digest(self, payload: Iterable[Buffer]) -> bytes:
        return UNCHECKED

    def mark(self, head: Buffer, digest: bytes) -> bytes:
        return b""

    def check(self, head: Buffer, mark: Buffer) -> PayloadCheck:
        return _VERIFIED

    def send(self, sock: socket.socket, views: Sequence[memoryview]) -> int:
        """A record is encrypted once, and its bytes are counted when the last of it has gone."""
        left, count = list(views), 0
        while left:
            if not self._unsent:
                self._unsent = self._encrypt(left)
                self._unsent_holds = _plain_size(self._unsent)
            try:
                while (sent := sock.send(self._unsent, socket.MSG_NOSIGNAL)) < len(self._unsent):
                    self._unsent = self._unsent[sent:]
            except BlockingIOError:
                if count:
                    break
                raise
            _give_back(self._unsent)
            self._unsent = _NOTHING
            drop_front(left, self._unsent_holds)
            count += self._unsent_holds
        return count

    def receive(self, sock: socket.socket, views: Sequence[memoryview], flags: int = 0) -> int:
        """At most the rest of one record. Nothing is read beyond that."""
        if not self._unread:
            while self._missing:
                if not (count := sock.recv_into(self._missing, 0, flags)):
                    return 0
                self._note_arrived(count)
            if (size := len(self._body) - _TAG_SIZE) <= len(views[0]):
                self._decrypt(views[0][:size])
                return size
            self._decrypt(plain := _borrow(size))
            self._unread = plain
        return self._hand_out(views)

    def pack(self, views: Sequence[memoryview]) -> Iterator[Sequence[Buffer]]:
        left = list(views)
        while left:
            record = self._encrypt(left)
            drop_front(left, _plain_size(record))
            yield [record]

    def unpack(self, data: bytes) -> bytes:
        left, plain = memoryview(data), []
        while left:
            count = min(len(left), len(self._missing))
            self._missing[:count], left = left[:count], left[count:]
            self._note_arrived(count)
            if not self._missing:
                plain.append(memoryview(bytearray(len(self._body) - _TAG_SIZE)))
                self._decrypt(plain[-1])
        return b"".join(plain)

    def next_read(self, size: int) -> int:
        return len(self._missing)

    def _encrypt(self, views: Sequence[memoryview]) -> memoryview:
        """The next record, with as much of the views' start as fits."""
        is_in_one = len(views) == 1 or len(views[0]) >= RECORD_SIZE
        plain = views[0][:RECORD_SIZE] if is_in_one else _gathered(views)
        cipher, nonce = self._next()
        record = _borrow(_PREFIX.size + len(plain) + _TAG_SIZE)
        record[: _PREFIX.size] = prefix = _PREFIX.pack(len(plain), len(plain) ^ _ALL_BITS)
        cipher.encrypt_into(nonce, plain, prefix, record[_PREFIX.size :])
        if not is_in_one:
            _give_back(plain)
        return record

    def _note_arrived(self, count: int) -> None:
        """The complement shows a damaged size at once. The tag would only after a long wait."""
        self._missing = self._missing[count:]
        if not (self._missing or self._body):
            size, complement = _PREFIX.unpack(self._prefix)
            if size ^ complement != _ALL_BITS or not 0 < size <= RECORD_SIZE:
                self._is_broken = True
                raise Damaged("the size of a message was damaged on its way")
            self._missing = self._body = _borrow(size + _TAG_SIZE)

    def _decrypt(self, into: memoryview) -> None:
        cipher, nonce = self._next()
        try:
            cipher.decrypt_into(nonce, self._body, self._prefix, into)
        except InvalidTag:
            self._is_broken = True
            raise Damaged("a message was damaged on its way") from None
        _give_back(self._body)
        self._body, self._missing = _NOTHING, self._prefix

    def _next(self) -> tuple[AESGCM, bytes]:
        """The only source of nonces."""
        if self._is_broken:
            raise Damaged("an earlier message was damaged on its way")
        if os.getpid() != self._process:  # it would repeat its parent's
            raise WireError("a forked process can't use its parent's connection")
        if self._count and not self._count % RECORDS_A_KEY:
            self._key = hmac.digest(self._key, b"next key", "sha256")
            self._cipher = AESGCM(self._key)
        self._count += 1
        return self._cipher, self._count.to_bytes(_NONCE_SIZE, "little")

    def _hand_out(self, views: Sequence[memoryview]) -> int:
        unread, count = self._unread, 0
        for view in views:
            part = unread[count : count + len(view)]
            view[: len(part)] = part
            if (count := count + len(part)) == len(unread):
                self._unread = _NOTHING
                _give_back(unread)
                return count
        self._unread = unread[count:]
        return count


def _plain_size(record: memoryview) -> int:
    return len(record) - _PREFIX.size - _TAG_SIZE


def _gathered(views: Sequence[memoryview]) -> memoryview:
    room, size = _borrow(RECORD_SIZE), 0
    for view in views:
        part = view[: RECORD_SIZE - size]
        room[size : size + len(part)] = part
        if (size := size + len(part)) == RECORD_SIZE:
            break
    return room[:size]


def _borrow(size: int) -> memoryview:
    if size < _POOLED_FROM:
        return memoryview(bytearray(size))
    try:
        return memoryview(_pool.pop())[:size]
    except IndexError:
        return memoryview(bytearray(_LARGEST))[:size]


def _give_back(borrowed: memoryview) -> None:
    if isinstance(buffer := borrowed.obj, bytearray) and len(buffer) == _LARGEST:
        _pool.append(buffer)
