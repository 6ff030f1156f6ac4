"""One scan through `nearhit recon`, exactly and in each way that the cache runs.

The slab and the axis are given.
"""

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import h5py
import numpy as np

from benchmarks.reuse.samples import Case, simulator_of
from benchmarks.reuse.trials import Outcome, drifts, local_change
from nearhit.engine.payoff import ALWAYS_CACHE_VARIABLE
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.simulation.scan import Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.lamino.solver.survey import wide_grid
from nearhit.recon.job.memory import MemoryNeeds
from nearhit.scans.volumes.drift import measure_drift

WAYS = ("one machine", "between machines", "offloaded")
_OVER_SOCKETS = ("exact", "between machines")
_NODES, _SOCKET_NODES = 2, 4  # four have several boundaries, and owners to even out
_TOOTH_AXIS = 295.6


class Run(NamedTuple):
    outcome: Outcome
    sent: float  # the bytes between workers, over those of the exact solve between machines


def through_recon(
    case: Case, ways: Sequence[str] = WAYS, keep: Path | None = None, region: slice | None = None
) -> list[Run]:
    """A run for each way. The scan and its exact volume stay in `keep`, for the next call.

    A `region` is the same range of rows and of columns.
    """
    simulator = simulator_of(case)
    true_contrasts, runs = simulator.phantom.contrasts(simulator.truth()), []
    layout = [
        f"--lamino-angle={case.tilt}",
        f"--slices={simulator.slices}",
        f"--rotation-axis={simulator.axis}",
        *(
            [f"--region={region.start}:{region.stop},{region.start}:{region.stop}"]
            if region
            else []
        ),
    ]
    options = [
        *layout,
        f"--iterations={case.iterations}",
        f"--tv-weight={case.tv}",
        f"--weighting={case.weighting}",
        *["--allow-negative"] * (not case.nonnegative),
    ]
    margins = [(0, 0), *[(region.start, case.size - region.stop) if region else (0, 0)] * 2]
    with tempfile.TemporaryDirectory() as temporary:
        folder = (keep or Path(temporary)) / str(case).replace(" ", ",")
        folder.mkdir(parents=True, exist_ok=True)
        if not (scan := folder / "scan.h5").exists():
            write_scan(simulator, scan)
        exact, exact_report = _recon(scan, options, "exact", folder)
        for way in ways:
            limit = []
            if way == "offloaded":
                memory = _least_memory(scan, layout) if region else _tight_memory(case, simulator)
                limit = [f"--memory={memory}"]
            volume, report = _recon(scan, options + limit, way, Path(temporary))
            wholes = np.pad(volume, margins), np.pad(exact, margins)
            *_, contrast = drifts(*wholes, simulator.phantom, true_contrasts)
            runs.append(_run(volume, exact, contrast, report, exact_report))
    return runs


def tooth_through_recon(scan: Path, ways: Sequence[str]) -> list[Run]:
    """The same for TomoPy's measured tooth, in which no faint feature is known."""
    options, runs = ["--lamino-angle=0", f"--rotation-axis={_TOOTH_AXIS}"], []
    with tempfile.TemporaryDirectory() as temporary:
        exact, exact_report = _recon(scan, options, "exact", Path(temporary))
        for way in ways:
            volume, report = _recon(scan, options, way, Path(temporary))
            runs.append(_run(volume, exact, 0.0, report, exact_report))
    return runs


def _run(
    volume: np.ndarray, exact: np.ndarray, contrast: float, report: Any, exact_report: Any
) -> Run:
    hits, drift = "".join(report["hits"]), measure_drift(volume, exact)
    figures = drift.whole, drift.sample, contrast, report["seconds"], local_change(volume, exact)
    sent = report["bytes_sent"] / exact_report["bytes_sent"]
    return Run(Outcome(hits.count("1") / max(len(hits), 1), *figures), sent)


def _tight_memory(case: Case, simulator: Simulator) -> int:
    """A limit under which about half of the state is on disk."""
    shape = simulator.angles, case.tilt, simulator.height, case.size
    grid = wide_grid(case.size, case.tilt) if case.width else None
    geometry = make_geometry(*shape, slices=simulator.slices, grid=grid)
    needs = MemoryNeeds.of(geometry, _NODES, 1)
    limits = range(needs.least_memory + needs.state // 2, needs.least_memory - 1, -(1 << 16))
    return next(limit for limit in limits if needs.budget(limit, "").window)


def _least_memory(scan: Path, layout: list[str]) -> int:
    line = [sys.executable, "-m", "nearhit", "plan", str(scan), *layout, f"--nodes={_NODES}"]
    return int(json.loads(subprocess.check_output([*line, "--json"]))["least_memory"])


def _recon(scan: Path, options: list[str], way: str, folder: Path) -> tuple[np.ndarray, Any]:
    """The volume and the report. The command runs unless `folder` already has them."""
    out, report, sockets = folder / f"{way}.h5", folder / f"{way}.json", way in _OVER_SOCKETS
    if not report.exists():
        line = [sys.executable, "-m", "nearhit", "recon", str(scan), *options, "--no-checks"]
        line += [f"--out={out}", f"--report={report}", "--overwrite"]
        line += [f"--nodes={_SOCKET_NODES if sockets else _NODES}"]
        line += ["--no-cache"] * (way == "exact")
        variables = os.environ | {"NEARHIT_SOCKETS_ONLY": "1" if sockets else ""}
        variables[ALWAYS_CACHE_VARIABLE] = "1"
        done = subprocess.run(line, env=variables, capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(f"{scan}, {way}: {done.stderr}")
    with h5py.File(out) as file:
        return file["/exchange/data"][...], json.loads(report.read_text())
