"""Scopes: digests of everything that must be equal before two inputs may be compared."""

import hashlib
from typing import Any

import msgspec
import numpy as np

from nearhit.errors import NearhitError


def _plain(value: Any) -> Any:
    if isinstance(value, np.generic):
        return value.item()
    if isinstance(value, np.ndarray) and not value.dtype.hasobject:
        return ("array", value.dtype.str, value.shape, value.tobytes())
    if isinstance(value, slice | range):
        return ("range", value.start, value.stop, value.step)
    if isinstance(value, complex):
        return ("complex", value.real, value.imag)
    raise TypeError(f"{type(value).__name__} is not a number, text, array, list or dict")


_encoder = msgspec.msgpack.Encoder(enc_hook=_plain, order="deterministic")


def digest(*parts: object) -> bytes:
    """Sixteen bytes that name `parts`, the same in every process. Arrays count by content."""
    try:
        encoded = _encoder.encode(parts)
    except (TypeError, OverflowError) as error:
        raise NearhitError(f"a geometry or location must be plain data: {error}") from error
    return hashlib.blake2b(encoded, digest_size=16).digest()
