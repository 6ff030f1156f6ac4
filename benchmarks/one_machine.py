"""Jobs on one machine, from command to volume, with whichever nearhit this Python has.

    python benchmarks/one_machine.py FOLDER 1024:256:8:exact 1024:256:8 768:192:2:430M

Each job is SIZE:SLICES:NODES, where NODES may be `auto`. Then come any of `exact` for `--no-cache`,
a size for `--memory`, a tilt such as `30deg`, `1500views`, `79iterations`, and `finufft` or
`toeplitz` for the solvers of `finufft_baseline.py`. The scans are simulated once, and kept in
FOLDER with their first exact volumes, against which later ones are checked. Only those two solvers
need anything else from this repository, so the script can time an older version too.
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


def python(*words):
    done = subprocess.run([sys.executable, "-m", *map(str, words)], capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stdout + done.stderr)
    return done.stdout


def recon(scan, out, *options):
    """The command's seconds, and figures from its report."""
    report, began = out.with_suffix(".json"), time.perf_counter()
    python("nearhit", "recon", scan, "--out", out, "--report", report, *options)
    seconds, run = time.perf_counter() - began, json.loads(report.read_text())
    report.unlink()
    hits = (run["hits_local"] + run["hits_remote"]) / max(run["lookups"] + run["bypassed"], 1)
    figures = f"iterations {sum(run['iteration_seconds']):.2f}, hits {hits:.0%}"
    return f"{seconds:.2f} s, {figures}, saves {len(run['saved'])}", run["phases"]


def baseline(scan, out, *options):
    began = time.perf_counter()
    run = json.loads(python("benchmarks.finufft_baseline", scan, "--out", out, *options))
    return f"{time.perf_counter() - began:.2f} s, iterations {run['solving']:.2f}", {}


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
            recipe = "--size", size, "--angles", views, "--seed", SEED
            python("nearhit", "simulate", scan, *recipe, *geometry)
        more = ["--iterations", number(job, "iterations", 80)]
        if "finufft" in how or "toeplitz" in how:
            line, phases = baseline(
                scan, out, *geometry, *more, *["--toeplitz"] * ("toeplitz" in how)
            )
        else:
            more += ["--no-cache"] * ("exact" in how) + ["--nodes", nodes] * (nodes != "auto")
            more += [word for each in how if each[-1] in "KMG" for word in ("--memory", each)]
            line, phases = recon(scan, out, *geometry, *more)
        print(
            job, line + (f", drift {drift(out, exact):.4%}" if exact.exists() else ""), flush=True
        )
        if phases and len(jobs) < 6:
            print("  ", *(f"{name} {t:.1f}" for name, t in phases.items() if t >= 0.05))
        out.rename(exact) if "exact" in how and not exact.exists() else out.unlink()


if __name__ == "__main__":
    main(*sys.argv[1:])
