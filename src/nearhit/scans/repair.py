"""Finding dead, hot, below-dark and non-finite pixels, and filling them from their neighbours."""

import numpy as np

_HOT_RATIO = 1.25
_HOT_DEVIATIONS = 6
_DIM = 0.005  # transmission below which a pixel may have dropped out
_LIT = 0.05  # and above which its neighbours show that it has
_LARGEST = 1e30  # leaves room for the sums of binning
_ROW_STEPS = np.array([-1, -1, -1, 0, 0, 1, 1, 1])
_COLUMN_STEPS = np.array([-1, 0, 1, -1, 1, -1, 0, 1])


class BlankFrame(Exception):
    def __init__(self, index: int) -> None:
        self.index = index


class Repairer:
    """`dead` marks pixels that never respond, and `noise` is the open beam's relative noise."""

    def __init__(self, dead: np.ndarray | None, noise: float, transmission: bool) -> None:
        self._dead = np.empty(0, np.intp) if dead is None else np.flatnonzero(dead)
        self._transmission = transmission
        self._lowest = np.float32(0 if transmission else -_LARGEST)
        self._dim = np.float32(_DIM if transmission else -_LARGEST)
        bright = max(_HOT_RATIO, 1 + _HOT_DEVIATIONS * noise)
        self._bright = np.float32(bright if transmission else _LARGEST)

    def repair(self, frames: np.ndarray) -> int:
        """Repair contiguous float32 frames in place, and count the pixels that changed."""
        pixels = frames.reshape(len(frames), -1)
        pixels[:, self._dead] = 1
        clean = pixels.min() > self._dim and pixels.max() <= self._bright
        if clean and not len(self._dead):
            return 0
        pixels[:, self._dead] = np.nan
        flat = frames.reshape(-1)
        if clean:
            bad = (self._dead + pixels.shape[1] * np.arange(len(frames))[:, None]).ravel()
            opaque = np.zeros(len(bad), bool)
        else:
            bad, opaque = self._find(frames)
        flat[bad] = _median(_neighbours(frames, bad))
        unfilled = np.isnan(flat[bad])
        if unfilled.any():
            _fill_regions(pixels, bad[unfilled], opaque[unfilled])
        return len(bad)

    def _find(self, frames: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Set bad pixels to NaN. Returns their indices, and which were at or below the dark."""
        flat = frames.reshape(-1)
        suspects = np.flatnonzero(~((flat > self._dim) & (flat <= self._bright)))
        values = flat[suspects]
        bad = ~((values > self._lowest) & (values < _LARGEST))
        flat[suspects[bad]] = np.nan
        # A pixel on a line, such as a phase fringe or a wire, has two neighbours like itself.
        bright = ~bad & (values > self._bright)
        second = _second_largest(_neighbours(frames, suspects[bright]))
        bad[bright] = values[bright] > _HOT_RATIO * second
        dim = ~bad & ~bright
        # Looking to each side first spares most pixels of a dense sample the full test.
        at, width = suspects[dim], frames.shape[2]
        column = at % width
        dim[dim] = np.fmax(flat[at - (column > 0)], flat[at + (column < width - 1)]) > _LIT
        bad[dim] = -_second_largest(-_neighbours(frames, suspects[dim])) > _LIT
        flat[suspects[bad]] = np.nan
        opaque = (values <= 0) & np.isfinite(values) & self._transmission
        return suspects[bad], opaque[bad]


def _neighbours(frames: np.ndarray, indices: np.ndarray) -> np.ndarray:
    """The eight pixels around each, with NaN for those outside the frame."""
    _, height, width = frames.shape
    rows = (indices // width % height)[:, None] + _ROW_STEPS
    columns = (indices % width)[:, None] + _COLUMN_STEPS
    inside = (rows >= 0) & (rows < height) & (columns >= 0) & (columns < width)
    around = frames.reshape(-1).take(
        indices[:, None] + _ROW_STEPS * width + _COLUMN_STEPS, mode="clip"
    )
    around[~inside] = np.nan
    return around


def _second_largest(around: np.ndarray) -> np.ndarray:
    """Of each row without its NaNs; NaN if that leaves fewer than two."""
    return -np.sort(-around, axis=1)[:, 1]


def _median(around: np.ndarray) -> np.ndarray:
    """Each row's median without its NaNs; NaN if that leaves nothing."""
    around.sort(axis=1)
    counts = np.count_nonzero(~np.isnan(around), axis=1)
    each = np.arange(len(around))
    return (around[each, (counts - 1) // 2] + around[each, counts // 2]) / 2


def _fill_regions(pixels: np.ndarray, indices: np.ndarray, opaque: np.ndarray) -> None:
    """Fill pixels with no good neighbour: opaque ones as the darkest, others along their row."""
    frames, places = np.divmod(indices, pixels.shape[1])
    for index in np.unique(frames).tolist():
        frame, own = pixels[index], frames == index
        good = np.flatnonzero(~np.isnan(frame))
        if not len(good):
            raise BlankFrame(index)
        values = frame[good]
        frame[places[own & opaque]] = values.min()
        gaps = places[own & ~opaque]
        frame[gaps] = np.interp(gaps, good, values)
