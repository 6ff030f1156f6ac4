"""Phase that was given as attenuation, but is still wrapped or has each view's offset and ramp.

Ptychography and holography leave those in. They are no line integrals, so they spoil the volume.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import in_threads
from nearhit.scans.prepare.pixel_values import spread_over
from nearhit.scans.scan import Scan

_PERIODS = {2 * math.pi: "2π", 360.0: "360", 1.0: "1, a whole cycle", 2.0: "2, in units of π"}
_ORDINARY_STEP = 3  # in attenuation: a sharp edge may cast any that is less
_FEWEST_WRAPS = 16  # pairs of neighbouring pixels
_MOST_BYTES = 256 << 20  # of projections, which are all searched for wraps
_PLACES_IN_A_JOB = 16  # at each of which three views of neighbouring angles are compared
_PLACES_IN_A_TRIAL = 3
_PATCHES = 8  # along each side of a frame
_PLANE_OVER_REST = 3  # a ratio of root mean squares
_HARMLESS_SHARE = 0.02  # of the sample's root mean square
_BEAM_WOBBLE = 0.02  # the attenuation that a moving X-ray beam may feign at a frame's edge
_BEAM_DRIFT = 0.05  # the same over a whole scan
_BEAM_FLICKER = 0.15  # the attenuation that it may feign all over, from one view to the next
_LEAST_TILT = 5  # degrees, under which a sample may thicken evenly along the axis
_MOST_LOPSIDEDNESS = 0.15  # the length of the views' mean direction
_SHARE_OF_VIEWS = 0.25
_EVEN_AIR = 0.05  # of the sample's root mean square
_ZERO_MEAN = 1e-4  # of a view's deviation


class _Measured(NamedTuple):
    """Of one view."""

    steps: list[list[int]]
    """The `_steps` for each period."""
    patches: np.ndarray
    is_centred: bool
    """Whether its mean has been subtracted."""


def check_raw_phase(scan: Scan, for_a_job: bool = True, tilt: float | None = None) -> None:
    """Stop if frames that are stated to be attenuation are phase that needs more preparation."""
    if scan.source.normalised != "attenuation":
        return
    triples = _neighbouring_views(
        scan.angles, _PLACES_IN_A_JOB if for_a_job else _PLACES_IN_A_TRIAL
    )
    frames, masked = scan.projections, scan.masked_pixels()
    size = len(frames) * math.prod(frames.frame_shape) * frames.stack.dtype.itemsize
    views = range(len(frames)) if for_a_job and size <= _MOST_BYTES else np.unique(triples).tolist()

    if not len(views):
        return
    first, last = (frames.read(view, view + 1)[0].astype("f4") for view in (views[0], views[-1]))

    def measure(view: int) -> _Measured:
        frame = frames.read(view, view + 1)[0].astype(np.float32)
        with np.errstate(all="ignore"):
            frame[masked | ~np.isfinite(frame)] = np.nan
            # What an opaque part or a dead pixel is clipped to comes again, unlike noisy phase.
            steps = _all_steps(
                np.where(frame == (last if view == views[0] else first), np.nan, frame)
            )
            known = frame[frame == frame]
            is_centred = known.size and abs(known.mean(dtype="f8")) < _ZERO_MEAN * known.std()
            return _Measured(steps, _patch_means(frame), bool(is_centred))

    measured = dict(zip(views, in_threads(measure, list(views)), strict=True))
    if period := _period([each.steps for each in measured.values()]):
        raise _error(scan, f"wrapped phase: neighbouring pixels jump by {period}")
    if min(frames.frame_shape) < _PATCHES or not len(triples):
        return
    patches = np.array([[measured[view].patches for view in triple] for triple in triples.tolist()])
    if fault := _offsets_and_ramps(patches, all(each.is_centred for each in measured.values())):
        raise _error(scan, f"phase with {fault}")
    ramp = _fixed_ramp(patches[:, 1], scan.angles[triples[:, 1]])
    if abs(tilt or 0) >= _LEAST_TILT and ramp > _BEAM_DRIFT:
        raise _error(scan, f"phase with a fixed ramp, of about {ramp:.2g} at the frame's edge")


def check_unwrapped(scan: Scan, frames: list[np.ndarray]) -> None:
    """Stop if views of phase still jump after they have been unwrapped."""
    if period := _period([_all_steps(frame) for frame in frames]):
        raise NearhitError(
            f"the phase in {scan.source.path} jumps by {period} between neighbouring pixels, and "
            "can't be unwrapped. Give it in radians, either wrapped into one turn or unwrapped "
            "throughout, with a --mask of any places that are only noise. Or pass --no-checks"
        )


def _error(scan: Scan, content: str) -> NearhitError:
    return NearhitError(
        f"the frames of {scan.source.path} seem to hold {content}. As attenuation they would give "
        "a wrong volume. Pass --normalised phase for radians, which unwraps and levels them, "
        "--normalised complex for the waves themselves, or --no-checks to solve them as they are"
    )


def _all_steps(frame: np.ndarray) -> list[list[int]]:
    span = np.fmax.reduce(frame, axis=None) - np.fmin.reduce(frame, axis=None)
    return [_steps(frame, span, period) for period in _PERIODS]


def _period(steps: list[list[list[int]]]) -> str:
    """The name of the one by which some frames jump, from `_all_steps` of each. Empty for none."""
    totals = zip(_PERIODS.values(), np.sum(steps, axis=0).tolist(), strict=True)
    return next((name for name, counts in totals if _is_wrapped(*counts)), "")


def _neighbouring_views(angles: np.ndarray, places: int) -> np.ndarray:
    """`[place, 3]`: views that follow one another in angle, at places spread over the scan."""
    order = np.argsort(angles, kind="stable")
    firsts = spread_over(len(order) - 2, places) if len(order) > 2 else []
    return order[np.array(firsts, int)[:, None] + np.arange(3)]


def _steps(frame: np.ndarray, span: float, period: float) -> list[int]:
    """How many steps between neighbours are of about half a period, nearly one, just one and more.

    A step to or from a value that many such pixels share is a mask's or a dead pixel's. A short
    period counts only if the `span` of the frame's values lies within it.
    """
    if not span > 0.9 * period or (period < _ORDINARY_STEP and span > 1.001 * period):
        return [0] * 4
    pairs = []
    for one, next_ in (frame[1:], frame[:-1]), (frame[:, 1:], frame[:, :-1]):
        steep = np.abs(one - next_) > period / 2
        pairs.append(np.sort([one[steep], next_[steep]], axis=0))
    low, high = np.concatenate(pairs, axis=1)
    free = ~(_is_shared(low) | _is_shared(high))
    counts, _ = np.histogram((high - low)[free] / period, [0.5, 0.6, 0.9, 0.98, 1.005, 1.1])
    return list(counts[[0, 2, 3, 4]])


def _is_shared(values: np.ndarray) -> np.ndarray:
    """A pixel has four neighbours, so its own value comes four times at most."""
    _, which, counts = np.unique(values, return_inverse=True, return_counts=True)
    return np.asarray(counts[which] > max(4, len(values) // 2))


def _is_wrapped(half: int, nearly: int, just: int, more: int) -> bool:
    """A wrap's step is a period less the true step, so such steps pile up below one period.

    An opaque edge or a dead pixel gives steps of any size.
    """
    wraps = nearly + just
    return wraps >= _FEWEST_WRAPS and wraps > max(2 * half, 10 * more) and just > wraps / 50


def _patch_means(frame: np.ndarray) -> np.ndarray:
    """`[row, column]`, with NaN for a patch that is partly masked, by NaN or by zeros."""
    rows, columns = (size // _PATCHES for size in frame.shape)
    if not rows * columns:
        return np.full((_PATCHES, _PATCHES), np.nan)
    patches = frame[: rows * _PATCHES, : columns * _PATCHES]
    patches = patches.reshape(_PATCHES, rows, _PATCHES, columns)
    known = np.count_nonzero(np.nan_to_num(patches), axis=(1, 3))
    means = np.nansum(patches, axis=(1, 3), dtype=np.float64) / known
    return np.where(known > 0.9 * rows * columns, means, np.nan)


def _offsets_and_ramps(patches: np.ndarray, are_centred: bool) -> str:
    """What `[place, view, row, column]` shows, in words, or an empty string."""
    whole = np.ones((_PATCHES, _PATCHES), bool)
    rim = ~np.pad(whole[1:-1, 1:-1], 1)
    middles = patches[:, 1]
    sample = np.median([_Plane.fitted(middle, whole).rest for middle in middles])
    harmless = _HARMLESS_SHARE * sample

    # The sample turns smoothly, and a stage that jitters adds only the sample's own slopes.
    bends = (patches[:, 0] - 2 * middles + patches[:, 2]) / math.sqrt(6)
    jumps = [
        _Plane.fitted(bend, whole, np.gradient(middle))
        for bend, middle in zip(bends, middles, strict=True)
    ]
    if (size := np.median([jump.clear_ramp for jump in jumps])) > max(harmless, _BEAM_WOBBLE):
        return f"a ramp that changes from view to view, by about {size:.2g} at the frame's edge"

    # Attenuation is never negative, so a slope that passes below zero is no wedge of matter.
    rims = [_Plane.fitted(middle, rim) for middle in middles]
    levels = [each.offset + side * each.ramp for each in rims for side in (-1, 1)]
    size = np.quantile([each.clear_ramp for each in rims], 1 - _SHARE_OF_VIEWS)
    if min(size, -min(levels), max(levels)) > max(harmless, _BEAM_DRIFT):
        return f"a ramp: the air around the sample slopes, by about {size:.2g} at the frame's edge"

    corners = np.ma.masked_invalid(middles[:, :: _PATCHES - 1, :: _PATCHES - 1])
    if np.median(corners.std(axis=(1, 2)).filled(np.inf)) < _EVEN_AIR * sample:
        return ""  # air there shows each offset
    if (size := np.median([jump.clear_offset for jump in jumps])) > max(harmless, _BEAM_FLICKER):
        return f"an offset that changes from view to view, by about {size:.2g}"
    return "each view's mean taken out, and the sample's density with it" * are_centred


def _fixed_ramp(patches: np.ndarray, angles: np.ndarray) -> float:
    """The even slope that all views of a whole turn share. A tilted wedge's would turn with it."""
    if abs(np.exp(1j * angles).mean()) > _MOST_LOPSIDEDNESS:
        return 0.0
    weights = np.linalg.pinv([np.ones(len(angles)), np.cos(angles), np.sin(angles)])[:, 0]
    fixed = np.tensordot(weights, patches, 1)
    return _Plane.fitted(fixed, np.ones(fixed.shape, bool)).clear_ramp


@dataclass(frozen=True)
class _Plane:
    """A plane's value in the frame's middle, its rise to the edge, and its misfit."""

    offset: float = 0.0
    ramp: float = 0.0
    rest: float = 0.0

    @classmethod
    def fitted(
        cls, values: np.ndarray, chosen: np.ndarray, others: Sequence[np.ndarray] = ()
    ) -> "_Plane":
        """To the `chosen` patches. It gets only the slope that the `others` can't explain."""
        chosen = chosen & np.isfinite([values, *others]).all(axis=0)
        if chosen.sum() < 2 * _PATCHES:
            return cls()
        slopes = np.array(np.meshgrid(*[np.linspace(-1, 1, _PATCHES)] * 2))[:, chosen]
        level = np.ones(chosen.sum())
        terms = [level, *(other[chosen] for other in others)]

        def fit(terms: list[np.ndarray]) -> tuple[float, float]:
            basis = np.transpose(terms)
            amounts = np.linalg.lstsq(basis, values[chosen], rcond=None)[0]
            return amounts[0], np.var(values[chosen] - basis @ amounts)

        explained = fit(terms)[1] - (rest := fit([*terms, *slopes])[1])
        ramp = math.sqrt(max(explained, 0) / slopes.var())
        return cls(fit([level, *slopes])[0], ramp, math.sqrt(rest))

    @property
    def clear_ramp(self) -> float:
        """The ramp, or 0 if it hardly stands out from the rest."""
        return self.ramp * (self.ramp / math.sqrt(3) > _PLANE_OVER_REST * self.rest)

    @property
    def clear_offset(self) -> float:
        """The offset's size, or 0 if it hardly stands out from the rest."""
        return abs(self.offset) * (abs(self.offset) > _PLANE_OVER_REST * self.rest)
