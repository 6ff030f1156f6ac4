"""Error and time of three ways to solve, against the axis's distance from the middle.

python -m experiments.solver.off_centre_axes
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from experiments.solver.offset_scans import balls
from nearhit.lamino.geometry import field_width, make_geometry
from nearhit.lamino.operators import spectra
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.simulation import projector
from nearhit.lamino.solver import margin, serial, survey

SLICES = 20


def solve(width: int, tilt: float, offset: float, way: str) -> tuple[float, float]:
    """The error within the circle that is written, and the seconds taken."""
    shares = way == "shares"
    sample, views, height = balls(0.8 * width), 2 * width, round(0.9 * width)
    angles, axis = np.arange(views) * 2 * np.pi / views, (width - 1) / 2 - offset * width
    frames = projector.project(sample, angles, np.radians(tilt), height, width, axis)
    frames = -np.log(np.random.default_rng(0).poisson(2e4 * np.exp(-frames)) / 2e4).astype("f4")
    found = survey.survey(frames[::12], tilt)
    grid = survey.wide_grid(field_width(width, axis, shares), tilt)
    g = make_geometry(angles, tilt, height, width, axis, SLICES, 0.5, grid, offset_scan=shares)
    began = time.perf_counter()
    with ThreadPoolExecutor(4) as pool:
        padded = margin.fill(g, margin.solve_coarse(g, frames, pool=pool), frames)
        threshold = survey.tv_threshold(g, found, Planes(g).lipschitz, 1)
        operator = serial.Operator(g, pool)
        if way == "refill":
            rough = serial.Solver(operator, operator.backproject(padded), threshold).run(20)
            change = spectra.to_spectra(g, operator.project(rough) - padded)
            padded += spectra.from_spectra(g, spectra.beside_detector(g, change))
        volume = serial.Solver(operator, operator.backproject(padded), threshold).run(80)
    seconds, truth = time.perf_counter() - began, projector.sample_rows(sample, g.n, SLICES)
    y, x = np.ogrid[: g.n, : g.n]
    field = (np.hypot(y - g.n / 2, x - g.n / 2) < width / 2)[:, None]
    return float(np.linalg.norm((volume - truth) * field) / np.linalg.norm(truth * field)), seconds


if __name__ == "__main__":
    print("| Columns | Tilt | Offset | Coarse fill | Refill | Shares |")
    for width, tilt in (96, 25), (192, 25), (384, 25):
        for offset in 0, 0.03, 0.04, 0.05, 0.06, 0.08, 0.1, 0.15:
            ways = ("coarse fill", "refill", "shares") if offset else ("coarse fill",)
            results = [solve(width, tilt, offset, way) for way in ways]
            cells = " | ".join(f"{error:.3f}, {seconds:.1f} s" for error, seconds in results)
            print(f"| {width} | {tilt}° | {offset:.0%} | {cells} |", flush=True)
