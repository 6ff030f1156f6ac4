"""The note that travels with an entry."""

from functools import lru_cache

import msgspec
import numpy as np


class Note(msgspec.Struct, array_like=True, frozen=True):
    """What a reader must know about a stored result."""

    dtype: str
    shape: tuple[int, ...]
    result_key: bytes = b""

    def empty(self) -> np.ndarray:
        return np.empty(self.shape, self.dtype)


read_note = lru_cache(256)(msgspec.msgpack.Decoder(Note).decode)
