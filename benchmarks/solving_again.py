"""What `--initial` and `--approximate-region` keep of a whole solve from zero, on traced scans.

    python -m benchmarks.solving_again warm FOLDER [SEED [SIZE]]
    python -m benchmarks.solving_again regions FOLDER [SEED [SIZE]]
    python -m benchmarks.solving_again seconds FOLDER [SEED [SIZE]]

The error is that of `benchmarks.instruments`: the distance from the truth, without slices' means.
"""

import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import h5py
import numpy as np

import nearhit
from benchmarks.instruments import error
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.scans.volumes.drift import measure_drift

SCANS = {
    "chip": ("chip", 20, 1 / 4, None),
    "particles": ("particles", 20, 3 / 16, None),
    "wide board": ("board", 20, 1 / 8, 2.7),
    "wide chip at 30°": ("chip", 30, 1 / 8, 2.0),
    "untilted tissue": ("tissue", 0, 1 / 16, None),
    "wide untilted particles": ("particles", 0, 1 / 16, 1.8),
}
"""Phantom, tilt, and the thickness and any excess width in detector widths."""


class Scan:
    def __init__(self, name: str, folder: Path, seed: int, size: int) -> None:
        phantom, self.tilt, thickness, width = SCANS[name]
        wide = {"sample_width": width} if width else {}
        wide |= {"height": size // 2} if width and self.tilt else {}
        self.name, self.slices, self.out = name, round(thickness * size), folder / "volume.h5"
        fields = {"phantom": phantom, "size": size, "slices": self.slices, "tilt": self.tilt}
        self.simulator = Simulator(Simulation(seed=seed, **fields, **wide))
        self.width = (width or 1) * size
        self.path = folder / f"{name} {seed} {size}.h5"
        if not self.path.exists():
            write_scan(self.simulator, self.path)

    def solve(self, **options: object) -> list[np.ndarray]:
        usual = {"lamino_angle": self.tilt, "slices": self.slices, "overwrite": True}
        usual |= {"sample_width": self.width, "beam": "steady"}
        return list(_read(nearhit.reconstruct(self.path, out=self.out, **usual, **options).volumes))

    def seconds(self, *words: str) -> float:
        usual = "--lamino-angle", self.tilt, "--slices", self.slices, "--out", self.out
        words = "--sample-width", str(self.width), "--beam", "steady", *words
        line = sys.executable, "-m", "nearhit", "recon", self.path, *usual, "--overwrite", *words
        began = time.perf_counter()
        subprocess.run(list(map(str, line)), check=True, capture_output=True)
        return time.perf_counter() - began


def _read(paths: list) -> Iterator[np.ndarray]:
    for path in paths:
        with h5py.File(path) as file:
            yield file["exchange/data"][:]
        Path(path).unlink()


def distance(a: np.ndarray, b: np.ndarray) -> float:
    return float(np.linalg.norm(a - b) / np.linalg.norm(b))


def warm(folder: Path, seed: int = 31, size: int = 384) -> None:
    print("Errors of 15 iterations from weight 1, over those of 80 from zero.")
    print("| Scan | To 0.5 | To 1.5 | To 2 | To 2, in 40 | Drift | In the sample |")
    for scan in (Scan(name, folder, seed, size) for name in SCANS):
        usual = {"lamino_angle": scan.tilt, "slices": scan.slices, "overwrite": True}
        usual |= {"sample_width": scan.width, "beam": "steady"}
        nearhit.reconstruct(scan.path, out=(first := folder / "first.h5"), **usual)
        truth, weights = scan.simulator.truth(), [0.5, 1.5, 2]
        cold = scan.solve(tv_weight=weights)
        short = {"tv_weight": weights, "initial": first, "iterations": 15}
        stronger = {"tv_weight": 2, "initial": first}
        found = scan.solve(**short) + scan.solve(iterations=40, **stronger)
        drift = measure_drift(*scan.solve(**stronger), *scan.solve(no_cache=True, **stronger))
        pairs = zip(found, [*cold, cold[-1]], strict=True)
        ratios = " | ".join(f"{error(a, truth) / error(b, truth):.2f}" for a, b in pairs)
        print(f"| {scan.name} | {ratios} | {drift.whole:.2%} | {drift.sample:.2%} |", flush=True)


def regions(folder: Path, seed: int = 31, size: int = 512) -> None:
    print("A sixteenth's distance from the whole volume (and from the truth, over the whole's).")
    print("| Scan | Middle | Off it | At the edge | Corner | Off it, weight 0.5 | 2 |")
    side, weights = size // 4, [1, 0.5, 2]
    for scan in (Scan(name, folder, seed, size) for name in SCANS):
        truth, wholes, cells = scan.simulator.truth(), scan.solve(tv_weight=weights), []
        for x, y in np.multiply([(6, 6), (3, 8), (0, 6), (12, 0)], size // 16):
            box, region = np.s_[:, y : y + side, x : x + side], f"{x}:{x + side},{y}:{y + side}"
            parts = scan.solve(tv_weight=weights, region=region, approximate_region=True)
            for part, whole in zip(parts, wholes, strict=True):
                ratio = distance(part, truth[box]) / distance(whole[box], truth[box])
                cells.append(f"{distance(part, whole[box]):.1%} ({ratio:.2f})")
        print(f"| {scan.name} | {' | '.join(cells[::3] + cells[4:6])} |", flush=True)


def seconds(folder: Path, seed: int = 31, size: int = 1024) -> None:
    x, y, side = size * 3 // 16, size // 2, size // 4
    scan = Scan("chip", folder, seed, size)
    long, [whole] = scan.seconds(), _read([scan.out])
    short = scan.seconds("--approximate-region", "--region", f"{x}:{x + side},{y}:{y + side}")
    [part] = _read([scan.out])
    apart = distance(part, whole[:, y : y + side, x : x + side])
    print(f"whole {long:.1f} s, region {short:.1f} s, ratio {short / long:.3f}, {apart:.1%} apart")


if __name__ == "__main__":
    task = {"warm": warm, "regions": regions, "seconds": seconds}[sys.argv[1]]
    task(Path(sys.argv[2]), *map(int, sys.argv[3:]))
