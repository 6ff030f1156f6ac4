"""A first estimate of the normal operator's norm, made in milliseconds at any size.

The norm is reached by a smooth volume, which every projection sees; by waves about as long as a
beam's path through a thin slab; or by a ripple along one beam direction, when angles are few or
bunched or high frequencies weigh most. The first two are found by power iteration on a coarse grid,
the last by counting angles. It sets the solver's step, which `step_size` checks.
"""

import math

import msgspec
import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.spectra import (
    blur_gains,
    column_frequencies,
    misfit_weights,
    row_frequencies,
)
from nearhit.lamino.operators.ztransform import z_matrix

_SIZE = 16  # of the coarse grid
_CYCLES = 5  # its highest frequency, in cycles across it
_PLANES = 12
_ANGLES = 48
_POWER_STEPS = 12
_DOUBTFUL = 1.3
_SHORTEST_ARC = 0.5  # radians: the estimate was fitted on longer ones
_UNEVEN = 2.7
"""The gaps' mean square over their squared mean: 1 if even, 2 if random, and k in bunches of k."""


def lipschitz(geometry: Geometry, bunch: float = 1.0) -> float:
    """An estimate, rounded so that different processors agree on it.

    Wherever the beams of two angles cross, it counts a `bunch` of them.
    """
    sin, cos = abs(math.sin(geometry.tilt)), math.cos(geometry.tilt)
    path = geometry.nz / max(sin, 1e-9)
    smooth = _smooth_norm(geometry)
    window = max(_SIZE, 2 * math.ceil(1.5 * path * cos))
    if geometry.weighting and window < geometry.n:
        period = window * sin + geometry.nz * cos
        part = msgspec.structs.replace(geometry, n=window, period=period, padded_width=window + 1)
        smooth = max(smooth, _smooth_norm(part))
    ripple = _ripple_norm(geometry, min(path, geometry.n * math.sqrt(2) / cos), bunch)
    # The two kinds of volume overlap a little, so they add up when their norms are close.
    estimate = (smooth**3 + ripple**3) ** (1 / 3)
    safety = 1.03 + 0.5 * sin**6  # at steep tilts much of a line's length is aliased
    if geometry.tilt:  # steep weightings and the thinnest slabs lift what no coarse grid holds
        safety += max(0, geometry.weighting - 0.5) + 0.3 / geometry.nz**2
    return float(f"{safety * estimate:.3g}")


def is_doubtful(geometry: Geometry) -> bool:
    """Whether the angles come in bunches or sectors, for which the estimate may be too low."""
    turn = np.sort(np.mod(geometry.angles, 2 * np.pi))
    gaps = np.sort(np.diff(turn, append=turn[0] + 2 * np.pi))[:-1]  # without what the arc lacks
    arc = math.fsum(gaps)
    if len(gaps) and (arc < _SHORTEST_ARC or len(gaps) * math.fsum(gaps**2) > _UNEVEN * arc**2):
        return True
    twice, reach = np.concatenate([turn, turn + 2 * np.pi]), 1 / geometry.n
    later = np.searchsorted(twice, turn + reach) - np.arange(1, len(turn) + 1)
    bunch = 1 + 2 * float(later.mean())
    return bunch > 1 and lipschitz(geometry, bunch) > _DOUBTFUL * lipschitz(geometry)


def _smooth_norm(geometry: Geometry) -> float:
    size = min(geometry.n, _SIZE)
    pixel, limit = geometry.n / size, 2 * np.pi * _CYCLES / geometry.n
    offsets = row_frequencies(geometry)[:_PLANES] * math.sin(geometry.tilt)
    offsets = offsets[np.abs(offsets) <= limit, None, None]
    low = np.abs(column_frequencies(geometry)) <= limit
    ku = column_frequencies(geometry)[low]
    turn = np.sort(np.mod(geometry.angles, 2 * np.pi))
    count = min(len(turn), _ANGLES)
    angles = turn[((np.arange(count) + 0.5) * len(turn) / count).astype(int), None]
    weights = misfit_weights(geometry) * blur_gains(geometry)[1] ** 2
    weights = np.tile(weights[low], count).astype(np.float32)
    weights *= len(turn) / count * pixel**2 / geometry.padded_width

    def waves(frequencies: np.ndarray) -> np.ndarray:
        lags = np.fft.fftfreq(2 * size, 1 / (2 * size * pixel)).astype(np.float32)
        phases = frequencies.reshape(len(offsets), -1, 1).astype(np.float32) * lags
        return np.cos(phases) + 1j * np.sin(phases)

    along_y = waves(ku * np.sin(angles) + offsets * np.cos(angles))
    along_x = waves(ku * np.cos(angles) - offsets * np.sin(angles))
    kernels = np.fft.fft2(along_y.swapaxes(1, 2) @ (along_x * weights[:, None]))
    matrix = z_matrix(geometry, len(offsets))
    along_z = matrix[:, 0] + 1j * matrix[:, 1]
    volume = np.full((geometry.nz, size * size), 1 / size / math.sqrt(geometry.nz), np.float32)
    volume[:, 0] *= 2  # lest symmetry hide the leading eigenvector
    for _ in range(_POWER_STEPS):
        planes = np.fft.fft2((along_z @ volume).reshape(-1, size, size), (2 * size, 2 * size))
        planes = np.fft.ifft2(planes * kernels)[:, :size, :size]
        volume = (along_z.conj().T @ planes.reshape(-1, size * size)).real
        norm = float(np.linalg.norm(volume))
        volume = volume / norm
    return norm


def _ripple_norm(geometry: Geometry, path: float, bunch: float) -> float:
    # A ripple of m cycles along the longest path is seen by the beams within 1 / m radians of it.
    half_turn = np.sort(np.mod(geometry.angles, np.pi))
    twice = np.concatenate([half_turn, half_turn + np.pi])
    reach = min(geometry.n, path * math.cos(geometry.tilt))
    # Under a tilt, distant angles share frequencies too: more of them if it is steep or the slab
    # is thin. The count is fitted to power iterations on the whole operator.
    overlap = max(abs(math.sin(geometry.tilt)), 1 - path / geometry.n)
    crossing = 0.5 + 3.5 * overlap + 3 * overlap**4 if geometry.tilt else 0
    norm = 0.0
    for cycles in np.geomspace(min(_CYCLES, reach / 2), reach / 2, 12):
        ends = np.searchsorted(twice, half_turn + min(1 / cycles, np.pi))
        near = int((ends - np.arange(len(half_turn))).max())
        beams = min(near + bunch * crossing, 2 * len(half_turn))  # a folded pixel holds two beams
        beams *= math.exp(-((2 * math.pi * geometry.blur * cycles / reach) ** 2))
        norm = max(norm, beams * (2 * cycles / reach) ** geometry.weighting)
    return norm * path
