"""The faults of a real instrument: a stage that moves, Fresnel fringes and a scintillator."""

import math

import numpy as np

from nearhit.lamino.rigid_moves import without_rigid_moves
from nearhit.lamino.simulation import projector

_FINER = 2  # the wave is propagated on a grid this much finer than the pixels
_MARGIN = 12  # pixels around the frame, beyond what the fringes themselves reach


def stage_shifts(
    rng: np.random.Generator, angles: np.ndarray, tilt: float, size: float
) -> np.ndarray:
    """`[view, 2]` shifts along columns and rows: jitter, wobble and drift of `size` pixels in all.

    What would only move the sample or the axis is left out, so the true volume stays in place.
    """
    wobble = np.sin(np.outer(angles, [3, 2]) + rng.uniform(0, 2 * np.pi, 2))
    shifts = rng.normal(size=wobble.shape) + wobble + np.linspace(-1, 1, len(angles))[:, None]
    shifts = without_rigid_moves(shifts, angles, tilt)
    return np.asarray(shifts * size / max(shifts.std(), 1e-6))


def behind_free_space(
    table: np.ndarray,
    angle: float,
    tilt: float,
    shape: tuple[int, int],
    axis: float,
    area: float,
    delta_beta: float,
) -> np.ndarray:
    """One view's transmission where wavelength times distance is `area` square pixels."""
    from scipy import fft  # slow to import

    margin = _MARGIN + math.ceil(area)
    height, width = (size + 2 * margin for size in shape)
    fine = table.copy()
    fine[:, projector.CENTRE] *= _FINER
    fine[:, projector.HALF] *= _FINER
    row, column = (_FINER * (at + 0.5) - 0.5 for at in (height // 2, axis + margin))
    fine = lowered(fine, row - _FINER * height // 2, tilt)
    [depth] = projector.project(fine, angle, tilt, _FINER * height, _FINER * width, column) / _FINER
    down, across = (fft.fftfreq(size, 1 / _FINER) for size in depth.shape)
    spectrum = fft.fft2(np.exp(-depth * (1 + 1j * delta_beta) / 2))
    wave = fft.ifft2(spectrum * np.exp(-1j * np.pi * area * (down[:, None] ** 2 + across**2)))
    pixels = (np.abs(wave) ** 2).reshape(height, _FINER, width, _FINER).mean(axis=(1, 3))
    return np.asarray(pixels[margin:-margin, margin:-margin], np.float32)


def lowered(table: np.ndarray, rows: float, tilt: float) -> np.ndarray:
    """The shapes, moved along the axis so that their shadow falls so many rows later."""
    table = table.copy()
    table[:, projector.CENTRE][:, 2] += rows / math.cos(tilt)
    return table


def spread_light(photons: np.ndarray, blur: float) -> np.ndarray:
    """A scintillator spreads each photon that it has caught, and so the noise too."""
    from scipy.ndimage import gaussian_filter  # slow to import

    return gaussian_filter(photons, blur, mode="nearest")
