"""An estimate of every view's residual, from a few row frequencies at a few columns."""

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.spectra import column_phases
from nearhit.lamino.solver.misfit import spread

_PLANES, _COLUMNS = 8, 32
_MOST_VALUES = 1 << 17  # of 4 bytes, so that they fit in one value of a registry
_VIEWS_AT_ONCE = 64
_LARGEST = 32767


class ViewLines:
    """The chosen planes and columns. Their values are complex64 `[plane, view, column]`.

    Each plane stands for a range of them. The ranges are narrow at low frequencies, where a change
    of the beam shows.
    """

    def __init__(self, geometry: Geometry) -> None:
        g, views = geometry, len(geometry.angles)
        edges = np.unique(np.ceil(g.planes * np.linspace(0, 1, _PLANES) ** 1.5).astype(int))
        edges = np.union1d(edges, [1])
        measured = np.arange(
            max(g.column_offset, 0), min(g.column_offset + g.width, g.padded_width)
        )
        count = min(_COLUMNS, _MOST_VALUES // (_PLANES * views))
        self._columns = measured[spread(len(measured), count)]
        self.planes: list[int] = ((edges[:-1] + edges[1:] - 1) // 2).tolist() if count else []
        self.shape = len(self.planes), views, len(self._columns)
        self._shares = np.diff(edges) / min(g.height, g.padded_height)
        self._phases = column_phases(g).conj()

    def sample(self, lines: np.ndarray) -> np.ndarray:
        """The chosen columns of one plane's `[view, column frequency]`."""
        parts = np.split(lines, range(_VIEWS_AT_ONCE, len(lines), _VIEWS_AT_ONCE))
        return np.concatenate(
            [np.fft.ifft(part * self._phases, norm="ortho")[:, self._columns] for part in parts]
        )

    def to_bytes(self, values: np.ndarray) -> bytes:
        """Each plane's unit as float32, and then its values in that unit as int16."""
        parts = values.view(np.float32)
        units = abs(parts).max(axis=(1, 2), keepdims=True, initial=0) / np.float32(_LARGEST)
        codes = np.rint(parts / np.where(units > 0, units, 1))
        return bytes(units.astype("<f4").tobytes() + codes.astype("<i2").tobytes())

    def residuals(self, kept: bytes, projected: np.ndarray) -> list[float]:
        """Each view's RMS residual of a pixel. Empty if `kept` is not of these lines."""
        planes = len(self.planes)
        if not kept or len(kept) != 4 * (planes + projected.size):
            return []
        units = np.frombuffer(kept, "<f4", planes)[:, None, None]
        codes = np.frombuffer(kept, "<i2", offset=4 * planes).reshape(*self.shape[:2], -1)
        squares = abs(projected - (codes * units).view(np.complex64)).astype(np.float64) ** 2
        return list(np.sqrt(self._shares @ squares.mean(axis=2)).tolist())
