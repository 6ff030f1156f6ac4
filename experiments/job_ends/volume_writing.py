"""Ways for 8 processes of 4 threads to put their rows of a volume into one file, durably.

python experiments/job_ends/volume_writing.py [FOLDER]
"""

import mmap
import multiprocessing
import os
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

PROCESSES, THREADS, ROWS_A_CALL = 8, 4, 16


def by_offset(path, n, y0, rows, direct=False, sync=True):
    file = os.open(path, os.O_WRONLY | (os.O_DIRECT if direct else 0))
    block = np.frombuffer(mmap.mmap(-1, rows[:, 0].nbytes), np.float32).reshape(-1, n)
    for z in range(rows.shape[1]):
        block[:] = rows[:, z]
        os.pwrite(file, block, 4 * n * (z * n + y0))
    if sync:
        os.fdatasync(file)
    os.close(file)


def mapped(path, n, y0, rows):
    volume = np.memmap(path, np.float32, "r+", shape=(rows.shape[1], n, n))
    volume[:, y0 : y0 + len(rows)] = rows.swapaxes(0, 1)


WAYS = {  # name: (function, its options, whether blocks are allocated first)
    "pwrite, sync each call": (by_offset, {}, False),
    "the same, allocated": (by_offset, {}, True),
    "pwrite, sync at the end": (by_offset, {"sync": False}, False),
    "O_DIRECT": (by_offset, {"direct": True}, False),
    "O_DIRECT, allocated": (by_offset, {"direct": True}, True),
    "mmap, sync at the end": (mapped, {}, False),
}


def node(rank, way, path, n, barrier):
    function, options, _ = WAYS[way]
    share = n // PROCESSES
    rows = np.full((share, n // 4, n), rank + 1, np.float32)

    def write(y):
        function(path, n, rank * share + y, rows[y : y + ROWS_A_CALL], **options)

    barrier.wait(60)
    with ThreadPoolExecutor(THREADS) as pool:
        list(pool.map(write, range(0, share, ROWS_A_CALL)))
    barrier.wait(60)


def seconds(way, n, folder):
    with tempfile.NamedTemporaryFile(dir=folder) as file:
        file.truncate(n**3)
        if WAYS[way][2]:
            os.posix_fallocate(file.fileno(), 0, n**3)
        barrier = multiprocessing.Barrier(PROCESSES + 1)
        nodes = [
            multiprocessing.Process(target=node, args=(rank, way, file.name, n, barrier))
            for rank in range(PROCESSES)
        ]
        for each in nodes:
            each.start()
        barrier.wait(60)
        began = time.perf_counter()
        barrier.wait(60)
        os.fsync(file.fileno())
        taken = time.perf_counter() - began
        for each in nodes:
            each.join()
        last = np.fromfile(file.name, np.float32, n * n, offset=n**3 - 4 * n * n)
        assert (last == np.arange(n * n) * PROCESSES // (n * n) + 1).all()
        return taken


if __name__ == "__main__":
    folder = sys.argv[1] if len(sys.argv) > 1 else None
    print(f"{'seconds':<26}512²×128 1024²×256")
    for way in WAYS:
        times = [statistics.median(seconds(way, n, folder) for _ in range(3)) for n in (512, 1024)]
        print(f"{way:<26}{times[0]:8.2f}{times[1]:10.2f}", flush=True)
