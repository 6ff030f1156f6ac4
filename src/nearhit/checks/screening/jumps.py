"""Rectangles of the detector whose values jump between two neighbouring views.

A sample's shadow moves, so what darkens one place lightens another near it, and its edges were
already there. A failing part has sharp edges that come from nowhere, and nothing changes beside it.
All values here are logarithms of transmission.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from nearhit.checks.screening.dead_blocks import Box

DENSE = -2.0
"""From here down, a pixel passes so little that its going dark hardly shows."""

_WINDOW = (5, 17)  # views and lines around a step, which show how much the sample changes
_STANDS_OUT = 6  # times their mean
_LEAST_STEP, _LARGE_STEP = 0.04, 0.6
_OUT = -3.2
_LEAST_LENGTH = 4  # pixels
_SURE = 7  # times the usual change of the lines beside it
_CLEAR = 4.5  # times anything that a moving shadow would also cause
_PATCH = 8  # pixels a side


class Hint(NamedTuple):
    """After view `at`, the step from row `line` to the next changes within `span`.

    If `turned`, `line` is a column.
    """

    score: float
    at: int
    turned: bool
    line: int
    span: slice


class Jump(NamedTuple):
    """While the box is faulty it has that `level`, which is `step` above the pixels around it."""

    box: Box
    step: float
    level: float

    @property
    def is_extreme(self) -> bool:
        """Whether the box goes out, or far brighter than the beam."""
        return abs(self.step) > _LARGE_STEP and not _OUT < self.level < _LARGE_STEP


def hints(sums: np.ndarray, span: slice, turned: bool) -> list[Hint]:
    """The clearest changes in `sums[view, line]`, which are over that span of each line."""
    change = np.abs(np.diff(np.diff(sums, axis=0), axis=1))
    if not change.size:
        return []
    usual = _smoothed(np.pad(change, [(n // 2,) * 2 for n in _WINDOW], "reflect"), _WINDOW)
    score = change / (usual + change.mean() / 100 + 1e-30)
    views = score.argmax(axis=0)
    best = score.max(axis=0)
    lines = np.flatnonzero(best > _STANDS_OUT).tolist()
    return [Hint(float(best[line]), int(views[line]), turned, line, span) for line in lines]


def _smoothed(values: np.ndarray, shape: tuple[int, int]) -> np.ndarray:
    """The means of all windows of that shape."""
    return _window_sums(_window_sums(values, shape[0]).T, shape[1]).T / (shape[0] * shape[1])


def _window_sums(values: np.ndarray, size: int) -> np.ndarray:
    """Along the first axis, by doubling, which unlike a running sum is vectorised."""
    if size == 1:
        return values
    if size % 2:
        return np.asarray(_window_sums(values[:-1], size - 1) + values[size - 1 :])
    halves = _window_sums(values, size // 2)
    return np.asarray(halves[: -size // 2] + halves[size // 2 :])


def boxes_at(hint: Hint, change: np.ndarray) -> Iterator[Box]:
    """The rectangles, on either side of the hint's line, that could have made this `change`."""
    change = change.T if hint.turned else change
    along = change[hint.line + 1] - change[hint.line]
    smooth = np.convolve(along, np.ones(_LEAST_LENGTH), "full")[2 : 2 + len(along)][hint.span]
    anchor = hint.span.start + int(np.abs(smooth).argmax())
    sign = np.sign(smooth[anchor - hint.span.start])
    own = _extent(sign * along, anchor, np.abs(smooth).max() / _LEAST_LENGTH)
    for columns in [slice(0, len(along)), own][own == slice(0, len(along)) :]:
        steps = sign * np.diff(change[:, columns].mean(axis=1))
        if not steps[hint.line] > max(sign * along[own].mean() / 2, 0):
            continue
        back = np.r_[-1, np.flatnonzero(steps < -steps[hint.line] / 2), len(steps)] + 1
        after = int(np.searchsorted(back, hint.line + 1))
        for top, bottom in ((hint.line + 1, back[after]), (back[after - 1], hint.line + 1)):
            rows = slice(int(top), int(bottom))
            inside = change[rows].mean(axis=0) * sign * (1 if top > hint.line else -1)
            if (level := inside[columns].mean()) > 0:
                for span in (_extent(inside, anchor, level), columns):
                    yield (span, rows) if hint.turned else (rows, span)


def _extent(values: np.ndarray, anchor: int, level: float) -> slice:
    """The run around `anchor` in which the values are nearer to their level than to zero."""
    for _ in range(2):
        gains = np.minimum(values, level) - level / 3
        start = anchor - int(np.cumsum(gains[anchor::-1]).argmax())
        stop = anchor + int(np.cumsum(gains[anchor:]).argmax()) + 1
        level = values[start:stop].mean()
    return slice(start, stop)


class Side(NamedTuple):
    inner: Box
    outer: Box
    length: int


def sides(box: Box, shape: tuple[int, ...], out: int = 0) -> list[Side]:
    """The lines on both sides of each border within the frame, moved `out` by some pixels."""
    found = []
    for axis, (across, along) in enumerate((box, box[::-1])):
        for last, way in ((across.start, -1), (across.stop - 1, 1)):
            lines = last + way * out, last + way * (out + 1)
            if all(0 <= at < shape[axis] for at in (*lines, last + way)):
                a, b = (slice(at, at + 1) for at in lines)
                pair = ((along, a), (along, b)) if axis else ((a, along), (b, along))
                found.append(Side(*pair, along.stop - along.start))
    return found


def jump_of(box: Box, sound: np.ndarray, faulty: np.ndarray) -> Jump | None:
    """None unless all sides of the box appear between these views."""
    borders = sides(box, sound.shape)
    lengths = np.array([side.length for side in borders])
    if not borders or lengths.max() < _LEAST_LENGTH:
        return None
    before, after = (
        [(view[inner] - view[outer]).ravel() for inner, outer, _ in borders]
        for view in (sound, faulty)
    )
    step = float((np.concatenate(after) - np.concatenate(before)).mean())
    if not abs(step) > _LEAST_STEP or (faulty[box] - sound[box]).mean() / step < 2 / 3:
        return None
    for (inner, *_), old, new in zip(borders, before, after, strict=True):
        long = len(new) >= lengths.max() / 2  # noise may hide the short sides
        if min(new.mean() / step, (new - old).mean() / step) < (1 / 2 if long else 1 / 5):
            return None
        # Behind a dense part, going dark changes nothing.
        shown = np.where((sound[inner].ravel() < DENSE) & (step < 0), 1, (new - old) / step)
        pieces = [piece.mean() for piece in np.array_split(shown, np.clip(len(new) // 8, 1, 8))]
        if long and (abs(old.mean() / step) > 1 / 2 or np.quantile(pieces, 0.2) < 1 / 4):
            return None
    return Jump(box, step, float(np.median(faulty[box])))


def stands_alone(jump: Jump, sound: np.ndarray, faulty: np.ndarray, reach: int) -> bool:
    """Whether no shadow can have come from within `reach`, as nothing there changes as much."""
    around = tuple(slice(max(side.start - reach, 0), side.stop + reach) for side in jump.box)
    change = (faulty[around] - sound[around]) / jump.step
    rows, columns = (
        slice(side.start - outer.start, side.stop - outer.start)
        for side, outer in zip(jump.box, around, strict=True)
    )
    if rows.stop - rows.start > columns.stop - columns.start:
        change, rows, columns = change.T, columns, rows
    steps = np.abs(np.diff(change[:, columns].mean(axis=1)))
    own = [at for at in (rows.start - 1, rows.stop - 1) if 0 <= at < len(steps)]
    if len(others := np.delete(steps, own)) and _SURE * np.median(others) > 1:
        return False
    patch = min(rows.stop - rows.start, _PATCH), min(columns.stop - columns.start, 8 * _PATCH)
    beside = _smoothed(change, patch)
    return bool(beside.min() - min(np.median(beside), 0) > -1 / _CLEAR)
