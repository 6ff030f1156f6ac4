"""The shifts that no scan can show, because they only move the sample or the axis."""

import math

import numpy as np


def without_rigid_moves(
    shifts: np.ndarray, angles: np.ndarray, tilt: float, keep_axis: bool = False
) -> np.ndarray:
    """`[view, 2]` shifts, less the move of the sample and of the axis that is most like them."""
    sin, cos, lean = np.sin(angles), np.cos(angles), math.sin(tilt)
    none, one = np.zeros(len(angles)), np.ones(len(angles))
    moves = [(one, none), (cos, -sin * lean), (sin, cos * lean), (none, one)]
    basis = np.stack([np.stack(move, axis=1).ravel() for move in moves], axis=1)
    sizes = np.linalg.lstsq(basis, shifts.ravel())[0]
    sizes[0] *= not keep_axis
    return np.asarray(shifts - (basis @ sizes).reshape(-1, 2))
