"""Projections to spectra: the 2-D Fourier transform that sorts the data by plane.

Its phases refer to the point on which the volume's centre falls, and it is scaled to keep the norm
of a shadow that fits in one period. Projections are real, so no negative row frequency is kept.
"""

from collections.abc import Iterator
from functools import lru_cache

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.linedft import LineDft
from nearhit.lamino.operators.realdft import RealDft
from nearhit.lamino.scratch import scratch

_BATCH = 1 << 15  # complex values that are transformed together, within a core's own cache


def row_frequencies(geometry: Geometry) -> np.ndarray:
    """Each plane's frequency along the detector's rows, in radians per pixel."""
    return 2 * np.pi * np.arange(geometry.planes) / geometry.period


def column_frequencies(geometry: Geometry) -> np.ndarray:
    """The frequencies along the last axis of a spectrum, in radians per pixel."""
    return 2 * np.pi * np.fft.fftfreq(geometry.padded_width)


def plane_scales(geometry: Geometry) -> np.ndarray:
    """Each plane's factor, which counts its mirror image too if it has one."""
    mirrored = 2 * np.arange(geometry.planes) % geometry.period != 0
    return np.sqrt((1 + mirrored) / geometry.period)


def misfit_weights(geometry: Geometry) -> np.ndarray:
    """The weight of each column frequency in the misfit: the ramp filter to a power, at most 1."""
    ramp = np.abs(column_frequencies(geometry)) / np.pi
    ramp[0] = 0.5 / geometry.padded_width  # the ramp's mean over the central bin
    weights = ramp**geometry.weighting
    if geometry.padded_width % 2 == 0:
        weights[geometry.padded_width // 2] = 0  # real data has no phase at the Nyquist frequency
    return weights


def blur_gains(geometry: Geometry) -> tuple[np.ndarray, np.ndarray]:
    """What the detector's blur leaves of each plane, and of each column frequency."""
    down, across = row_frequencies(geometry), column_frequencies(geometry)
    return np.exp(-((geometry.blur * down) ** 2) / 2), np.exp(-((geometry.blur * across) ** 2) / 2)


def column_shares(geometry: Geometry) -> np.ndarray:
    """How much each padded column of an offset scan counts in the misfit.

    The share rises smoothly from 0 at the detector's near edge to 1, and on to 2 as far beyond the
    axis. So a column and its mirror image, which the opposite view sees, count as two together.
    Equal shares give the least noise, so most of a wide overlap has 1.
    """
    g = geometry
    side = 1 if 2 * g.axis < g.width else -1
    shared = max(min(g.axis, g.width - 1 - g.axis) + 0.5, 0.5)
    beyond = side * (np.arange(g.padded_width) - g.column_offset - g.axis)
    ramp = min(shared, g.width / 8)
    risen = np.clip((abs(beyond) - shared) / ramp + 1, 0, 1)
    return 1 + np.sign(beyond) * np.sin(np.pi / 2 * risen) ** 2


def column_phases(geometry: Geometry) -> np.ndarray:
    """The factors that make a padded row's FFT refer to the rotation axis."""
    column = geometry.axis + geometry.column_offset
    return np.exp(1j * column * column_frequencies(geometry)).astype(np.complex64)


def beside_detector(geometry: Geometry, spectrum: np.ndarray) -> np.ndarray:
    """A plane's `[angle, column]` spectrum, with only the columns that the detector lacks."""
    from scipy import fft  # slow to import

    column = np.arange(geometry.padded_width, dtype=np.float32) - geometry.column_offset
    phases = column_phases(geometry)
    lines = fft.ifft(spectrum * phases.conj(), overwrite_x=True)
    lines *= np.clip(np.maximum(-column, column - geometry.width + 1) / 2, 0, 1)
    return fft.fft(lines, overwrite_x=True) * phases


def overlap(geometry: Geometry) -> tuple[tuple[slice, slice], tuple[slice, slice]]:
    """The (rows, columns) that both detectors have: on the real one, and on the padded one."""

    def common(offset: int, real: int, padded: int) -> tuple[slice, slice]:
        start = max(0, -offset)
        stop = max(start, min(real, padded - offset))
        return slice(start, stop), slice(start + offset, stop + offset)

    rows = common(geometry.row_offset, geometry.height, geometry.padded_height)
    columns = common(geometry.column_offset, geometry.width, geometry.padded_width)
    return (rows[0], columns[0]), (rows[1], columns[1])


def pad(geometry: Geometry, projections: np.ndarray, out: np.ndarray | None = None) -> np.ndarray:
    """Place `[angle, row, col]` projections on the padded detector, with zeros around them."""
    real, placed = overlap(geometry)
    if out is None:
        out = np.zeros((len(projections), geometry.padded_height, geometry.padded_width), "f4")
    else:
        out.view(np.uint8)[...] = 0  # as bytes, it is a memset
    out[:, *placed] = projections[:, *real]
    return out


def fill_rim(geometry: Geometry, padded: np.ndarray) -> np.ndarray:
    """Continue padded projections over the slab's `rim`, and fade them out there, in place."""
    if not (rim := geometry.rim):
        return padded
    rows, seen = np.arange(geometry.padded_height), overlap(geometry)[1][0]
    padded[:, : seen.start] = padded[:, seen.start, None]
    padded[:, seen.stop :] = padded[:, seen.stop - 1, None]
    beyond = np.maximum(max(seen.start, rim) - rows, rows + 1 - min(seen.stop, len(rows) - rim))
    fade = np.cos(np.pi / 2 * np.clip(2 * beyond / (rim + 1) - 1, 0, 1), dtype=np.float32) ** 2
    padded *= fade[:, None]
    return padded


def unpad(geometry: Geometry, padded: np.ndarray, out: np.ndarray | None = None) -> np.ndarray:
    """The real detector's part of padded projections: the adjoint of `pad`. `out` holds zeros."""
    real, placed = overlap(geometry)
    if out is None:
        out = np.zeros((len(padded), geometry.height, geometry.width), np.float32)
    out[:, *real] = padded[:, *placed]
    return out


def to_spectra(
    geometry: Geometry, padded: np.ndarray, out: np.ndarray | None = None, at_once: bool = False
) -> np.ndarray:
    """Transform any number of padded projections to complex64 `[plane, angle, column]`.

    Doing them `at_once` takes more memory and fewer calls, for which many threads would queue.
    """
    if out is None:
        out = np.empty((geometry.planes, len(padded), geometry.padded_width), np.complex64)
    down, across = _transforms(geometry)
    padded = np.ascontiguousarray(padded, np.float32)
    for views, parts in _batches(geometry, len(padded), at_once):
        down.forward(padded[views], np.arange(geometry.planes), parts)
        across.forward(parts, out[:, views])
    return out


def from_spectra(
    geometry: Geometry, spectra: np.ndarray, out: np.ndarray | None = None, at_once: bool = False
) -> np.ndarray:
    """Padded projections from their spectra: the adjoint of `to_spectra`."""
    down, across = _transforms(geometry)
    if spectra.dtype != np.complex64 or spectra.strides[2] != spectra.itemsize:
        spectra = np.ascontiguousarray(spectra, np.complex64)
    shape = spectra.shape[1], geometry.padded_height, geometry.padded_width
    padded = np.empty(shape, np.float32) if out is None else out
    for views, parts in _batches(geometry, len(padded), at_once):
        across.adjoint(spectra[:, views], parts)
        down.adjoint(parts, padded[views])
    return padded


def _batches(geometry: Geometry, views: int, at_once: bool) -> Iterator[tuple[slice, np.ndarray]]:
    """Ranges of views, each with scratch for what lies between the two transforms."""
    planes, width = geometry.planes, geometry.padded_width
    step = max(1, views if at_once else _BATCH // (planes * width))
    for start in range(0, views, step):
        count = min(step, views - start)
        yield slice(start, start + count), scratch("parts", (planes, count, 2, width))


@lru_cache(1)
def _transforms(geometry: Geometry) -> tuple[RealDft, LineDft]:
    row = geometry.centre_row + geometry.row_offset
    down = RealDft(geometry.padded_height, row, geometry.period, plane_scales(geometry))
    return down, LineDft(column_phases(geometry) / np.sqrt(geometry.padded_width))
