"""How much fine structure each depth holds.

It shows where a sample lies, and not how thick it is: a plain layer has no structure, so no scan of
a wide sample shows it. journal/decisions/geometry/suggesting-the-slab.md has the limits below.
"""

import math
from concurrent.futures import Executor

import numpy as np

from nearhit.checks.geometry.depth import Focus
from nearhit.checks.geometry.sampling import usual_step
from nearhit.checks.geometry.spectra import Spectra
from nearhit.parallel import parallel_map

_FAINTEST, _FAINTEST_RIM = 9e-4, 0.02
"""Of the strongest depth's energy. The method's own ripples stay under these."""

_BAND = 0.35  # the lowest frequency that is used, over the highest: lower ones blur in depth
_EMPTY = 0.2  # the share of the depths that gives the floor
_RIPPLE = 0.003  # of a ring's peak, which counts as its noise
_SURE = 9.0  # standard deviations


def depth_profile(
    views: np.ndarray,
    angles: np.ndarray,
    where: tuple[float, float, complex],
    shows_rim: bool,
    pool: Executor,
) -> np.ndarray:
    """Each depth's energy, over what stands out from noise and ripples. The pivot's is the middle.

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
        return np.zeros(height)
    cycles = cycles[cycles > _BAND * cycles[-1]]

    def summed(
        rings: np.ndarray, weights: np.ndarray, noise: np.ndarray, faintest: float
    ) -> np.ndarray:
        energy = weights @ rings
        energy -= np.quantile(energy, _EMPTY)
        if not (peak := float(energy.max())) > 0:
            return np.zeros(height)
        least = max(_SURE * float(np.linalg.norm(weights * noise)) / peak, faintest)
        return np.asarray(energy / peak / least)

    rings = np.array(parallel_map(focus.ring_energy, cycles.tolist(), pool), np.float64) + 1e-60
    floors = np.quantile(rings, _EMPTY, axis=1)
    signal = np.maximum(1 - floors / rings.mean(axis=1), 0)
    weights = cycles * signal / (floors + _RIPPLE * rings.max(axis=1))
    clarity = summed(rings, weights, floors / np.sqrt(np.pi * cycles), _FAINTEST)
    if shows_rim:
        rims = np.array(parallel_map(focus.rim_energy, cycles.tolist(), pool), np.complex128)
        noise = rims.imag.std(axis=1) + _RIPPLE * abs(rims).max(axis=1) + 1e-60
        clarity = np.maximum(clarity, summed(rims.real, 1 / noise, noise, _FAINTEST_RIM))
    return clarity
