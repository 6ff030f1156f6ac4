"""Arrays in fewer bytes, for the link between a command and its nodes.

Each value's bits are taken as an integer, less the one before it in its line. The small differences
are split into planes of their first, second, ... bytes, and Zstandard codes each plane.
journal/decisions/job/the-commands-link.md compares other ways.
"""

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
_RUN_VOXELS = 128
_ROUGHNESS_BITS = 3
"""A run is rounded to at most an eighth of the usual change from one voxel to the next."""
_RANGE_BITS = 11
"""And to at most 1/2048 of its range, which is the finer step in pure noise."""
_FLOAT_BITS = 24
_LEAST_EXPONENT = -100  # a finer step's inverse may not be a float


class _Packed(msgspec.Struct, array_like=True):
    dtype: str
    shape: tuple[int, ...]
    planes: list[memoryview]


def pack(arrays: Sequence[np.ndarray]) -> bytes:
    return msgspec.msgpack.encode([_pack(array) for array in arrays])


def unpack(packed: bytes | bytearray) -> list[np.ndarray]:
    return [_unpack(each) for each in msgspec.msgpack.decode(packed, type=list[_Packed])]


def pack_voxels(values: np.ndarray, may_round: bool) -> bytes:
    """Float32 lines. If they are rounded, zeros stay zeros and nothing changes its sign."""
    if not (may_round and np.isfinite(values).all()):
        return pack([values])
    width = values.shape[-1]
    if short := -width % _RUN_VOXELS:
        values = np.pad(values, [(0, 0)] * (values.ndim - 1) + [(0, short)], "edge")
    runs = values.reshape(*values.shape[:-1], -1, _RUN_VOXELS)
    exponents = _step_exponents(runs)
    scaled = runs * np.ldexp(np.float32(1), -exponents)[..., None]
    codes = np.rint(scaled, out=scaled).astype(np.int32).reshape(values.shape)
    return pack([codes[..., :width], exponents])


def unpack_voxels(packed: bytes | bytearray) -> np.ndarray:
    lines, *exponents = unpack(packed)
    if not exponents:
        return lines
    steps = np.ldexp(np.float32(1), exponents[0]).repeat(_RUN_VOXELS, axis=-1)
    return np.multiply(lines, steps[..., : lines.shape[-1]], dtype=np.float32)


def _step_exponents(runs: np.ndarray) -> np.ndarray:
    """A run's roughness is the geometric mean of its changes, which a dense edge hardly raises."""
    low, high = runs.min(axis=-1), runs.max(axis=-1)
    with np.errstate(over="ignore"):
        biased = (np.diff(runs).view(np.uint32) >> 23).astype(np.uint8)  # the exponents' bits
    changes = np.count_nonzero(biased, axis=-1)
    roughness = biased.sum(axis=-1, dtype=np.int32) // np.maximum(changes, 1) - 127
    span = np.frexp(high / 2 - low / 2)[1]
    finest = np.maximum(np.frexp(np.maximum(-low, high))[1] - _FLOAT_BITS, _LEAST_EXPONENT)
    wanted = np.minimum(roughness - _ROUGHNESS_BITS, span - _RANGE_BITS)
    return np.asarray(np.maximum(wanted, finest), np.int8)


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
