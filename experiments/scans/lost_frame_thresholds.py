"""The plain way to find lost frames: a threshold on each one's transmission against the median's.

python -m experiments.scans.lost_frame_thresholds
"""

from itertools import product

import numpy as np

from benchmarks import screening
from nearhit.checks.screening import lost_frames


def a_fifth_of_the_beam_lost(scan):
    scan.dim(scan.run(6), 0.8)


def plates_harmed():
    """Of 36 sound scans of a plate that turns edge-on, those that lose frames."""
    harmed = 0
    plates = [(1.5, 0.3), (4, 0.5), (8, 1.0)]
    for count, start, (widths, thickness) in product([30, 90, 721, 3000], [0, 37, 90], plates):
        angles = np.radians(start + np.arange(count) * 180 / count)
        cos = np.abs(np.cos(angles))
        attenuation = np.minimum(thickness / np.maximum(cos, 0.02), 5.8)
        harmed += lost_frames.blocked(
            attenuation * np.minimum(1, widths * cos + 0.02), angles
        ).any()
    return harmed


if __name__ == "__main__":
    screening.FAULTS[:] = [
        *(screening.clean, screening.half_the_beam, screening.rig_sweeps_past),
        a_fifth_of_the_beam_lost,
    ]
    for share in (None, 0.3, 0.6, 0.8):
        if share:
            lost_frames.blocked = lambda a, _, share=share: a > np.median(a) - np.log(share)
        print(f"Darker than {share} of the median" if share else "Jumps", plates_harmed(), "plates")
        screening.faults(200)
