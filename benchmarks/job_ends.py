"""The ends of a job on imitation machines: starting, reading the scan and writing the volume.

    python -m benchmarks.job_ends --size 1024 --slices 256 --angles 750 --nodes 6

The command and etcd have a machine of their own, with a quarter of the cores and a link of
`--command-gbit`. The nodes' disks are in memory, so that saves don't slow the command's. The job is
cut to a few iterations, and runs once for each route. The exit status is 1 if the volumes differ.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from benchmarks import imitation
from benchmarks.main_job import TILT, run
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.scans.volumes.writing import open_volume

HIDDEN = {"relayed": ("in", "out"), "copies": ("out",), "shared": (), "recipe": ("out",)}
"""For each route, the folders that the nodes don't see. A recipe's volume stays on the nodes."""
_SAME = 0.01
"""The cache's choices depend on timing, so volumes differ by up to its drift."""


class Machines(imitation.Machines):
    """The last is the command's."""

    def cores(self, machine):
        cores = sorted(os.sched_getaffinity(0))
        nodes, command = np.split(cores, [len(cores) - max(len(cores) // 4, 1)])
        return [*np.array_split(nodes, self._count - 1), command][machine].tolist()

    def rate(self, machine):
        is_command = machine == self._count - 1
        return round(1000 * self._arguments.command_gbit) if is_command else super().rate(machine)


def start_cluster(arguments, folder, stack):
    """The machines, the prefix that runs something on the command's, and the cluster's URL."""
    nodes, host = arguments.nodes, f"10.0.0.{arguments.nodes + 1}"
    machines = Machines(nodes + 1, arguments, stack)
    stack.enter_context(imitation.built(nodes + 1, folder, machines)).shape()
    at_home = [*machines.on(nodes), "taskset", "-c", ",".join(map(str, machines.cores(nodes)))]
    log = stack.enter_context((folder / "nodes.log").open("w"))
    urls = [f"--{kind}-client-urls=http://{host}:2379" for kind in ("listen", "advertise")]
    etcd = subprocess.Popen([*at_home, "etcd", f"--data-dir={folder}/etcd", *urls], stderr=log)
    stack.enter_context(etcd)
    stack.callback(etcd.kill)
    disks = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    for machine in range(nodes):
        line = [arguments.python, "-m", "nearhit", "node", "--cluster", f"etcd://{host}:2379"]
        line += ["--name", f"n{machine:03d}", "--listen", "0.0.0.0"]
        machines.start(machine, line, disks / str(machine), log)
    machines.wait_for_nodes()
    return machines, at_home, f"etcd://{host}:2379"


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--phantom", default="chip")
    parser.add_argument("--size", type=int, default=1024, help="detector width")
    parser.add_argument("--slices", type=int, default=256)
    parser.add_argument("--angles", type=int, default=750)
    parser.add_argument("--scan", type=Path, help="a simulated scan to use, or to keep this one as")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--command-gbit", type=float, default=2.2)
    parser.add_argument("--iterations", type=int, default=4)
    parser.add_argument("--routes", default=",".join(HIDDEN))
    parser.add_argument("--format", default="h5")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--python", default=[], action="append", help="with a nearhit to time; several take turns"
    )
    imitation.add_arguments(parser)
    parser.set_defaults(gbit=20)
    parser.add_argument("more", nargs="*", help="after --, more options for recon")
    return parser.parse_args()


def time_routes(arguments, folder):
    """Each route's report, with the command's seconds and the middle slice of its volume."""
    with ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=folder)))
        machines, at_home, url = start_cluster(arguments, work, stack)
        for route in arguments.routes.split(","):
            (work / "out").mkdir(exist_ok=True)
            hidden = [{"in": folder / "in", "out": work / "out"}[name] for name in HIDDEN[route]]
            scan = folder / ("scan.json" if route == "recipe" else "in/scan.h5")
            out, report = work / f"out/{route}.{arguments.format}", work / "run.json"
            line = [*at_home, arguments.python, "-m", "nearhit", "recon", scan, "--out", out]
            line += ["--lamino-angle", TILT, "--slices", arguments.slices, "--cluster", url]
            line += ["--iterations", arguments.iterations, "--report", report, *arguments.more]
            for machine, path in ((m, p) for m in range(arguments.nodes) for p in hidden):
                machines.run(machine, f"mount -t tmpfs none {path}")
            time.sleep(1)  # for the nodes' next workers to stand by
            began = time.perf_counter()
            run(*line, *["--out-on-nodes"] * (route == "recipe"))
            found = json.loads(report.read_text()) | {"seconds": time.perf_counter() - began}
            for machine, path in ((m, p) for m in range(arguments.nodes) for p in hidden):
                machines.run(machine, f"umount {path}")
            parts = []
            for path in (name.rpartition(":")[2] for name in found["volumes"]):
                with open_volume(path) as volume:
                    parts.append(volume.read(arguments.slices // 2, arguments.slices // 2 + 1))
                run("rm", "-r", path)
            yield route, found | {"slice": np.concatenate(parts, axis=1)}


def describe(name, runs):
    for one in runs:
        phases = one["phases"]
        one["writing"] = phases["write"] + phases.get("misfit", 0)
        one["reading"] = sum(phases.get(each, 0) for each in ("examine", "read", "backproject"))
        solving = sum(one["iteration_seconds"]) + phases.get("last save", 0)
        one["the rest"] = one["seconds"] - one["writing"] - one["reading"] - solving
    parts = [
        f"{part} {statistics.median(found):.2f} ({min(found):.2f}-{max(found):.2f})"
        for part in ("seconds", "reading", "writing", "the rest")
        for found in [[one[part] for one in runs]]
    ]
    print(f"{name}: {', '.join(parts)}")


def main():
    arguments, runs = parse_arguments(), {}
    os.environ.setdefault("NEARHIT_SECRET", os.urandom(32).hex())
    fields = {name: getattr(arguments, name) for name in ("phantom", "size", "slices", "angles")}
    pythons = arguments.python or [sys.executable]
    with tempfile.TemporaryDirectory() as name:
        (folder := Path(name)).joinpath("in").mkdir()
        (folder / "scan.json").write_text(json.dumps(fields | {"tilt": TILT}))
        if not (scan := arguments.scan or folder / "scan.h5").exists():
            write_scan(Simulator(Simulation(**fields, tilt=TILT)), scan)
        (folder / "in/scan.h5").symlink_to(scan.absolute())
        for _ in range(arguments.repeats):
            for number, arguments.python in enumerate(pythons):
                for route, found in time_routes(arguments, folder):
                    runs.setdefault((route, number), []).append(found)
    for (route, number), found in sorted(runs.items()):
        if len(pythons) == 1:
            print(
                "  ", *(f"{name} {s:.2f}," for name, s in found[-1]["phases"].items() if s > 0.01)
            )
        describe(f"{route} {number}", found)
    first, *others = (one["slice"] for found in runs.values() for one in found)
    if any(np.linalg.norm(other - first) > _SAME * np.linalg.norm(first) for other in others):
        sys.exit("the routes' volumes differ")


if __name__ == "__main__":
    main()
