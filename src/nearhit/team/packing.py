"""Messages whose layers have slack, which need not travel.

A packed message has two sizes, its head as it was, and then its pieces without their slack.
A relay gets a `Parcel` instead, whose pieces it can pass on without unpacking them.
"""

import struct
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

NO_HEAD = np.empty(0, np.uint8)
_SIZES = struct.Struct("<QQ")  # of the head, and of the pieces with their slack


class Packing(NamedTuple):
    """How to take the slack out of any whole rows of a trip's layers, and how to put it back."""

    squeeze: Callable[..., np.ndarray]
    """Joins contiguous pieces, without their slack. It may be given `ends` to fill with where each
    one's bytes end, and must then allow for those to be joined in any other order."""
    spread: Callable[[np.ndarray, Sequence[np.ndarray]], object]
    """Fills contiguous pieces from what `squeeze` gave."""


def packed(
    packing: Packing | None, head: np.ndarray, pieces: Sequence[np.ndarray]
) -> Sequence[np.ndarray]:
    """The parts of a message."""
    size = sum([piece.nbytes for piece in pieces])
    return passed_on(packing, head, size, [packing.squeeze(pieces)] if packing else pieces)


def passed_on(
    packing: Packing | None, head: np.ndarray, size: int, parts: Sequence[np.ndarray]
) -> Sequence[np.ndarray]:
    """The same, from `parts` that are packed already, and had this `size` before."""
    if packing:
        head = np.frombuffer(_SIZES.pack(head.nbytes, size) + head.tobytes(), np.uint8)
    return (head, *parts) if head.size else parts


def parcelled(packing: Packing | None, pieces: Sequence[np.ndarray]) -> Sequence[np.ndarray]:
    """The parts of a `Parcel`."""
    ends = np.cumsum([0, *(piece.nbytes for piece in pieces)], dtype=np.int64)
    return (ends, packing.squeeze(pieces, ends=ends[1:])) if packing else (ends, *pieces)


class Parcel:
    """The bytes of so many packed pieces, after a list of where they begin and end."""

    def __init__(self, message: np.ndarray, count: int) -> None:
        self._ends = struct.unpack_from(f"{count + 1}q", message.data)
        self._bytes = message[8 * (count + 1) :]

    def pieces(self, first: int, stop: int) -> np.ndarray:
        return self._bytes[self._ends[first] : self._ends[stop]]


def unpacked(packing: Packing | None, message: np.ndarray) -> np.ndarray:
    """The message as it would have come without packing."""
    if not packing:
        return message
    head = head_of(message)
    whole = np.empty(sum(_SIZES.unpack_from(message.data)), np.uint8)
    whole[: len(head)] = head
    unpack_into(packing, message, [whole[len(head) :]])
    return whole


def head_of(message: np.ndarray) -> np.ndarray:
    """The head of a packed message."""
    return message[_SIZES.size : _SIZES.size + _SIZES.unpack_from(message.data)[0]]


def unpack_into(packing: Packing, message: np.ndarray, pieces: Sequence[np.ndarray]) -> None:
    """Put what follows a packed message's head straight in its place."""
    head, size = _SIZES.unpack_from(message.data)
    if size != (room := sum([piece.nbytes for piece in pieces])):
        raise ValueError(f"a message has {size} bytes, and {room} were expected")
    packing.spread(message[_SIZES.size + head :], pieces)
