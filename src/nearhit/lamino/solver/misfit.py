"""An estimate of |projection of a volume - data| / |data|, from a sample of the measured pixels.

The data is taken as the solver sees it. For a sample wider than the solved grid, that is without
the shadow of what lies outside the grid.
"""

import msgspec
import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.spectra import (
    column_frequencies,
    column_phases,
    plane_scales,
    row_frequencies,
)

_VIEWS = 13  # odd: untilted, opposite views are the same view
_LINES = 32  # rows, and columns, of each view


class Probe:
    """A lattice of pixels in a few views, at which spectra can be turned back into projections."""

    def __init__(self, geometry: Geometry) -> None:
        g = geometry
        order = np.argsort(np.mod(g.angles, 2 * np.pi), kind="stable")
        self.views: list[int] = order[spread(len(order), _VIEWS)].tolist()
        self.geometry = msgspec.structs.replace(g, angles=tuple(g.angles[i] for i in self.views))
        """The scan with only those views."""
        solved = np.arange(g.height)
        if not g.tilt:  # the other rows have nothing to do with the volume
            solved = solved[max(-g.row_offset, 0) : g.padded_height - g.row_offset]
        self._rows, self._columns = solved[spread(len(solved), _LINES)], spread(g.width, _LINES)
        self._label = b"" if len(solved) == g.height else solved[:1].astype("<i4").tobytes()
        self.shape = (len(self.views), len(self._rows), len(self._columns))
        rows, columns = self._rows + g.row_offset, self._columns + g.column_offset
        self._reached = np.outer(
            (rows >= 0) & (rows < g.padded_height), (columns >= 0) & (columns < g.padded_width)
        )
        self._padded_columns = columns.clip(0, g.padded_width - 1)
        self._phases = column_phases(g).conj()
        turns = np.outer(self._rows - g.centre_row, row_frequencies(g))
        self._down = plane_scales(g) * np.exp(1j * turns)

    def columns(self, spectra: np.ndarray) -> np.ndarray:
        """The lattice's columns of any `[..., column frequency]` lines of spectra."""
        return np.fft.ifft(spectra * self._phases, norm="ortho")[..., self._padded_columns]

    def with_slopes(self, spectra: np.ndarray) -> np.ndarray:
        """Those `columns`, and after them their slopes along the detector's rows."""
        slopes = spectra * (1j * column_frequencies(self.geometry))
        return np.concatenate([self.columns(spectra), self.columns(slopes)], axis=-1)

    def sample(self, frame: np.ndarray, spectrum: np.ndarray) -> np.ndarray:
        """One view's pixels as they were measured, and as the solver sees them in `spectrum`."""
        measured = frame[np.ix_(self._rows, self._columns)]
        seen = (self._down @ self.columns(spectrum)).real
        return np.stack(
            [measured, np.where(self._reached, seen, 0 if self.geometry.wide else measured)]
        )

    def to_bytes(self, samples: np.ndarray) -> bytes:
        """Every view's `sample`, and the first row if they don't span the detector."""
        return samples.tobytes() + self._label

    def from_bytes(self, kept: bytes) -> np.ndarray | None:
        """None if they are of another lattice."""
        views, rows, columns = self.shape
        count = views * 2 * rows * columns
        if len(kept) != 4 * count + len(self._label):
            return None
        return np.frombuffer(kept, np.float32, count).reshape(views, 2, rows, columns)

    def residual(self, samples: np.ndarray, columns: np.ndarray) -> np.ndarray:
        """From every view's `sample`, and the `[plane, view, column]` of a volume's spectra."""
        values = columns[..., : len(self._columns)].swapaxes(0, 1)
        return (self._down @ values).real * self._reached - samples[:, 1]

    def slopes(self, columns: np.ndarray) -> np.ndarray:
        """From `with_slopes`: the volume's shadows' slopes as `[view, pixel, (across, down)]`."""
        values, across = np.split(columns.swapaxes(0, 1), 2, axis=2)
        down = self._down * (1j * row_frequencies(self.geometry))
        both = np.stack([(self._down @ across).real, (down @ values).real], axis=-1)
        return (both * self._reached[..., None]).reshape(len(self.views), -1, 2)

    def misfit(self, samples: np.ndarray, columns: np.ndarray) -> float:
        """The norm of that, over the data's."""
        data = float(np.linalg.norm(samples[:, 0]))
        return float(np.linalg.norm(self.residual(samples, columns))) / data if data else 0.0


def spread(total: int, most: int) -> np.ndarray:
    """Up to `most` evenly spaced indices."""
    count = min(total, most)
    return (2 * np.arange(count) + 1) * total // (2 * count)
