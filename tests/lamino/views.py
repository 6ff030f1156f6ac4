"""Noisy views of samples, for the geometry's checks."""

from functools import cache

import numpy as np

from nearhit.lamino.simulation import projector
from tests.lamino.samples import balls

TURN = np.arange(120) * 3.0


def seen(table, degrees=TURN, tilt=25, height=72, width=96, axis=50.3):
    lines = projector.project(table, np.radians(degrees), np.radians(tilt), height, width, axis)
    return lines + np.random.default_rng(0).normal(0, 0.005, lines.shape).astype("f4")


@cache
def sheet():
    return seen(balls(110, -2, 12, 2500))
