"""The core-seconds of each step of a save, for each GB: `python -m benchmarks.state.save_steps`.

Two nodes run in this process and talk over loopback, so a real link's cost comes on top.
"""

import argparse
import tempfile
import time
from pathlib import Path
from unittest.mock import patch

import numpy as np

from nearhit.state import packs, parity
from nearhit.wire import connection
from tests.state.rig import Rig

TILE_BYTES = 4 << 20


def timed(name, size, step):
    began, spent = time.perf_counter(), time.process_time()
    result = step()
    spent, seconds = time.process_time() - spent, time.perf_counter() - began
    print(f"{name:34}{spent / size * 1e9:5.2f} core-s/GB, {size / seconds / 1e9:5.2f} GB/s")
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tiles", type=int, default=128, help="of 4 MiB")
    parser.add_argument("--folder", help="a place on the disk to be measured")
    arguments = parser.parse_args()
    values = np.random.default_rng(0).integers(256, size=(arguments.tiles, TILE_BYTES), dtype="u1")
    tiles, size = {str(number): tile for number, tile in enumerate(values)}, values.nbytes
    rows = [*map(memoryview, values)]
    timed("checksums alone", size, lambda: [*map(packs.checksum, rows)])
    block = parity.Shards(packs.PAGE, TILE_BYTES)
    parity.encode(block, rows[0])
    timed("parity alone", size, lambda: sum(len(parity.encode(block, row)) for row in rows))
    with tempfile.TemporaryDirectory(dir=arguments.folder) as folder:
        rig = Rig(Path(folder), "ab")
        saver, _ = rig.new_epoch(memory=size)
        saver.reserve_snapshots()[:] = 0
        for iteration, encrypts in enumerate([False, False, True], 1):
            with patch.object(connection, "leaves_machine", lambda _, answer=encrypts: answer):
                staged = timed("staging", size, lambda n=iteration: saver.stage_all(n, tiles, None))
                name = "both copies, encrypted" if encrypts else "both copies"
                secured = timed(name, size, lambda staged=staged: saver.secure_all(staged))
            manifest = timed("commit", size, lambda n=iteration, t=secured: saver.commit(n, t, b""))
        timed("scrub of both copies", size, lambda: saver.scrub(manifest))
        timed("load from the own disk", size, lambda: saver.load(manifest, tiles))
        timed("deleting one copy", size, rig.store("n0").discard)
        rig.close()


if __name__ == "__main__":
    main()
