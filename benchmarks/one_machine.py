"""Jobs on one machine, from command to volume, with whichever nearhit this Python has.

    python benchmarks/one_machine.py FOLDER 256:64:8 1024:256:8:exact 768:192:2:430M

Each job is SIZE:SLICES:NODES, then `exact` for `--no-cache` and a size for `--memory`. The scans
are simulated once, and kept in FOLDER with their exact volumes, against which every volume is
checked. The script needs nothing else from this repository, so it can time an older version too.
"""

import json
import subprocess
import sys
import time
from pathlib import Path

import h5py
import numpy as np

SEED, PHANTOM = 52, "chip"


def nearhit(*words):
    subprocess.run(
        [sys.executable, "-m", "nearhit", *map(str, words)], check=True, capture_output=True
    )


def recon(scan, slices, nodes, out, *more):
    report, began = out.with_suffix(".json"), time.perf_counter()
    geometry = "--lamino-angle", 20, "--slices", slices
    nearhit("recon", scan, *geometry, "--nodes", nodes, "--out", out, "--report", report, *more)
    return time.perf_counter() - began, json.loads(report.read_text())


def drift(path, exact):
    with h5py.File(path) as one, h5py.File(exact) as other:
        pairs = zip(one["/exchange/data"], other["/exchange/data"], strict=True)
        squares = np.sum([[np.vdot(a - b, a - b), np.vdot(b, b)] for a, b in pairs], 0, float)
    return (squares[0] / squares[1]) ** 0.5


def main(folder, *jobs):
    for job in jobs:
        size, slices, nodes, *how = job.split(":")
        scan, exact, out = (Path(folder) / f"{name}{size}.h5" for name in ("scan", "exact", "out"))
        if not scan.exists():
            nearhit(
                "simulate",
                scan,
                "--size",
                size,
                "--slices",
                slices,
                "--seed",
                SEED,
                "--phantom",
                PHANTOM,
            )
            recon(scan, slices, 8, exact, "--no-cache")
        more = [
            w for each in how for w in (["--no-cache"] if each == "exact" else ["--memory", each])
        ]
        seconds, run = recon(scan, slices, nodes, out, *more)
        hits = run["hits_local"] / max(run["lookups"] + run["bypassed"], 1)
        print(
            f"{job} {seconds:.2f} s, iterations {sum(run['iteration_seconds']):.2f},",
            f"hits {hits:.0%}, drift {drift(out, exact):.2%}",
        )
        if len(jobs) < 6:
            print("  ", *(f"{name} {t:.1f}" for name, t in run["phases"].items() if t >= 0.05))
        out.unlink()


if __name__ == "__main__":
    main(*sys.argv[1:])
