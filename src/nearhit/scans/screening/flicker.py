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
_WINDOW = 11  # views


def flicker(attenuation: np.ndarray, angles: np.ndarray) -> np.ndarray | None:
    """What it adds to each view of `attenuation[projection, patch]`, if there surely is one."""
    if len(angles) < _LEAST_VIEWS or attenuation.shape[1] < _LEAST_PATCHES:
        return None
    order = np.argsort(angles, kind="stable")
    steps, levels = np.diff(angles[order]), thirds(attenuation)[order]
    even = np.quantile(np.abs(steps - np.median(steps)), 0.95) < _EVEN * np.median(steps)
    if not even or np.quantile(attenuation.min(axis=1), 0.1) < _COVERED:
        return None
    shared = levels.mean(axis=1)
    size = _scatter(shared, 4)
    apart = max(_scatter(part - shared, 4) for part in levels.T)
    if size < max(_LEAST, _WHITE * _scatter(shared, 2), apart / _ALIKE):
        return None
    # Each view is held against a parabola through those around it.
    powers = np.vander(np.arange(_WINDOW), 3)
    fitted = sliding_window_view(shared, _WINDOW) @ powers @ np.linalg.pinv(powers)
    half = _WINDOW // 2
    smooth = np.r_[fitted[0, :half], fitted[:, half], fitted[-1, -half:]]
    return (shared - smooth).clip(-3 * size, 3 * size)[np.argsort(order)]


def _scatter(values: np.ndarray, order: int) -> float:
    """The standard deviation of the white noise that has such differences, in most views."""
    weights = np.diff(np.eye(order + 1), order)
    return float(np.median(np.abs(np.diff(values, order))) / 0.675 / np.linalg.norm(weights))
