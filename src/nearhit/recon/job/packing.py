"""Arrays as bytes, for the link between a command and its nodes."""

from collections.abc import Sequence

import msgspec
import numpy as np


class _Packed(msgspec.Struct, array_like=True):
    dtype: str
    shape: tuple[int, ...]
    content: bytes


def pack(arrays: Sequence[np.ndarray]) -> bytes:
    return msgspec.msgpack.encode([_Packed(a.dtype.str, a.shape, a.tobytes()) for a in arrays])


def unpack(packed: bytes | bytearray) -> list[np.ndarray]:
    return [
        np.frombuffer(each.content, each.dtype).reshape(each.shape).copy()
        for each in msgspec.msgpack.decode(packed, type=list[_Packed])
    ]
