"""How the absorption of flat plates that cover the detector changes as the stage turns."""

import numpy as np

CLEAR = 0.015
"""Attenuation too small for anything to cover the detector."""

_SLANTS = np.array([0.1, 0.3, 0.5, 0.6, 0.7, 0.75, 0.8, 0.85, 0.9, 0.97, 0.9999])  # largest sin²
_TURNS = np.radians(np.arange(0, 180, 1))
_COARSE = 5  # of those turns


def paths(angles: np.ndarray) -> np.ndarray:
    """`[plate, view]`: the beam's path through plates of unit thickness, however they are held."""
    sines = np.sin(angles + _TURNS[:, None]) ** 2
    return np.concatenate([1 / np.sqrt(1 - slant * sines) for slant in _SLANTS])


def left_by_plates(attenuation: np.ndarray, angles: np.ndarray) -> float:
    """The misfit of any number of plates."""
    from scipy.optimize import nnls  # slow to import, and seldom needed

    few = slice(None, None, 1 + len(attenuation) // 200)
    some = paths(angles[few])[::3]
    model = np.vstack([some, np.ones(some.shape[1])]).T
    return float(nnls(model, attenuation[few] + CLEAR, maxiter=10_000)[1] / np.sqrt(len(model)))


def left_by_two_plates(attenuation: np.ndarray, angles: np.ndarray) -> float:
    """The misfit of two, such as a sample's own and a window, with a sheet that doesn't change."""
    from scipy.optimize import least_squares, nnls  # slow to import, and seldom needed

    few = slice(None, None, 1 + len(attenuation) // 400)
    values, angles = attenuation[few] + CLEAR, angles[few]
    some = paths(angles)[::_COARSE]
    means = some.mean(axis=1)
    centred = some - means[:, None]
    products, pulls = centred @ centred.T, centred @ values
    sizes = np.diag(products)
    amounts = sizes * pulls[:, None] - products * pulls  # of each plate, beside each other one
    amounts /= np.maximum(np.outer(sizes, sizes) - products**2, 1e-12)
    absorbed, gains = amounts * means[:, None], amounts * pulls[:, None]
    possible = (np.minimum(amounts, amounts.T) >= 0) & (absorbed + absorbed.T <= values.mean())
    pair = np.array(divmod(np.where(possible, gains + gains.T, 0).argmax(), len(some)))
    slants, turns = np.divmod(_COARSE * pair, len(_TURNS))

    def left(held: np.ndarray) -> np.ndarray:
        through = 1 / np.sqrt(1 - held[:2] * np.sin(angles[:, None] + held[2:]) ** 2)
        model = np.c_[through, np.ones(len(angles))]
        return model @ nnls(model, values, maxiter=100)[0] - values

    bounds = [0, 0, -np.inf, -np.inf], [_SLANTS[-1], _SLANTS[-1], np.inf, np.inf]
    best = least_squares(left, np.r_[_SLANTS[slants], _TURNS[turns]], bounds=bounds, max_nfev=30)
    return float(np.sqrt((best.fun**2).mean()))
