"""Parts of the detector that measured nothing in the projections, although no flat says so.

A module may fail after the flats, and corrected frames often hold 0 or -1 where they were masked.
An opaque sample is as dark, but only a pin on the axis or a level plate keeps its place, and some
light nearly always passes at its rim. Where none does, only the user can tell.
"""

from collections.abc import Callable, Iterator
from functools import partial
from itertools import product
from typing import NamedTuple

import numpy as np

from nearhit.scans.frames import Frames

Box = tuple[slice, slice]

_FAINT = 0.002  # of the light
_DARK, _LIT = 0.02, 0.05  # transmissions
_THICK, _LONG = 3, 5  # pixels
_COARSE = np.s_[..., ::_THICK, ::_THICK]
_FULL = 0.95  # of a rectangle
_LEAST_OFFSET = 10  # counts in a dark
_MOST = 0.5  # of the frame
_ABRUPT = 0.7  # of the light in the next pixel
_SURE = 5  # standard errors
_DRIFT = 0.02  # of the counts
_LEAST_RUN = 3  # frames
_WIDE_TURN = np.radians(60)
_MOST_TRIED = 8  # parts of a frame
_STEP = 0.2  # of the peak attenuation


class Dark(NamedTuple):
    """Marks the pixels that are dark in every view, and through whose rim no light passes."""

    dead: np.ndarray
    unsettled: np.ndarray
    """A level foil, or a pin on the axis, may give the same counts as these."""


def in_counts(frames: np.ndarray, flat: np.ndarray, darks: np.ndarray) -> Dark:
    """From a few frames. For transmission, `flat` is 1 and `darks` are 0."""
    dark = darks.min(axis=0)
    unlit = _unlit(frames, flat, dark)
    if not ((unlit[1:] & unlit[:-1]).any() or (unlit[:, 1:] & unlit[:, :-1]).any()):
        return Dark(*np.zeros((2, *flat.shape), bool))
    from scipy import ndimage  # slow to import, and seldom needed

    usual = np.median(frames, axis=0)
    fixed = _mostly(frames == usual)
    impossible = fixed & (usual < np.where(dark > _LEAST_OFFSET, dark / 2, np.minimum(dark, 0)))
    found = _thick(unlit & impossible & (flat > dark))
    passed = np.where(_responds(flat, dark), (usual - dark) / (flat - dark), np.nan)
    lines = _thick(unlit & fixed & ~found)
    lines &= _in_whole_lines(lines | np.isnan(passed))
    boxes = [
        box
        for whole in (lines.mean(axis=1, keepdims=True) > _FULL, lines.mean(axis=0) > _FULL)
        for box in ndimage.find_objects(ndimage.label(np.broadcast_to(whole, lines.shape))[0])
    ]
    # Noise lifts some dead pixels, but the median that mends them eats a small block's corners.
    left = ~found & ~lines
    parts = ndimage.label(_thick(ndimage.median_filter(unlit, 3) & left) | _thick(unlit & left))[0]
    whole_lines, light = boxes.copy(), passed - _without_light(darks, flat)
    for rows, columns in ndimage.find_objects(parts):
        may_be_dead = columns != slice(0, flat.shape[1]) or np.nanmedian(light[rows]) < 0
        if unlit[rows, columns].mean() > _FULL and may_be_dead:
            boxes.append((rows, columns))
    boxes += _thin_lines(unlit, light) + _specks(unlit & (dark < np.median(dark) + _LIT * flat))

    dimmest = np.sort(frames, axis=0)[len(frames) // 5]
    beside = np.where(lines | found | np.isnan(passed), np.nan, (dimmest - dark) / (flat - dark))
    unsettled = np.zeros_like(found)
    for box in boxes:
        rows, columns = box
        excess = np.nan_to_num(usual[box] - darks[:, *box].mean(axis=0))
        stuck = np.mean(usual[box] == np.median(usual[box])) > _FULL
        is_row = columns == slice(0, flat.shape[1])
        passes_light = not stuck and (
            (box in whole_lines and np.median(excess) > 0)  # made without noise
            or (len(excess) > 1 and _rim_is_lit(excess, _DRIFT * abs(usual[box].mean())))
        )
        if passes_light or not _ends_abruptly(box, beside):
            continue
        if is_row and _dims_the_next_row(rows, passed):
            continue
        # Only a photon counter, or a camera whose darks are as still, shows a shadow without noise.
        is_like_darks = np.mean(darks[:, *box] == usual[box]) > _FULL
        is_frozen = fixed[box].mean() > _FULL and not is_like_darks
        is_at_one_side = not is_row and (columns.start == 0 or columns.stop == flat.shape[1])
        (found if is_frozen or is_at_one_side else unsettled)[box] = True
    is_few = (found | unsettled).mean() < _MOST
    return Dark(found & is_few, unsettled & ~found & is_few)


def _without_light(darks: np.ndarray, flat: np.ndarray) -> np.ndarray:
    """The most transmission that a drift of the darks gives, or an offset if there are none."""
    return np.maximum(_DRIFT * 10 * darks[0] / flat, _FAINT if darks.any() else _DARK / 2)


def _thin_lines(unlit: np.ndarray, light: np.ndarray) -> list[Box]:
    """Pieces of one or two rows or columns that see no `light`, as a foil or a wire still would."""
    from scipy import ndimage

    thin, found = unlit & ~ndimage.binary_dilation(_thick(unlit)), []
    for shape in ((1, _LONG), (_LONG, 1)):
        runs = ndimage.binary_opening(thin, np.ones(shape, bool))
        # The line goes on where noise lifts a pixel.
        joined = runs | ndimage.binary_closing(runs, np.ones(np.minimum(shape, _THICK), bool))
        for box in ndimage.find_objects(ndimage.label(joined)[0]):
            if min(unlit[box].shape) < _THICK and np.nanmedian(light[box]) < 0:
                found.append(box)
    return found


def _specks(unlit: np.ndarray) -> list[Box]:
    """Lone rectangles that are too small to be thick or long. Repair takes them for shadows.

    A spot in a lone dark looks like one, so the caller leaves those out.
    """
    from scipy import ndimage

    boxes = ndimage.find_objects(ndimage.label(unlit)[0])
    sides = ((box, sorted(unlit[box].shape)) for box in boxes)
    return [
        box
        for box, (short, long) in sides
        if 1 < short < _THICK and long < _LONG and unlit[box].all()
    ]


def for_a_while(
    probes: dict[int, np.ndarray],
    projections: Frames,
    angles: np.ndarray,
    flat: np.ndarray,
    darks: np.ndarray,
) -> np.ndarray:
    """Marks parts of any shape that go out, or come back, from one frame to the next.

    `probes` has a few of the `projections` by number. More are read only if one of them has a dark
    part. A sample's shadow doesn't come from nowhere and then stay in its place.
    """
    dark, found = darks.min(axis=0), np.zeros(flat.shape, bool)
    beam = np.where(_responds(flat, dark), flat - dark, np.nan)
    for at, frame in probes.items():
        for part in _dark_parts(frame[None], flat, dark, beam):
            if not found[part.box][part.inside].all() and part.is_dead(frame[None]):
                found[part.box] |= part.inside & any(
                    part.is_whole(beyond) and all(map(part.is_dead, run))
                    for run, beyond in _ends_of_run(part.is_out, at, probes, projections, angles)
                )
    return found


class _Part:
    """The pixels `inside` a box of the frame, and two rings around them."""

    def __init__(self, box: Box, inside: np.ndarray, dark: np.ndarray, beam: np.ndarray) -> None:
        from scipy.ndimage import binary_dilation, binary_erosion

        self.box, self.inside, self._dark, self._beam = box, inside, dark[box], beam[box]
        near, far = (binary_dilation(inside, iterations=reach) for reach in (1, 2))
        known = np.isfinite(self._beam)
        self._rim = inside & ~binary_erosion(inside, border_value=1)
        self._near, self._far = near & ~inside & known, far & ~near & known

    def _passed(self, frame: np.ndarray) -> np.ndarray:
        return np.nan_to_num((frame[0][self.box] - self._dark) / self._beam)

    def is_out(self, frame: np.ndarray) -> bool:
        return bool(np.mean(self._passed(frame)[self.inside] < _DARK) > _FULL)

    def is_dead(self, frame: np.ndarray) -> bool:
        """Whether it is out, and the light around it begins abruptly."""
        near, far = (self._passed(frame)[ring] for ring in (self._near, self._far))
        if not (len(near) and len(far) and self.is_out(frame)):
            return False
        return bool(np.mean(near > _DARK) > 0.9 and near.mean() > _ABRUPT * far.mean())

    def is_whole(self, frame: np.ndarray) -> bool:
        passed = self._passed(frame)
        lit = np.mean(passed[self.inside] < _DARK) < 1 / 2
        return bool(lit and passed[self._rim].mean() > _ABRUPT * passed[self._near].mean())


def _dark_parts(
    frames: np.ndarray, flat: np.ndarray, dark: np.ndarray, beam: np.ndarray
) -> Iterator[_Part]:
    """The largest few."""
    if not _unlit(frames[_COARSE], flat[_COARSE], dark[_COARSE]).any():
        return
    from scipy import ndimage

    unlit = _unlit(frames, flat, dark)
    labels = ndimage.label(unlit & ndimage.binary_dilation(_thick(unlit)))[0]
    boxes = ndimage.find_objects(labels)
    for at in np.argsort(-np.bincount(labels.ravel())[1:], kind="stable")[:_MOST_TRIED]:
        box = _with_rim(_with_rim(boxes[at]))
        yield _Part(box, labels[box] == at + 1, dark, beam)


def masked_for_a_while(
    probes: dict[int, np.ndarray], projections: Frames, angles: np.ndarray
) -> np.ndarray:
    """The same in attenuation: rectangles of 0 or -1 that cut through the sample for a while."""
    found = np.zeros(projections.frame_shape, bool)

    def holds(box: Box, value: int, frame: np.ndarray) -> bool:
        return bool((frame[0][box] == value).all())

    def holds_only(box: Box, value: int, frame: np.ndarray) -> bool:
        """Unlike air that is stored as 0, whose outline moves."""
        around = frame[0][_with_rim(box)]
        return holds(box, value, frame) and np.count_nonzero(around == value) == found[box].size

    for (at, frame), value in product(probes.items(), (0, -1)):
        held = frame == value
        if not 0 < held[_COARSE].mean() < _MOST:
            continue
        from scipy import ndimage

        size = np.abs(np.nan_to_num(frame) - value)
        sample = size > _STEP * np.quantile(size, 0.9)
        for box in ndimage.find_objects(ndimage.label(_thick(held))[0])[:_MOST_TRIED]:
            if held[box].all() and not found[box].all() and _cuts(box, sample):
                ends = _ends_of_run(partial(holds, box, value), at, probes, projections, angles)
                found[box] |= any(
                    (beyond[0][box] != value).mean() > _FULL
                    and all(holds_only(box, value, frame) for frame in run)
                    for run, beyond in ends
                )
    return found


def _with_rim(box: Box) -> Box:
    rows, columns = (slice(max(side.start - 1, 0), side.stop + 1) for side in box)
    return rows, columns


def _ends_of_run(
    is_out: Callable[[np.ndarray], bool],
    start: int,
    probes: dict[int, np.ndarray],
    projections: Frames,
    angles: np.ndarray,
) -> Iterator[tuple[list[np.ndarray], np.ndarray]]:
    """For each end in mid-scan of the run around `start`: some of its frames, and the next.

    They span as wide a turn as that to the next one, within reason. Between two passes of an
    interlaced scan, any shadow comes from nowhere.
    """

    def read(at: int) -> np.ndarray:
        return probes[at][None] if at in probes else projections.read(at, at + 1)

    for way in (-1, 1):
        stops = sorted(to for to in {*probes, 0, len(projections) - 1} if (to - start) * way > 0)
        at = start
        for beyond in stops[::way]:
            if not is_out(read(beyond)):
                break
            at = beyond
        else:
            continue
        while abs(beyond - at) > 1:
            middle = (at + beyond) // 2
            at, beyond = (middle, beyond) if is_out(read(middle)) else (at, middle)
        back = np.arange(at, -1 if way > 0 else len(angles), -way)
        turned = np.abs(np.angle(np.exp(1j * (angles[[beyond, *back]] - angles[at]))))
        far = np.flatnonzero(turned[1:] >= min(turned[0], _WIDE_TURN))
        if len(far) and (last := max(far[0], _LEAST_RUN - 1)) < len(back):
            yield [read(int(back[step])) for step in (0, last // 2, last)], read(beyond)


def _rim_is_lit(excess: np.ndarray, least: float) -> bool:
    """Whether an outer column of a rectangle is surely brighter than the rest, as a chord's is.

    Their common level says nothing: the darks may be missing, or have drifted.
    """
    columns = excess.mean(axis=0) - np.median(excess.mean(axis=0))
    noise = np.diff(excess, axis=0).std() / np.sqrt(2 * len(excess))
    return bool(columns[[0, -1]].max() > least + _SURE * max(noise, np.median(np.abs(columns))))


def _dims_the_next_row(rows: slice, passed: np.ndarray) -> bool:
    """Whether a row beside these stands out as darker than those beyond it.

    A level foil's faces lie within pixels, and cover a part of them. A dead row ends at a border.
    """
    for beyond in (passed[: rows.start][::-1], passed[rows.stop :]):
        steps = np.nanmedian(np.diff(np.log(beyond[:_LONG]), axis=0), axis=1)
        if len(steps) > 2 and steps[0] > _DRIFT + _SURE * np.abs(steps[1:]).max():
            return True
    return False


def _ends_abruptly(box: Box, passed: np.ndarray) -> bool:
    """Whether the first pixels on each side of a rectangle are lit, and as much as the next."""
    sides = []
    for (across, along), values in ((box, passed), (box[::-1], passed.T)):
        for first, second in ((across.start - 1, across.start - 2), (across.stop, across.stop + 1)):
            if 0 <= second < len(values):
                pair = values[[first, second], along]
                near, far = pair[:, np.isfinite(pair).all(axis=0)]
                if len(near):
                    sides.append(np.mean(near > np.maximum(_DARK, _ABRUPT * far)) > 0.75)
    return bool(sides) and all(sides)


def in_attenuation(frames: np.ndarray) -> np.ndarray:
    """Marks rectangles and lines of 0 or -1 that cut through a noisy sample.

    Air is 0 too in frames that were masked or made without noise, but not between lines of sample
    that end abruptly in every view.
    """
    found = np.zeros(frames.shape[1:], bool)
    for value in (0, -1):
        if not (held := _mostly(frames == value)).any():
            continue
        from scipy import ndimage  # slow to import, and seldom needed

        size = np.abs(np.nan_to_num(np.median(frames, axis=0)) - value)
        far = size > _STEP * np.quantile(size, 0.9)
        changes = frames[0] != frames[-1]
        # Other zeros mean that air is stored so, and then only the axis's turning rules it out.
        is_air = (frames == value).mean() > 1.1 * held.mean()
        columns = np.broadcast_to(held.all(axis=0), held.shape)
        for marks in (columns,) if is_air else (columns, held & ~columns):
            parts = ndimage.label(marks)[0]
            for number, box in enumerate(ndimage.find_objects(parts), 1):
                if (parts[box] == number).all() and _cuts(box, far & changes):
                    found[box] = True
    return found & (found.mean() < _MOST)


def _cuts(box: Box, sample: np.ndarray) -> bool:
    """Whether the sample borders on two opposite sides of a rectangle."""
    for (across, along), marks in ((box, sample), (box[::-1], sample.T)):
        if across.start > 0 and across.stop < len(marks):
            both = marks[across.start - 1, along] & marks[across.stop, along]
            if np.count_nonzero(both) >= max(_THICK, len(both) / 10):
                return True
    return False


def _mostly(marks: np.ndarray) -> np.ndarray:
    """The pixels that are marked in all frames, but for one of five that may be bad."""
    return marks.sum(axis=0, dtype=np.uint8) >= len(marks) - len(marks) // 5


def _unlit(frames: np.ndarray, flat: np.ndarray, dark: np.ndarray) -> np.ndarray:
    return _mostly(frames < dark + _DARK * (flat - dark)) & _responds(flat, dark)


def _responds(flat: np.ndarray, dark: np.ndarray) -> np.ndarray:
    return flat - dark > _LIT * np.nanmedian((flat - dark)[::_THICK, ::_THICK])


def _thick(marks: np.ndarray) -> np.ndarray:
    from scipy import ndimage

    return ndimage.binary_opening(marks, np.ones((_THICK, _THICK), bool))


def _in_whole_lines(marks: np.ndarray) -> np.ndarray:
    return (marks.mean(axis=1, keepdims=True) > _FULL) | (marks.mean(axis=0) > _FULL)
