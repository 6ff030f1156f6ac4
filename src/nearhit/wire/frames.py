"""The frame format, without any I/O.

A frame is a 12-byte prefix (header size as uint32, payload size as uint64, little-endian), a
MessagePack header, and a raw payload. On one machine, a `Seal`'s mark follows the header.
"""

import struct
from collections.abc import Iterable
from functools import cache
from typing import Any

import msgspec

Address = tuple[str, int]
Buffer = Any  # C-contiguous, with the buffer protocol; Python 3.11 has no name for that type

PREFIX = struct.Struct("<IQ")
MAX_HEADER = 16 << 20
MAX_PAYLOAD = 1 << 40


class WireError(ConnectionError):
    """The peer is gone, silent, unauthenticated, or sent something that is not a frame."""


class WireTimeout(WireError):
    """The peer made no progress within the timeout."""


class NotListening(WireError):
    """The peer's machine answered that nothing listens on the port."""


class Unauthenticated(WireError):
    """The peer speaks another protocol or does not have the cluster's secret."""

    answer = b""
    """What to send before hanging up, so that the peer can tell why."""


class Damaged(WireError):
    """A message is not as it was sent."""


def byte_views(buffers: Iterable[Buffer]) -> list[memoryview]:
    """Flat views of the buffers that are not empty."""
    return [view.cast("B") for buffer in buffers if (view := memoryview(buffer)).nbytes]


def drop_front(views: list[memoryview], count: int) -> None:
    """Take `count` bytes off the front."""
    whole = 0
    while whole < len(views) and count >= len(views[whole]):
        count -= len(views[whole])
        whole += 1
    del views[:whole]
    if count:
        views[0] = views[0][count:]


def encode_head(header: Any, payload_size: int) -> bytes:
    """Everything of a frame that comes before its payload."""
    encoded = msgspec.msgpack.encode(header, enc_hook=_plain_number)
    if len(encoded) > MAX_HEADER:
        raise ValueError(f"a header of {len(encoded)} bytes is too large; send it as a payload")
    return PREFIX.pack(len(encoded), payload_size) + encoded


def _plain_number(value: Any) -> Any:
    """NumPy's scalars, as which indices and sizes often come."""
    return value.item()


def decode_prefix(prefix: Buffer, max_payload: int = MAX_PAYLOAD) -> tuple[int, int]:
    """The sizes of header and payload, refused before anything is allocated for them."""
    header_size, payload_size = PREFIX.unpack_from(prefix)
    if not 0 < header_size <= MAX_HEADER:
        raise WireError(f"a header of {header_size} bytes is outside the limit of {MAX_HEADER}")
    if payload_size > max_payload:
        raise WireError(f"a payload of {payload_size} bytes is over the limit of {max_payload}")
    return header_size, payload_size


def decode_header(encoded: Buffer, kind: Any) -> Any:
    decoder = _decoder(kind)
    try:
        return decoder.decode(encoded)
    except (msgspec.DecodeError, UnicodeError, RecursionError, TypeError) as error:
        raise WireError(f"malformed header: {error}") from None


@cache
def _decoder(kind: Any) -> msgspec.msgpack.Decoder:
    return msgspec.msgpack.Decoder(kind)
