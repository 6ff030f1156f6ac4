"""Sums over short pieces of every row and column of every projection, which hint at outages."""

from collections.abc import Callable, Iterator
from functools import cached_property, partial
from itertools import pairwise, product

import numpy as np
import xxhash

from nearhit.checks.screening import _line_sums
from nearhit.checks.screening.dead_blocks import Box
from nearhit.checks.screening.levels import Patches, together
from nearhit.checks.screening.sweep import (
    Figures,
    Piece,
    Readers,
    Sweep,
    SweepKind,
    SweepOrder,
    in_bands,
    joined,
    packed_marks,
    read_here,
)
from nearhit.scans.prepare.pixel_values import few_of
from nearhit.scans.scan import Scan

_STRIP, _MOST_SUMS = 16, 1 << 22  # pixels, and figures for the whole scan
_DARKEST, _BRIGHTEST = 0.03, 30  # transmissions
_LIT = 0.05  # of the usual response
_SPOT, _SPOTS = 3, 48  # pixels a side, and spots along a side of the frame
EVERYWHERE = slice(None), slice(None)


class LineSums:
    """Threads may show it different frames. `usable` is False in the gaps that are known."""

    def __init__(self, scan: Scan, usable: np.ndarray, readers: Readers = read_here) -> None:
        self.readers, self._not_in_gaps = readers, usable
        self._frames, self._numbers = scan.projections, scan.numbers
        self._is_log = scan.source.normalised == "attenuation"
        self._dark = np.zeros(usable.shape, "f4")
        self.flat = self._dark + 1
        if scan.flats:
            self.flat = np.nan_to_num(few_of(scan.flats, 3).max(axis=0).astype("f4"), posinf=0)
        if scan.darks:
            self._dark = np.nan_to_num(few_of(scan.darks, 2).min(axis=0).astype("f4"), posinf=0)
        response = self.flat - self._dark
        self.usable = usable & (response > _LIT * np.median(response[::4, ::4]))
        self._gain = np.where(self.usable, 1 / response, 0).astype("f4")
        most = max(1, _MOST_SUMS // (len(scan.angles) * sum(usable.shape)))
        self._strips = [
            np.linspace(0, size, np.clip(size // _STRIP, 1, most) + 1).astype("i4")
            for size in usable.shape
        ]
        self._spots = [
            np.arange(0, n - _SPOT + 1, max(4, n // _SPOTS), dtype="i4") for n in usable.shape
        ]
        (height, width), (down, across) = usable.shape, self._strips
        self._shapes = [(len(across) - 1, height), (len(down) - 1, width)]
        self._shapes.append((len(self._spots[0]), len(self._spots[1])))
        self._strip_of = np.repeat(np.arange(len(down) - 1, dtype="i4"), np.diff(down))
        self._spot_of = np.full(height, len(self._spots[0]), "i4")
        for row in range(_SPOT):
            self._spot_of[self._spots[0] + row] = np.arange(len(self._spots[0]))
        self._figures = np.zeros((len(scan.angles), sum(a * b for a, b in self._shapes)), "f4")
        self._seen = np.zeros(len(scan.angles), bool)

    def logs(
        self, values: np.ndarray, box: Box | tuple[np.ndarray, ...] = EVERYWHERE
    ) -> np.ndarray:
        """The logarithm of transmission. Where that is unknown, it is the same in all views."""
        logs = values.astype("f4")
        if self._is_log:
            logs *= -self._gain[box]
            return np.nan_to_num(logs, copy=False, posinf=0, neginf=0)
        logs -= self._dark[box]
        logs *= self._gain[box]
        if values.dtype.kind == "f":
            np.fmax(logs, _DARKEST, out=logs)
        return np.log(np.clip(logs, _DARKEST, _BRIGHTEST, out=logs), out=logs)

    @cached_property
    def proof(self) -> bytes:
        """A digest of a made-up frame's sums. Frozen pixels show only by sums that are equal."""
        shades = np.arange(self._frames.frame_shape[1], dtype="f4") % 61 / 64
        return xxhash.xxh3_128_digest(self._of_whole((self.flat * shades)[None]).data)

    def order(self, kind: SweepKind) -> SweepOrder:
        return SweepOrder(kind, packed_marks(self._not_in_gaps), self.proof)

    def visit(self, start: int, frames: np.ndarray) -> None:
        self.keep(start, self._of_whole(frames))

    def keep(self, start: int, figures: np.ndarray) -> None:
        self._figures[start : start + len(figures)] = figures
        self._seen[start : start + len(figures)] = True

    def finish(self) -> None:
        """Read the projections, unless all were shown."""
        if not self._seen.all():
            self.keep(0, *joined(self.readers(self.sweep(), partial(self.order, "sums"))))

    def sweep(self) -> Sweep:
        """Gives the figures to `keep`."""
        return in_bands(self._frames, self._measure)

    def sweep_with(self, patches: Patches, read: Callable[..., np.ndarray] | None = None) -> Sweep:
        """Gives those patches' levels too. `read` stands in for the projections' own."""

        def measure(piece: Piece) -> Figures:
            frames = (read or self._frames.read)(*piece)
            return [self._of_whole(frames), patches.levels(frames)]

        return Sweep(together(self._frames), measure)

    def _of_whole(self, frames: np.ndarray) -> np.ndarray:
        with np.errstate(all="ignore"):
            return self._measure(frames, slice(0, frames.shape[1]))

    def _parts(self, figures: np.ndarray) -> list[np.ndarray]:
        """`[frame, strip, row]`, `[frame, strip, column]` and `[frame, spot's row, its column]`."""
        parts = np.split(figures, np.cumsum([a * b for a, b in self._shapes])[:-1], axis=1)
        return [part.reshape(len(part), *to) for part, to in zip(parts, self._shapes, strict=True)]

    def _measure(self, frames: np.ndarray, band: slice) -> np.ndarray:
        figures = np.zeros((len(frames), self._figures.shape[1]), "f4")
        rows, columns, spots = self._parts(figures)
        _line_sums.add(
            frames.view("u2") if frames.dtype == "u2" else np.asarray(frames, "f4").view("f4"),
            self._dark[band], self._gain[band], self._is_log, (_DARKEST, _BRIGHTEST),
            self._strip_of[band], self._spot_of[band], self._strips[1], self._spots[1],
            rows[:, :, band], columns, spots,
        )  # fmt: skip
        return figures

    def strips(self, numbers: np.ndarray) -> Iterator[tuple[np.ndarray, slice, bool]]:
        """`[projection, line]` for these, the span of the lines, and whether they are columns.

        Whole lines come too, since noise may hide a change in their pieces.
        """
        self.finish()
        order = np.searchsorted(self._numbers, numbers)
        for turned, sums in zip((False, True), self._parts(self._figures), strict=False):
            edges = self._strips[not turned].tolist()
            for strip, span in enumerate(pairwise(edges)):
                yield sums[order, strip], slice(*span), turned
            if len(edges) > 2:
                yield sums.sum(axis=1)[order], slice(0, edges[-1]), turned

    def pictures(self, numbers: np.ndarray, died: np.ndarray) -> np.ndarray:
        """`[projection, row, column]`: the mean logarithms of coarse spots, or 0 if they died."""
        self.finish()
        spots = self._parts(self._figures)[2][np.searchsorted(self._numbers, numbers)] / _SPOT**2
        for row, column in product(range(_SPOT), repeat=2):
            spots[:, died[np.ix_(self._spots[0] + row, self._spots[1] + column)]] = 0
        return spots

    def at_spots(self, frame: np.ndarray) -> np.ndarray:
        return frame[np.ix_(*(starts + _SPOT // 2 for starts in self._spots))]

    def repeats(self, numbers: np.ndarray) -> np.ndarray:
        """From each of these projections to the next, how many sums of lit pixels are the same."""
        self.finish()
        sums = (self._figures[at] for at in np.searchsorted(self._numbers, numbers))
        return np.array([np.sum((a == b) & (np.abs(a) > 1e-3)) for a, b in pairwise(sums)])
