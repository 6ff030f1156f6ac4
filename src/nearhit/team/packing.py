"""Messages whose layers have slack, which need not travel.

A packed message has two sizes, its head as it was, and then its pieces without their slack.
"""

import struct
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

NO_HEAD = np.empty(0, np.uint8)
_SIZES = struct.Struct("<QQ")  # of the head, and of the pieces with their slack


class Packing(NamedTuple):
    """How to take the slack out of any whole rows of a trip's layers, and how to put it back."""

    squeeze: Callable[[Sequence[np.ndarray]], np.ndarray]
    """Joins contiguous pieces, without their slack."""
    spread: Callable[[np.ndarray, np.ndarray], object]
    """Fills the second array, of bytes, from what `squeeze` gave."""


def packed(
    packing: Packing | None, head: np.ndarray, pieces: Sequence[np.ndarray]
) -> Sequence[np.ndarray]:
    """The parts of a message."""
    if not packing:
        return (head, *pieces) if head.size else pieces
    sizes = _SIZES.pack(head.nbytes, sum([piece.nbytes for piece in pieces]))
    return np.frombuffer(sizes + head.tobytes(), np.uint8), packing.squeeze(pieces)


def unpacked(
    packing: Packing | None, message: np.ndarray, into: np.ndarray | None = None
) -> np.ndarray:
    """The message as it would have come without packing. If it was packed, `into` may take it."""
    if not packing:
        return message
    head, rest = _SIZES.unpack_from(message.data)
    whole = np.empty(head + rest, np.uint8) if into is None else into.reshape(-1).view(np.uint8)
    if len(whole) != head + rest:
        raise ValueError(f"a message has {head + rest} bytes, and {len(whole)} were expected")
    message = message[_SIZES.size :]
    whole[:head] = message[:head]
    packing.spread(message[head:], whole[head:])
    return whole
