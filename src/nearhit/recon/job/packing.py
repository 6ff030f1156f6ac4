"""Arrays in fewer bytes, without loss, for the link between a command and its nodes.

Each value's bits are taken as an integer, less the one before it in its line. The small differences
are split into planes of their first, second, ... bytes, and Zstandard codes each plane.
journal/decisions/job/the-commands-link.md compares other ways.
"""

from collections.abc import Sequence

import msgspec
import numpy as np
import zstandard

_CENTRE = 128
"""Added to each difference, so that a small one of either sign has only zeros in its high bytes."""
_FEW_MATCHES = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, min_match=7, hash_log=6, window_log=17
)
"""Noise has no repeats to look for. The gain is the Huffman code's."""


class _Packed(msgspec.Struct, array_like=True):
    dtype: str
    shape: tuple[int, ...]
    planes: list[memoryview]


def pack(arrays: Sequence[np.ndarray]) -> bytes:
    return msgspec.msgpack.encode([_pack(array) for array in arrays])


def unpack(packed: bytes | bytearray) -> list[np.ndarray]:
    return [_unpack(each) for each in msgspec.msgpack.decode(packed, type=list[_Packed])]


def _pack(values: np.ndarray) -> _Packed:
    bits = values.view(f"u{values.itemsize}")
    steps = np.empty(bits.shape, bits.dtype)
    steps[..., :1] = bits[..., :1]
    np.subtract(bits[..., 1:], bits[..., :-1], out=steps[..., 1:])
    steps += _CENTRE
    coder, planes = zstandard.ZstdCompressor(compression_params=_FEW_MATCHES), []
    for byte in range(steps.itemsize):
        if byte:
            steps >>= 8
        planes.append(memoryview(coder.compress(steps.astype(np.uint8).data)))
    return _Packed(values.dtype.str, values.shape, planes)


def _unpack(packed: _Packed) -> np.ndarray:
    decoder = zstandard.ZstdDecompressor()
    planes = (np.frombuffer(decoder.decompress(plane), np.uint8) for plane in packed.planes[::-1])
    bits = next(planes).astype(f"u{len(packed.planes)}")
    for plane in planes:
        bits <<= 8
        bits |= plane
    bits -= _CENTRE
    lines = bits.reshape(packed.shape)
    return np.add.accumulate(lines, axis=-1, dtype=bits.dtype, out=lines).view(packed.dtype)
