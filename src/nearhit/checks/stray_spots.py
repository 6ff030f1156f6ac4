"""Whether a scan has bright spots that are no part of the sample, and how bright they are.

One frame can't tell such a spot from a pore or the focus of a fringe. The neighbouring views can,
since those come again. So a few views settle above what brightness all spots are strays, and each
frame is then mended by itself.
"""

import math
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from nearhit.errors import NearhitError
from nearhit.scans.corrections import Corrections, Spots
from nearhit.scans.frames import in_threads
from nearhit.scans.prepare import spots
from nearhit.scans.prepare.pixel_values import few_of, spread_over
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.prepare.repair import noise_of
from nearhit.scans.prepare.spotted_references import median_frame, mend_lone_dark, mend_lone_flat
from nearhit.scans.scan import Scan

_PIXELS_IN_A_JOB = 1 << 23  # that are searched
_FEWEST_VIEWS = 3
_MOST_VIEWS = 128
_FLOORS = (0, 1.25, 2, 4, 8)  # transmissions
_MOST_NOISE_IN_LOGARITHMS = 0.1
_NEIGHBOURS_RATIO = 1.12  # by which a pore need stand out in the next view
_OVER_THE_SAMPLE = 1.25  # times the brightest of a frame's larger parts
_LARGER_PARTS_SHARE = 0.01  # of the pixels
_MOST_SPOTTED_SHARE = 0.15
_LEAST_LIGHT = 0.1  # beyond that, in transmission; a lone photon behind a dense part has less
_NOISE_DEVIATIONS = 10  # beyond that too, which no pixel of a whole scan reaches by chance
_MOST_NOISE = 0.3  # of the open beam, in the mean flat; beyond that, its noise makes spots
_LEAST_OUTSHINING = 1 / 3  # of the peaks
_MOST_RETURNING = 0.5  # of the peaks
_MOST_RETURNING_OVER_CHANCE = 0.05
_LEAST_VIEWS_HIT = 0.5  # of those searched; holes through a plate line up in few views


class _Seen(NamedTuple):
    """For each peak in the views that were searched."""

    views: np.ndarray
    values: np.ndarray
    outshines: np.ndarray
    """Whether it is brighter than any larger part of its frame."""
    returns: np.ndarray
    """Whether both neighbouring views have a peak within the sample's movement."""
    returns_by_chance: np.ndarray
    """The same, at a place to which it can't have moved."""


def with_spots(scan: Scan, for_a_job: bool = True) -> Scan:
    """The scan, with corrections for any stray spots in its projections and references."""
    if scan.layout.format == "recipe" or scan.raw_width < spots.LEAST_WIDTH:
        return scan
    if scan.source.holds_phase:
        return scan
    with suppress(NearhitError), np.errstate(all="ignore"):  # whoever needs a bad frame is told
        return _with_spots_of_projections(_with_spots_of_lone_references(scan), for_a_job)
    return scan


def _noting(scan: Scan, note: str, **changes: Any) -> Scan:
    corrections = scan.source.corrections or Corrections()
    notes = *corrections.notes, note
    return scan.with_corrections(
        replace(corrections, notes=notes, spotted_references=bool(scan.flats), **changes)
    )


def _with_spots_of_lone_references(scan: Scan) -> Scan:
    flats, darks = scan.flats, scan.darks
    has_lone_dark = darks is not None and len(darks) == 1
    if flats is None or not (len(flats) == 1 or has_lone_dark):
        return scan
    flat = few_of(flats, 1)[0].astype("f4")
    dark = few_of(darks, 1)[0].astype("f4") if darks else np.zeros_like(flat)
    count = mend_lone_dark(dark, flat) if has_lone_dark else 0
    if len(flats) == 1:
        count += mend_lone_flat(flat - dark, median_frame(scan.projections) - dark)
    note = f"filled bright spots in a lone flat or dark that no other frame has: {count} pixels"
    return _noting(scan, note) if count else scan


def _with_spots_of_projections(scan: Scan, for_a_job: bool) -> Scan:
    if len(scan.angles) < _FEWEST_VIEWS:
        return scan
    pixels = math.prod(scan.projections.frame_shape)
    count = min(max(for_a_job * _PIXELS_IN_A_JOB // pixels, _FEWEST_VIEWS), _MOST_VIEWS)
    search, places = _Search(scan), spread_over(len(scan.angles) - 2, count)
    if not (search.can_tell and any(in_threads(search.may_outshine, places, pixels))):
        return scan
    seen = _Seen(*map(np.concatenate, zip(*in_threads(search.at, places, pixels), strict=True)))
    floor = next((floor for floor in _FLOORS if _are_strays(seen, floor, len(places))), None)
    if floor is None:
        return scan
    if (seen.values > _FLOORS[1]).all():
        floor = max(floor, _FLOORS[1])  # which spares the search of every dimmer pixel
    each = np.count_nonzero(seen.values > floor) / len(places)
    note = f"filled bright spots that are in one view only: about {each:.3g} pixels a frame"
    return _noting(scan, note, spots=Spots(floor, float(f"{search.noise:.2g}")))


def _are_strays(seen: _Seen, floor: float, views: int) -> bool:
    """Whether hardly any of the peaks above `floor` is the sample's."""
    above = seen.values > floor
    if not above.any() or seen.outshines[above].mean() < _LEAST_OUTSHINING:
        return False
    if not floor and len(np.unique(seen.views[seen.outshines])) < _LEAST_VIEWS_HIT * views:
        return False
    returning, by_chance = seen.returns[above].mean(), seen.returns_by_chance[above].mean()
    return bool(returning <= min(_MOST_RETURNING, 1.5 * by_chance + _MOST_RETURNING_OVER_CHANCE))


class _Search:
    """Finds the peaks of some views, and holds them against those of the views beside them."""

    def __init__(self, scan: Scan) -> None:
        self._scan, self._preparer = scan, Preparer(scan.source, scan.references())
        self._order = np.argsort(scan.angles, kind="stable")
        self._is_logarithm = scan.source.normalised == "attenuation"
        middle = self._repaired(len(self._order) // 2)
        self.noise = max(scan.references().noise, noise_of(self._passed(middle)))
        is_phase = self._is_logarithm and noise_of(middle) > _MOST_NOISE_IN_LOGARITHMS
        flats = len(scan.flats) if scan.flats else 1
        self.can_tell = self.noise < _MOST_NOISE * math.sqrt(flats) and not is_phase

    def _repaired(self, place: int) -> np.ndarray:
        view = int(self._order[place])
        return self._preparer.mended(self._scan.read_raw(view, view + 1), view)[0]

    def _passed(self, frame: np.ndarray) -> np.ndarray:
        return spots.as_transmission(frame) if self._is_logarithm else frame

    def _least_outshining(self, frame: np.ndarray, share: float = _LARGER_PARTS_SHARE) -> float:
        """What a peak needs beyond all but the brightest `share` of the frame."""
        least = max(_LEAST_LIGHT, _NOISE_DEVIATIONS * self.noise)
        return _OVER_THE_SAMPLE * float(np.quantile(frame[::2, ::2], 1 - share)) + least

    def may_outshine(self, place: int) -> bool:
        """Whether `at` could find such a peak. This spares most scans the search."""
        frame = self._passed(self._repaired(place + 1))
        return bool(frame.max() > self._least_outshining(frame, _MOST_SPOTTED_SHARE))

    def at(self, place: int) -> _Seen:
        """For the view after this place in the order of the angles."""
        frame = self._passed(self._repaired(place + 1))
        peaks = spots.find_peaks(frame, self.noise)
        returns = np.ones((2, len(peaks.rows)), bool)
        outshines = returns[0].copy()
        if len(peaks.rows):
            spots.fill_spots(frame, peaks)
            outshines = peaks.values > self._least_outshining(frame)
            for beside in (place, place + 2) if outshines.any() else ():
                returns &= self._are_near(peaks, place + 1, beside)
        return _Seen(np.full(len(outshines), place), peaks.values, outshines, *returns)

    def _are_near(self, peaks: spots.Peaks, place: int, beside: int) -> np.ndarray:
        """`[2, peak]`: whether the view `beside` has one within reach of it, and of a far place."""
        from scipy.spatial import KDTree  # slow to import, and seldom needed

        frame = self._passed(self._repaired(beside))
        others = spots.find_peaks(frame, self.noise / 2, ratio=_NEIGHBOURS_RATIO)
        turn = np.ptp(self._scan.angles[self._order[[place, beside]]])
        reach = 2 + turn * max(frame.shape) / 2
        own = np.transpose([peaks.rows, peaks.columns])
        far = (own + np.array(frame.shape) // 2) % frame.shape
        distances, _ = KDTree(np.transpose([others.rows, others.columns])).query([own, far])
        return np.asarray(distances <= reach)
