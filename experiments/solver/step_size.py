"""The estimate of the normal operator's norm, over the norm that power iteration finds.

    python experiments/solver/step_size.py               a table of geometries
    python experiments/solver/step_size.py FIRST LAST    random geometries with these seeds

Below 0.75 FISTA diverges; above 1 it converges more slowly than it could.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import product

import numpy as np

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.whole import Operator

WEIGHTINGS = (0, 0.25, 0.5, 0.75, 1)
# n, nz, tilt
VOLUMES = [
    (32, 8, 20),
    (96, 96, 5),
    (128, 2, 30),
    (128, 8, 0),
    (128, 32, 20),
    (128, 32, 70),
    (128, 64, 45),
    (160, 40, 30),
    (192, 8, 25),
    (400, 16, 20),
]
# how many, and over how many degrees
ANGLES = [(256, 360), (128, 360), (40, 180), (60, 72), (7, 360)]


def ratio(geometry):
    operator = Operator(geometry)
    shape = geometry.n, geometry.nz, geometry.n
    volume = np.random.default_rng(0).random(shape, np.float32) - 0.45
    for _ in range(30):
        volume = operator.normal(volume / np.linalg.norm(volume))
    return operator.planes.lipschitz / np.linalg.norm(volume)


def table_row(case):
    (n, nz, tilt), (count, arc) = case
    angles = np.radians(np.arange(count) * arc / count)
    ratios = [ratio(make_geometry(angles, tilt, n, n, None, nz, power)) for power in WEIGHTINGS]
    return f"{case!s:28}" + "".join(f"{found:6.2f}" for found in ratios)


def random_case(seed):
    rng = np.random.default_rng(seed)
    n = 2 * rng.integers(8, 90)
    nz = max(1, int(n * np.exp(rng.uniform(-4.5, 0))))
    tilt = rng.choice([0, 1, -10, 20, -25, 30, 45, 60, 80])
    count, arc = int(np.exp(rng.uniform(0.5, 6.3))), rng.choice([360, 360, 180, 90, 30, 720])
    steps = np.arange(count) / count if rng.random() < 2 / 3 else rng.random(count)
    weighting, grid = rng.choice([*WEIGHTINGS, 0.5, 0.5]), n + 16 if rng.random() < 0.3 else None
    return ratio(make_geometry(np.radians(arc * steps), tilt, n, n, None, nz, weighting, grid))


if __name__ == "__main__":
    with ProcessPoolExecutor(4) as pool:
        if sys.argv[1:]:
            ratios = list(pool.map(random_case, range(*map(int, sys.argv[1:]))))
            print("least, 1%, median, most:", np.quantile(ratios, [0, 0.01, 0.5, 1]).round(2))
        else:
            print(f"{'weighting':28}" + "".join(f"{weighting:6}" for weighting in WEIGHTINGS))
            print("\n".join(pool.map(table_row, product(VOLUMES, ANGLES))))
