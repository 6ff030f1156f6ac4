"""How near the truth the slab is that the stop for a missing thickness names.

    python -m benchmarks.slab_hints FIRST_SEED LAST_SEED [WIDTH] [boards]

The scans are the tilted ones of `layered_scans`, or `boards` with porous faces from the ray
projector. A hint is good if both faces and the thickness are within a tenth of the true thickness.
"""

import re
import sys
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path

import numpy as np

import nearhit
from benchmarks import layered_scans
from benchmarks.reuse.trials import on_each_core
from benchmarks.varied_scans import VariedScan
from nearhit.lamino.geometry import default_slices
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan

_OUTCOMES = "good", "too thin", "too thick", "none"


def stop_of(path: Path, tilt: float, **options: object) -> str:
    """The error of a job that is given no thickness."""
    try:
        nearhit.reconstruct(path, lamino_angle=tilt, out=path.with_name("v.h5"), nodes=1, **options)
    except nearhit.NearhitError as error:
        return str(error)
    raise AssertionError("the job chose a slab by itself")


def judge(stop: str, scan: VariedScan) -> str:
    return _judge(stop, scan.data.shape[1], scan.tilt, scan.depth)


def _judge(stop: str, height: int, tilt: float, depth: tuple[float, float]) -> str:
    if not (named := re.search(r"unbinned slices (\d+) to (\d+)", stop)):
        return "none"
    middle = default_slices(height, tilt) // 2
    low, high = int(named[1]) - middle - 0.5, int(named[2]) - middle + 0.5
    spare = depth[0] - low, high - depth[1]
    worst = max([*spare, sum(spare)], key=abs) / (depth[1] - depth[0])
    return "good" if abs(worst) <= 0.1 else "too thick" if worst > 0 else "too thin"


def _try(width: int, seed: int) -> tuple[int, tuple[str, ...], str] | None:
    if not (scan := layered_scans.make(seed, width)).tilt:
        return None
    with tempfile.TemporaryDirectory() as folder:
        scan.write(path := Path(folder, "scan.h5"))
        return seed, scan.kinds, judge(stop_of(path, scan.tilt), scan)


def try_board(width: int, seed: int) -> tuple[int, tuple[str, ...], str]:
    rng, is_wide = np.random.default_rng(seed), bool(seed % 2)
    tilt, slices = int(rng.integers(15, 40)), width * int(rng.integers(3, 6)) // 24
    height = width * 9 // 16 if is_wide else width
    wide = {"sample_width": 2.0} if is_wide else {}
    shape = {"size": width, "slices": slices, "height": height}
    board = Simulator(Simulation(phantom="board", tilt=tilt, seed=seed, **shape, **wide))
    means = board.truth().mean(axis=(1, 2))
    filled = np.flatnonzero(means > 0.3 * np.median(means)) - slices // 2
    with tempfile.TemporaryDirectory() as folder:
        write_scan(board, path := Path(folder, "scan.h5"))
        outcome = _judge(stop_of(path, tilt), height, tilt, (filled[0] - 0.5, filled[-1] + 0.5))
    return seed, ("board", f"{tilt}°", f"{slices} slices", "wide" if is_wide else "whole"), outcome


if __name__ == "__main__":
    first, last, width = map(int, [*filter(str.isdigit, sys.argv[1:]), "192"][:3])
    trial = try_board if "boards" in sys.argv else _try
    counts: Counter[tuple[str, str]] = Counter()
    for seed, kinds, outcome in filter(
        None, on_each_core(partial(trial, width), range(first, last))
    ):
        print(seed, *kinds, "->", outcome, flush=True)
        counts.update([(kinds[0], outcome), (kinds[3], outcome)])
    for kind in sorted({kind for kind, _ in counts}):
        print(kind, {outcome: counts[kind, outcome] for outcome in _OUTCOMES})
