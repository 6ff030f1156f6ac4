"""Parts of the detector that are wrong in only some projections: dark, bright or frozen.

`LineSums` hint at where to look. A part that is seen to fail there is then followed through all
the projections.
"""

from collections.abc import Iterator
from functools import cached_property, lru_cache, partial
from itertools import chain, islice
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from nearhit.checks.screening import jumps, mirror, repeats
from nearhit.checks.screening.courses import OFFSETS, Course
from nearhit.checks.screening.dead_blocks import Box
from nearhit.checks.screening.line_sums import LineSums
from nearhit.checks.screening.sweep import (
    Sweep,
    SweepKind,
    SweepOrder,
    in_bands,
    joined,
    packed_marks,
)
from nearhit.scans.corrections import Corrections
from nearhit.scans.frames import in_threads
from nearhit.scans.prepare.spots import LARGEST_SPOT
from nearhit.scans.scan import Scan
from nearhit.spans import batches

_LEAST_VIEWS = 8
_MOST_MISSES = 32  # hints that come to nothing
_WIDEST_TURN, _LONG_TURN = np.radians([14, 130])
_HOLE = 2.8  # times the usual turn, where views were left out
MAY_HIDE = 0.07  # of the columns
_FARTHEST = 2  # detector widths from the axis, for a part of the sample
_HINTS_AT_ONCE, _LARGE_FRAME = 8, 1 << 19  # hints, and pixels
_PIXELS_AT_ONCE = 1 << 16

_Suspect = tuple[jumps.Jump, int, int]
"""With a view in which it is sound, and the one beside it in which it is not."""


class Outage(NamedTuple):
    """A rectangle of the frames, and the projections in which it is wrong."""

    box: Box
    views: np.ndarray
    is_bright: bool = False

    @property
    def may_be_a_spot(self) -> bool:
        """Whether it is as small, bright and brief as a stray ray's."""
        short, long = sorted(side.stop - side.start for side in self.box)
        is_small = short <= LARGEST_SPOT and long <= 2 * LARGEST_SPOT  # two may touch
        lasts = (self.views[2:] & self.views[1:-1] & self.views[:-2]).any()
        return self.is_bright and is_small and not lasts


def find(scan: Scan, sums: LineSums, died: np.ndarray) -> list[Outage]:
    """`sums` are those of at least the scan's projections. `died` marks what is known already."""
    if len(scan.angles) < _LEAST_VIEWS:
        return []
    search = Search(scan, sums, died)
    return [*search.frozen(), *search.jumping()]


def what_to_give_up(
    outages: list[Outage], shape: tuple[int, ...], count: int, lost: int
) -> tuple[np.ndarray, np.ndarray]:
    """Marks pixels and some of `count` views that cover the outages. `lost` more are gone."""
    pixels, views = np.zeros(shape, bool), np.zeros(count, bool)
    for box, own, _ in sorted(outages, key=lambda outage: outage.views.sum()):
        height, width = (side.stop - side.start for side in box)
        share, cost = height * width / pixels.size, (own & ~views).mean()
        gone = ((own | views).sum() + lost) / (count + lost)
        if height > 1 and width > MAY_HIDE * shape[1]:  # as a gap, it might stop the run
            keep = gone > 1 / 3 or (gone > 1 / 6 and share < cost / 4)
        else:
            keep = gone > 1 / 6 or share < cost
        if keep and cost:
            pixels[box] = True
        else:
            views |= own
    return pixels, views


class Search:
    """Views are counted in the order of their angles, in which the sample changes least."""

    def __init__(self, scan: Scan, sums: LineSums, died: np.ndarray) -> None:
        self._scan, self._frames, self._sums = scan, scan.projections, sums
        self._died, self._shape = died, died.shape
        self._order = np.argsort(scan.angles, kind="stable")
        self._turns = np.diff(scan.angles[self._order])
        self._misses = max(4, _MOST_MISSES // (self._frames.stack.decoded_together or (1, 1))[0])
        self._view = lru_cache(8)(self._read_view)

    def _read_view(self, view: int) -> np.ndarray:
        at = int(self._order[view])
        logs = self._sums.logs(self._frames.read(at, at + 1)[0])
        return logs if self._nearest is None else logs[*self._nearest]

    @cached_property
    def _nearest(self) -> np.ndarray | None:
        """The row and column of the live pixel that stands for each, as a gap would hide a side."""
        if not (gaps := self._died | ~self._sums.usable).any() or gaps.all():
            return None
        from scipy.ndimage import distance_transform_edt  # slow to import, and seldom needed

        return np.asarray(distance_transform_edt(gaps, return_distances=False, return_indices=True))

    def _pixels(self, line: Box) -> np.ndarray:
        """`[row or column, pixel]`."""
        places = np.mgrid[line] if self._nearest is None else self._nearest[:, *line]
        return np.asarray(places.reshape(2, -1))

    def _hints(self) -> list[jumps.Hint]:
        strips = self._sums.strips(self._scan.numbers[self._order])

        def hints(strip: tuple[np.ndarray, slice, bool]) -> list[jumps.Hint]:
            with np.errstate(all="ignore"):
                return jumps.hints(*strip)

        found = in_threads(hints, list(strips), self._died.size)
        return sorted(chain(*found), key=lambda hint: -hint.score)

    def _stands_alone(self, box: Box, sound: int, faulty: int) -> bool:
        turn = self._turns[min(sound, faulty)]
        views = self._view(sound), self._view(faulty)
        jump, reach = jumps.jump_of(box, *views), 4 + int(_FARTHEST * self._shape[1] * turn)
        if jump is None or not jumps.stands_alone(jump, *views, reach):
            return False
        return jump.step > 0 or not self._passes_a_side(box, faulty, reach)

    def _passes_a_side(self, box: Box, view: int, reach: int) -> bool:
        """Whether a dark box is a pin, which came from beyond the frame and so lightened nothing.

        Its rows are then dark further on in the next view, or at the other side half a turn away.
        """
        (rows, columns), width, count = box, self._shape[1], len(self._order)
        length, at = columns.stop - columns.start, np.arange(width)
        if min(columns.start, width - columns.stop) > reach or length > width / 4:
            return False
        facing = mirror.facing(self._scan.angles[self._order], view).tolist()
        near = (columns.start - reach <= at) & (at < columns.stop + reach)
        lit = np.median(self._view(view)[rows], axis=0) > jumps.DENSE
        beside = [(other, near) for other in (view - 1, view + 1) if 0 <= other < count]
        return any(
            ((self._view(other)[rows] < jumps.DENSE).all(axis=0) & lit & where).any()
            for other, where in [*beside, *((other, near[::-1]) for other in facing)]
        )

    def _follow(self, hint: jumps.Hint) -> _Suspect | None:
        pair = hint.at, hint.at + 1
        with np.errstate(all="ignore"):
            views = {at: self._view(at) for at in pair}
            for box in jumps.boxes_at(hint, views[pair[1]] - views[pair[0]]):
                for sound, faulty in (pair, pair[::-1]):
                    if jump := jumps.jump_of(box, views[sound], views[faulty]):
                        return jump, sound, faulty
        return None

    def _followed(
        self, hints: Iterator[jumps.Hint]
    ) -> Iterator[tuple[jumps.Hint, _Suspect | None]]:
        """In order. Several are followed at once if their frames are large, and read one by one."""
        is_plain = not self._frames.stack.decoded_together
        at_once = _HINTS_AT_ONCE if is_plain and self._died.size >= _LARGE_FRAME else 1
        some = list(islice(hints, 1))  # alone, so that only one thread works out `_nearest`
        while some:
            yield from zip(some, in_threads(self._follow, some), strict=True)
            some = list(islice(hints, at_once))

    def _suspects(self) -> Iterator[_Suspect]:
        taken, misses = self._died.copy(), 0.0

        def is_new(hint: jumps.Hint) -> bool:
            known = (taken.T if hint.turned else taken)[hint.line : hint.line + 2, hint.span]
            return not known.any(axis=0).mean() > 1 / 5

        for hint, found in self._followed(filter(is_new, self._hints())):
            if not is_new(hint):
                continue
            if found:
                if not taken[found[0].box].all():
                    taken[found[0].box] = True
                    yield found
                elif (misses := misses + 1 / 4) >= self._misses:
                    return
            elif (misses := misses + 1) >= self._misses:
                return

    def jumping(self) -> Iterator[Outage]:
        if not (suspects := list(self._suspects())):
            return
        sums = self._measure("steps", [jump.box for jump, *_ in suspects])
        sums = sums.reshape(-1, len(suspects), len(OFFSETS), 4)
        usual = np.median(self._turns[self._turns > 0]) if self._turns.any() else 0
        for number, (jump, sound, first) in enumerate(suspects):
            course = Course(jump, self._shape, sums[self._order, number])
            # Over a wide turn, any shadow comes from nowhere.
            stays = jump.is_extreme and course.faulty.sum() * usual > _LONG_TURN
            widest = _WIDEST_TURN if jump.is_extreme else min(_WIDEST_TURN, _HOLE * usual)
            if self._turns[min(sound, first)] > widest and not stays:
                continue
            if course.is_outage(sound, first, partial(self._stands_alone, jump.box)):
                views = course.with_spreading()[np.argsort(self._order)]
                yield Outage(jump.box, views, jump.step > 0)

    def frozen(self) -> Iterator[Outage]:
        counts = self._sums.repeats(self._scan.numbers)
        turned = np.diff(self._scan.angles) != 0  # a frame that is stored twice does no harm
        counts = counts * turned
        rises = np.argsort(-np.diff(counts, prepend=0), kind="stable")[: self._misses // 4]
        suspects = rises[counts[rises] > 0].tolist()
        # A few sums repeat by chance in any scan.
        if not any(repeats.share_a_tile(*self._frames.read(at, at + 2)) for at in suspects):
            return
        usual = np.flatnonzero(turned)[np.argsort(counts[turned], kind="stable")[turned.sum() // 8]]
        if not repeats.is_noisy(*(pair := self._frames.read(usual, usual + 2))):
            return
        boxes: list[Box] = []
        for at in suspects:
            one, other = self._frames.read(at, at + 2)
            lit = (self._sums.logs(one) > jumps.DENSE - 1) & (one != self._sums.flat)
            found = repeats.frozen(one, other, self._sums.usable & ~self._died & lit)
            boxes += [box for box in found if box not in boxes]
        if not boxes:
            return

        live = self._sums.usable & ~self._died
        outside = live & (self._sums.logs(pair[0]) > jumps.DENSE)
        for box in boxes:
            outside[box] &= not (pair[0][box] == pair[1][box]).all()
        plain = repeats.is_plainly_noisy(pair[0], pair[1], outside)

        for box, repeated in zip(boxes, self._measure("repeats", boxes).T, strict=True):
            shares = repeated / live[box].sum()
            if plain or repeats.is_all_or_nothing(shares[1:][turned]):
                yield Outage(box, (shares == 1) & np.r_[False, turned])

    def sweep(self, kind: SweepKind, boxes: list[Box]) -> Sweep:
        return self._steps(boxes) if kind == "steps" else self._repeats(boxes)

    def _measure(self, kind: SweepKind, boxes: list[Box]) -> np.ndarray:
        def order() -> SweepOrder:
            return replace(
                self._sums.order(kind),
                left_out=(self._scan.source.corrections or Corrections()).left_out,
                died=packed_marks(self._died),
                boxes=[[int(n) for side in box for n in (side.start, side.stop)] for box in boxes],
            )

        return joined(self._sums.readers(self.sweep(kind, boxes), order))[0]

    def _steps(self, boxes: list[Box]) -> Sweep:
        """The sums of the steps across each box's sides, at each of the `OFFSETS`."""
        borders = [jumps.sides(box, self._shape, out) for box in boxes for out in OFFSETS]
        lines = [
            (4 * number + at, sign, self._pixels(line))
            for number, sides in enumerate(borders)
            for at, side in enumerate(sides)
            for sign, line in ((1, side.inner), (-1, side.outer))
        ]
        sides, signs, pixels = zip(*lines, strict=True)
        sides, signs = (np.repeat(each, [at.shape[1] for at in pixels]) for each in (sides, signs))
        rows, columns = np.concatenate(pixels, axis=1)

        def measure(frames: np.ndarray, band: slice) -> np.ndarray:
            """Many lines at once, or the threads would only queue for the interpreter."""
            steps = np.zeros((len(frames), 4 * len(borders)), "f4")
            inside = np.flatnonzero((band.start <= rows) & (rows < band.stop))
            for part in batches(len(inside), max(_PIXELS_AT_ONCE // len(frames), 1)):
                side, y, x, sign = (each[inside[part]] for each in (sides, rows, columns, signs))
                logs = self._sums.logs(frames[:, y - band.start, x], (y, x))
                starts = np.flatnonzero(np.diff(side, prepend=-1))
                steps[:, side[starts]] += np.add.reduceat(logs * sign, starts, axis=1)
            return steps

        return in_bands(self._frames, measure, needed=np.isin(np.arange(self._shape[0]), rows))

    def _repeats(self, boxes: list[Box]) -> Sweep:
        """How many live pixels of each box are as in the frame before."""
        live = self._sums.usable & ~self._died

        def same(frames: np.ndarray, band: slice) -> np.ndarray:
            counts = np.zeros((len(frames), len(boxes)))
            for number, box in enumerate(boxes):
                own, in_band = _within(box, band)
                part = frames[:, *in_band]
                counts[1:, number] = ((part[1:] == part[:-1]) & live[own]).sum(axis=(1, 2))
            return counts

        needed = np.zeros(self._shape[0], bool)
        for rows, _ in boxes:
            needed[rows] = True
        return in_bands(self._frames, same, 1, needed)


def _within(box: Box, band: slice) -> tuple[Box, Box]:
    """The part of a box in a band of rows: within the frame, and within the band."""
    top, bottom = np.clip([box[0].start, box[0].stop], band.start, band.stop).tolist()
    return (slice(top, bottom), box[1]), (slice(top - band.start, bottom - band.start), box[1])
