"""Bits for each value, and nanoseconds to pack and unpack it, in each lossless way that was tried.

    python experiments/job_ends/commands_link/packings.py VOLUME.h5 SCAN.h5        (needs lz4)

The volume's lines are first rounded to 16 bits, each with its own scale, as the solver holds them.
"""

import sys
import time

import h5py
import lz4.block
import numpy as np
import zstandard

from nearhit.scans.packing import pack, unpack


def planes(values):
    return list(values.reshape(-1, 1).view(np.uint8).T.copy())


def steps(values, axis=-1):
    return np.diff(values, axis=axis, prepend=np.zeros((), values.dtype))


def zigzag(values):
    return (values << 1) ^ (values >> (8 * values.itemsize - 1))


def zstd(level):
    return zstandard.ZstdCompressor(level).compress, zstandard.decompress


LZ4 = lz4.block.compress, lz4.block.decompress
WAYS = {
    "zstd alone": (lambda v: [v], zstd(1)),
    "byte planes, lz4": (planes, LZ4),
    "byte planes, zstd": (planes, zstd(1)),
    "x steps, planes, zstd": (lambda v: planes(zigzag(steps(v))), zstd(1)),
    "the same at level 5": (lambda v: planes(zigzag(steps(v))), zstd(5)),
    "x and y steps": (lambda v: planes(zigzag(steps(steps(v), 1))), zstd(1)),
    "steps from the slice before": (lambda v: planes(zigzag(steps(v, 0))), zstd(1)),
    "as shipped": (lambda v: [[v]], (pack, unpack)),
}


def measure(name, blocks, prepare, coder):
    count, began = sum(block.size for block in blocks), time.process_time()
    packed = [coder[0](part) for block in blocks for part in prepare(block)]
    between = time.process_time()
    for part in packed:
        coder[1](part)
    times = (1e9 * t / count for t in (between - began, time.process_time() - between))
    print(f"  {name:<30}{8 * sum(map(len, packed)) / count:6.2f}", *(f"{t:5.1f}" for t in times))


def main(volume, scan):
    with h5py.File(volume) as file, h5py.File(scan) as raw:
        data = file["exchange/data"]
        depth, height, _ = data.shape
        rows = range(16, height - 32, height // 6)
        floats = [data[z : z + 16, y : y + 32] for y in rows for z in range(0, depth, 32)]
        frames = [raw["exchange/data"][:20].view("i2")]
    scales = [np.maximum(b.max(axis=2, keepdims=True), 1e-30) / 32767 for b in floats]
    rounded = [np.rint(b / scale).astype("i2") for b, scale in zip(floats, scales, strict=True)]
    pages = np.mean([(b.reshape(-1, 1024) == 0).all(axis=1).mean() for b in floats])
    print(f"zero voxels {np.mean([(b == 0).mean() for b in floats]):.0%}, zero pages {pages:.0%}")
    kinds = {"16 bits": rounded, "float32": [b.view("i4") for b in floats], "frames": frames}
    for kind, blocks in kinds.items():
        print(kind)
        for name, way in WAYS.items():
            measure(name, blocks, *way)
    top = max(block.max() for block in floats)
    shared = [np.rint(block * (32767 / top)).astype("i2") for block in floats]
    measure("lossy: one scale for all", shared, *WAYS["as shipped"])


if __name__ == "__main__":
    main(*sys.argv[1:])
