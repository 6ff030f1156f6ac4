"""Arrays in fewer bytes, for the link between a command and its nodes.

Each value's bits are taken as an integer, less those in the line before. The small differences
are split into planes of their first, second, ... bytes, and Zstandard codes each plane.
journal/decisions/job/the-commands-link.md compares other ways.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np
import zstandard

from nearhit.scans import _byte_planes
from nearhit.scans.volumes.writing import page_aligned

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
    """Float32 ones are rounded to multiples of `step`, if that is not 0 and they can be counted."""
    step *= values.dtype == np.float32
    if not (step and max(values.max(), -values.min()) < step * np.iinfo(np.int32).max / 2):
        return pack([values])
    scaled = values * np.float32(1 / step)
    return pack([np.rint(scaled, out=scaled).astype(np.int32), np.array([[step]], np.float32)])


def unpack_voxels(packed: bytes | bytearray) -> np.ndarray:
    values, *step = unpack(packed)
    if step:
        return np.multiply(values, step[0], page_aligned(values.shape, "f4"), dtype=np.float32)
    return values


def _pack(values: np.ndarray) -> _Packed:
    lines = _bytes_of(np.require(values, requirements=["C", "A"]))
    planes = np.empty((values.itemsize, *lines.shape[:2]), np.uint8)
    _byte_planes.split(lines, planes)
    coder = zstandard.ZstdCompressor(compression_params=_FEW_MATCHES)
    coded = [memoryview(coder.compress(plane.data)) for plane in planes]
    return _Packed(values.dtype.str, values.shape, coded)


def _unpack(packed: _Packed) -> np.ndarray:
    lines = _bytes_of(values := page_aligned(packed.shape, packed.dtype))
    planes = np.empty((values.itemsize, *lines.shape[:2]), np.uint8)
    decoder = zstandard.ZstdDecompressor()
    for coded, plane in zip(packed.planes, planes, strict=True):
        if decoder.stream_reader(coded).readinto(plane.data) != plane.size:
            raise ValueError("a packed array is cut short")
    _byte_planes.join(lines, planes)
    return values


def _bytes_of(values: np.ndarray) -> np.ndarray:
    """As `[line, value, byte]`."""
    *outer, width = values.shape
    return values.reshape(-1).view(np.uint8).reshape(math.prod(outer), width, values.itemsize)
