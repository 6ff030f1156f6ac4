"""A scan with a gap in its detector."""

import h5py
import numpy as np

from tests.recon.known_geometries import TURN, balls, write

SAMPLE = balls(24, count=16)
OPTIONS = {"rotation_axis": 32, "slices": 20}


def scan_with(path, gap, tilt=25, degrees=TURN):
    write(path, SAMPLE, tilt, 44 if tilt else 20, 64, 32, degrees=degrees)
    with h5py.File(path, "a") as file:
        file["exchange/data"][gap] = np.nan
    return path
