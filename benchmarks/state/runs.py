"""What the benchmarks of saving, recovery and offloading share: a scan, and runs of `recon`."""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import h5py
import msgspec

from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.recon.job.run_report import RunReport
from nearhit.scans.volumes.drift import measure_drift
from nearhit.scans.volumes.reading import open_volume

NEARHIT = [sys.executable, "-m", "nearhit"]
ROUNDING = 1e-5


def options(description: str | None, size: int, nodes: int, iterations: int):
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--size", type=int, default=size, help="the output is size² by size/4")
    parser.add_argument("--nodes", type=int, default=nodes)
    parser.add_argument("--iterations", type=int, default=iterations)
    parser.add_argument("--cores", type=int, help="for the job; the rest are left for watching it")
    parser.add_argument("--wide", action="store_true", help="the sample exceeds the detector")
    parser.add_argument("--folder", help="a place on the disk to be measured")
    return parser


class Bench:
    def __init__(self, arguments: argparse.Namespace, folder: Path) -> None:
        self.arguments, self.folder = arguments, folder
        self.scan = folder / "scan.h5"
        self.geometry = ["--lamino-angle", "20", "--slices", str(arguments.size // 4)]
        size = ["--size", str(arguments.size), "--phantom", "chip"]
        size += ["--sample-width", "2.5"] * arguments.wide
        subprocess.run(
            [*NEARHIT, "simulate", self.scan, *size, *self.geometry],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        every = sorted(os.sched_getaffinity(0))
        self._working = every[: arguments.cores]
        self._watching = every[len(self._working) :] or every
        self.cores = -(-len(self._working) // arguments.nodes)
        os.sched_setaffinity(0, self._working)

    def plan(self, *flags: str) -> dict:
        with h5py.File(self.scan) as file:
            shape = file["/exchange/data"].shape
        command = [*NEARHIT, "plan", "--shape", *shape, *self.geometry, "--json", *flags]
        command += [
            "--nodes",
            self.arguments.nodes,
            "--cores",
            self.cores,
            "--rotation-axis-roll",
            0,
        ]
        command += ["--sample-fits"] * (not self.arguments.wide)
        return msgspec.json.decode(subprocess.check_output(list(map(str, command))))

    @contextmanager
    def cluster(self, memory: int | None = None) -> Iterator[Cluster]:
        place = self.folder / "cluster"
        with local.private(place, self.arguments.nodes, memory) as cluster:
            yield cluster
        local.remove(place)

    def recon(
        self, cluster: Cluster, name: str, *flags: str, watch: Callable[[], None] = lambda: None
    ) -> RunReport:
        """Run the command, calling `watch` every 20 ms."""
        report = self.folder / "run.json"
        command = [*NEARHIT, "recon", self.scan, *self.geometry, "--cluster", cluster.spec]
        command += ["--iterations", str(self.arguments.iterations), "--overwrite"]
        command += ["--out", self.folder / f"{name}.h5", "--report", report, *flags]
        with tempfile.TemporaryFile("w+") as output:
            with subprocess.Popen(command, stdout=output, stderr=output) as process:
                try:
                    os.sched_setaffinity(0, self._watching)
                    while process.poll() is None:
                        watch()
                        time.sleep(0.02)
                finally:
                    process.kill()
                    os.sched_setaffinity(0, self._working)
            if process.returncode:
                output.seek(0)
                sys.exit(f"recon failed:\n{output.read()}")
        return msgspec.json.decode(report.read_bytes(), type=RunReport)

    def distance(self, name: str, reference: str, limit: float = ROUNDING) -> float:
        """The relative distance between two volumes, which must be within `limit`."""
        with (
            open_volume(self.folder / f"{name}.h5") as volume,
            open_volume(self.folder / f"{reference}.h5") as expected,
        ):
            distance = measure_drift(volume, expected).whole
        if not distance <= limit:
            sys.exit(f"WRONG: the volume {name} is {distance:.2g} away from {reference}")
        return distance


@contextmanager
def bench(arguments: argparse.Namespace) -> Iterator[Bench]:
    size = arguments.size
    print(f"{size}²×{size // 4}, {arguments.nodes} nodes, {arguments.iterations} iterations")
    with tempfile.TemporaryDirectory(dir=arguments.folder) as folder:
        yield Bench(arguments, Path(folder))
