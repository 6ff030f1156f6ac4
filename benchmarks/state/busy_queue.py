"""What a long queue costs, and how long an urgent preview waits behind it.

    python -m benchmarks.state.busy_queue --waiting 500

One job fills three nodes. The others are real `reconstruct` calls that stay attached, as threads
of one process. Each figure is the median of five, with the worst.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import nearhit
from benchmarks.state.standing import Standing
from nearhit.jobs import file_waits
from nearhit.jobs.queue import endings
from nearhit.jobs.records import JobRecords
from tests.recon.jobs import TILT, command, simulate, wait_for


def spread(values, unit="s"):
    return f"{statistics.median(values):.2f} {unit} ({max(values):.2f})"


class Desk:
    def __init__(self, standing, size):
        self._standing, self._folder, self._count = standing, standing.folder, 0
        simulate(self._folder / "small.h5")
        simulate(self._folder / "large.h5", size=size)
        self.first = self.attach("large.h5", "solving", slices=size // 4, iterations=10_000)[1]

    def attach(self, scan="small.h5", until="queued", **options):
        """Leaves a call waiting. Returns the seconds until its job had that state, and its id."""
        self._count += 1
        began, reached, jobs = time.monotonic(), threading.Event(), []
        options = {"slices": 16, "lamino_angle": TILT, "cluster": self._standing.url} | options

        def watch(progress):
            if progress.state == until and not jobs:
                jobs.append(progress.id)
                reached.set()

        options |= {"scan": self._folder / scan, "out": self._folder / f"{self._count}.h5"}
        options |= {"progress": watch}
        threading.Thread(target=nearhit.reconstruct, kwargs=options, daemon=True).start()
        assert reached.wait(120)
        return time.monotonic() - began, jobs[0]

    def progress(self):
        return JobRecords(self._standing.cluster.registry, self.first).progress.peek()

    def rates(self, seconds):
        """Of etcd's calls and of the running job's iterations."""
        calls, iteration = self._standing.calls(), self.progress().iteration
        time.sleep(seconds)
        calls, iteration = self._standing.calls() - calls, self.progress().iteration - iteration
        return f"{calls / seconds:.0f} calls and {iteration / seconds:.1f} iterations a second"

    def listing(self):
        began = time.monotonic()
        subprocess.check_output(command("jobs", "list", self._standing.url))
        return time.monotonic() - began

    def preview(self):
        """The seconds from its submission until it has a team, and those of the whole command."""
        epoch, report = self.progress().epoch, self._folder / "preview.json"
        line = ["recon", self._folder / "small.h5", "--lamino-angle", TILT, "--slices", 16]
        line += ["--reconstruction-type", "fbp", "--priority", "high", "--report", report]
        line += ["--out", self._folder / "preview.h5", "--overwrite"]
        subprocess.run(command(*line, "--cluster", self._standing.url), capture_output=True)
        wait_for(
            lambda: (p := self.progress()).epoch > epoch and p.state == "solving", "its return"
        )
        figures = json.loads(report.read_text())
        return figures["phases"]["team"], figures["seconds"]


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--waiting", type=int, default=500)
    parser.add_argument("--size", type=int, default=320, help="of the running job")
    parser.add_argument("--memory", default="350M", help="enough for one job on each node")
    parser.add_argument("--seconds", type=float, default=20, help="for measuring each rate")
    arguments = parser.parse_args()
    file_waits.LOOK = 3600  # or each call would look through all the others' threads every second
    with (
        tempfile.TemporaryDirectory() as name,
        Standing(Path(name), 3, arguments.memory) as standing,
    ):
        desk, joins = Desk(standing, arguments.size), []
        print(f"0 waiting: {desk.rates(arguments.seconds)}", flush=True)
        for waiting in sorted({min(10, arguments.waiting), arguments.waiting}):
            joins += [desk.attach() for _ in range(waiting - len(joins))]
            print(
                f"{waiting} waiting: {desk.rates(arguments.seconds)}, "
                f"a submission {spread([seconds for seconds, _ in joins[-5:]])}, "
                f"jobs list {spread([desk.listing() for _ in range(5)])}",
                flush=True,
            )
        starts, wholes = zip(*(desk.preview() for _ in range(5)), strict=True)
        print(f"a high preview: starts after {spread(starts)}, ends after {spread(wholes)}")
        threading.excepthook = lambda _: None  # the waiting calls lose their cluster
        endings.cancel(standing.cluster, desk.first)


if __name__ == "__main__":
    main()
