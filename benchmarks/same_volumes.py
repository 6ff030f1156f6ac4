"""Whether this nearhit gives the volumes of another installation, on each route of the engine.

    python -m benchmarks.same_volumes OTHER_PYTHON [SCAN...]

Exact volumes must agree bit for bit. For cached ones it prints both sides' hits and drift.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import h5py
import numpy as np

from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan

SCANS = {
    "fits": {"size": 128, "slices": 32},
    "large": {"size": 320, "slices": 160},
    "wide": {"size": 128, "slices": 24, "sample_width": 2},
    "wide, refilled": {"size": 128, "slices": 24, "sample_width": 2, "axis": 69},
    "offset": {"size": 128, "slices": 24, "sample_width": 1.5, "axis": 94},
    "few views": {"size": 128, "slices": 24, "angles": 7},
    "gaps": {"size": 160, "slices": 24},
}
CASES = [
    ("fits", "--nodes 1", False),
    *((scan, "--nodes 3", sockets) for scan in SCANS if scan != "large" for sockets in (0, 1)),
    ("fits", "--nodes 2 --tv-weight 1 --remove-stripe-method vo-all", True),
    ("wide", "--nodes 2 --reconstruction-type fbp", False),
    ("large", "--nodes 2 --memory 300M", True),
]


def solve(python: str, scan: Path, words: str, sockets: bool) -> tuple[np.ndarray, float]:
    """The volume and the share of hits."""
    with tempfile.TemporaryDirectory() as folder:
        line = f"--lamino-angle 20 --no-checks --out v.h5 --report run.json {words}".split()
        done = subprocess.run(
            [python, "-m", "nearhit", "recon", scan, *line],
            cwd=folder,
            env=os.environ | {SOCKETS_ONLY_VARIABLE: "1" if sockets else ""},
            capture_output=True,
            text=True,
        )
        if done.returncode:
            sys.exit(done.stderr)
        run = json.loads(Path(folder, "run.json").read_text())
        with h5py.File(Path(folder, "v.h5")) as file:
            hits = run["hits_local"] / max(run["lookups"] + run["bypassed"], 1)
            return file["exchange/data"][()], hits


def main(other: str, *only: str) -> None:
    same = True
    with tempfile.TemporaryDirectory() as folder:
        for name, words, sockets in (case for case in CASES if not only or case[0] in only):
            fields, scan = SCANS[name], Path(folder, f"{name}.h5")
            if not scan.exists():
                write_scan(Simulator(Simulation(tilt=20, **fields)), scan)
            if name == "gaps":
                with h5py.File(scan, "a") as file:
                    for dataset in "data", "data_white", "data_dark":
                        file["exchange"][dataset][:, :, 50:60] = 0
            axis = fields.get("axis", fields["size"] / 2)
            given = f"{words} --slices {fields['slices']} --rotation-axis {axis}"
            (ours, _), (theirs, _), *cached = (
                solve(python, scan, f"{given} --rotation-axis-roll 0 {mode}", sockets)
                for mode in ("--no-cache", "--tolerance 0.1")
                for python in (sys.executable, other)
            )
            same &= (is_same := np.array_equal(ours, theirs))
            figures = [
                f"{hits:.1%} hits, {np.linalg.norm(volume - exact) / np.linalg.norm(exact):.3%}"
                for (volume, hits), exact in zip(cached, (ours, theirs), strict=True)
            ]
            label = f"{name} {words}{' over sockets' * sockets}"
            print(label, "same bits" if is_same else "DIFFERENT", *figures, sep=" | ", flush=True)
    sys.exit(not same)


if __name__ == "__main__":
    main(*sys.argv[1:])
