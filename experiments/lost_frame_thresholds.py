"""The plain way to find lost frames: a threshold on each one's transmission against the median's.

python -m experiments.lost_frame_thresholds
"""

import numpy as np

from benchmarks import screening
from nearhit.scans import lost_frames

if __name__ == "__main__":
    screening.FAULTS[:] = [screening.clean, screening.half_the_beam, screening.rig_sweeps_past]
    for share in (0.3, 0.6, 0.8):
        print(f"Darker than {share} of the median")
        lost_frames.blocked = lambda a, _, share=share: a > np.median(a) - np.log(share)
        screening.faults(200)
