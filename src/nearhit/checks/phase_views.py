"""Looking at every view of phase: which pixels were never measured, and which views are spoilt.

See journal/decisions/instruments/evidence-for-air-and-sound-views.md.
"""

import math
from itertools import pairwise, starmap
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from nearhit.checks.raw_phase import check_unwrapped
from nearhit.errors import NearhitError
from nearhit.questions import Answer, ask
from nearhit.scans.corrections import numbered
from nearhit.scans.exclusions import NO_MASK, projections_text
from nearhit.scans.frames import in_threads
from nearhit.scans.prepare.phase_frames import (
    CannotUnwrap,
    turns_of_a_binned_copy,
    unwrapped,
    without_plane,
)
from nearhit.scans.prepare.pixel_values import spread_over
from nearhit.scans.prepare.repair import noise_of
from nearhit.scans.scan import Scan

_TURN = 2 * math.pi
_PLACES = 31  # a prime, so that no symmetry of the sample hides between them
_PADDING_VIEWS = 7
_CELLS = 48  # along each side of a frame
_LEAST_CELL_SIDE = 2  # pixels
_ROUNDING = 2e-5  # radians
_NOISELESS_RUN = 10  # pixels
_LEAST_PADDING = 0.001  # of the pixels
_FEWEST_JUMPS = 16  # pairs of neighbouring pixels
_JUMP_TOLERANCE = 0.6  # radians
_LARGEST_STEP = 10 * _TURN
_COMPARED_VIEWS = 21  # that show how alike neighbours usually are
_REWRAPPED_CHANGE = 0.25  # of that between neighbouring views as they were given
_BRIDGED_VIEWS = 4
_LEAST_LIKENESS = 0.4
_UNLIKE_SHARE = 0.6  # of the usual likeness
_UNLIKE_SWINGS = 4  # below it, of its usual change from one pair of views to the next

_Fault = tuple[str, str]
"""What is wrong with a view's phase, and any remedy besides leaving it out."""
_BLANK = "is blank", ""
_CUT = (
    "can't be unwrapped: it is too noisy in places, or changes by over half a turn a pixel",
    "A --mask leaves out places that are only noise",
)
_WILD = "has steps of over ten turns", "Give it in radians, with NaN for pixels that hold none"
_JUMPS = (
    "spans over a turn, but still jumps by 2π between neighbouring pixels",
    "Or give np.angle(np.exp(1j * phase)), which is then unwrapped anew",
)
_SPIKES = (
    "has lone pixels that are over half a turn from all their neighbours",
    "Or set those to NaN",
)
_UNLIKE = "is unlike that at the neighbouring angles, as if its retrieval had failed", ""


class Grid:
    """The cells into which frames are divided."""

    def __init__(self, shape: tuple[int, ...]) -> None:
        self._edges = [
            np.linspace(0, size, min(_CELLS, max(size // _LEAST_CELL_SIDE, 1)) + 1).astype(int)
            for size in shape
        ]
        self.areas = np.outer(*map(np.diff, self._edges))

    def means(self, frame: np.ndarray) -> np.ndarray:
        """NaN for a cell that is partly masked, whose mean is not that of its middle."""
        rows, columns = (edges[:-1] for edges in self._edges)
        sums = np.add.reduceat(np.add.reduceat(frame, columns, 1, np.float64), rows)
        return np.asarray(sums / self.areas, np.float32)

    def in_pixels(self, marks: np.ndarray) -> np.ndarray:
        rows, columns = map(np.diff, self._edges)
        return marks.repeat(rows, 0).repeat(columns, 1)


class Sample(NamedTuple):
    """Views from all round the scan, as means over the cells of a `grid`."""

    grid: Grid
    phases: np.ndarray
    """`[place, view, row, column]`, of three views that follow one another at each place."""
    absorptions: np.ndarray
    """`[place, row, column]`, of the middle ones."""
    noise: np.ndarray
    """What a pixel's noise would leave in each cell's mean."""
    padding: np.ndarray
    """The pixels that no view has measured."""
    loudness: np.ndarray
    """`[place, 1, 1]`: how many times that noise the middle view has, and at least 1."""


class _View(NamedTuple):
    phase: np.ndarray
    absorption: np.ndarray
    noise: float = 0.0
    noiseless_share: float = 0.0
    fault: _Fault | None = None
    rewrapped: np.ndarray | None = None
    """If it jumps: its `phase`, wrapped and unwrapped anew."""
    smoothed: np.ndarray | None = None
    """If it was given with steep steps: the same, with the turns of a binned copy."""


def sample_views(scan: Scan, checks: bool) -> Sample:
    """With `checks`, every view is looked at and the spoilt ones are asked about."""
    order = np.argsort(np.mod(scan.angles, _TURN), kind="stable")
    few = [_read(scan, order[at]) for at in spread_over(len(order), _PADDING_VIEWS)]
    padding = _padding(scan, few) & ~scan.masked_pixels()
    dead, grid, views = padding | scan.masked_pixels(), Grid(padding.shape), dict[int, _View]()

    sampled = set(_in_threes(order).tolist())

    def measured(numbers: np.ndarray) -> list[_View]:
        new = sorted(set(numbers.tolist()) - set(views))
        found = in_threads(lambda at: _measure(scan, at, dead, grid, checks, at in sampled), new)
        views.update(zip(new, found, strict=True))
        return [views[at] for at in numbers.tolist()]

    if checks:
        _check_radians(scan, [unwrapped(frame, dead) for frame in few])
        _check_rewrapping(scan, first := measured(_in_threes(order)))
        if 2 * sum(view.fault == _CUT for view in first) > len(first):  # the rest would take long
            raise NearhitError(f"the phase in {scan.source.path} {_CUT[0]}. {_CUT[1]}")
        is_sound = _ask_about_faults(scan, order, measured(order))
        order = order[is_sound] if is_sound.any() else order
    chosen = measured(_in_threes(order))
    phases = np.reshape([view.phase for view in chosen], (-1, 3, *grid.areas.shape))
    noise, middles = np.median([view.noise for view in chosen]), chosen[1::3]
    loudness = np.fmax([view.noise / (noise or np.inf) for view in middles], 1)[:, None, None]
    absorptions = np.array([view.absorption for view in middles])
    return Sample(grid, phases, absorptions, noise / np.sqrt(grid.areas), padding, loudness)


def levelled(views: np.ndarray, weights: np.ndarray | None = None) -> np.ndarray:
    """Each of these views less the plane that fits the cells with `weights`, or else all."""
    each = views.reshape(-1, *views.shape[-2:])
    weights = np.ones(each.shape[1:]) if weights is None else weights
    return np.reshape([without_plane(view, weights) for view in each], views.shape)


def _read(scan: Scan, view: int) -> np.ndarray:
    return np.asarray(scan.projections.read(view, view + 1)[0])


def _in_threes(order: np.ndarray) -> np.ndarray:
    firsts = np.array(spread_over(max(len(order) - 2, 1), _PLACES))
    return order.take(firsts[:, None] + np.arange(3), mode="clip").ravel()


def _padding(scan: Scan, frames: list[np.ndarray]) -> np.ndarray:
    """The pixels that hold no number in all these views, no noise, or always the same value."""
    missing = [~np.isfinite(raw) | ((raw == 0) & (raw.dtype.kind == "c")) for raw in frames]
    if scan.source.mask == NO_MASK:
        return np.asarray(np.all(missing, axis=0))
    unmeasured = [none | _noiseless(raw) for none, raw in zip(missing, frames, strict=True)]
    same = np.all([raw == frames[0] for raw in frames], axis=0)
    padding = np.all(unmeasured, axis=0) | same
    return np.asarray(np.all(missing, axis=0) if padding.all() else padding)


def _noiseless(raw: np.ndarray) -> np.ndarray:
    """The pixels in straight runs of phase. Measured phase has noise, and padding has none."""
    from scipy import ndimage  # slow to import

    with np.errstate(all="ignore"):
        phase = (np.angle(raw) if raw.dtype.kind == "c" else raw).astype(np.float32)
        marks = np.zeros(phase.shape, bool)
        zeros = phase == 0
        marks[1:, 1:] = zeros[1:, 1:] & zeros[:-1, 1:] & zeros[1:, :-1]
        for lines, found in (phase, marks), (phase.T, marks.T):
            bends = np.abs(np.diff(lines, 2))
            straight = (bends < _ROUNDING) | (np.abs(bends - np.float32(_TURN)) < _ROUNDING)
            rows = np.flatnonzero(straight.sum(axis=1) >= _NOISELESS_RUN - 2)
            runs = ndimage.binary_opening(straight[rows], np.ones((1, _NOISELESS_RUN - 2)))
            for offset in range(3 * bool(len(rows))):
                found[rows, offset : offset + runs.shape[1]] |= runs
    return marks


def _check_radians(scan: Scan, frames: list[np.ndarray]) -> None:
    known = [frame[~np.isnan(frame)] for frame in frames]
    if all((each == each.round()).all() for each in known) and any(map(np.any, known)):
        raise NearhitError(f"the phase in {scan.source.path} is whole numbers; give it in radians")
    check_unwrapped(scan, frames)


def _measure(
    scan: Scan, view: int, dead: np.ndarray, grid: Grid, checks: bool, is_sampled: bool
) -> _View:
    raw = _read(scan, view)
    try:
        phase = unwrapped(raw, dead, "a view" * checks)
    except CannotUnwrap:
        return _View(nothing := np.full(grid.areas.shape, np.nan, "f4"), nothing, fault=_CUT)
    with np.errstate(all="ignore"):
        absorption = -np.log(grid.means(np.where(np.isnan(phase), np.nan, np.abs(raw))))
        found = _View(grid.means(phase), absorption, noise_of(phase))
        span = np.fmax.reduce(phase, None) - np.fmin.reduce(phase, None)
        if not checks or not span > 0:
            return found._replace(fault=_BLANK if checks else None)
        if scan.source.mask != NO_MASK:
            found = found._replace(noiseless_share=float(_noiseless(phase).mean()))
        if raw.dtype.kind == "c" or np.fmax.reduce(raw, None) - np.fmin.reduce(raw, None) <= _TURN:
            return found
        steps, excesses = _steep_steps(phase)
        if steps.max(initial=0) > _LARGEST_STEP:
            return found._replace(fault=_WILD)
        # Each has four steps. Among many others they are the corners of true, steep structure.
        if len(steps) and 4 * _spikes(phase) >= len(steps) / 2:
            return found._replace(fault=_SPIKES)
        turns = np.maximum(np.rint(excesses / _TURN), 1)
        jumps = np.count_nonzero(np.abs(excesses - _TURN * turns) < _JUMP_TOLERANCE)
        if jumps >= max(_FEWEST_JUMPS, len(excesses) / 2):
            anew = grid.means(unwrapped(np.exp(1j * phase), None))
            return found._replace(fault=_JUMPS, rewrapped=anew)
        if is_sampled and len(steps) >= _FEWEST_JUMPS:
            phase = np.angle(np.exp(1j * phase))
            return found._replace(smoothed=grid.means(phase + turns_of_a_binned_copy(phase)))
    return found


def _steep_steps(phase: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The sizes of the steps of over half a turn, and of those in an even slope, less that."""
    sizes, excesses = [], []
    for lines in phase, phase.T:
        rows, columns = np.nonzero(np.abs(steps := np.diff(lines)) > math.pi)
        before, after = (
            np.where(np.isin(at, range(steps.shape[1])), steps[rows, at % steps.shape[1]], np.nan)
            for at in (columns - 1, columns + 1)
        )
        # The two sides of a streak that is one pixel wide lie in each other's slope.
        back = np.sign(steps[rows, columns]) * _TURN
        before, after = (
            np.where(np.abs(each + steps[rows, columns]) < 2 * _JUMP_TOLERANCE, each + back, each)
            for each in (before, after)
        )
        sizes.append(np.abs(steps[rows, columns]))
        excess = np.abs(steps[rows, columns] - (before + after) / 2)
        excesses.append(excess[np.abs(before - after) < 2 * _JUMP_TOLERANCE])
    return np.concatenate(sizes), np.concatenate(excesses)


def _spikes(phase: np.ndarray) -> int:
    """The number of pixels that lie over half a turn from four even neighbours."""
    rows, columns = np.nonzero(np.abs(np.diff(phase[1:-1, :-1])) > math.pi)
    around = phase[np.add.outer([0, 2, 1, 1], rows), np.add.outer([1, 1, 0, 2], columns)]
    heights = np.abs(phase[rows + 1, columns + 1] - around.mean(axis=0))
    return int(np.count_nonzero(np.ptp(around, axis=0) < heights / 4))


def _plain(view: _View, instead: np.ndarray | None = None) -> np.ndarray:
    """Its phase or else these cells, levelled on all of them, with 0 for those that are masked."""
    return np.asarray(np.nan_to_num(levelled(view.phase if instead is None else instead)), float)


def _check_rewrapping(scan: Scan, threes: list[_View]) -> None:
    """Resampling spreads a jump over several pixels, but the views then still disagree by turns."""
    pairs = [*zip(threes[::3], threes[1::3], strict=True)]
    views = [view for pair in pairs if not (pair[0].fault or pair[1].fault) for view in pair]
    if all(view.smoothed is None for view in views):
        return
    given, anew = [*map(_plain, views)], [_plain(view, view.smoothed) for view in views]
    changes = [np.square(np.subtract(each[::2], each[1::2])).sum() for each in (given, anew)]
    # Wrapping also shrinks true steep structure, but leaves it less alike.
    alike = [np.mean([*map(_likeness, each[::2], each[1::2])]) for each in (given, anew)]
    if changes[1] < _REWRAPPED_CHANGE * changes[0] and alike[1] > alike[0]:
        raise NearhitError(
            f"the phase in {scan.source.path} jumps by 2π, as if it had been shifted or levelled "
            "while it was wrapped. Give it as it was before that, or pass --no-checks"
        )


def _ask_about_faults(scan: Scan, order: np.ndarray, views: list[_View]) -> np.ndarray:
    """Returns which of these views, in the `order` of their angles, are sound."""
    path, faults = scan.source.path, _faults(views, np.mod(scan.angles[order], _TURN))
    if np.mean([view.noiseless_share for view in views]) > _LEAST_PADDING:
        ask(
            f"the phase in {path} is exactly 0 or has no noise in parts that change with the view",
            Answer({"mask": NO_MASK}, "if those are true values, as in a simulation"),
            advice="If they are padding, set them to NaN",
        )
    is_sound = np.array([fault is None for fault in faults])
    skipped = projections_text([*scan.source.skipped(scan.chosen), *scan.numbers[order[~is_sound]]])
    answers = [Answer({"skip_proj": skipped}, "to leave out all spoilt views")]
    answers = answers if is_sound.mean() > 0.5 else []
    for fault in dict.fromkeys(filter(None, faults)):
        which = numbered("projection", scan.numbers[order[[each == fault for each in faults]]])
        accept = Answer({"no_checks": True}, "to solve the views as they are")
        ask(f"the phase of {which} of {path} {fault[0]}", *answers, accept, advice=fault[1])
    return is_sound


def _faults(views: list[_View], angles: np.ndarray) -> list[_Fault | None]:
    """Each view's own fault, unless its neighbours clear it, or else any that they show."""
    faults = [view.fault for view in views]
    for at in (at for at, view in enumerate(views) if view.fault == _JUMPS):
        # A face that is seen edge on may cast a sharp step of just one turn.
        near = views[max(at - 2, 0) : at] + views[at + 1 : at + 3]
        usual = np.median([_plain(view, view.rewrapped) for view in near or views], axis=0)
        given, anew = (
            np.square(_plain(views[at], each) - usual).sum() for each in (None, views[at].rewrapped)
        )
        faults[at] = None if given < anew else _JUMPS
    used = [at for at, fault in enumerate(faults) if not fault]
    for at in _strangers([_plain(views[at]) for at in used], angles[used]):
        faults[used[at]] = _UNLIKE
    return faults


def _strangers(views: list[np.ndarray], angles: np.ndarray) -> list[int]:
    """The views that resemble none nearby, where neighbours usually do."""
    if len(views) <= _COMPARED_VIEWS:
        return []
    links = np.array([*starmap(_likeness, pairwise(views))])
    nearby = sliding_window_view(np.pad(links, _COMPARED_VIEWS // 2, "reflect"), _COMPARED_VIEWS)
    least, found = _least_likeness(nearby), _long_failures(links, np.diff(angles))
    for run in np.split(np.arange(len(views)), np.flatnonzero(links < least) + 1):
        first, last = run[0], run[-1]
        pairs = [(first, at) for at in range(max(first - _BRIDGED_VIEWS, 0), first)]
        pairs += [(last, at) for at in range(last + 1, len(views))[:_BRIDGED_VIEWS]]
        if len(run) < _COMPARED_VIEWS / 2 and all(
            _likeness(views[a], views[b]) < least[min(a, b)] for a, b in pairs
        ):
            found += run.tolist()
    return found


def _least_likeness(links: np.ndarray) -> np.ndarray:
    """Of sound neighbours among these. That of a regular mesh swings widely with the angle."""
    usual = np.median(links, axis=-1)
    swing = np.median(np.abs(np.diff(links)), axis=-1)
    least = np.minimum(_UNLIKE_SHARE * usual, usual - _UNLIKE_SWINGS * swing)
    return np.where(usual > _LEAST_LIKENESS, least, -1)


def _long_failures(links: np.ndarray, steps: np.ndarray) -> list[int]:
    """The views of runs that are too long to judge by their neighbours, and begin and end at once.

    Views that are further apart than most may well be unlike.
    """
    is_low = (links < _least_likeness(links)) & (steps < 1.5 * np.median(steps))
    found, count = list[int](), len(links)
    for start, stop in np.flatnonzero(np.diff(np.r_[0, is_low, 0])).reshape(-1, 2).tolist():
        ends = [(start, start - 1)] * (start > 0) + [(stop - 1, stop)] * (stop < count)
        if stop - start > _BRIDGED_VIEWS and all(
            links[inner] < _UNLIKE_SHARE * links[outer] for inner, outer in ends
        ):
            found += range(start + (start > 0), stop + (stop == count))
    return found


def _likeness(one: np.ndarray, other: np.ndarray) -> float:
    """1 for equal views and 0 for unrelated ones, at the shift at which they agree best."""
    products = np.fft.irfft2(np.fft.rfft2(one) * np.fft.rfft2(other).conj(), one.shape)
    return float(2 * products.max() / (np.square([one, other]).sum() or 1))
