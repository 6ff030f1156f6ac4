"""The compressed copy of a whole draft. Chunks of unknown size can't be written by offset."""

import json
import os
import zlib
from itertools import product
from pathlib import Path

import numpy as np
import zstandard

from nearhit import waits
from nearhit.scans.frames import BATCH_BYTES, in_threads, read_at, thread_count
from nearhit.scans.volumes import formats, pyramid
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.spans import batches

_ZSTD = {"id": "zstd", "level": 1}


@waits.on(waits.VOLUME)
def compress(spec: VolumeSpec, plain: Path, offset: int, copy: Path, run: str) -> None:
    """`offset` is that of the voxels in the files of `plain`."""
    if spec.format == "h5":
        return _hdf5(spec, plain, offset, copy, run)

    def write(place: tuple[int, int]) -> None:
        source, target = (formats.slice_file(each, "zarr", *place) for each in (plain, copy))
        coder = zstandard.ZstdCompressor(1, write_checksum=True)
        target.unlink()
        with source.open("rb") as voxels, target.open("xb") as chunk:
            coder.copy_stream(voxels, chunk, os.fstat(voxels.fileno()).st_size)

    formats.create_empty(spec, copy, run)
    for level, (depth, _, _) in enumerate(pyramid.shapes(spec.shape)):
        in_threads(write, list(product(range(depth), [level])))
        array = copy / f"{level}/.zarray"
        layout = json.loads(array.read_bytes()) | {"compressor": _ZSTD}
        array.unlink()
        formats.write_json(array, layout)


@waits.on(waits.VOLUME)
def _hdf5(spec: VolumeSpec, plain: Path, offset: int, copy: Path, run: str) -> None:
    """Shuffle and Deflate, which every reader has. The library would use only one core."""
    (depth, height, width), size = spec.shape, spec.voxel_bytes
    rows = min(max(BATCH_BYTES // (4 * size * width), 1), height)
    corners = list(product(range(depth), range(0, height, rows), [0]))

    def deflate(corner: tuple[int, int, int]) -> bytes:
        (z, y, _), chunk = corner, np.zeros((rows, width, size), np.uint8)
        start = offset + (z * height + y) * width * size
        read_at(voxels.fileno(), chunk[: height - y].reshape(-1), start, str(plain))
        coder = zlib.compressobj(1, strategy=zlib.Z_RLE)  # noise has no repeats but runs
        return coder.compress(chunk.reshape(-1, size).T.copy().data) + coder.flush()

    layout = {"chunks": (1, rows, width), "shuffle": True, "compression": "gzip"}
    with plain.open("rb") as voxels, formats.new_hdf5(spec, copy, run, **layout) as data:
        for batch in batches(len(corners), 4 * thread_count()):
            for at, chunk in zip(corners[batch], in_threads(deflate, corners[batch]), strict=True):
                data.id.write_direct_chunk(at, chunk)
