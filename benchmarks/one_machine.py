"""Jobs on one machine, from command to volume, with whichever nearhit this Python has.

    python benchmarks/one_machine.py FOLDER 1024:256:8:exact 1024:256:8 768:192:2:430M

Each job is SIZE:SLICES:NODES, and then any of `exact` for `--no-cache`, a size for `--memory`, a
tilt such as `30deg`, and `1500views`. The scans are simulated once, and kept in FOLDER with their
first exact volumes, against which later ones are checked. The script needs nothing else from this
repository, so it can time an older version too.
"""

import json
import re
import subprocess
import sys
import time
from pathlib import Path

import h5py
import numpy as np

SEED = 4417


def nearhit(*words):
    subprocess.run(
        [sys.executable, "-m", "nearhit", *map(str, words)], check=True, capture_output=True
    )


def recon(scan, out, *options):
    report, began = out.with_suffix(".json"), time.perf_counter()
    nearhit("recon", scan, "--out", out, "--report", report, *options)
    seconds, run = time.perf_counter() - began, json.loads(report.read_text())
    report.unlink()
    return seconds, run


def number(job, unit, default):
    return found[1] if (found := re.search(rf":([\d.]+){unit}", job)) else default


def drift(path, exact):
    with h5py.File(path) as one, h5py.File(exact) as other:
        pairs = zip(one["/exchange/data"], other["/exchange/data"], strict=True)
        squares = np.sum([[np.vdot(a - b, a - b), np.vdot(b, b)] for a, b in pairs], 0, float)
    return (squares[0] / squares[1]) ** 0.5


def main(folder, *jobs):
    for job in jobs:
        size, slices, nodes, *how = job.split(":")
        tilt, views = number(job, "deg", 20), number(job, "views", size)
        name, geometry = (
            f"{size}-{slices}-{tilt}-{views}",
            ("--lamino-angle", tilt, "--slices", slices),
        )
        scan, exact, out = (Path(folder) / f"{kind}{name}.h5" for kind in ("scan", "exact", "out"))
        if not scan.exists():
            nearhit("simulate", scan, "--size", size, "--angles", views, "--seed", SEED, *geometry)
        more = ["--no-cache"] * ("exact" in how)
        more += [word for each in how if each[-1] in "KMG" for word in ("--memory", each)]
        seconds, run = recon(scan, out, *geometry, "--nodes", nodes, *more)
        hits = run["hits_local"] / max(run["lookups"] + run["bypassed"], 1)
        print(
            f"{job} {seconds:.2f} s, iterations {sum(run['iteration_seconds']):.2f},",
            f"hits {hits:.0%}" + (f", drift {drift(out, exact):.4%}" if exact.exists() else ""),
        )
        if len(jobs) < 6:
            print("  ", *(f"{name} {t:.1f}" for name, t in run["phases"].items() if t >= 0.05))
        out.rename(exact) if "exact" in how and not exact.exists() else out.unlink()


if __name__ == "__main__":
    main(*sys.argv[1:])
