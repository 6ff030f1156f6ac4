"""A beam's flicker behind a sample that covers the detector.

A sample changes smoothly from view to view, and what moves in it leaves the frame's light, middling
and dark patches as they were. A flicker adds the same random amount to them all.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from nearhit.scans.screening.shared_change import thirds

_LEAST_VIEWS, _LEAST_PATCHES = 48, 12
_LEAST = 0.007  # a standard deviation of attenuation
_COVERED = 0.03  # attenuation
_EVEN = 0.1  # of a step between angles
_WHITE = 0.7  # how much of it must be left in higher differences
_ALIKE = 0.25  # of it: how much the parts of the frame may differ
_WINDOWS = (11, 21, 41, 81, 161)  # views


def flicker(attenuation: np.ndarray, angles: np.ndarray) -> np.ndarray | None:
    """What it adds to each view of `attenuation[projection, patch]`, if there surely is one."""
    if len(angles) < _LEAST_VIEWS or attenuation.shape[1] < _LEAST_PATCHES:
        return None
    order = np.argsort(angles, kind="stable")
    steps, levels = np.diff(angles[order]), thirds(attenuation)[order]
    even = np.quantile(np.abs(steps - np.median(steps)), 0.95) < _EVEN * np.median(steps)
    if not even or np.quantile(attenuation.min(axis=1), 0.9) < _COVERED:
        return None
    shared = levels.mean(axis=1)
    size = _scatter(shared, 4)
    apart = max(_scatter(part - shared, 4) for part in levels.T)
    if size < max(_LEAST, _WHITE * _scatter(shared, 2), apart / _ALIKE):
        return None
    fits = [_beside_parabolas(shared, window) for window in _WINDOWS if window <= len(shared)]
    return min(fits, key=lambda fit: fit[1])[0].clip(-3 * size, 3 * size)[np.argsort(order)]


def _beside_parabolas(values: np.ndarray, window: int) -> tuple[np.ndarray, float]:
    """Each value less a parabola through those around it, and how badly the others predict it."""
    powers, half = np.vander(np.linspace(-1, 1, window), 3), window // 2
    weights, windows = powers @ np.linalg.pinv(powers), sliding_window_view(values, window)
    ends = weights[:half] @ windows[0], weights[-half:] @ windows[-1]
    left = values - np.r_[ends[0], windows @ weights[half], ends[1]]
    return left, float(left.std() / (1 - weights[half, half]))


def _scatter(values: np.ndarray, order: int) -> float:
    """The standard deviation of the white noise that has such differences, in most views."""
    weights = np.diff(np.eye(order + 1), order)
    return float(np.median(np.abs(np.diff(values, order))) / 0.675 / np.linalg.norm(weights))
