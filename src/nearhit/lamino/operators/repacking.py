"""From the lags of the detector's planes to those of the fewer planes that a solve convolves.

The normal operator is a convolution along z too. With plane `p`'s lags `T`, as in `planes.py`, its
scale `s` and its frequency `w` along z, the weight between voxels `d` and `dz` apart is

    N(d, dz) = sum over p of s[p]² Re(T[p](d) exp(i w[p] dz))

No two slices are `nz` apart, so the DFT of `N` over any period from `2 nz - 1` on gives other
planes with exactly the same operator.
"""

import math

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.realdft import RealDft
from nearhit.lamino.operators.spectra import blur_gains, plane_scales
from nearhit.spans import batches

_BLOCK_VALUES = 1 << 19  # of the detector's planes at a time, which have more than `N`
_COLUMN_GROUP = 128


class Repacking:
    """For a geometry that `is_repacked`. Thread-safe."""

    def __init__(self, geometry: Geometry) -> None:
        g, cos = geometry, math.cos(geometry.tilt)
        self._period = period = round(g.convolved_period)
        scales = (plane_scales(g) * blur_gains(g)[0]) ** 2
        self._from_planes = RealDft(period + 1, period // 2, g.period / cos, scales)
        self._to_planes = RealDft(period, period // 2, period, np.full(g.convolved_planes, cos))
        self._wanted = np.arange(g.convolved_planes)
        self._columns = max(_BLOCK_VALUES // (2 * g.planes) // _COLUMN_GROUP, 1) * _COLUMN_GROUP

    def mix(self, lags: np.ndarray) -> None:
        """Replace the first planes of `lags`, which is `[plane, y, part, x]`, by the new ones.

        Real lags have one part. A row's result does not depend on the other rows.
        """
        _, rows, parts, n = lags.shape
        for ys in batches(rows, max(self._columns // n, 1)):
            for xs in batches(n, self._columns):
                block = lags[:, ys, :, xs]
                count, height, _, width = block.shape
                planes = np.zeros((count, height, 2, width), np.float32)
                planes[:, :, :parts] = block
                along_z = np.empty((height, self._period + 1, width), np.float32)
                self._from_planes.adjoint(planes, along_z)
                along_z[:, 0] = (along_z[:, 0] + along_z[:, -1]) / 2  # these two lags share a place
                new = planes[: len(self._wanted)]
                self._to_planes.forward(along_z[:, :-1], self._wanted, new)
                block[: len(new)] = new[:, :, :parts]
