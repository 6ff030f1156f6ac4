"""Putting a volume on the solver's grid, though it has other voxels or covers another box."""

from collections.abc import Callable
from typing import NamedTuple

import msgspec
import numpy as np

from nearhit.lamino.geometry import Geometry

Box = tuple[slice, slice, slice]
"""Ranges of a volume's z, y and x."""

_DETAIL = 9  # voxels


class Place(msgspec.Struct, frozen=True):
    """Where a volume `[z, y, x]` lies. Lengths are in the solver's voxels."""

    shape: tuple[int, int, int]
    first: tuple[float, float, float]
    """Z, -Y and X of its first voxel's centre."""
    voxel: float = 1.0

    @classmethod
    def centred(cls, nz: int, n: int, z_offset: int = 0) -> "Place":
        """Of a slab around the rotation axis."""
        return cls((nz, n, n), (z_offset - nz // 2, n // 2 + 1 - n, -(n // 2)))

    @classmethod
    def of_grid(cls, geometry: Geometry) -> "Place":
        return cls.centred(geometry.nz, geometry.n, geometry.z_offset)

    def ends(self, axis: int) -> tuple[float, float]:
        """Its two faces along this axis."""
        low = self.first[axis] - self.voxel / 2
        return low, low + self.voxel * self.shape[axis]


class _Taps(NamedTuple):
    """For each of the grid's voxels along one axis, the volume's voxels that make it up."""

    indices: np.ndarray
    weights: np.ndarray

    def source(self, span: slice) -> slice:
        return slice(int(self.indices[span].min()), int(self.indices[span].max()) + 1)

    def apply(self, values: np.ndarray, span: slice, axis: int) -> np.ndarray:
        """`values` holds `source(span)` along that axis."""
        indices, weights = self.indices[span] - self.source(span).start, self.weights[span]
        if indices.shape == (values.shape[axis], 1) and (weights == 1).all():
            return values
        weights = weights.T.reshape(-1, len(indices), *[1] * (2 - axis))
        total: np.ndarray = values.take(indices[:, 0], axis) * weights[0]
        for tap in range(1, len(weights)):
            total += values.take(indices[:, tap], axis) * weights[tap]
        return total


def _taps(place: Place, grid: Place, axis: int, continued: bool) -> _Taps:
    """Finer voxels are averaged, and coarser ones interpolated linearly."""
    count, width = place.shape[axis], max(1 / place.voxel, 1)
    at = (grid.first[axis] + np.arange(grid.shape[axis])[:, None] - place.first[axis]) / place.voxel
    indices = np.floor(at - width / 2 + 0.5) + np.arange(round(width) + 1)
    shares = np.minimum(indices + 0.5, at + width / 2) - np.maximum(indices - 0.5, at - width / 2)
    used = (shares > 1e-6).any(axis=0)
    inside = continued | (abs(at - (count - 1) / 2) <= count / 2)
    weights = (shares.clip(0) / width * inside).astype(np.float32)
    return _Taps(indices[:, used].clip(0, count - 1).astype(int), weights[:, used])


def _covers(place: Place, grid: Place, axis: int, span: slice) -> bool:
    """Apart from the two voxels that binning may drop at a side."""
    (low, high), first, slack = place.ends(axis), grid.ends(axis)[0], 2 * place.voxel
    return bool(low - slack <= first + span.start and first + span.stop <= high + slack)


def _reached(place: Place, grid: Place, axis: int) -> range:
    low, high = (round(end - grid.ends(axis)[0]) for end in place.ends(axis))
    return range(max(low, 0), min(high, grid.shape[axis]))


class OnGrid:
    """A volume as an engine's `Start`. `read` gives a `Box` of it as floats. For any thread.

    The grid is zero where the volume does not reach. But a sample goes on beyond the `written` y
    and x, by default the geometry's `crop`. So if the volume covers those, its rim is continued.
    """

    slices_at_once = 2  # files hold a volume slice by slice

    def __init__(
        self,
        geometry: Geometry,
        place: Place,
        read: Callable[[Box], np.ndarray],
        written: tuple[slice, slice] | None = None,
        only_detail: bool = False,
    ) -> None:
        grid, self._read = Place.of_grid(geometry), read
        self.read_per_voxel = max(place.voxel**-3, 1)
        self.covered = [_reached(place, grid, axis) for axis in range(3)]
        """The grid's z, y and x that lie within the volume."""
        self.only_detail = only_detail
        """Whether to leave out the volume's broad levels."""
        spans = enumerate(written or (geometry.crop, geometry.crop), 1)
        goes_on = all(_covers(place, grid, axis, span) for axis, span in spans)
        z, y, x = (_taps(place, grid, axis, axis > 0 and goes_on) for axis in range(3))
        self._taps = z._replace(weights=z.weights / place.voxel), y, x  # values are per voxel

    def drop(self) -> None:
        """Give only zeros from now on."""
        self._taps[0].weights[...] = 0

    def __call__(self, rows: slice, slices: slice) -> np.ndarray:
        (z, y, x), columns = self._taps, slice(None)
        values = self._read((z.source(slices), y.source(rows), x.source(columns)))
        for axis, span in enumerate((slices, rows, columns)):
            values = self._taps[axis].apply(values, span, axis)
        if self.only_detail:
            from scipy.ndimage import uniform_filter1d  # slow to import

            values = values - uniform_filter1d(values, _DETAIL)
        return values.swapaxes(0, 1)
