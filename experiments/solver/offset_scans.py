"""Ways to solve a full turn whose axis is near the detector's edge.

python -m experiments.solver.offset_scans
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators import spectra
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.simulation import projector
from nearhit.lamino.solver import margin, serial, survey

SLICES, WIDTH, AXIS, FIELD = 20, 128, 20.3, 214


def balls(reach: float) -> np.ndarray:
    rng, count = np.random.default_rng(1), int(reach**2 / 80)
    at = (reach - 5) * np.sqrt(rng.random(count)) * np.exp(2j * np.pi * rng.random(count))
    centres = np.c_[at.real, at.imag, rng.uniform(-3, 3, count)]
    return projector.shapes(
        projector.Kind.ELLIPSOID, centres, rng.uniform(2.5, 5, (count, 1)), 0.02
    )


def solve(way: str, sample: np.ndarray, tilt: float, views: int) -> tuple[float, float]:
    """The error within the measured field, and the seconds taken."""
    angles, height = np.arange(views) * 2 * np.pi / views, 110 if tilt else SLICES
    width, axis = (FIELD, FIELD / 2) if way == "centred" else (WIDTH, AXIS)
    frames = projector.project(sample, angles, np.radians(tilt), height, width, axis)
    frames = -np.log(np.random.default_rng(0).poisson(2e4 * np.exp(-frames)) / 2e4).astype("f4")
    found = survey.survey(frames[::22], tilt)
    grid, offset_scan = survey.choose_grid(found, angles, tilt, width, axis)
    if way == "coarse fill":
        grid = grid or FIELD
    shape = angles, tilt, height, width, axis, SLICES, 0.5, grid
    scan = make_geometry(*shape, offset_scan=offset_scan)
    g = scan if way == "shares" else make_geometry(*shape[:-1], grid or offset_scan * FIELD or None)
    began = time.perf_counter()
    with ThreadPoolExecutor(4) as pool:
        padded = spectra.pad(g, frames)
        if grid:
            padded = margin.fill(g, margin.solve_coarse(scan, frames, pool=pool), frames)
        if way == "data weights":
            padded *= spectra.column_shares(g)
        threshold = survey.tv_threshold(g, found, Planes(g).lipschitz, 1)
        volume = serial.solve(g, padded, threshold, pool=pool)
    seconds, truth = time.perf_counter() - began, projector.sample_rows(sample, g.n, SLICES)
    y, x = np.ogrid[: g.n, : g.n]
    field = (np.hypot(y - g.n / 2, x - g.n / 2) < 100)[:, None]
    return float(np.linalg.norm((volume - truth) * field) / np.linalg.norm(truth * field)), seconds


if __name__ == "__main__":
    ways = "centred", "coarse fill", "data weights", "shares"
    print("| Tilt | Views | Reach |", " | ".join(ways), "|")
    for tilt, views, reach in (0, 360, 100), (0, 361, 100), (25, 360, 100), (25, 360, 200):
        results = [solve(way, balls(reach), tilt, views) for way in ways]
        cells = " | ".join(f"{error:.3f}, {seconds:.1f} s" for error, seconds in results)
        print(f"| {tilt}° | {views} | {reach} | {cells} |", flush=True)
