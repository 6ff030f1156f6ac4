"""Which projections had no beam or were blocked, from their attenuation alone.

Dark is not enough: a plate darkens as it turns edge-on. But a sample changes smoothly with the
angle, whereas a shutter or a rig comes in abruptly, after frames that hardly changed.
"""

from collections.abc import Callable

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from nearhit.checks.screening.levels import thirds
from nearhit.checks.screening.mirror import facing

SHALLOW, MANY = 0.35, 0.1
"""An attenuation, and a share of the scan: frames that are so dim for so long had a weaker beam."""

_LEAST_JUMP = 0.1  # of mean attenuation, from one frame to the next
_LEAST_RAMP = 1.0  # and within `_RAMP_ANGLE`
_RAMP_ANGLE = np.radians(5)
_ABRUPT = 8  # times the largest of the `_HISTORY` steps before
_HISTORY = 4
_AROUND = 3  # views on each side
_ONE_LINE = 0.3  # the most that a line of pixels adds to the mean attenuation of a narrow frame
_LEAST_RUN, _NARROW = 3, 0.25  # views, and of the width
_OVEREXPOSED = 0.5
_APART = 4  # times the whole range of the other frames
_LEAST_PATCHES, _LEAST_VIEWS = 3, 48
_CLEAR_GAP = 3  # times what the empty frames show
_FAINT, _WIDE = 0.02, 0.2  # an attenuation, and the share of the patches that must have it


def blocked(attenuation: np.ndarray, angles: np.ndarray) -> np.ndarray:
    """Marks the frames that are darker than the sample can explain."""
    bad = _apart(attenuation)
    # In an interlaced scan, a rig is in the way of neighbouring angles, but a shutter is closed
    # for neighbouring times.
    orders = [np.argsort(angles, kind="stable"), np.arange(len(angles))]
    for _ in range(3):  # a blocked frame hides the next one's jump until it is gone
        before = bad.copy()
        for order in orders:
            kept = order[~before[order]]
            for run in (kept, kept[::-1]):
                bad[run] |= _after_jumps(attenuation[run], angles[run])
        if (bad == before).all():
            break
    return bad | _dark_together(attenuation, angles, bad)


def not_by_the_stage(
    bad: np.ndarray, attenuation: np.ndarray, angles: np.ndarray, steps: np.ndarray
) -> np.ndarray:
    """The `bad` frames, but for those that are darker only since the stage moved the sample.

    The frames are in the order taken, and `steps` are the first ones after each known move.
    """
    levelled = attenuation.copy()
    for at in steps[(steps > 0) & (steps < len(angles))]:
        jump = np.median(levelled[at : at + _AROUND]) - np.median(levelled[:at][-_AROUND:])
        levelled[at:] -= jump if abs(jump) < _LEAST_RAMP else 0
    return bad & blocked(levelled, angles) if len(steps) else bad


def not_between_steps(bad: np.ndarray, steps: np.ndarray) -> np.ndarray:
    """The `bad` frames, but for runs from one of those `steps` to another or to the scan's end."""
    bad = bad.copy()
    for run in _runs(bad):
        if np.isin(run, steps).any() and np.isin(run, [0, *steps, len(bad)]).all():
            bad[slice(*run)] = False
    return bad


def not_by_an_edge(
    bad: np.ndarray, patches: np.ndarray, angles: np.ndarray, opaque: Callable[[int], np.ndarray]
) -> np.ndarray:
    """The `bad` frames, but for runs in which an opaque part only covered its next line of pixels.

    `patches` is attenuation `[frame, patch]`. `opaque` marks a frame's that hold such a part.
    """
    order, bad = np.argsort(angles, kind="stable"), bad.copy()
    for start, stop in _runs(bad[order]):
        run = order[start:stop]
        own, beside = (run[0], order[start - 1]) if start else (run[-1], order[stop % len(order)])
        if bad[beside] or patches[run].mean(axis=1).max() - patches[beside].mean() > _ONE_LINE:
            continue
        edges, added = opaque(beside), patches[own] - patches[beside]
        if edges.any() and not edges.all() and added[~edges].mean() < _LEAST_JUMP / 4:
            bad[run] = False
    return bad


def not_by_a_pin(
    bad: np.ndarray, patches: np.ndarray, angles: np.ndarray, columns: np.ndarray
) -> np.ndarray:
    """The `bad` frames, but for runs in which a narrow part, far from the axis, crossed the view.

    It comes in at a side as abruptly as a rig, but then moves on. An end of the scan may cut that
    short, and then the opposite view must show it on the other side. `columns` has each patch's.
    """
    order, bad = np.argsort(angles, kind="stable"), bad.copy()
    place = (columns - columns.min()) / max(np.ptp(columns), 1)
    for start, stop in _runs(bad[order]):
        run, beside = order[start:stop], order[start - 1 if start else stop % len(order)]
        added = patches[run] - patches[beside]
        if (middle := _narrow_shadows(added, place)) is None:
            continue
        steps = np.diff(middle) * np.sign(middle[-1] - middle[0])
        if not ((steps > -_NARROW / 4) & (steps < 2 * _NARROW)).all():
            continue
        if len(run) >= _LEAST_RUN and steps.sum() > _NARROW:
            bad[run] = False
        elif start == 0 or stop == len(order):
            end = -1 if start else 0
            for other in patches[facing(angles, run[end])] - np.median(patches, axis=0):
                there = _narrow_shadows(other[None], place)
                if there is not None and other.max() > added[end].max() / 2:
                    bad[run] &= abs(there[0] + middle[end] - 1) > _NARROW
    return bad


def _narrow_shadows(added: np.ndarray, place: np.ndarray) -> np.ndarray | None:
    """The `place` of what was `added[frame, patch]`, if that is narrow in every frame."""
    dark = added * (added > added.max(axis=1, keepdims=True) / 2)
    if not dark.any(axis=1).all() or np.median(added, axis=1).max() >= _LEAST_JUMP:
        return None
    middle: np.ndarray = dark @ place / dark.sum(axis=1)
    return middle if (np.abs(place - middle[:, None]) * (dark > 0)).max() < _NARROW else None


def not_by_the_beam(bad: np.ndarray, patches: np.ndarray, angles: np.ndarray) -> np.ndarray:
    """The `bad` frames, but for many that are evenly and slightly dim, as before a refill."""
    order, dim, levels = np.argsort(angles, kind="stable"), np.zeros_like(bad), thirds(patches)
    for start, stop in _runs(bad[order]) if not bad.all() else ():
        ends = [(start, start - 1)] * int(start > 0) + [(stop - 1, stop)] * int(stop < len(order))
        jump = max((levels[order[own]] - levels[order[other]] for own, other in ends), key=np.mean)
        dim[order[start:stop]] = 2 * np.ptp(jump) < jump.mean() < SHALLOW
    dim &= levels[:, 0] < np.median(levels[~dim, 0]) + 2 * SHALLOW
    return bad & ~dim if dim.mean() > MANY else bad


def _runs(marks: np.ndarray) -> np.ndarray:
    """The start and the end of each."""
    return np.flatnonzero(np.diff(marks, prepend=False, append=False)).reshape(-1, 2)


def _dark_together(attenuation: np.ndarray, angles: np.ndarray, bad: np.ndarray) -> np.ndarray:
    """In an interlaced scan, three or more frames in a row, each darker than the views beside it.

    A sample may flare up in one view and the opposite one, but not in whichever come next.
    """
    order = np.argsort(angles, kind="stable")
    if len(order) <= 2 * _AROUND:
        return bad
    windows = sliding_window_view(np.pad(attenuation[order], _AROUND, "reflect"), 2 * _AROUND + 1)
    usual = np.median(np.abs(np.diff(attenuation[order[~bad[order]]]))) if sum(~bad) > 1 else 0
    place = np.argsort(order)
    dark = attenuation - np.median(windows, axis=1)[place] > max(2 * _LEAST_JUMP, _ABRUPT * usual)
    turned = np.abs((np.diff(angles) + np.pi / 2) % np.pi - np.pi / 2)
    elsewhere = (np.abs(np.diff(place)) > 2) & (turned > _RAMP_ANGLE)
    pairs = elsewhere & (dark | bad)[1:] & (dark | bad)[:-1]
    threes = np.convolve(pairs[1:] & pairs[:-1], np.ones(3)) > 0
    return dark & threes


def too_bright(attenuation: np.ndarray, angles: np.ndarray) -> np.ndarray:
    """Marks a few frames that abruptly show no sample, such as flats, or more than the beam."""
    usual = np.median(attenuation)
    bad = attenuation < min(usual, 0) - _OVEREXPOSED
    if usual > _LEAST_JUMP and (empty := attenuation < _LEAST_JUMP / 4).any():
        bad |= empty & blocked(-attenuation, angles)
    return bad if bad.mean() < 1 / 4 else np.zeros(len(bad), bool)


def like_flats(attenuation: np.ndarray, columns: np.ndarray) -> np.ndarray:
    """Marks a few frames that match the flats in every patch, however faint the sample is.

    `attenuation` is `[frame, patch]`, and `columns` has each patch's. A sample that leaves the
    view does so through frames that show part of it, unless it is small and nears the sides.
    """
    size = np.sqrt((attenuation**2).mean(axis=1))
    empty = size < np.median(size) / _APART
    if 0 < empty.mean() < 1 / 4 and size[~empty].min() > _CLEAR_GAP * size[empty].max():
        covered = attenuation[~empty] > max(_CLEAR_GAP * size[empty].max(), _FAINT)
        if covered.mean(axis=1).min() > _WIDE:
            return empty
        mass = attenuation[~empty].sum(axis=1)
        inside = not covered[:, (columns == columns.min()) | (columns == columns.max())].any()
        solid = covered.sum(axis=1).min() >= _LEAST_PATCHES and len(mass) >= _LEAST_VIEWS
        if inside and solid and mass.min() > 0.75 * np.median(mass):
            return empty
    # Where noise hides that in single patches, their mean still shows it.
    mean = attenuation.mean(axis=1)
    empty = np.abs(mean) < np.median(mean) / _APART
    if 0 < empty.mean() < 1 / 4 and mean[~empty].min() > 0.75 * np.median(mean):
        covered = (attenuation[~empty] > max(1.5 * size[empty].max(), _FAINT)).mean(axis=1)
        if covered.min() > _WIDE and size[empty].max() > 4 * np.abs(mean[empty]).max():
            return empty
    return np.zeros(len(size), bool)


def _apart(attenuation: np.ndarray) -> np.ndarray:
    """Frames far darker than all the others, however they are scattered among them."""
    ordered = np.sort(attenuation)
    gaps = np.diff(ordered)
    wide = gaps > np.maximum(_LEAST_JUMP, _APART * (ordered[:-1] - ordered[0]))
    wide[: max(2 * _HISTORY, len(ordered) // 4) - 1] = False
    return attenuation > ordered[wide.argmax()] if wide.any() else np.zeros(len(ordered), bool)


def _after_jumps(attenuation: np.ndarray, angles: np.ndarray) -> np.ndarray:
    """The dark runs that begin abruptly, going through the frames in the order given."""
    bad = np.zeros(len(angles), bool)
    if len(angles) <= _HISTORY + 1:
        return bad
    spacing = max(np.ptp(angles) / len(angles), np.median(np.abs(np.diff(angles))), 1e-9)
    stride = 1
    while stride == 1 or (stride * spacing <= _RAMP_ANGLE and stride < len(angles) / _HISTORY):
        for start, usual in _jumps(attenuation, angles, stride, spacing):
            if bad[start]:
                continue
            excess = attenuation[start + 1 :] - attenuation[start]
            # The run lasts until most of its depth is gone, or a step undoes the jump.
            undone = -np.diff(excess, prepend=0) > 0.6 * excess[stride - 1]
            over = (undone | (excess < 0.3 * np.maximum.accumulate(excess)))[stride - 1 :]
            length = stride - 1 + (int(over.argmax()) if over.any() else len(over))
            bad[start + 1 :][:length] |= excess[:length] > max(3 * usual, _LEAST_JUMP / 4)
        stride *= 2
    return bad


def _jumps(
    attenuation: np.ndarray, angles: np.ndarray, stride: int, spacing: float
) -> list[tuple[int, float]]:
    """The frames after which attenuation rises abruptly within `stride`, and the usual step."""
    steps = attenuation[stride:] - attenuation[:-stride]
    lead = _HISTORY * stride
    if len(steps) <= lead:
        return []
    spans = np.maximum(np.abs(angles[stride:] - angles[:-stride]), stride * spacing)
    sizes, lengths = (
        sliding_window_view(values[:-stride], lead - stride + 1)[:, ::stride]
        for values in (np.abs(steps), spans)
    )
    usual = (sizes * np.maximum(1, spans[lead:, None] / lengths)).max(axis=1)
    usual = np.maximum(usual, np.median(np.abs(steps)))
    least = _LEAST_JUMP if stride == 1 else _LEAST_RAMP
    found = np.flatnonzero(steps[lead:] > np.maximum(least, _ABRUPT * usual))
    return list(zip((found + lead).tolist(), usual[found].tolist(), strict=True))
