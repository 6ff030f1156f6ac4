"""The rates of `nearhit.open_state` beside the disk's own: `python -m benchmarks.state.own_solver`.

One process and two nodes share this machine's disk, so each save writes its bytes twice.
"""

import argparse
import os
import tempfile
import time
from pathlib import Path

import numpy as np

import nearhit
from nearhit.cluster.disk.direct import open_direct, write_at
from nearhit.cluster.launch import local
from nearhit.parallel import parallel_map
from nearhit.state.packs import BLOCK_SIZE, aligned_buffer


def seconds_of_two_plain_copies(folder, size):
    def write(path):
        file, block = open_direct(path, os.O_WRONLY | os.O_CREAT), aligned_buffer()
        block[:] = os.urandom(BLOCK_SIZE)
        for offset in range(0, size, BLOCK_SIZE):
            write_at(file, block, offset)
        os.fsync(file)
        os.close(file)

    began = time.perf_counter()
    parallel_map(write, paths := [folder / "one", folder / "two"], 2)
    seconds = time.perf_counter() - began
    for path in paths:
        path.unlink()
    return seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mib", type=int, default=1024)
    parser.add_argument("--memory")
    parser.add_argument("--folder", help="a place on the disk to be measured")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=arguments.folder) as name,
        local.private(Path(name, "cluster"), 2) as cluster,
        nearhit.open_state(cluster, job="rates", geometry=None, memory=arguments.memory) as state,
    ):
        x = state.array("x", (arguments.mib, 1 << 18), np.float32)
        state.resume()
        for iteration in range(1, 5):
            times = [time.perf_counter()]
            for rows in state.bands(x):
                x[rows] += 1
            for step in (lambda: None), (lambda n=iteration: state.save(n)), state.wait:
                step()
                times.append(time.perf_counter())
            passing, staging, rest = np.diff(times)
            plain = seconds_of_two_plain_copies(Path(name), x.nbytes)
            print(
                f"a pass {passing:.2f} s; a save stops the solver for {staging:.2f} s and lasts "
                f"{staging + rest:.2f}, at {plain / (staging + rest):.0%} of the disk's rate"
            )
        with open("/proc/self/status") as status:
            print(*next(line for line in status if line.startswith("VmHWM")).split())
        state.finish()


if __name__ == "__main__":
    main()
