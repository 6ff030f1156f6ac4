"""Projections to spectra: the 2-D Fourier transform that sorts the data by plane.

The transform is unitary, and its phases refer to the point on which the volume's centre falls. Only
the non-negative row frequencies are kept, since projections are real.
"""

import math

import numpy as np

from nearhit.lamino.geometry import Geometry


def row_frequencies(geometry: Geometry) -> np.ndarray:
    """Each plane's frequency along the detector's rows, in radians per pixel."""
    return 2 * np.pi * np.fft.rfftfreq(geometry.padded_height)


def column_frequencies(geometry: Geometry) -> np.ndarray:
    """The frequencies along the last axis of a spectrum, in radians per pixel."""
    return 2 * np.pi * np.fft.fftfreq(geometry.padded_width)


def plane_shares(geometry: Geometry) -> np.ndarray:
    """How many row frequencies each plane stands for: itself and, if it has one, its mirror."""
    return np.where(2 * np.arange(geometry.planes) % geometry.padded_height, 2.0, 1.0)


def misfit_weights(geometry: Geometry) -> np.ndarray:
    """The weight of each column frequency in the misfit: the ramp filter to a power, at most 1."""
    ramp = np.abs(column_frequencies(geometry)) / np.pi
    ramp[0] = 0.5 / geometry.padded_width  # the ramp's mean over the central bin
    weights = ramp**geometry.weighting
    if geometry.padded_width % 2 == 0:
        weights[geometry.padded_width // 2] = 0  # real data has no phase at the Nyquist frequency
    return weights


def overlap(geometry: Geometry) -> tuple[tuple[slice, slice], tuple[slice, slice]]:
    """The (rows, columns) that both detectors have: on the real one, and on the padded one."""

    def common(offset: int, real: int, padded: int) -> tuple[slice, slice]:
        start = max(0, -offset)
        stop = max(start, min(real, padded - offset))
        return slice(start, stop), slice(start + offset, stop + offset)

    rows = common(geometry.row_offset, geometry.height, geometry.padded_height)
    columns = common(geometry.column_offset, geometry.width, geometry.padded_width)
    return (rows[0], columns[0]), (rows[1], columns[1])


def pad(geometry: Geometry, projections: np.ndarray) -> np.ndarray:
    """Place `[angle, row, col]` projections on the padded detector, with zeros around them."""
    real, placed = overlap(geometry)
    padded = np.zeros((len(projections), geometry.padded_height, geometry.padded_width), np.float32)
    padded[:, *placed] = projections[:, *real]
    return padded


def unpad(geometry: Geometry, padded: np.ndarray) -> np.ndarray:
    """The real detector's part of padded projections: the adjoint of `pad`."""
    real, placed = overlap(geometry)
    projections = np.zeros((len(padded), geometry.height, geometry.width), np.float32)
    projections[:, *real] = padded[:, *placed]
    return projections


def to_spectra(geometry: Geometry, padded: np.ndarray, out: np.ndarray | None = None) -> np.ndarray:
    """Transform any number of padded projections to complex64 `[plane, angle, column]`."""
    if out is None:
        out = np.empty((geometry.planes, len(padded), geometry.padded_width), np.complex64)
    factors = _factors(geometry)
    for angle, projection in enumerate(padded):
        spectrum = np.fft.rfft2(projection, axes=(1, 0), norm="ortho")
        np.multiply(spectrum, factors, out=out[:, angle])
    return out


def from_spectra(geometry: Geometry, spectra: np.ndarray) -> np.ndarray:
    """Padded projections from their spectra: the inverse and the adjoint of `to_spectra`."""
    shape = geometry.padded_height, geometry.padded_width
    padded = np.empty((spectra.shape[1], *shape), np.float32)
    factors = 1 / _factors(geometry)
    for angle, projection in enumerate(padded):
        projection[:] = np.fft.irfft2(spectra[:, angle] * factors, shape[::-1], (1, 0), "ortho")
    return padded


def _factors(geometry: Geometry) -> np.ndarray:
    # The z transform counts from the slab's middle, which makes it symmetric. With an even number
    # of slices that is half a voxel below its centre.
    middle = (geometry.nz - 1) / 2 - geometry.nz // 2
    row = geometry.centre_row + geometry.row_offset + middle * math.cos(geometry.tilt)
    column = geometry.axis + geometry.column_offset
    down = np.sqrt(plane_shares(geometry)) * np.exp(1j * row * row_frequencies(geometry))
    across = np.exp(1j * column * column_frequencies(geometry))
    return np.outer(down.astype(np.complex64), across.astype(np.complex64))
