"""What `--dtype` and `--compress` save and cost, for a finished float32 volume.

    python -m benchmarks.smaller_output VOLUME.h5

One process writes it again in each way. The exit status is 1 if a value is further off than the
manual says.
"""

import sys
import tempfile
import time
from functools import partial
from itertools import product
from pathlib import Path

import numpy as np

from nearhit.scans.frames import in_threads
from nearhit.scans.packing import pack
from nearhit.scans.volumes import staging, writing
from nearhit.scans.volumes.coding import Coding

ROWS = 32


def write(voxels, spec, coding):
    def band(writer, y):
        writer.write(writing.Block(y, 0, coding.encode(voxels[:, y : y + ROWS]).swapaxes(0, 1)))

    staging.prepare(spec, "run")
    staging.begin(draft := staging.Draft(spec, "run", 1), spec)
    starts = list(range(0, voxels.shape[1], ROWS))
    in_threads(partial(band, writer := writing.Writer(draft)), starts)
    writer.commit([*starts, voxels.shape[1]])
    return Path(writing.finish(draft))


def main(source):
    with writing.open_volume(source) as volume:
        voxels = volume.read()
    ends, middle = (float(voxels.min()), float(voxels.max())), voxels.shape[1] // 2
    limits = {"float32": 0, "uint16": (ends[1] - ends[0]) / 128_000, "float16": ends[1] / 2048}
    print("dtype, format, compressed: seconds, share of the bytes, bits on a link, relative error")
    for dtype, kind, compress in product(limits, ("h5", "zarr"), (False, True)):
        coding = Coding.covering(dtype, *ends) if limits[dtype] else Coding(voxels.dtype)
        labels = {"dtype": dtype, "compress": compress} | coding.labels
        with tempfile.TemporaryDirectory(dir=Path(source).parent) as folder:
            spec = writing.VolumeSpec(f"{folder}/v.{kind}", kind, voxels.shape, parameters=labels)
            began = time.perf_counter()
            path = write(voxels, spec, coding)
            seconds = time.perf_counter() - began
            size = sum(each.stat().st_size for each in (path, *path.rglob("*")) if each.is_file())
            with writing.open_volume(path) as volume:
                error = volume.read() - voxels
        band = coding.encode(voxels[:, middle : middle + ROWS])
        print(
            f"{dtype}, {kind}, {compress}: {seconds:.2f}, {size / voxels.nbytes:.2f}, "
            f"{8 * len(pack([band])) / band.size:.1f}, "
            f"{np.linalg.norm(error) / np.linalg.norm(voxels):.1e}"
        )
        if np.abs(error, out=error).max() > limits[dtype]:
            sys.exit("a value is too far off")


if __name__ == "__main__":
    main(*sys.argv[1:])
