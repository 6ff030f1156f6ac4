"""The estimate of the normal operator's norm, over the norm that power iteration finds.

    python experiments/step_size.py

Below 0.75 FISTA diverges; above 1 it converges more slowly than it could.
"""

import time
from concurrent.futures import ProcessPoolExecutor
from itertools import product

import numpy as np

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.serial import Operator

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


def study(case):
    (n, nz, tilt), (count, arc) = case
    ratios = []
    for weighting in WEIGHTINGS:
        angles = np.radians(np.arange(count) * arc / count)
        operator = Operator(make_geometry(angles, tilt, n, n, slices=nz, weighting=weighting))
        volume = np.random.default_rng(0).random((n, nz, n), np.float32) - 0.45
        for _ in range(30):
            volume = operator.normal(volume / np.linalg.norm(volume))
        start = time.perf_counter()
        ratios.append(operator.planes.lipschitz / np.linalg.norm(volume))
    milliseconds = 1e3 * (time.perf_counter() - start)
    return f"{case!s:28}" + "".join(f"{ratio:6.2f}" for ratio in ratios) + f"{milliseconds:6.0f} ms"


if __name__ == "__main__":
    print(f"{'weighting':28}" + "".join(f"{weighting:6}" for weighting in WEIGHTINGS))
    with ProcessPoolExecutor(4) as pool:
        print("\n".join(pool.map(study, product(VOLUMES, ANGLES))))
