"""How far the detector spreads its noise, from the difference of two flats.

A scintillator blurs photon noise, so that neighbouring pixels show only a part of it. In a
projection that can't be told from the sample's own texture.
"""

import numpy as np

from nearhit.scans.frames import Frames
from nearhit.stages.pixels import binned

_BLOCK = 4  # pixels a side, between which the noise is independent
_FEWEST_BLOCKS = 256
_MOST_ROWS = 256  # binned
_CHANCE = 1.5


def noise_spread(flats: Frames | None, factor: int) -> float:
    """The noise of larger areas over what neighbours imply, after binning. 1 if it is unknown."""
    if flats is None or len(flats) < 2:
        return 1.0
    pair = flats.read(0, 2)
    first = max(pair.shape[1] - _MOST_ROWS * factor, 0) // 2
    pair = pair[:, first : first + _MOST_ROWS * factor].astype(np.float32)
    with np.errstate(all="ignore"):
        pixels = binned(pair[:1] / pair[1:], factor)
        blocks = binned(pixels, _BLOCK)
        fine, coarse = _bend(pixels), _BLOCK * _bend(blocks)
    return coarse / fine if blocks.size >= _FEWEST_BLOCKS and coarse > _CHANCE * fine > 0 else 1.0


def _bend(frame: np.ndarray) -> float:
    bends = np.abs(np.diff(frame, 2))
    bends = bends[np.isfinite(bends) & (bends > 0)]
    return float(np.median(bends)) if bends.size else 0.0
