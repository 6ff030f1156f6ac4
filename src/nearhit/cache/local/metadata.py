"""The metadata that travels with an entry."""

import math
from functools import lru_cache
from typing import Literal

import msgspec
import numpy as np

from nearhit.cache.local.entry import Entry

_NUMBERS = {
    np.dtype(order + code).str
    for code in "?" + np.typecodes["AllInteger"] + np.typecodes["AllFloat"]
    for order in "<>"
}


class Part(msgspec.Struct, array_like=True, frozen=True):
    """One array or number in an input or a result."""

    kind: Literal["array", "tensor", "scalar", "number"]  # a scalar is NumPy's, a number Python's
    dtype: str
    shape: tuple[int, ...]
    order: tuple[int, ...] = ()  # of its axes in memory, slowest first; none for C order


class Form(msgspec.Struct, array_like=True, frozen=True):
    """How a value is made of arrays. Without parts, it is one plain array."""

    parts: tuple[Part, ...] = ()
    is_tuple: bool = False
    returns_none: bool = False  # the function only fills `out`


class Metadata(msgspec.Struct, array_like=True, frozen=True):
    """What a reader must know about a stored result."""

    dtype: str
    shape: tuple[int, ...]
    input_digest: bytes = b""  # tells an identical input from one that only has the same key
    form: Form = Form()

    @property
    def size(self) -> int:
        return math.prod(self.shape) * np.dtype(self.dtype).itemsize

    def empty(self) -> np.ndarray:
        return np.empty(self.shape, self.dtype)

    def over(self, payload: np.ndarray | memoryview) -> np.ndarray:
        """The result in these bytes. It keeps them alive, and is read-only if they are."""
        return np.frombuffer(payload, self.dtype).reshape(self.shape)


read_metadata = lru_cache(256)(msgspec.msgpack.Decoder(Metadata).decode)


def describes_payload(entry: Entry) -> bool:
    """Whether the entry's metadata is of an array of numbers, exactly as large as its payload."""
    try:
        metadata = read_metadata(entry.metadata)
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        return False
    return _size(metadata.dtype, metadata.shape) == entry.size and (
        not metadata.form.parts or _fills(metadata.form.parts, entry.size)
    )


def _fills(parts: tuple[Part, ...], size: int) -> bool:
    sizes = [_size(part.dtype, part.shape) for part in parts]
    numbers_alone = all(not part.shape or part.kind in ("array", "tensor") for part in parts)
    ordered = all(not p.order or sorted(p.order) == list(range(len(p.shape))) for p in parts)
    return numbers_alone and ordered and None not in sizes and sum(filter(None, sizes)) == size


@lru_cache(256)
def _size(dtype: str, shape: tuple[int, ...]) -> int | None:
    """None unless such an array of numbers can exist."""
    try:
        return np.broadcast_to(np.empty((), dtype), shape).nbytes if dtype in _NUMBERS else None
    except (ValueError, OverflowError):
        return None
