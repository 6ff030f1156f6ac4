"""Whether darks of one exposure hold a current, and so don't suit frames of another.

Their noise gives its size, if it is shot noise. It may be read noise, so the frames must agree:
over a wrong dark, the pixels' gain doesn't divide out.
"""

import numpy as np

from nearhit.checks.screening.odd_darks import SAME_EXPOSURE, exposures_of, frame_noise
from nearhit.errors import NearhitError
from nearhit.scans.frames import Frames
from nearhit.scans.prepare.pixel_values import spread_over

_LEAST_ERROR = 0.02  # of the beam
_AGREE = (0.5, 1.5)  # the current that the frames show, over the one that the noise gives
_SURE = 7  # standard errors
_FRAMES, _ROWS, _LEAST_PIXELS = 8, 128, 200
_WHITE = 1.5  # how much more the gain may vary between far pixels than between near ones
_DIM = 0.2  # of a frame's median


def check(
    darks: Frames, flats: Frames, projections: Frames, lightest: np.ndarray, in_air: bool
) -> None:
    """Stop if a dark current spoils these sound frames.

    `lightest` is what each projection's clearest parts pass, by its exposure alone. `in_air` says
    that air matches the beam in use, which makes up for a wrong dark under the flats.
    """
    on_darks, on_flats, own = (exposures_of(each) for each in (darks, flats, projections))
    if (len(on_darks), len(on_flats), len(own)) != (len(darks), len(flats), len(projections)):
        return
    if len(darks) < 2 or np.ptp(on_darks) > 2 * SAME_EXPOSURE * on_darks.max():
        return
    on_flats, own = on_flats / on_darks.mean(), own / on_darks.mean()
    flat_time = np.quantile(on_flats, 0.5, method="nearest")
    flats = flats.only(_same(on_flats, flat_time))
    for time in np.unique(np.quantile(own, [0.1, 0.9], method="nearest")):
        if len(flats) < 2 or (_same(time, 1) and _same(flat_time, 1)):
            continue
        chosen = _same(own, time)
        frames = _few(darks), _few(flats), _few(projections.only(chosen)).mean(axis=0)
        if error := _error(*frames, flat_time, time, np.median(lightest[chosen]), in_air):
            seconds = on_darks.mean() * np.array([1, flat_time, time])
            raise NearhitError(
                f"the darks in {darks.stack.name} seem to hold a dark current of {seconds[0]:.3g} "
                f"s, but the flats took {seconds[1]:.3g} s and projections {seconds[2]:.3g} s (off "
                f"by about {error:.0%} of the beam). Give darks of the frames' exposures, or pass "
                "corrected frames with --normalised, or --no-checks if there is no such current"
            )


def _same(times: np.ndarray | float, time: float) -> np.ndarray:
    return np.isclose(times, time, SAME_EXPOSURE, 0)


def _few(frames: Frames) -> np.ndarray:
    step = 1 + len(frames.rows) // _ROWS
    few = [
        frames.read_every(step, at, at + 1).astype(float)
        for at in spread_over(len(frames), _FRAMES)
    ]
    return np.nan_to_num(np.concatenate(few), posinf=0, neginf=0)


def _error(
    darks: np.ndarray,
    flats: np.ndarray,
    view: np.ndarray,
    flat_time: float,
    time: float,
    lightest: float,
    in_air: bool,
) -> float:
    """How far the dark is off as a share of the beam, or 0. Times are relative to the darks'."""
    dark = darks[::2].mean(axis=0)
    flat, view = flats[::2].mean(axis=0) - dark, view - dark
    level = flat.mean()
    current = min(
        level / (np.divide(frame_noise(flats[:2]), frame_noise(darks[:2])) - 1), darks.mean()
    )
    under_flat, under_view = current * (flat_time - 1), current * (time - 1)
    errors = np.array([under_flat, under_view * flat_time / time]) / (level - under_flat)
    if not (current > 0 and level > under_flat and np.abs(errors).max() > _LEAST_ERROR):
        return 0
    air = (1 + errors[1]) / (1 + errors[0]) - 1
    if air < -_LEAST_ERROR and lightest > 1 + _AGREE[0] * air:
        return 0  # with such a current, nothing would be so bright
    # Free of the current's own pattern, and of the noise in `flat`.
    gain = flats[1::2].mean(axis=0) - flat_time * darks[1::2].mean(axis=0)
    near, far = (np.mean(np.diff(gain[:, ::step]) * np.diff(flat[:, ::step])) for step in (1, 4))
    if air > 0 and far > _WHITE * near:
        return 0  # so smooth a pattern is the beam's, which doesn't divide out either if it wanders
    shown = _by_pattern(gain, np.array([view, flat, view - under_view, flat - under_flat]))
    if in_air and _same(time, 1) and abs(lightest - 1 - shown * air) < _LEAST_ERROR + abs(air) / 5:
        return 0
    return float(shown * np.abs(errors).max()) if _AGREE[0] < shown < _AGREE[1] else 0


def _by_pattern(gain: np.ndarray, frames: np.ndarray) -> float:
    """The share of a current with which the pixels' `gain` divides out. 0 if noise hides it.

    `frames` are a view and a flat, and then both without that current.
    """
    lit = (frames > _DIM * np.abs(np.median(frames, axis=(1, 2), keepdims=True))).all(axis=0)
    if (lit := lit[:, 1:] & lit[:, :-1]).sum() < _LEAST_PIXELS:
        return 0
    steps = np.diff([gain, *np.log(frames[::2] / frames[1::2])], axis=2)[:, lit]
    ordinary = np.abs(steps) <= np.quantile(np.abs(steps), 0.99, axis=1, keepdims=True)
    pattern, before, after = steps[:, ordinary.all(axis=0)]
    change = pattern @ (before - after)
    if abs(change) <= _SURE * np.linalg.norm(pattern * before):
        return 0
    return float(pattern @ before / change)
