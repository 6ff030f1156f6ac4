"""The norm of the normal operator, which sets the solver's step, in milliseconds at any size.

The norm is reached either by a smooth volume, which every projection sees, or by a ripple along one
beam direction, when angles are few or bunched or high frequencies weigh most. The first is found by
power iteration on a coarse grid; the second is bounded by counting angles.
"""

import math

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.spectra import column_frequencies, misfit_weights, row_frequencies
from nearhit.lamino.ztransform import z_matrix

_COARSE_SIZE = 16
_COARSE_CYCLES = 5  # the highest frequency on the coarse grid, in cycles across the volume
_COARSE_PLANES = 8
_COARSE_ANGLES = 48
_POWER_STEPS = 12
_SAFETY = 1.03


def lipschitz(geometry: Geometry) -> float:
    """A close upper estimate, rounded so that different processors agree on it."""
    return float(f"{_SAFETY * max(_smooth_norm(geometry), _ripple_norm(geometry)):.3g}")


def _smooth_norm(geometry: Geometry) -> float:
    limit = 2 * np.pi * _COARSE_CYCLES / geometry.n
    offsets = row_frequencies(geometry)[:_COARSE_PLANES] * math.sin(geometry.tilt)
    offsets = offsets[np.abs(offsets) <= limit, None, None]
    low = np.abs(column_frequencies(geometry)) <= limit
    ku = column_frequencies(geometry)[low]
    turn = np.sort(np.mod(geometry.angles, 2 * np.pi))
    count = min(len(turn), _COARSE_ANGLES)
    angles = turn[((np.arange(count) + 0.5) * len(turn) / count).astype(int), None]
    size = min(geometry.n, _COARSE_SIZE)
    pixel = geometry.n / size
    weights = np.tile(misfit_weights(geometry)[low], count)
    weights *= len(turn) / count * pixel**2 / geometry.padded_width

    def waves(frequencies: np.ndarray) -> np.ndarray:
        phases = frequencies.reshape(len(offsets), -1, 1) * pixel * (np.arange(size) - size / 2)
        phases = phases.astype(np.float32)
        return np.cos(phases) - 1j * np.sin(phases)

    along_y = waves(ku * np.sin(angles) + offsets * np.cos(angles))
    along_x = waves(ku * np.cos(angles) - offsets * np.sin(angles))
    back_y = (along_y.conj() * weights[:, None].astype(np.float32)).swapaxes(1, 2)
    back_x = along_x.conj()
    matrix = z_matrix(geometry, len(offsets))
    along_z = matrix[:, 0] + 1j * matrix[:, 1]

    volume = np.ones((geometry.nz, size * size), np.float32)
    volume /= np.linalg.norm(volume)
    norm = 0.0
    for _ in range(_POWER_STEPS):
        planes = (along_z @ volume).reshape(-1, size, size)
        samples = np.einsum("psx,psx->ps", along_y @ planes, along_x)
        planes = back_y @ (samples[..., None] * back_x)
        volume = (along_z.conj().T @ planes.reshape(-1, size * size)).real
        norm = float(np.linalg.norm(volume))
        volume = volume / norm
    return norm


def _ripple_norm(geometry: Geometry) -> float:
    # A ripple of m cycles across the volume is seen by the beams within 1 / m radians of it, and
    # each of those adds up the longest chord, the diagonal, at most.
    half_turn = np.sort(np.mod(geometry.angles, np.pi))
    twice = np.concatenate([half_turn, half_turn + np.pi])
    norm = 0.0
    for cycles in np.geomspace(min(_COARSE_CYCLES, geometry.n / 2), geometry.n / 2, 12):
        ends = np.searchsorted(twice, half_turn + 1 / cycles)
        beams = int((ends - np.arange(len(half_turn))).max())
        norm = max(norm, beams * (2 * cycles / geometry.n) ** geometry.weighting)
    return norm * geometry.n * math.sqrt(2) / math.cos(geometry.tilt)
