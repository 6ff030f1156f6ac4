"""The density of wide samples under little tilt, with and without their width.

python -m benchmarks.sample_widths --scans 100 --told 1
"""

import argparse
import math
from typing import NamedTuple

import numpy as np
from scipy.ndimage import binary_dilation

import nearhit
from nearhit.lamino.simulation.projector import Kind, project, sample_rows, shapes

WIDTH, SLICES, VIEWS = 64, 8, 91
OUTLINES = "disc", "disc", "square", "strip"
CONTENTS = "plain", "texture", "shading", "grains", "pins"


class Case(NamedTuple):
    content: str
    frames: np.ndarray
    geometry: nearhit.Geometry
    sides: tuple[float, ...]
    body: np.ndarray
    """The voxels that hold only the body."""
    density: float


def make_case(seed: int) -> Case:
    """A body of 1.1 to 8 detector widths, which is often off the axis."""
    rng = np.random.default_rng(seed)
    outline, content = OUTLINES[seed % 4], CONTENTS[seed // 4 % 5]
    tilt = float(rng.choice([0, 0, 0, 1, 2, 4]))
    degrees = np.linspace(0, 360 if tilt else rng.choice([180, 360]), VIEWS, endpoint=False)
    length = WIDTH * math.exp(rng.uniform(math.log(1.1), math.log(8)))
    strip = max(length, 1.5 * WIDTH), WIDTH * rng.uniform(0.4, 1.5)
    sides = {"disc": (length,), "square": (length, length), "strip": strip}[outline]
    half, turn = np.array([sides[0], sides[-1]]) / 2, rng.uniform(0, np.pi)
    room = np.maximum(half - WIDTH / 2, 0) * rng.choice([0, 0.5], p=[0.4, 0.6])
    centre = complex(*room * rng.uniform(-1, 1, 2)) * np.exp(1j * turn)
    density = 0.001 if content in ("grains", "pins") else 0.3 / math.sqrt(half.prod())
    kind = Kind.CYLINDER if outline == "disc" else Kind.BOX
    body = shapes(kind, [centre.real, centre.imag, -0.5], [*half, SLICES / 2], density, turn)

    def places(count: int, depth: float) -> np.ndarray:
        if outline == "disc":
            at = (half[0] - 4) * np.sqrt(rng.random(count)) * np.exp(2j * np.pi * rng.random(count))
        else:
            at = (rng.uniform(-1, 1, (count, 2)) * (half - 4)) @ [1, 1j]
        at = centre + at * np.exp(1j * turn)
        return np.c_[at.real, at.imag, rng.uniform(-depth, depth, count) - 0.5]

    parts = body[:0]
    if content == "texture":
        count = int(half.prod() / 40)
        contrasts = density * rng.choice([-0.8, 2], count)
        parts = shapes(Kind.ELLIPSOID, places(count, 1.5), 2.5, contrasts)
    elif content == "grains":
        parts = shapes(Kind.ELLIPSOID, places(14, 1.5), 2.5, 0.1)
    elif content == "pins":
        parts = shapes(Kind.CYLINDER, places(3, 0), [3.5, 3.5, SLICES / 2], 0.3)
    rows = 12 + 2 * int(WIDTH * math.sin(math.radians(tilt)))
    frames = project(np.r_[body, parts], np.radians(degrees), math.radians(tilt), rows, WIDTH)
    if content == "shading":  # from the flats, and a beam that hardens
        shade = 0.02 * rng.choice([-1, 1]) * frames.mean() * np.linspace(-1, 1, WIDTH) ** 2
        frames = frames * (1 - 0.05 * frames) + shade
    frames = frames + rng.normal(0, 0.003, frames.shape)

    def voxels(table: np.ndarray) -> np.ndarray:
        return sample_rows(table, WIDTH, SLICES).swapaxes(0, 1)

    plain = (voxels(body) > 0.99 * density) & (np.hypot(*np.mgrid[-32:32, -32:32]) < 28)
    if len(parts):
        plain &= ~binary_dilation(voxels(parts) != 0, iterations=1 if content == "texture" else 3)
    geometry = nearhit.Geometry(degrees, tilt, (rows, WIDTH), SLICES)
    return Case(content, frames, geometry, sides, plain, density)


def density_of(case: Case, told: float) -> float:
    """Over the true one, if the solver is given so many times the true sides, or none."""
    width = "x".join(f"{told * side:.1f}" for side in case.sides) if told else "unknown"
    volume = nearhit.solve(case.frames, case.geometry, no_cache=True, sample_width=width)
    return float(volume[case.body].mean() / case.density)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scans", type=int, default=100)
    parser.add_argument("--seed", type=int, default=5000, help="the first scan's")
    parser.add_argument("--told", type=float, default=1, help="times the true width; 0 is unknown")
    options = parser.parse_args()
    found: dict[str, list[float]] = {content: [] for content in CONTENTS}
    for case in map(make_case, range(options.seed, options.seed + options.scans)):
        found[case.content].append(density_of(case, options.told))
    print("| Content | Density over the truth | Median error | Over 20% off |\n|---|---|---|---|")
    for content, densities in found.items():
        errors = np.abs(np.subtract(densities, 1))
        span = f"{min(densities):.2f}–{max(densities):.2f}"
        print(f"| {content} | {span} | {np.median(errors):.1%} | {np.sum(errors > 0.2)} |")


if __name__ == "__main__":
    main()
