"""How much fine structure each depth holds, and where it begins and ends.

This only advises: a plain layer has no structure, so no scan of a wide sample shows it.
`benchmarks/slab_hints.py` measures the limits below
(journal/decisions/geometry/suggesting-the-slab.md).
"""

import math
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from nearhit.checks.geometry.depth import Focus
from nearhit.checks.geometry.sampling import usual_step
from nearhit.checks.geometry.spectra import HIGHEST_DOWN, Spectra
from nearhit.parallel import parallel_map

_FAINTEST, _FAINTEST_RIM = 9e-4, 0.02
"""Of the strongest depth's energy. The method's own ripples stay under these."""

_LOBE = 1.5e-3  # of thin layers' energy: the most that their side lobes add up to
_BAND = 0.35  # the lowest frequency that is used, over the highest: lower ones blur in depth
_EMPTY = 0.2  # the share of the depths that gives the floor
_RIPPLE = 0.003  # of a ring's peak, which counts as its noise
_SURE = 9.0  # standard deviations
_BLUR = 9.0  # radians of the highest frequency in depth
_FACE = 0.35  # of the way up from the energy outside a face to that inside


class DepthProfile(NamedTuple):
    """Depths are counted in rows from the pivot's, where they cross the axis."""

    rows: np.ndarray
    energy: np.ndarray
    """Above the floor, with 1 at the strongest depth."""
    least: float
    """The energy that stands out from noise and ripples."""
    blur: float
    """The rows in which the energy falls outside a sharp face."""

    def faces(self) -> tuple[float, float] | None:
        """Where the structure begins and ends, if it does so within the frame."""
        low = self._last_face(-self.rows[::-1], self.energy[::-1])
        high = self._last_face(self.rows, self.energy)
        return None if low is None or high is None or high <= -low else (-low, high)

    def _last_face(self, rows: np.ndarray, energy: np.ndarray) -> float | None:
        """A layer's tail curves upwards all along. Only structure makes a shoulder."""

        def away(blurs: float) -> np.ndarray:
            return np.asarray(np.interp(rows + blurs * self.blur, rows, energy))

        after = away(1)
        bulge = 2 * energy - np.minimum(away(-1) + after, away(-0.5) + away(0.5))
        lobes = _LOBE * np.maximum(away(-1.5), away(-2))
        stands_out = np.minimum(energy - after, bulge) > np.maximum(self.least, lobes)
        is_peak_passed = np.arange(len(rows)) >= energy.argmax()
        shoulders = np.flatnonzero(stands_out & (after < energy / 2) & is_peak_passed)
        if not len(shoulders):
            return None
        near = np.flatnonzero(
            abs(rows - rows[shoulders[-1]] + self.blur / 4) <= self.blur / 4 + 0.5
        )
        top = near[energy[near].argmax()]
        level = _FACE * energy[top] + (1 - _FACE) * after[shoulders[-1]]
        below = top + int(np.argmax(energy[top:] < level))
        return float(np.interp(level, energy[[below, below - 1]], rows[[below, below - 1]]))


def depth_profiles(
    views: np.ndarray,
    angles: np.ndarray,
    where: tuple[float, float, complex],
    shows_rim: bool,
    pool: Executor,
) -> list[DepthProfile]:
    """That of what moves and that of a round rim, where they exist.

    `where` is the tilt, roll and pivot of a `Focus`. A full turn of a whole shadow `shows_rim`.
    """
    _, height, width = views.shape
    sin, mean = abs(math.sin(where[0])), views.mean(axis=0)
    still = Spectra(mean[None], by_rows=True) if shows_rim else None
    focus = Focus(Spectra(views, mean, pool), still, angles, *where, fade=3)
    # At higher frequencies, the gaps between the views put a layer's ghosts within the frame.
    most = width * sin / (height * (usual_step(angles) or np.pi))
    cycles = np.array([ring for ring in focus.rings if ring < most and focus.ring_weight(ring)])
    if not len(cycles):
        return []
    cycles = cycles[cycles > _BAND * cycles[-1]]

    def summed(
        rings: np.ndarray, weights: np.ndarray, noise: np.ndarray, faintest: float
    ) -> list[DepthProfile]:
        energy = weights @ rings
        energy -= np.quantile(energy, _EMPTY)
        if not (peak := float(energy.max())) > 0:
            return []
        least = max(_SURE * float(np.linalg.norm(weights * noise)) / peak, faintest)
        down = min(2 * np.pi * np.average(cycles, weights=weights) / (width * sin), HIGHEST_DOWN)
        return [DepthProfile(np.arange(height) - height // 2, energy / peak, least, _BLUR / down)]

    rings = np.array(parallel_map(focus.ring_energy, cycles.tolist(), pool), np.float64) + 1e-60
    floors = np.quantile(rings, _EMPTY, axis=1)
    signal = np.maximum(1 - floors / rings.mean(axis=1), 0)
    weights = cycles * signal / (floors + _RIPPLE * rings.max(axis=1))
    profiles = summed(rings, weights, floors / np.sqrt(np.pi * cycles), _FAINTEST)
    if shows_rim:
        rims = np.array(parallel_map(focus.rim_energy, cycles.tolist(), pool), np.complex128)
        noise = rims.imag.std(axis=1) + _RIPPLE * abs(rims).max(axis=1) + 1e-60
        profiles += summed(rims.real, 1 / noise, noise, _FAINTEST_RIM)
    return profiles
