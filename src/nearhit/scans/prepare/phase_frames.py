"""From a view's phase or complex wave to line integrals: unwrapping, and removing a plane.

Ptychography and holography give each view's phase only up to whole turns, an offset and a ramp.
"""

import math
import threading

import numpy as np

from nearhit.errors import NearhitError
from nearhit.stages.pixels import binned

_TURN = 2 * math.pi
_WRAPPED_SPAN = 1.001 * _TURN
_HARMLESS_CUTS = 0.5  # pairs of pixels, for each pixel of the frame's shorter side
_BIN = 4
_LEAST_BINNED = 64  # pixels a side
_CUTS_A_RESIDUE = 1.5  # a lone noisy pixel needs no more
_AT_ONCE = 4  # frames that a process unwraps by reliability
_by_reliability = threading.Semaphore(_AT_ONCE)

UNWRAPPING_BYTES = 160 * _AT_ONCE
"""What a process may need to unwrap frames, for each pixel of one."""


class CannotUnwrap(NearhitError):
    """Long cuts remain in a view's phase."""


def unwrapped(raw: np.ndarray, dead: np.ndarray | None, name: str = "") -> np.ndarray:
    """One frame's phase as float32, with NaN where it is `dead` or holds nothing.

    Phase that spans more than a turn has been unwrapped already, and is left as it is. A frame
    that has a `name` is refused if long cuts remain, where neighbours differ by over half a turn.
    """
    with np.errstate(all="ignore"):
        phase = (np.angle(raw) if raw.dtype.kind == "c" else raw).astype(np.float32)
        missing = ~np.isfinite(raw) | ((raw == 0) if raw.dtype.kind == "c" else False)
    missing |= False if dead is None else dead
    phase[missing] = np.nan
    if missing.all() or not math.pi < np.nanmax(phase) - np.nanmin(phase) <= _WRAPPED_SPAN:
        return phase
    is_whole = _is_one_piece(missing)
    filled = phase if is_whole else _with_nearest(phase, missing)
    turns = _turns_along_rows(filled)
    if _cuts(filled + turns):
        turns = turns_of_a_binned_copy(filled) if min(phase.shape) >= _LEAST_BINNED else turns
        if _cuts(filled + turns) > _CUTS_A_RESIDUE * _residues(filled):
            with _by_reliability:
                turns = _turns_by_reliability(filled)
        if name and _cuts(phase + turns) > _HARMLESS_CUTS * min(phase.shape):
            raise CannotUnwrap(
                f"the phase of {name} can't be unwrapped: it is too noisy in places, or changes by "
                "over half a turn a pixel. Pass a --mask of such places, leave the projection out "
                "with --skip-proj, or accept it with --no-checks"
            )
    return phase + turns


def _is_one_piece(missing: np.ndarray) -> bool:
    if not missing.any():
        return True
    from scipy import ndimage  # slow to import

    return bool(ndimage.label(~missing)[1] == 1)


def _with_nearest(phase: np.ndarray, missing: np.ndarray) -> np.ndarray:
    """Bridges the gaps that cut a frame into pieces, which would each get their own turns."""
    from scipy import ndimage

    nearest = ndimage.distance_transform_edt(missing, return_distances=False, return_indices=True)
    return np.asarray(phase[tuple(nearest)])


def _turns_along_rows(phase: np.ndarray) -> np.ndarray:
    """Down the middle column and then along the rows. If that leaves no cut, all paths agree."""

    def counted(lines: np.ndarray) -> np.ndarray:
        steps = np.rint(np.diff(lines, prepend=lines[..., :1]) * np.float32(-1 / _TURN))
        return np.cumsum(np.nan_to_num(steps, copy=False), axis=-1)

    along, middle = counted(phase), phase.shape[1] // 2
    along += (counted(phase[:, middle]) - along[:, middle])[:, None]
    return along * np.float32(_TURN)


def turns_of_a_binned_copy(phase: np.ndarray) -> np.ndarray:
    """Averaging the waves takes out lone noisy pixels, which is all that most frames need."""
    whole = np.pad(phase, [(0, -size % _BIN) for size in phase.shape], "edge")
    sine, cosine = binned(np.nan_to_num([np.sin(whole), np.cos(whole)]), _BIN)
    small = np.where((sine == 0) & (cosine == 0), np.nan, np.arctan2(sine, cosine))
    guide = (small + _turns_by_reliability(small)).repeat(_BIN, 0).repeat(_BIN, 1)
    turns = np.rint((guide[: len(phase), : phase.shape[1]] - phase) / np.float32(_TURN))
    return np.asarray(turns * np.float32(_TURN))


def _turns_by_reliability(phase: np.ndarray) -> np.ndarray:
    """Herráez's method, which goes round noise and steep edges. It is far slower."""
    from skimage.restoration import unwrap_phase  # slow to import

    missing = np.isnan(phase)
    known = np.nan_to_num(phase - (np.nanmin(phase) + math.pi))
    found = unwrap_phase(np.ma.array(known, mask=missing), rng=0).filled(0)
    return np.asarray(np.rint((found - known) / _TURN) * _TURN, np.float32)


def _residues(phase: np.ndarray) -> int:
    """The squares of four pixels around which the steps add up to a turn. Each ends a cut."""
    down, across = (np.rint(np.diff(phase, axis=axis) / np.float32(_TURN)) for axis in (0, 1))
    return int(np.count_nonzero(np.abs(np.diff(down, axis=1) - np.diff(across, axis=0)) > 0.5))


def _cuts(phase: np.ndarray) -> int:
    """The neighbouring pairs that differ by over half a turn."""
    steps = (np.abs(np.diff(phase, axis=axis)) for axis in (0, 1))
    return sum(int(np.count_nonzero(each > math.pi)) for each in steps)


def without_plane(phase: np.ndarray, weights: np.ndarray) -> np.ndarray:
    """A frame less the plane that fits it best by weighted least squares. NaNs stay."""
    is_known = ~np.isnan(phase)
    weights = weights * is_known
    down, across = (
        np.linspace(-1, 1, size) ** np.arange(3)[:, None] for size in phase.shape
    )  # powers

    def moments(values: np.ndarray) -> np.ndarray:
        return np.asarray(down @ np.einsum("rc,pc->rp", values, across))

    of_rows, of_columns = np.array([0, 1, 0]), np.array([0, 0, 1])  # the powers in each term
    normal = moments(weights)[of_rows + of_rows[:, None], of_columns + of_columns[:, None]]
    target = moments(np.where(is_known, phase, 0) * weights)[of_rows, of_columns]
    offset, rise, slope = np.linalg.lstsq(normal, target, rcond=None)[0]
    level = phase - (offset + rise * down[1, :, None]).astype(np.float32)
    return np.asarray(level - (slope * across[1]).astype(np.float32))
