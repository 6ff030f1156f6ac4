"""How far to distrust rays that few photons have passed, as behind metal."""

import numpy as np

_TRUSTED = 1.8  # attenuation above the view's median: a sixth of the usual ray's photons


def distrust(frame: np.ndarray) -> np.ndarray:
    """For each pixel of a frame of attenuations, 1 less its weight.

    A ray's variance is one over its photons, so its weight is its photons over those of the darkest
    ray that is trusted in full.
    """
    return np.asarray(-np.expm1(np.minimum(np.median(frame[::2, ::2]) + _TRUSTED - frame, 0)))
