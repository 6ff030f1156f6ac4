"""Plates, and the courses of a changing beam."""

import numpy as np

from tests.scans.arcs import TIME
from tests.scans.screened import COUNT, TRUTH, WIDTH

IN_AIR = np.exp(TRUTH * (np.arange(WIDTH) < 8))
WIDE_AIR = np.exp(TRUTH * (np.arange(WIDTH) < 24))
COURSES = {
    "sag": 1 - 0.03 * np.sin(np.pi * TIME),
    "waves": 1 + 0.02 * np.sin(4 * np.pi * TIME),
    "flicker": np.random.default_rng(0).normal(1, 0.015, COUNT),
    "top-ups": 1.02 - 0.05 * (3.4 * TIME % 1),
}


def plate(arc, start, slant, thickness=0.3):
    return thickness / np.sqrt(1 - slant * np.sin(np.radians(start + TIME * arc)) ** 2)
