"""Frames after their pixels have been corrected."""

import numpy as np

from tests.scans.screened import DARK, GAIN, OPEN, WIDTH

ACROSS = np.arange(WIDTH) - WIDTH / 2


def corrected(made, holds):
    passed = ((made.frames.astype("f4") - DARK) / (OPEN * GAIN)).astype("f4")
    return passed if holds == "transmission" else -np.log(passed)
