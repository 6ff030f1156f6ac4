"""A wide plate, and spots in it whose values may be negative, as phase fringes make them."""

import numpy as np

from nearhit.lamino.simulation import projector

DENSITY = 0.003


def plate(half_width=1e4):
    return projector.shapes(projector.Kind.BOX, [0, 0, -0.5], [half_width, half_width, 8], DENSITY)


def spots(values, count=1800):
    at = np.random.default_rng(1).uniform(-100, 100, (count, 2))
    centres = np.c_[at, np.full(count, 5)]
    return projector.shapes(projector.Kind.ELLIPSOID, centres, 2, np.resize(values, count))
