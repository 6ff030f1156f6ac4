"""The level of the faintest mixture of some slices.

After a transform along z, every plane holds some of each slice, so none of them shows a light one.
But some mixture of the planes is that slice again. Whatever the transform, their least singular
value then has its level.

Slices that are merely smooth have small values too. They can't be told from the planes of a density
that falls evenly, so they count. But the axes of a flat vector are guesses, which often cut an
image into smooth strips. There only a value after a sudden fall counts.
"""

import math
import threading
from collections.abc import Callable, Hashable, Iterator
from functools import lru_cache
from typing import NamedTuple

import numpy as np

MOST_SLICES = 128  # more cost too much. Fewer planes still show it, if they outnumber dense slices
_VALUES = 4 * MOST_SLICES  # of each slice
_WIDE = 4  # values for each slice, at which chance leaves no mixture under half the usual level
_STRUCTURE = 0.2  # of a mixture's root mean square: about the level of its faintest runs
_STEP = 3.0  # times from one singular value to the next, in a sudden fall
_SLICE = 4  # times the length of its axis: a slice with fewer values is a mere line
_ONE_PHASE = 0.9  # of a slice's energy; its imaginary part then adds no slice of its own
# Of the strongest mixture. A fainter one only says that slices are redundant.
_ROUNDING, _ROUNDING_OF_DOUBLES = 3e-7, 1e-14


_Planes = dict[Hashable, np.ndarray]
"""Samples of slices that have one shape, by the array that they are from."""


@lru_cache(64)
def _places(shape: tuple[int, ...], most: int) -> tuple[np.ndarray, ...]:
    size = math.prod(shape)
    flat = np.sort(np.random.default_rng(0).choice(size, min(size, most), replace=False))
    return np.unravel_index(flat, shape)


def has_slices(size: int, length: int) -> bool:
    """Whether an array of `size` values has more than lines across an axis of this `length`."""
    return _SLICE * length**2 <= size


def samples_across(x: np.ndarray, axis: int) -> np.ndarray:
    """A row of values for each slice across the axis, from the same places in any of its shape."""
    slices = np.moveaxis(x, axis, 0)
    (chosen,) = _places(slices.shape[:1], MOST_SLICES)
    return slices[chosen[:, None], *_places(slices.shape[1:], _VALUES)]


@np.errstate(all="ignore")
def level_of(*samples: np.ndarray, sudden: bool = False) -> float:
    """As a root mean square, from the samples of all slices. Infinite if they show none."""
    rows = np.concatenate(samples[:MOST_SLICES])[:MOST_SLICES]
    largest = float(np.abs(rows).max(initial=0))
    if not (1 < len(rows) <= rows.shape[1] / _WIDE and 0 < largest < math.inf):
        return math.inf
    is_double = np.can_cast(float, rows.real.dtype)
    rows = rows.astype(complex if rows.dtype.kind == "c" else float) / largest
    # A transform of real slices may keep only half of its planes, and so fewer than are dense.
    if (abs((rows * rows).sum(1)) < _ONE_PHASE * np.vecdot(rows, rows).real).any():
        rows = np.concatenate([rows.real, rows.imag])
    both = np.array([rows, rows - rows.mean(1, keepdims=True)])  # for light slices, and plain ones
    values = np.sqrt(abs(np.linalg.eigvalsh(both @ both.conj().mT)))
    rounding = _ROUNDING * values.max()
    if is_double and values.min() <= rounding:  # the squares have lost half of the digits
        values, rounding = np.linalg.svdvals(both), _ROUNDING_OF_DOUBLES * values.max()
    least = min(_least(np.sort(each[each > rounding]), sudden) for each in values)
    return _STRUCTURE * largest * least / math.sqrt(rows.shape[1])


def _least(values: np.ndarray, sudden: bool) -> float:
    if not sudden:
        return float(values.min(initial=math.inf))
    if not len(steps := np.flatnonzero(values[1:] > _STEP * values[:-1])):
        return math.inf
    return float(values[max(steps[0] - 1, 0)])  # the first after a step may be the slices' mean


class _Cut(NamedTuple):
    """A way in which an array may hold planes. Those of equal cuts can be mixed."""

    shape: tuple[int, ...]  # of a plane
    axis: int
    in_tuple: bool


def _cuts(arrays: list[np.ndarray], member: int, chunks: bool) -> Iterator[tuple[_Cut, np.ndarray]]:
    """An array as one plane, and perhaps as a chunk of them along each short axis."""
    x, in_tuple = arrays[member], len(arrays) > 1
    if x.size > 1:
        yield _Cut(x.shape, 0, in_tuple), x[None]
    for axis, length in enumerate(x.shape if chunks else ()):
        if 0 < length < MOST_SLICES and has_slices(x.size, length):
            yield _Cut(x.shape[:axis] + x.shape[axis + 1 :], axis, in_tuple), x


@np.errstate(all="ignore")
def _samples_of(x: np.ndarray, cut: _Cut) -> np.ndarray:
    rows = samples_across(x, cut.axis)
    if cut.in_tuple and (largest := abs(rows).max()):  # each member's errors follow its own size
        rows = rows / largest
        rows /= np.linalg.norm(rows) / math.sqrt(rows.size)
    return rows


def _bytes_in(*rounds: dict[_Cut, _Planes]) -> int:
    return sum(rows.nbytes for each in rounds for cut in each.values() for rows in cut.values())


class AcrossLocations:
    """The same for inputs that come one location at a time. Threads may share it."""

    def __init__(self, chunks: bool, pay: Callable[[int], bool] = lambda _: True) -> None:
        """With `chunks`, an input may hold several planes. `pay` takes or returns their bytes."""
        self._chunks, self._pay, self._lock = chunks, pay, threading.Lock()
        self._round, self._seen = -1, set[Hashable]()
        self._samples: dict[_Cut, _Planes] = {}
        self._last: dict[_Cut, _Planes] = {}  # the fullest round of late
        self._levels: dict[_Cut, tuple[int, float]] = {}  # and how many arrays showed each

    def add(self, site: Hashable, arrays: list[np.ndarray], now: int) -> None:
        with self._lock:
            if now != self._round:
                self._end_round(now)
            for member in range(len(arrays)):
                if (site, member) not in self._seen and len(self._seen) < MOST_SLICES:
                    self._seen.add((site, member))
                    for cut, x in _cuts(arrays, member, self._chunks):
                        self._add((site, member), cut, x)

    def measure(self, now: int) -> None:
        """Take in an earlier round. One in which fewer arrays were seen can't raise a level."""
        with self._lock:
            if now > self._round and self._samples:
                self._end_round(-1)
            last, self._last = self._last, {}
        for cut, samples in last.items():
            # One array's slices count in its own level.
            level = level_of(*samples.values()) if len(samples) > 1 else math.inf
            count, known = self._of(cut)
            fewer = len(samples) < count
            self._levels[cut] = (count, min(level, known)) if fewer else (len(samples), level)
        if last:
            self._pay(-_bytes_in(last))

    def norm_for(self, arrays: list[np.ndarray], norm: float) -> float:
        """That which an input of this `norm` would have at the level of the faintest mixture."""
        cuts = [cut for i in range(len(arrays)) for cut, _ in _cuts(arrays, i, self._chunks)]
        if (level := min([self._of(cut)[1] for cut in cuts], default=math.inf)) == math.inf:
            return level
        return level * (norm if len(arrays) > 1 else math.sqrt(arrays[0].size))

    def _add(self, name: Hashable, cut: _Cut, x: np.ndarray) -> None:
        samples = self._samples.setdefault(cut, {})
        if sum(map(len, samples.values())) >= MOST_SLICES:
            return
        if self._pay((rows := _samples_of(x, cut)).nbytes):
            samples[name] = rows
        else:  # nothing can show that reuse is safe, until a round has room for all
            self._levels[cut] = len(samples) + 1, 0.0

    def _end_round(self, now: int) -> None:
        held = _bytes_in(self._samples, self._last)
        for cut, samples in self._samples.items():
            self._last[cut] = max(samples, self._last.get(cut, {}), key=len)
        self._round, self._seen, self._samples = now, set(), {}
        self._pay(_bytes_in(self._last) - held)

    def _of(self, cut: _Cut) -> tuple[int, float]:
        return self._levels.get(cut, (0, math.inf))
