"""What the benchmarks of saving and recovery share: runs of one job on imitation machines."""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

from benchmarks import imitation
from benchmarks.state.timeline import Timeline, progress_of
from nearhit.cluster.handle import Cluster
from nearhit.scans.volumes import drift
from nearhit.scans.volumes.reading import open_volume


def options(description):
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--size", type=int, default=768, help="the volume is size² by size/4")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--iterations", type=int, default=80)
    parser.add_argument("--memory", help="each node's limit")
    parser.add_argument("--scan", type=Path, help="keep the simulated scan here, for other runs")
    parser.add_argument("--python", default=sys.executable, help="with the nearhit to time")
    parser.add_argument("--timeline", action="store_true", help="print each job's stages")
    imitation.add_arguments(parser)
    parser.set_defaults(gbit=1.0)
    return parser


def simulated(scan, size):
    """The scan's full path. It is made unless it exists."""
    if not scan.exists():
        line = [sys.executable, "-m", "nearhit", "simulate", scan, "--size", size]
        line += ["--lamino-angle", 20, "--slices", size // 4]
        subprocess.run(list(map(str, line)), check=True, capture_output=True)
    return scan.resolve()


def distance(path, reference):
    """Between two volumes, which must be within the limits on drift."""
    with open_volume(path) as volume, open_volume(reference) as expected:
        found = drift.measure_drift(volume, expected)
    if not (found.whole <= drift.DRIFT_LIMIT and found.sample <= drift.SAMPLE_DRIFT_LIMIT):
        sys.exit(f"WRONG: the volume {path.name} is {found} away from {reference.name}")
    return found.whole


class Job:
    def __init__(self, arguments, folder, machines):
        self.machines, self.cluster = machines, Cluster.open(folder / "cluster")
        self._folder, scan = folder, simulated(arguments.scan or folder / "scan.h5", arguments.size)
        self._shows_timeline = arguments.timeline
        geometry = ["--lamino-angle", 20, "--slices", arguments.size // 4]
        self._line = [*machines.on(0), arguments.python, "-m", "nearhit", "recon", scan, *geometry]
        self._line += ["--cluster", self.cluster.spec, "--iterations", arguments.iterations]

    def run(self, name, *flags, watch=lambda seconds, progress: None):
        """The report, with the command's seconds. `watch` is called every 20 ms."""
        report, volume = self._folder / "run.json", self._folder / f"{name}.h5"
        volume.unlink(missing_ok=True)
        line = list(map(str, [*self._line, "--out", volume, "--report", report, *flags]))
        began, watchers = time.monotonic(), [watch, *[Timeline()] * self._shows_timeline]
        with tempfile.TemporaryFile("w+") as output:
            with subprocess.Popen(line, stdout=output, stderr=output) as command:
                while command.poll() is None:
                    progress = progress_of(self.cluster)
                    for each in watchers:
                        each(time.monotonic() - began, progress)
                    time.sleep(0.02)
            if command.returncode:
                output.seek(0)
                sys.exit(f"recon failed:\n{output.read()}")
        run = json.loads(report.read_text()) | {"seconds": time.monotonic() - began}
        if self._shows_timeline:
            print({name: round(seconds, 1) for name, seconds in run["phases"].items()})
            print(*(f"{seconds:.2f}" for seconds in run["iteration_seconds"]))
        return run

    def check(self, name, reference):
        return distance(*(self._folder / f"{each}.h5" for each in (name, reference)))


@contextmanager
def job_on_machines(arguments):
    limit = ["--memory", arguments.memory] if arguments.memory else []
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        with imitation.cluster(arguments.nodes, arguments, folder, arguments.python, limit) as made:
            yield Job(arguments, folder, made)
