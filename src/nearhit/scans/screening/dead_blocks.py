"""Parts of the detector that measured nothing in the projections, although no flat says so.

A module may fail after the flats, and corrected frames often hold 0 or -1 where they were masked.
An opaque sample is as dark, but only a pin on the axis or a level plate keeps its place.
"""

from itertools import pairwise

import numpy as np

from nearhit.scans.mends import Block

_DARK, _LIT = 0.02, 0.05  # transmissions
_THICK = 3  # pixels; anything thinner is repaired from its neighbours
_FULL = 0.95  # of a rectangle
_LEAST_OFFSET = 10  # counts in a dark
_MOST = 0.5  # of the frame
_ABRUPT = 0.7  # of the light in the next pixel
_STEP = 0.2  # of the peak attenuation


def in_counts(frames: np.ndarray, flat: np.ndarray, dark: np.ndarray) -> np.ndarray:
    """Marks such pixels in a few frames. For transmission, `flat` is 1 and `dark` is 0."""
    coarse = np.s_[..., ::_THICK, ::_THICK]
    if not _unlit(frames[coarse], flat[coarse], dark[coarse]).any():
        return np.zeros(flat.shape, bool)
    from scipy import ndimage  # slow to import, and seldom needed

    unlit = _unlit(frames, flat, dark)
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
    # Noise lifts some dead pixels.
    parts = ndimage.label(_thick(ndimage.median_filter(unlit, 3) & ~found & ~lines))[0]
    for rows, columns in ndimage.find_objects(parts):
        stands = rows.start == 0 or rows.stop == len(flat)
        sides = (columns.start == 0) + (columns.stop == flat.shape[1])
        if unlit[rows, columns].mean() > _FULL and sides < 2 and (sides or not stands):
            boxes.append((rows, columns))
    if boxes and _shows_a_sample(np.where(unlit, np.nan, passed)):
        dimmest = np.sort(frames, axis=0)[len(frames) // 5]
        beside = np.where(
            lines | found | np.isnan(passed), np.nan, (dimmest - dark) / (flat - dark)
        )
        for box in boxes:
            found[box] |= _ends_abruptly(box, beside)
    return found & (found.mean() < _MOST)


def _shows_a_sample(passed: np.ndarray) -> bool:
    """Whether anything absorbs, away from the NaN pixels. If not, they are the sample."""
    from scipy import ndimage

    known = ndimage.binary_erosion(np.isfinite(passed), iterations=_THICK, border_value=1)
    smooth = ndimage.uniform_filter(np.where(np.isfinite(passed), passed, 1), 2 * _THICK - 1)[known]
    return bool(smooth.size and np.mean(smooth < max(np.quantile(smooth, 0.9), 1) - _LIT) > 0.01)


def _ends_abruptly(box: tuple[slice, slice], passed: np.ndarray) -> bool:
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


def _cuts(box: tuple[slice, slice], sample: np.ndarray) -> bool:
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


def as_blocks(marks: np.ndarray, first_row: int) -> tuple[Block, ...]:
    """Rectangles that cover the marked pixels, of frames that begin at this stored row."""
    if not marks.any():
        return ()
    changes = np.flatnonzero((marks[1:] != marks[:-1]).any(axis=1)) + 1
    blocks = []
    for top, bottom in pairwise([0, *changes.tolist(), len(marks)]):
        edges = np.flatnonzero(np.diff(marks[top], prepend=False, append=False)).reshape(-1, 2)
        blocks += [(first_row + top, first_row + bottom, a, b) for a, b in edges.tolist()]
    return tuple(blocks)
