"""What the values in a few frames show: detector gaps, saturation, and the quantity stored."""

from typing import Literal

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import Frames, in_threads
from nearhit.scans.prepare.fixed_pattern import never_corrected
from nearhit.scans.source import Normalised

_MOST_SATURATED = 0.01  # of the pixels
_MOST_GAPS = 0.25
_MOST_GAP_VALUES = 4
_OUT_OF_SCALE = 8  # times an ordinary bright pixel
_LEAST_LIT = 0.01  # of the pixels
_BRIGHT = 100  # counts
_SHORTEST_LINE = 4
_NEARLY = 0.95  # of a ceiling
_EDGE = 0.2  # of the brightness: the least step from a gap to the pixels beside it
_SPECKLED = 0.01  # the share of lone pixels, on the border between clipped and unclipped ones
_SAMPLED_PIXELS = 1 << 16


def spread_over(total: int, count: int) -> list[int]:
    return sorted({total * (2 * step + 1) // (2 * count) for step in range(count)})


def few_of(frames: Frames, count: int) -> np.ndarray:
    """Up to `count` frames, spread over all of them."""
    picks = spread_over(len(frames), count)
    return np.concatenate(in_threads(lambda at: frames.read(at, at + 1), picks))


def _thinned(frames: np.ndarray) -> np.ndarray:
    return frames[:, :: max(1, frames[0].size // _SAMPLED_PIXELS)]


def equal_to(frames: np.ndarray, value: float) -> np.ndarray:
    """Marks a value, which may come from frames of another type and not fit in this one."""
    if frames.dtype.kind in "ui":
        limits = np.iinfo(frames.dtype)
        if value % 1 or not limits.min <= value <= limits.max:
            return np.zeros(frames.shape, bool)
    return frames == frames.dtype.type(value)


def _holds(frames: np.ndarray, value: float) -> np.ndarray:
    """The pixels that have this value in most frames."""
    return 2 * equal_to(frames, value).sum(axis=0, dtype=np.uint8) > len(frames)


def find_gaps(projections: np.ndarray, flats: np.ndarray | None) -> dict[float, np.ndarray]:
    """The values that mark gaps, with their pixels: fixed ones that no light could give."""
    ordinary = _thinned(projections if flats is None else flats)
    ordinary = ordinary[np.isfinite(ordinary)]
    bright = float(np.quantile(ordinary, 0.7, method="lower")) if len(ordinary) else 0
    limit = _OUT_OF_SCALE * max(bright, 1)
    limit = max(_above_light(each, limit) for each in (projections, flats) if each is not None)
    gaps: dict[float, np.ndarray] = {}
    for frames in (projections,) if flats is None else (projections, flats):
        # A detector's largest values mark gaps too, unless the flats may be clipped to them.
        own = frames is projections and frames.dtype.kind in "ui"
        floor = min(limit, np.iinfo(frames.dtype).max - 3) if own else limit
        first, last = frames[0], frames[-1]
        middle = frames[len(frames) // 2]
        fixed = middle[(middle > floor) & ((middle == first) | (middle == last))]
        values, counts = np.unique(fixed[np.isfinite(fixed)], return_counts=True)
        if len(frames) < 2 and len(values) > _MOST_GAP_VALUES:
            continue
        for value in values[np.argsort(-counts, kind="stable")][:_MOST_GAP_VALUES].tolist():
            if 0 < (pixels := _holds(frames, value)).mean() <= _MOST_GAPS:
                gaps[float(value)] = gaps.get(value, False) | pixels
    if flats is not None and len(projections) > 1:
        for lines in (projections, projections.swapaxes(1, 2)):
            for value in _fixed_lines(lines):
                if (pixels := _holds(projections, value)).mean() <= _MOST_GAPS:
                    gaps[value] = gaps.get(value, False) | pixels
    return gaps


def _above_light(frames: np.ndarray, limit: float) -> float:
    """Raise a `limit` that came from the shadow of slits. Unlike a mark, light has noise."""
    ends = _thinned(frames)[[0, -1]]
    lit = (ends.min(axis=0) > limit) & np.isfinite(ends).all(axis=0) & (ends[0] != ends[1])
    if lit.mean() <= _LEAST_LIT:
        return limit
    return _OUT_OF_SCALE * float(np.quantile(ends[0][lit], 0.9, method="lower"))


def is_ceiling(
    value: float, pixels: np.ndarray, projections: np.ndarray, flats: np.ndarray, exposed: float
) -> bool:
    """Whether much light was clipped to the value that `find_gaps` found in these pixels.

    `exposed` is the projections' declared exposure over the flats'.
    """
    held = equal_to(projections, value)
    if np.median(held.mean(axis=(1, 2))) <= _MOST_SATURATED / 2 or value < _BRIGHT:
        return False
    if np.mean(_thinned(projections) > value) > _MOST_SATURATED:
        return False
    usual = np.median(flats[:, pixels], axis=0)
    if np.mean((usual != value) & (usual * exposed > value)) > 0.5:
        return True
    # Light rises to a ceiling, whereas a gap's neighbours are far below its mark.
    rim = np.zeros_like(held)
    for ahead, behind in ((np.s_[1:], np.s_[:-1]), (np.s_[:-1], np.s_[1:])):
        rim[:, ahead] |= held[:, behind]
        rim[:, :, ahead] |= held[:, :, behind]
    beside = projections[rim & ~held]
    return bool(np.mean(beside > _NEARLY * value) > 0.1) if beside.size else False


def _fixed_lines(frames: np.ndarray) -> list[float]:
    """Values that fill whole rows of every frame, and that the rows beside them are far from."""
    if frames.shape[2] < _SHORTEST_LINE:
        return []
    lines = frames[:, :, :: max(1, frames.shape[2] // 64)].astype(np.float64)
    level = np.median(lines, axis=(0, 2))
    fixed = (lines == level[:, None]).all(axis=(0, 2))
    found = []
    for value in np.unique(level[fixed]).tolist()[:_MOST_GAP_VALUES]:
        own = fixed & (level == value)
        beside = ~own & (np.r_[own[1:], False] | np.r_[False, own[:-1]])
        far = np.abs(level[beside] - value) > _EDGE * max(abs(value), np.quantile(level, 0.7))
        if far.any() and far.all():
            found.append(value)
    return found


def is_full_scale(top: float) -> bool:
    """Whether this may be the largest count of some number of bits."""
    return bool(top >= 255 and 2 ** np.ceil(np.log2(top + 1.0)) - top <= max(1, top / 4000))


def _ceiling(frames: np.ndarray, usable: np.ndarray, noisy: bool) -> float | None:
    """The value at which many pixels are clipped. Frames made without noise pile up unclipped."""
    values = _thinned(frames)[:, _thinned(usable[None])[0]]
    values = values[np.isfinite(values)]
    if not len(values):
        return None
    # Hot pixels may lie above a ceiling that the detector's electronics set.
    top = np.quantile(values, 1 - _MOST_SATURATED / 2, method="lower")
    at_top = np.count_nonzero(values == top)
    below = np.unique(values[(values < top) & (values > 0.9 * top)], return_counts=True)[1]
    full_scale = is_full_scale(top) and at_top > below.max(initial=0)
    piled_up = noisy and len(below) > 3 and at_top > 5 * below.max()
    clipped = (full_scale or piled_up) and at_top > _MOST_SATURATED * len(values)
    return float(top) if clipped else None


def _differ(frames: np.ndarray) -> bool:
    return bool((frames[0] != frames[-1]).mean() > 0.05)


def _stuck(flats: np.ndarray, darks: np.ndarray) -> np.ndarray:
    """Bright pixels that have no noise in a noisy scan, as each is at a ceiling of its own."""
    if len(flats) < 3 or not (_differ(flats) or _differ(darks)):
        return np.zeros(flats.shape[1:], bool)
    twice = (flats[0] == flats[1]) & (flats[0] > _BRIGHT + darks[0].astype(np.float32))
    always = twice & (flats[0] == flats[2])
    return always & (2 * always.sum() > twice.sum())  # few counts repeat by chance


def _clipped_to_flats(projections: np.ndarray, flats: np.ndarray, usable: np.ndarray) -> bool:
    """Whether flats without noise are a ceiling to noisy projections.

    Air equals the flats in a scan made without noise too, but only noise speckles its border.
    """
    if _differ(flats) or not _differ(flats[0].T):  # subtracting a dark leaves its pattern
        return False
    if np.count_nonzero((projections > flats[0]) & usable) > projections.size / 1000:
        return False
    level, below = (projections == flats[0]) & usable, projections < 0.997 * flats[0] - 1
    around = [np.s_[:, 1:-1, 2:], np.s_[:, 1:-1, :-2], np.s_[:, 2:, 1:-1], np.s_[:, :-2, 1:-1]]
    unlike = np.concatenate(
        [
            np.stack([other[side][own[:, 1:-1, 1:-1]] for side in around]).sum(axis=0, dtype="u1")
            for own, other in ((level, below), (below, level))
        ]
    )
    return bool(np.count_nonzero(unlike == 4) > max(10, _SPECKLED * np.count_nonzero(unlike)))


def check_saturation(
    path: str, projections: np.ndarray, flats: np.ndarray, darks: np.ndarray, usable: np.ndarray
) -> None:
    """Stop if counts are clipped. `usable` is False in gaps."""
    only_a_level = len(flats) == 1 and flats.dtype.kind == "f" and not np.ptp(flats)
    ceiling = None if only_a_level else _ceiling(flats, usable, _differ(flats))
    ceiling = ceiling or _ceiling(projections, usable, _differ(flats) or _differ(darks))
    if ceiling is not None:
        clipped, where = [flats == ceiling, projections == ceiling], f"at {ceiling:.0f}"
    else:
        stuck = _stuck(flats, darks) & usable
        if _clipped_to_flats(projections, flats, usable):
            stuck = usable & (flats[0] > _BRIGHT + darks[0].astype(np.float32))
        clipped, where = [stuck, stuck & (projections == flats[0])], "at their own ceilings"
        if clipped[1].mean() <= _MOST_SATURATED:
            return
    shares = [float(marks.mean()) for marks in clipped]
    raise NearhitError(
        f"{path} is saturated: {shares[0]:.0%} of the flats' pixels and {shares[1]:.0%} of the "
        f"projections' are clipped {where}, so densities would be wrong. Scan again with "
        f"a shorter exposure, or choose unclipped rows with --start-row and --end-row"
    )


def quantity(frames: np.ndarray) -> Normalised | Literal["counts"] | None:
    """What frames without flats hold, if their values leave no doubt."""
    frames = _thinned(frames).astype(np.float64)
    values = frames[np.isfinite(frames)]
    rim = frames[:, :, [0, -1]]
    rim = rim[np.isfinite(rim)]
    if not len(rim):
        return None
    low, middle, high = np.quantile(values, [0.15, 0.5, 0.75])
    if low >= 0 and high > 20 and (middle > 2000 or (values == np.rint(values)).all()):
        return "counts"
    # Air, which is most often at the sides, is 1 in transmission and 0 in attenuation.
    air = float(np.median(rim))
    even = np.quantile(np.abs(rim - air), 0.5) < 0.05
    if even and abs(air - 1) < 0.01 and high < 1.05 and values.mean() < 0.97:
        return "transmission"
    if middle < 0 or ((rim <= 0).mean() > 0.25 and abs(air) < 0.02 and high < 0.9):
        return "attenuation"
    return None


def check_quantity(path: str, frames: np.ndarray, stated: Normalised) -> None:
    """Stop if the frames don't hold what `--normalised` says."""
    found = quantity(frames)
    if stated == "transmission" and np.nanquantile(_thinned(frames), 0.6) > 2:
        found = "counts"
    sign = f"typically {np.nanmedian(_thinned(frames)):.5g}"
    if found is None and (gain := never_corrected(frames, stated == "transmission")):
        found, sign = "counts", f"scaled, with the pixels' gain of ±{gain:.1%} still in them"
    if found == "counts":
        raise NearhitError(
            f"the frames of {path} hold counts ({sign}), not {stated}; leave out --normalised, "
            "and pass the flats with --flat-file-name or --flat-path if the scan has none"
        )
    if found not in (None, stated):
        raise NearhitError(
            f"the frames of {path} hold {found}, not {stated}: air is "
            f"{int(found == 'transmission')} in them. Pass --normalised {found}"
        )


def why_no_flats(path: str, projections: Frames) -> str:
    """The error for a scan without flats. It offers `--normalised` only where that can be right."""
    frames = few_of(projections, 3)
    found = "counts" if frames.dtype.kind in "ui" else quantity(frames)
    with np.errstate(all="ignore"):
        found = found or ("counts" if never_corrected(frames, False) else None)
    problem = f"found no flats for {path}"
    if found == "counts":
        return f"{problem}, whose frames hold counts; pass --flat-file-name or --flat-path"
    choice = found or "transmission if air is 1 in them, or --normalised attenuation if it is 0"
    return (
        f"{problem}; pass --flat-file-name or --flat-path, or, as the frames seem to be corrected "
        f"already, --normalised {choice}. Ptychographic phase needs --normalised phase"
    )
