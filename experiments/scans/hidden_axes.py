"""What it costs to keep the middle column, in a full turn whose structure is lost in the noise.

python -m experiments.scans.hidden_axes

It runs at commit a86eac3, which kept the middle column where no other axis was shown.
"""

from concurrent.futures import ProcessPoolExecutor
from itertools import product
from types import SimpleNamespace

import numpy as np

from benchmarks.geometry_checks import verdict, volume_error
from nearhit.lamino.checks.examine import Given
from nearhit.lamino.simulation import projector
from nearhit.lamino.simulation.projector import DENSITY, Kind, shapes

WIDTH, AXIS, SLICES, NOISE = 64, 38.3, 8, 0.2


def trial(case: tuple[float, int, float, int, float]) -> str:
    """Fades the balls until the axis is lost, and solves that scan about both axes."""
    tilt, views, plate, count, radius = case
    rng, degrees = np.random.default_rng(0), np.arange(views) * 360 / views
    centres = rng.uniform(-1, 1, (count, 3)) * [24, 24, 2]
    balls = shapes(Kind.ELLIPSOID, centres, radius, 1.0)
    sheet = shapes(
        Kind.CYLINDER, [0, 0, -0.5], [200, 200, SLICES / 2], plate / (10 if tilt else 400)
    )
    view = np.radians(degrees), np.radians(tilt), 32 if tilt else SLICES, WIDTH, AXIS
    moving, still = projector.project(balls, *view), projector.project(sheet, *view)
    still += rng.normal(0, NOISE, still.shape)
    right = Given(tilt, AXIS, 0.0, (SLICES, 0))
    for contrast in 0.2 * 0.8 ** np.arange(30):
        frames = (still + contrast * moving).astype("f4")
        found = verdict(frames, degrees, right._replace(axis=None))
        if not found.finding and abs(found.axis - AXIS) > 1:
            balls[:, DENSITY] = contrast
            scan = SimpleNamespace(shapes=np.concatenate([sheet, balls]))
            true, kept = (
                volume_error(scan, frames, degrees, right._replace(axis=axis))
                for axis in (AXIS, found.axis)
            )
            return (
                f"{case}: axis {found.axis} at {contrast:.4f}, error {kept:.3f} against {true:.3f}"
            )
    return f"{case}: finds the axis or stops"


if __name__ == "__main__":
    print("tilt, views, plate, balls, their radius")
    cases = product((0, 25), (120, 720), (0, 0.5), ((4, 1.2), (40, 2.5)))
    with ProcessPoolExecutor(3) as pool:
        for line in pool.map(trial, [(*rest, *balls) for *rest, balls in cases]):
            print(line, flush=True)
