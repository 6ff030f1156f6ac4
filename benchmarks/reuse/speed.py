"""The command's seconds on one machine with and without reuse, on families of scans.

    python -m benchmarks.reuse.speed FOLDER regular-chip:1024x256 untilted:512x96 [--runs 3]

The scans stay in the folder for the next call. `--ways` may add `forced`, which keeps the cache on
where the command would solve exactly. `--other` names another `nearhit` program to time as well.
"""

import argparse
import json
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

from benchmarks.reuse.samples import Case, simulator_of
from benchmarks.reuse.scan_families import draw
from nearhit.lamino.simulation.scan_file import write_scan

WAYS = {"default": [], "exact": ["--no-cache"], "forced": ["--tolerance=0.1"]}


def _case(name: str) -> Case:
    family, shape = name.split(":")
    size, slices = map(int, shape.split("x"))
    case = draw(family, size, seed=0)
    return replace(case, slices=slices, tilt=20 if case.tilt else 0)


def _timed(program: list[str], scan: Path, case: Case, options: list[str]) -> str:
    out, report = scan.with_name("volume.h5"), scan.with_name("run.json")
    options = [*options, f"--lamino-angle={case.tilt}", f"--slices={case.slices}"]
    options += [f"--rotation-axis={case.size / 2}", f"--out={out}", f"--report={report}"]
    started = time.perf_counter()
    subprocess.run([*program, "recon", scan, *options], check=True, capture_output=True)
    seconds, run = time.perf_counter() - started, json.loads(report.read_text())
    out.unlink()
    report.unlink()
    hits = f", {run['hits_local'] / run['lookups']:.0%}" if run["lookups"] else ""
    return f"{seconds:.1f} ({sum(run['iteration_seconds']):.1f}{hits})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("scans", nargs="+")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--ways", nargs="*", choices=WAYS, default=["default", "exact"])
    parser.add_argument("--other")
    options = parser.parse_args()
    options.folder.mkdir(exist_ok=True)
    ways = {way: ([sys.executable, "-m", "nearhit"], WAYS[way]) for way in options.ways}
    ways |= {"other": ([options.other], [])} if options.other else {}
    print("seconds (in iterations, hits)")
    for name in options.scans:
        case, scan = _case(name), options.folder / f"{name.replace(':', '-')}.h5"
        if not scan.exists():
            write_scan(simulator_of(case), scan)
        for _ in range(options.runs):
            times = (f"{way} {_timed(by, scan, case, more)}" for way, (by, more) in ways.items())
            print(name, *times, flush=True)


if __name__ == "__main__":
    main()
