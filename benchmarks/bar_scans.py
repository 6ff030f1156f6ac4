"""Sound scans of strips, bars and plates whose edges sweep over the detector as they turn.

Parts of the detector see air in some views and the sample in others, as if the beam had changed.
"""

import numpy as np

from benchmarks import varied_scans
from nearhit.lamino.simulation.projector import Kind, shapes


def make(seed: int) -> varied_scans.VariedScan:
    rng = np.random.default_rng([17, seed])
    width = int(rng.choice([64, 96, 128, 160]))
    height = int(width * rng.uniform(0.3, 0.7))
    tilt = float(rng.choice([0, 0, rng.uniform(5, 45)]))
    long, broad = width * rng.uniform(0.4, 1.5), width * rng.choice(rng.uniform(0.01, [0.1, 0.7]))
    tall = width * rng.choice([2, 2, rng.uniform(0.03, 0.3)])
    beside = width * rng.choice([0, 0, 0.05, 0.6]) * rng.uniform(-1, 1, 2)
    kind = Kind.BOX if rng.random() < 0.75 else Kind.CYLINDER
    table = shapes(kind, [*beside, 0], [long, broad, tall], 1.0)
    arc = rng.choice([180, 360, rng.uniform(100, 330)])
    count = int(rng.integers(90, 200))
    degrees = rng.uniform(0, 360) + np.arange(count) * arc / count
    axis = width * rng.normal(0.5, 0.02)
    lines = varied_scans._project(table, degrees, tilt, height, width, axis, 0)
    lines *= np.exp(rng.uniform(np.log(0.1), np.log(3))) / max(lines.max(), 1e-9)
    dose = int(rng.choice([300, 3000, 20000]))
    counts = varied_scans.detect(lines, degrees, [], dose, rng)
    kinds = "bar", f"{arc:.0f} degrees", f"{dose} photons"
    return varied_scans.VariedScan(*counts, degrees, tilt, axis, 0.0, (-tall, tall), table, kinds)
