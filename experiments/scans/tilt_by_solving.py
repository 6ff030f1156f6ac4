"""Rank tilts by the misfit of a real solve, on varied scans whose sample fits the detector.

    python -m experiments.scans.tilt_by_solving [SEED ...]

Prints how far the least misfit lies from the true tilt, in a range of -1.1 to 1.3 degrees.
It runs at commit a86eac3, which found the slab to solve.
"""

import math
import sys

import numpy as np
from msgspec.structs import replace

from benchmarks import varied_scans
from benchmarks.geometry_checks import verdict
from nearhit.lamino.checks.agreement import lowest
from nearhit.lamino.checks.examine import Given
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators import spectra
from nearhit.lamino.solver import serial, survey

SEEDS = [1, 2, 4, 7, 10, 11, 12, 19, 22, 28, 30, 36, 39, 63, 66, 76, 80, 82, 97]
OFFSETS = np.arange(-1.1, 1.4, 0.6)


def error(seed: int) -> float:
    scan = varied_scans.make(seed)
    frames = scan.attenuation()
    nz, z_offset = verdict(frames, scan.degrees, Given(scan.tilt, scan.axis)).slab or (None, 0)
    rim = np.hstack([frames[..., 0], frames[..., -1], frames[:, 0], frames[:, -1]])
    frames -= rim.mean(axis=1)[:, None, None]
    shape = np.radians(scan.degrees), scan.tilt, *frames.shape[1:], scan.axis
    true = make_geometry(*shape, nz, 0.5, None, z_offset)
    true = replace(true, padded_height=true.padded_height + 6)
    weight = survey.tv_threshold(true, survey.survey(frames[::8], scan.tilt), 1, 1)

    def misfit(tilt: float) -> float:
        period = true.period * math.cos(tilt) / math.cos(true.tilt)
        geometry = replace(true, tilt=tilt, period=period)
        operator, padded = serial.Operator(geometry), spectra.pad(geometry, frames)
        volume = serial.solve(geometry, padded, weight / operator.planes.lipschitz, 60)
        left = np.fft.fft(operator.project(volume) - padded, norm="ortho")
        return np.sum(abs(left) ** 2 * spectra.misfit_weights(geometry))

    return lowest(OFFSETS, np.array([misfit(tilt) for tilt in np.radians(scan.tilt + OFFSETS)]))


if __name__ == "__main__":
    for seed in map(int, sys.argv[1:] or SEEDS):
        print(seed, f"{error(seed):.2f}")
