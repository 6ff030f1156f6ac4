"""Finding dead, hot, below-dark and non-finite pixels, and filling them from their neighbours."""

import numpy as np

_HOT_RATIO = 1.25
_BRIGHTEST_FRINGE = 4.0  # times the open beam, unless the frame shows stronger ones
_CROSSING = 6  # times the excess light of the brightest fringes
_HOT_DEVIATIONS = 6
_DIM = 0.005  # transmission below which a pixel may have dropped out
_LIT = 0.05  # and above which its neighbours show that it has
_SHADOW = 3  # dim neighbours that show a shadow; a line that dropped out has two
_FEW_PHOTONS = 2  # the most light that a pixel which counted none is taken to have had
_NEVER_EMPTY = 16  # photons on average, with which no sound pixel counts none
_LARGEST = 1e30  # leaves room for the sums of binning
_ROW_STEPS = np.array([-1, -1, -1, 0, 0, 1, 1, 1])
_COLUMN_STEPS = np.array([-1, 0, 1, -1, 1, -1, 0, 1])


class BlankFrame(Exception):
    """Frame `index` of a batch has no good pixel to fill the others from."""

    def __init__(self, index: int) -> None:
        self.index = index


class Repairer:
    """Fills bad pixels in corrected frames. `noise` is the open beam's relative noise.

    `dead` marks pixels that never respond. With `gaps`, the rims of gaps are interpolated like
    their insides, which is more exact than the median of the neighbours on one side. With
    `fringes`, the sample may focus the beam on a sound pixel, or turn it all away.
    A patch without light is a shadow, and stays dark up to its rim.
    If pixels are `averaged` before their logarithm, noise is left as it is, even below the dark.
    """

    def __init__(
        self,
        dead: np.ndarray | None,
        noise: float,
        transmission: bool,
        gaps: bool,
        fringes: bool = False,
        averaged: bool = False,
    ) -> None:
        self._noise, self._keeps_noise = noise, averaged and transmission
        self._gaps, self._fringes = gaps, fringes
        self._dead = np.empty(0, np.intp) if dead is None else np.flatnonzero(dead)
        self._transmission = transmission
        self._lowest = np.float32(0 if transmission else -_LARGEST)
        self._dim = np.float32(_DIM) if transmission and not fringes else self._lowest
        self._faint = _FEW_PHOTONS * noise**2
        bright = max(_BRIGHTEST_FRINGE if fringes else _HOT_RATIO, 1 + _HOT_DEVIATIONS * noise)
        self._bright = np.float32(bright if transmission else _LARGEST)

    def repair(self, frames: np.ndarray) -> int:
        """Repair contiguous float32 frames in place, and count the pixels that changed."""
        pixels = frames.reshape(len(frames), -1)
        pixels[:, self._dead] = 1
        clean = pixels.min() > self._dim and pixels.max() <= self._bright
        if clean and not len(self._dead):
            return 0
        pixels[:, self._dead] = np.nan
        flat, measured = (
            frames.reshape(-1),
            frames.copy() if self._transmission and not clean else None,
        )
        if clean:
            bad = (self._dead + pixels.shape[1] * np.arange(len(frames))[:, None]).ravel()
            opaque = np.zeros(len(bad), bool)
        else:
            bad, opaque = self._find(frames)
        around = _neighbours(frames, bad)
        if self._gaps:
            around[(np.isnan(around).sum(axis=1) > 3) & ~opaque] = np.nan
        if measured is not None:
            shaded = (_neighbours(measured, bad) <= _DIM).sum(axis=1) >= _SHADOW
            shaded &= measured.flat[bad] <= _DIM
            opaque |= shaded
            # With few photons, empty pixels also cluster by chance, and aren't the darkest.
            lit = shaded[:, None] & (around > max(_DIM, self._faint))
            around[lit] = self._faint if self._faint > _DIM else np.nan
        flat[bad] = _median(around)
        unfilled = np.isnan(flat[bad])
        if unfilled.any():
            _fill_regions(frames, bad[unfilled], opaque[unfilled])
        return len(bad)

    def _find(self, frames: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Set bad pixels to NaN. Returns their indices, and which were at or below the dark."""
        flat = frames.reshape(-1)
        suspects = np.flatnonzero(~((flat > self._dim) & (flat <= self._bright)))
        if self._keeps_noise:
            suspects = suspects[~_may_be_noise(frames, suspects, self._noise)]
        values = flat[suspects]
        bad = ~((values > self._lowest) & (values < _LARGEST))
        flat[suspects[bad]] = np.nan
        # A pixel on a line, such as a phase fringe or a wire, has two neighbours like itself.
        bright = ~bad & (values > self._bright)
        second = _second_largest(_neighbours(frames, suspects[bright]))
        bad[bright] = values[bright] > _HOT_RATIO * second
        if self._fringes and bright.any():
            bad[bright] &= (
                values[bright] > _brightest_focus(frames)[suspects[bright] // frames[0].size]
            )
        dim = ~bad & ~bright
        # Looking to each side first spares most pixels of a dense sample the full test.
        at, width = suspects[dim], frames.shape[2]
        column = at % width
        dim[dim] = np.fmax(flat[at - (column > 0)], flat[at + (column < width - 1)]) > _LIT
        bad[dim] = -_second_largest(-_neighbours(frames, suspects[dim])) > _LIT
        flat[suspects[bad]] = np.nan
        opaque = (values <= 0) & np.isfinite(values) & self._transmission
        return suspects[bad], opaque[bad]


def _may_be_noise(frames: np.ndarray, indices: np.ndarray, least: float) -> np.ndarray:
    """Which of these dim or bright pixels may be so by chance. `least` is the flats' noise."""
    values, numbers = frames.reshape(-1)[indices], indices // frames[0].size
    noise = np.maximum([noise_of(frame) for frame in frames], least)[numbers]
    around = _neighbours(frames, indices)
    around.sort(axis=1)
    lowest, low, high = around[:, 0], around[:, _SHADOW - 1], np.fmax.reduce(around, axis=1)
    with np.errstate(all="ignore"):
        dropped = low - values > _HOT_DEVIATIONS * noise
        # Behind a dense sample the noise is far less, as the neighbours show.
        dropped |= (low > _NEVER_EMPTY * noise**2) & (low - values > 2 * (high - low))
        dropped |= -values > _HOT_DEVIATIONS * np.fmin(noise, high - lowest)
    has_light = np.take((frames > 0).any(axis=(1, 2)), numbers)
    return np.asarray(has_light & ~dropped & (values <= 1 + _HOT_DEVIATIONS * noise))


def noise_of(frame: np.ndarray) -> float:
    """The deviation from pixel to pixel. A frame may have had less light than any flats."""
    with np.errstate(all="ignore"):
        bends = np.abs(np.diff(frame[:: max(1, len(frame) // 64)], 2))
    bends = bends[np.isfinite(bends)]
    # Three quarters of the second differences of normal values lie within 2.82 deviations.
    return float(np.quantile(bends, 0.75)) / 2.82 if len(bends) else 0.0


def _brightest_focus(frames: np.ndarray) -> np.ndarray:
    """For each frame. Where strong fringes cross, they add up."""
    return np.asarray(1 + _CROSSING * (np.quantile(np.nan_to_num(frames), 0.99, axis=(1, 2)) - 1))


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


def _fill_regions(frames: np.ndarray, indices: np.ndarray, opaque: np.ndarray) -> None:
    """Fill pixels with no good neighbour: opaque ones as the darkest, others across the gap."""
    numbers, places = np.divmod(indices, frames[0].size)
    for index in np.unique(numbers).tolist():
        frame, own = frames[index], numbers == index
        if np.isnan(frame).all():
            raise BlankFrame(index)
        darkest = np.nanmin(frame)
        rows, columns = np.divmod(places[own & ~opaque], frame.shape[1])
        if len(rows):
            fill_across(frame, rows, columns)
        frame.flat[places[own & opaque]] = darkest


def fill_across(frame: np.ndarray, rows: np.ndarray, columns: np.ndarray) -> None:
    """Interpolate these NaN pixels the shorter way across their gap, in place."""
    along, width = _bridge(frame, rows, columns)
    down, height = _bridge(frame.T, columns, rows)
    frame[rows, columns] = np.where(width <= height, along, down)


def _bridge(
    frame: np.ndarray, rows: np.ndarray, columns: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """NaN pixels interpolated along their rows, and the length of each one's gap."""
    width, pixels = frame.shape[1], frame.ravel()
    missing, places = np.pad(np.isnan(pixels), 1), rows * width + columns
    good = np.flatnonzero(~missing[1:-1] & (missing[:-2] | missing[2:]))  # only the gaps' rims
    after = np.searchsorted(good, places)
    left, right = good[np.maximum(after - 1, 0)], good[np.minimum(after, len(good) - 1)]
    has_left = (left // width == rows) & (left < places)
    has_right = (right // width == rows) & (right > places)
    values = np.interp(places, good, pixels[good])
    values = np.where(has_left == has_right, values, pixels[np.where(has_left, left, right)])
    reach = np.where(has_left, places - left, right - places)
    lengths = np.where(has_left & has_right, right - left, 2 * reach)
    return values, np.where(has_left | has_right, lengths, frame.size)
