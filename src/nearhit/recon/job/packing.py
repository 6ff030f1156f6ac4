"""Arrays in fewer bytes, for the link between a command and its nodes.

Each value's bits are taken as an integer, less the one before it in its line. The small differences
are split into planes of their first, second, ... bytes, and Zstandard codes each plane.
journal/decisions/job/the-commands-link.md compares other ways.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np
import zstandard

_CENTRE = b"\x80"
"""Added to each byte of a difference, so that a small one's high bytes don't depend on its sign."""
_FEW_MATCHES = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, min_match=7, hash_log=6, window_log=17
)
"""Noise has no repeats to look for. The gain is the Huffman code's."""
_STEP_SHARE = 6e-6
"""Of a volume's high density. The mean of 3³ voxels then moves by about 2 millionths at most."""
_STEPS = 2.0**-100, 2.0**100  # whose inverses are floats too


class _Packed(msgspec.Struct, array_like=True):
    dtype: str
    shape: tuple[int, ...]
    planes: list[memoryview]


def pack(arrays: Sequence[np.ndarray]) -> bytes:
    return msgspec.msgpack.encode([_pack(array) for array in arrays])


def unpack(packed: bytes | bytearray) -> list[np.ndarray]:
    return [_unpack(each) for each in msgspec.msgpack.decode(packed, type=list[_Packed])]


def rounding_step(high_density: float) -> float:
    """A power of two, so that rounding to it is exact. 0 for none."""
    step = _STEP_SHARE * high_density
    return 2.0 ** math.floor(math.log2(step)) if _STEPS[0] < step < _STEPS[1] else 0.0


def pack_voxels(values: np.ndarray, step: float) -> bytes:
    """Float32 lines, rounded to multiples of `step` if that is not 0 and they can be counted."""
    if not (step and max(values.max(), -values.min()) < step * np.iinfo(np.int32).max / 2):
        return pack([values])
    scaled = values * np.float32(1 / step)
    return pack([np.rint(scaled, out=scaled).astype(np.int32), np.array([[step]], np.float32)])


def unpack_voxels(packed: bytes | bytearray) -> np.ndarray:
    values, *step = unpack(packed)
    return np.multiply(values, step[0], dtype=np.float32) if step else values


def _pack(values: np.ndarray) -> _Packed:
    bits = values.view(f"u{values.itemsize}")
    steps = np.empty(bits.shape, bits.dtype)
    steps[..., :1] = bits[..., :1]
    np.subtract(bits[..., 1:], bits[..., :-1], out=steps[..., 1:])
    steps += int.from_bytes(_CENTRE * steps.itemsize)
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
    bits -= int.from_bytes(_CENTRE * bits.itemsize)
    lines = bits.reshape(packed.shape)
    return np.add.accumulate(lines, axis=-1, dtype=bits.dtype, out=lines).view(packed.dtype)
