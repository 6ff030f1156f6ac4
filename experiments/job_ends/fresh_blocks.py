"""Whether a disk takes a volume sooner in longer strips, or over blocks that were written before.

    python experiments/job_ends/fresh_blocks.py FOLDER [SLICES] [PAUSE]

Sixteen threads write 2048² slices as the rows of 16 nodes arrive. FOLDER must hold two volumes.
"""

import mmap
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from nearhit import libc

WIDTH, NODES, LINE = 2048, 16, 4 * 2048


def write(path, slices, rows):
    file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    libc.allocate(file, slices * WIDTH * LINE)
    (strip := mmap.mmap(-1, rows * LINE)).write(os.urandom(rows * LINE))
    began, times = time.perf_counter(), []

    def node(number):
        for y in range(number * WIDTH // NODES, (number + 1) * WIDTH // NODES, rows):
            for z in range(slices):
                os.pwrite(file, strip, (z * WIDTH + y) * LINE)
                times.append(time.perf_counter() - began)

    with ThreadPoolExecutor(NODES) as pool:
        list(pool.map(node, range(NODES)))
    os.fdatasync(file)
    os.close(file)
    eighths = " ".join(f"{each:.1f}" for each in times[:: len(times) // 8][1:])
    print(f"{path.name}, {rows} rows: {time.perf_counter() - began:.1f} s; eighths at {eighths}")


def main(folder, slices=512, pause=20):
    for name, rows in ("first", 32), ("first", 32), ("second", 128):
        write(Path(folder, name), int(slices), rows)
        time.sleep(float(pause))
    for name in "first", "second":
        Path(folder, name).unlink()


if __name__ == "__main__":
    main(*sys.argv[1:])
