"""An estimate of every view's residual, from a few row frequencies at a few columns."""

import math

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.spectra import column_phases, plane_scales
from nearhit.lamino.solver.misfit import spread

_PLANES, _COLUMNS = 8, 32
_MOST_VALUES = 1 << 17  # of 4 bytes, so that they fit in one value of a registry
_MOST_NEIGHBOURS = 3  # on each side of a plane
_WIDEST = 0.9  # of the period: for all of it, any window would be as good as another
_VIEWS_AT_ONCE = 64
_LARGEST = 32767


class ViewLines:
    """The chosen planes and columns. Their values are complex64 `[plane, view, column]`.

    Each plane stands for a range of them. The ranges are narrow at low frequencies, where a change
    of the beam shows.

    A wide sample's frames have filled rows above and below the measured ones, which fit far worse.
    So each plane is mixed with its neighbours, which fades the frame out towards those rows.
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
        chosen = ((edges[:-1] + edges[1:] - 1) // 2).tolist() if count else []
        self.shape = len(chosen), views, len(self._columns)
        window, scales = _window(g), plane_scales(g)
        self._uses: dict[int, list[tuple[int, complex, bool]]] = {}
        for number, plane in enumerate(chosen):
            for other, weight in enumerate(window, plane - len(window) // 2):
                if abs(other) < g.planes:
                    use = number, complex(weight * scales[plane] / scales[abs(other)]), other < 0
                    self._uses.setdefault(abs(other), []).append(use)
        self.planes = sorted(self._uses)
        """All that must be added: the chosen ones, and any neighbours."""
        rows = g.period if len(window) > 1 else min(g.height, g.padded_height)
        self._shares = np.diff(edges) / rows
        self._phases = column_phases(g).conj()

    def sample(self, lines: np.ndarray) -> np.ndarray:
        """The chosen columns of one plane's `[view, column frequency]`."""
        parts = np.split(lines, range(_VIEWS_AT_ONCE, len(lines), _VIEWS_AT_ONCE))
        return np.concatenate(
            [np.fft.ifft(part * self._phases, norm="ortho")[:, self._columns] for part in parts]
        )

    def add(self, values: np.ndarray, plane: int, sample: np.ndarray) -> None:
        """Add the `sample` of one of the `planes` to the `values` of the same views."""
        for number, weight, is_mirrored in self._uses[plane]:
            values[number] += weight * (sample.conj() if is_mirrored else sample)

    def to_bytes(self, values: np.ndarray) -> bytes:
        """Each plane's unit as float32, and then its values in that unit as int16."""
        parts = values.view(np.float32)
        units = abs(parts).max(axis=(1, 2), keepdims=True, initial=0) / np.float32(_LARGEST)
        codes = np.rint(parts / np.where(units > 0, units, 1))
        return bytes(units.astype("<f4").tobytes() + codes.astype("<i2").tobytes())

    def residuals(self, kept: bytes, projected: np.ndarray) -> list[float]:
        """Each view's RMS residual of a pixel. Empty if `kept` is not of these lines."""
        planes = self.shape[0]
        if not kept or len(kept) != 4 * (planes + projected.size):
            return []
        units = np.frombuffer(kept, "<f4", planes)[:, None, None]
        codes = np.frombuffer(kept, "<i2", offset=4 * planes).reshape(*self.shape[:2], -1)
        squares = abs(projected - (codes * units).view(np.complex64)).astype(np.float64) ** 2
        return list(np.sqrt(self._shares @ squares.mean(axis=2)).tolist())


def _window(g: Geometry) -> np.ndarray:
    """The weights of neighbouring planes (Slepian's) that keep best to the measured rows.

    Rows onto which the period folds the shadows of the grid's corners are left out too.
    """
    if not (g.wide and g.tilt):
        return np.ones(1)
    unfolded = g.period - g.padded_height / 2
    top, bottom = np.clip([g.centre_row - unfolded, g.centre_row + unfolded], 0, g.height - 1)
    share = min((bottom - top + 1) / g.period, _WIDEST)
    reach = min(math.ceil(1 / share - 0.5), _MOST_NEIGHBOURS)
    steps = np.arange(-reach, reach + 1)
    _, windows = np.linalg.eigh(np.sinc(np.subtract.outer(steps, steps) * share))
    turns = steps * ((top + bottom) / 2 - g.centre_row) / g.period
    return np.asarray(abs(windows[:, -1]) * np.exp(2j * np.pi * turns))
