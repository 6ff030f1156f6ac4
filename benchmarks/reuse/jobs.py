"""One simulated scan through `nearhit recon`, exactly and in each way that the cache runs.

The slab and the axis are given.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import h5py
import numpy as np

from benchmarks.reuse.trials import Case, Outcome, drifts, note_on, simulator_of
from benchmarks.truth import Case as PreparedScan
from nearhit.cache.policy.gates import DEFAULT_TOLERANCE
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.simulation.scan import Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.lamino.solver.survey import wide_grid
from nearhit.recon.job.error_limits import starts_narrow
from nearhit.recon.job.memory import MemoryNeeds

WAYS = ("one machine", "between machines", "offloaded")
_NODES = {"between machines": 4}  # for several boundaries, and owners to even out


def through_recon(case: Case, ways: tuple[str, ...] = WAYS) -> list[tuple[str, Outcome]]:
    """For each way, a `note_on` the run, and the outcome."""
    simulator = simulator_of(case)
    phantom, survey, found = simulator.phantom, PreparedScan(simulator, None).survey, []
    true_contrasts = phantom.contrasts(simulator.truth())
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        write_scan(simulator, folder / "scan.h5")
        exact, _ = _recon(case, simulator, folder, "exact")
        for way in ways:
            volume, report = _recon(case, simulator, folder, way)
            late = report["late_answers"] / max(report["lookups"], 1)
            note = note_on(case, survey, "widen" in report["phases"], late)
            hits = "".join(report["hits"])
            measures = drifts(volume, exact, phantom, true_contrasts)
            seconds = sum(report["iteration_seconds"])
            found.append((note, Outcome(hits.count("1") / len(hits), *measures, seconds)))
    return found


def _recon(case: Case, simulator: Simulator, folder: Path, way: str) -> tuple[np.ndarray, Any]:
    out, report, nodes = folder / "volume.h5", folder / "run.json", _NODES.get(way, 2)
    options = {
        "lamino-angle": case.tilt,
        "slices": simulator.slices,
        "rotation-axis": simulator.axis,
        "iterations": case.iterations,
        "tv-weight": case.tv,
        "weighting": case.weighting,
        "nodes": nodes,
        "out": out,
        "report": report,
    }
    if way == "offloaded":
        shape = simulator.angles, case.tilt, simulator.height, case.size
        grid = wide_grid(case.size, case.tilt) if case.width else None
        geometry = make_geometry(*shape, slices=simulator.slices, grid=grid)
        needs = MemoryNeeds.of(
            geometry, nodes, 1, narrow=starts_narrow(DEFAULT_TOLERANCE, [case.tv])
        )
        limits = range(needs.least_memory + needs.state // 2, needs.least_memory - 1, -(1 << 16))
        options["memory"] = next(limit for limit in limits if needs.budget(limit, "").window)
    words = [f"--{name}={value}" for name, value in options.items()]
    words += ["--no-checks", "--overwrite"] + ["--allow-negative"] * (not case.nonnegative)
    words += ["--no-cache"] if way == "exact" else ["--tolerance=0.1"]
    variables = {"NEARHIT_SOCKETS_ONLY": "1" if way == "between machines" else ""}
    line = [sys.executable, "-m", "nearhit", "recon", str(folder / "scan.h5"), *words]
    done = subprocess.run(line, env=os.environ | variables, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{case}, {way}: {done.stderr}")
    with h5py.File(out) as file:
        return file["/exchange/data"][...], json.loads(report.read_text())
