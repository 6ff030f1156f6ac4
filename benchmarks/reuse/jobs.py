"""One simulated scan through `nearhit recon`, exactly and in each way that the cache runs.

The slab and the axis are given. The rules that decide whether reuse and rounding save time are off,
or small jobs would test nothing. Those that guard the volume are on.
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

from benchmarks.reuse.trials import Case, Outcome, drifts, simulator_of
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.simulation.scan import Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.lamino.solver.survey import wide_grid
from nearhit.recon.job.memory import MemoryNeeds

WAYS = ("one machine", "between machines", "offloaded")
_NODES = {"between machines": 4}  # for several boundaries, and owners to even out
_HOOKS = """
import os
from nearhit.cache.split import operator
from nearhit.lamino.operators import rounded
from nearhit.recon.solve.normal import Normal

operator._GRACE = float("inf")
operator.rounding.differences_pay = lambda *seconds: True
rounded._LEAST_WIDTH, apply = 16, Normal.apply


def noting(self, rows, solve, *others, **options):
    planes = apply(self, rows, solve, *others, **options)
    if self._cache and self._workspace.mesh.rank == 0:
        assert bool(self._on_disk) == ("offloaded" in os.environ["FORMS"])
        stream = self._split._streams[solve]
        form = "rounded" if stream.results.decode else "whole"
        if self._on_disk and not stream.results.decode:
            form = "packed" if planes is self._on_disk[solve] else "exact"
        elif bits := self.bits(solve):
            form = f"{bits}-bit"
        with open(os.environ["FORMS"], "a") as file:
            print(form, stream.contrast, file=file)
    return planes


Normal.apply = noting
"""


def through_recon(case: Case, ways: tuple[str, ...] = WAYS) -> list[tuple[str, Outcome]]:
    """For each way, the planes' usual form with the last share of the cap, and the outcome."""
    simulator = simulator_of(case)
    phantom, found = simulator.phantom, []
    true_contrasts = phantom.contrasts(simulator.truth())
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        write_scan(simulator, folder / "scan.h5")
        (folder / "sitecustomize.py").write_text(_HOOKS)
        exact, _ = _recon(case, simulator, folder, "exact")
        for way in ways:
            volume, report = _recon(case, simulator, folder, way)
            forms, shares = np.loadtxt(folder / f"{way}.forms", str)[-case.iterations :].T
            note = f"{max(set(forms), key=list(forms).count):7} {float(shares[-1]):.3f}"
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
        needs = MemoryNeeds.of(make_geometry(*shape, slices=simulator.slices, grid=grid), nodes, 1)
        options["memory"] = needs.least_memory + needs.state // 2
    words = [f"--{name}={value}" for name, value in options.items()]
    words += ["--no-checks", "--overwrite"] + ["--allow-negative"] * (not case.nonnegative)
    words += ["--no-cache"] * (way == "exact")
    variables = {
        "NEARHIT_SOCKETS_ONLY": "1" if way == "between machines" else "",
        "PYTHONPATH": os.pathsep.join(filter(None, [str(folder), os.environ.get("PYTHONPATH")])),
        "FORMS": str(folder / f"{way}.forms"),
    }
    line = [sys.executable, "-m", "nearhit", "recon", str(folder / "scan.h5"), *words]
    done = subprocess.run(line, env=os.environ | variables, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{case}, {way}: {done.stderr}")
    with h5py.File(out) as file:
        return file["/exchange/data"][...], json.loads(report.read_text())
