"""Dense parts, kept apart from the light body around them in the margin's coarse solve.

Coarse cells can't fit such a part's sharp outline, nearly level rays hardly show where the body
lies, and so one fit of both moves the body to make up for the misfit.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from nearhit.lamino.solver.coarse import Projector
from nearhit.lamino.solver.momentum import momentum

_BODY = 0.25  # the quantile of a row that shows the light body
_DENSE = 2.5  # times the body's most
_CUT = 0.2  # of that, at the frame's sides
_WHOLE = 0.1  # the share by which a whole part's mass may vary between views
_CLEAR = 0.15  # the share of the rays through a part's cell that may miss every dense shadow
_ITERATIONS = 40
_NEIGHBOURS = 3  # views on each side
_UNEXPLAINED = 0.3  # of the dense shadows, in L2; more is no set of separate parts


def separate(
    projector: Projector, angles: np.ndarray, views: np.ndarray
) -> tuple[np.ndarray, np.ndarray | float]:
    """`[view, col, row]` without the dense parts, and the volume of those if any leaves the view.

    Otherwise they cast no shadow in the margin, and the volume is 0. The `angles` are in order.
    """
    body = float(np.quantile(views, _BODY, axis=1).max())
    if not views[:, [0, -1]].mean(axis=0).max() > _CUT * body > 0:
        return views, 0.0
    core = np.pad(views > _DENSE * body, ((0, 0), (1, 1), (1, 1)))
    dense = np.asarray(sliding_window_view(core, (1, 3, 3)).any(axis=(3, 4, 5)))
    if not dense.any() or dense.all(axis=1).any():
        return views, 0.0
    shadows = views - (light := _bridged(views, dense))
    masses = shadows.sum(axis=(1, 2))
    if not dense[:, [0, -1]].any() and masses.std() < _WHOLE * masses.mean():
        return light, 0.0
    parts = _fit_within(projector, turn := projector.turn(angles), shadows, dense)
    misfit = np.linalg.norm(projector.forward(turn, parts) - shadows)
    are_separate = misfit < _UNEXPLAINED * np.linalg.norm(shadows)
    return (_median_of_neighbours(light), parts) if are_separate else (views, 0.0)


def _median_of_neighbours(light: np.ndarray) -> np.ndarray:
    """A shadow that was too faint to be bridged stays on a pixel for only a few views.

    Left in, such shadows flatten the mean view, and so pass for a far wider body.
    """
    padded = np.pad(light, ((_NEIGHBOURS, _NEIGHBOURS), (0, 0), (0, 0)), "reflect")
    return np.asarray(np.median(sliding_window_view(padded, 2 * _NEIGHBOURS + 1, 0), axis=-1))


def _bridged(views: np.ndarray, dense: np.ndarray) -> np.ndarray:
    light, columns = views.copy(), np.arange(views.shape[1])
    for view, row in zip(*np.nonzero(dense.any(axis=1)), strict=True):
        known = ~dense[view, :, row]
        light[view, :, row] = np.interp(columns, columns[known], views[view, known, row])
    return light


def _fit_within(
    projector: Projector, turn: np.ndarray, shadows: np.ndarray, dense: np.ndarray
) -> np.ndarray:
    """The volume of these `shadows`, in only the cells that nearly always lie in a `dense` one."""
    clear, seen = (projector.adjoint(turn, rays) for rays in (~dense, np.ones_like(dense)))
    hull = (clear < _CLEAR * seen).astype(np.float32)
    stiffness = projector.adjoint(turn, projector.forward(turn, hull))
    step = np.divide(hull, stiffness, out=np.zeros_like(hull), where=stiffness > 0)
    volume = ahead = np.zeros_like(hull)
    for iteration in range(_ITERATIONS):
        gradient = projector.adjoint(turn, projector.forward(turn, ahead) - shadows)
        previous, volume = volume, np.maximum(ahead - step * gradient, 0)
        ahead = volume + momentum(iteration) * (volume - previous)
    return volume
