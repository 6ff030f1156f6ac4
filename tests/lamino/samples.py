"""Samples that several tests scan."""

import numpy as np

from nearhit.lamino.simulation.projector import Kind, shapes


def balls(radius, low, high, count, density=0.03, seed=0):
    rng = np.random.default_rng(seed)
    centres = rng.uniform([-radius, -radius, low + 2], [radius, radius, high - 2], (count, 3))
    return shapes(Kind.ELLIPSOID, centres[np.hypot(*centres[:, :2].T) < radius], 2, density)
