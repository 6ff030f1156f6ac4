"""The first layer of screening: the levels of the frames read so far, and which are lost."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial

import msgspec
import numpy as np

from nearhit.checks.screening import lost_frames
from nearhit.checks.screening.levels import Patches, cheap_band
from nearhit.checks.screening.line_sums import LineSums
from nearhit.checks.screening.pixels import look_at_pixels, opaque_pixels
from nearhit.checks.screening.sweep import Readers, read_here
from nearhit.errors import NearhitError
from nearhit.scans.corrections import LeftOut
from nearhit.scans.exclusions import projections_text
from nearhit.scans.frames import Frames
from nearhit.scans.prepare.references import zingers_of_two
from nearhit.scans.read.layout import ZERO_DARKS
from nearhit.scans.scan import Scan
from nearhit.scans.translations import after_jumps

_NO_SAMPLE = "no sample in view, or overexposed"
_PROBES = 24
_SOME_PIXELS = 0.05  # of a patch
_OUTSIDE = 360  # frames spread over the whole scan, of which only a part was chosen
DARKEST = 0.003  # transmission; anything darker counts as this
_OPAQUE = 0.1  # of what the clear patches of the same frame pass
_NO_BEAM = 0.02  # of the usual transmission
MOST_ATTENUATION = 10  # larger values are phase, which no beam scales


class SeenFrames:
    """Reads the levels of one scan's frames, and collects the verdicts on them.

    `_scan` is the whole scan until the beam is known, and then only the `_chosen` part of it.
    """

    def __init__(
        self,
        scan: Scan,
        checks: bool,
        for_a_job: bool,
        tilt: float | None,
        small: bool,
        died: np.ndarray | bool = False,
        unusable: dict[int, str] | None = None,
        readers: Readers = read_here,
    ) -> None:
        """`died` marks pixels that fail for a while. `unusable` says why views are left out."""
        self._unusable = unusable or {}
        self._part, self._scan, self._checks = scan, _whole(scan), checks
        self._chosen = np.isin(self._scan.numbers, scan.numbers)
        self._left_out: list[LeftOut] = []
        self._notes = list(scan.layout.notes)
        if scan.flats and not scan.darks and ZERO_DARKS not in self._notes:
            self._notes.append(ZERO_DARKS)
        if any(flips := scan.layout.flips):
            ways = [way for way, flip in zip(("up-down", "left-right"), flips, strict=True) if flip]
            self._notes.append(f"undid the {' and '.join(ways)} flip")
        self._small, self._for_a_job = small, for_a_job
        self._band = None if self._small else cheap_band(scan.projections)
        self._pixels = look_at_pixels(scan, checks, self._small, died)
        self._notes += self._pixels.notes
        usable, self._dark_light = self._pixels.usable, 0.0
        needs_sums = not (np.any(died) or unusable) and (for_a_job or self._small)
        self._sums = LineSums(scan, usable, readers) if needs_sums else None
        rows_read = self._band or scan.projections.rows
        self._patches = Patches(
            usable[rows_read.start - scan.projections.rows.start :][: len(rows_read)]
        )
        self._levels: np.ndarray = np.full((len(self._chosen), self._patches.count), np.nan)
        self._seen: np.ndarray = np.zeros(len(self._chosen), bool)
        self._dark, self._open = np.zeros(self._patches.count), np.ones(self._patches.count)
        self._beam: np.ndarray = np.ones(len(self._chosen))
        self._exposed = self._steady = self._beam  # by the exposures, and by the monitor too
        self._flats_apart = 0.0  # in attenuation: between groups that no drift connects
        self._has_air = self._follows_air = self._range_differs = False
        self._doubtful: list[int] = []
        self._tilt = tilt
        self._measured_at = self._scan.numbers[:1]  # the projections whose beam is known

    def _see_every_pixel(self, sums: LineSums) -> None:
        def read(start: int, stop: int) -> np.ndarray:
            self._keep_if_last(start, frames := self._part.projections.read(start, stop))
            return frames

        sweep = sums.sweep_with(self._patches, read)
        measured = sums.readers(sweep, partial(sums.order, "levels and sums"))
        for (start, _), (figures, levels) in zip(sweep.pieces, measured, strict=True):
            sums.keep(start, figures)
            self._keep_levels(start, levels)

    def _visit(self, start: int, frames: np.ndarray) -> None:
        if self._sums:
            self._sums.visit(start, frames)
        self._keep_if_last(start, frames)
        self._keep_levels(start, self._patches.levels(frames))

    def _keep_if_last(self, start: int, frames: np.ndarray) -> None:
        if start + len(frames) == len(indices := self._part.projections.indices):
            self._pixels.frames[int(indices[-1])] = frames[-1].copy()  # for `died_in`

    def _keep_levels(self, start: int, levels: np.ndarray) -> None:
        start += int(self._chosen.argmax())
        self._levels[start : start + len(levels)] = levels
        self._seen[start : start + len(levels)] = True

    def _measure(self, frames: Frames) -> np.ndarray:
        return self._patches.measure(replace(frames, rows=self._band) if self._band else frames)

    def _measure_flats(self, flats: Frames) -> np.ndarray:
        if len(flats) != 2:
            return self._measure(flats)
        # A zinger in the one would pass for a shadow on the other.
        pair = replace(flats, rows=self._band or flats.rows).read(0, 2)
        top, second = pair.max(axis=0), pair.min(axis=0)
        hit = zingers_of_two(top.astype("f4"), second.astype("f4"))
        return self._patches.levels(np.where(hit, second, pair))

    def _see(self, wanted: np.ndarray) -> bool:
        """Measure the marked projections. False if all were known."""
        projections = self._scan.projections
        blocks = projections.indices // (projections.stack.decoded_together or (1, 1))[0]
        new = np.isin(blocks, blocks[wanted]) & ~self._seen & (self._chosen | wanted)
        if new.any():
            self._levels[new] = self._measure(projections.only(new))
            self._seen |= new
        return bool(new.any())

    def _first_look(self) -> np.ndarray:
        """Frames spread over the scan, and those that compress unlike their neighbours."""
        projections = self._part.projections
        count = len(projections)
        if self._for_a_job or self._small or self._band:
            return np.ones(count, bool)
        depth = (projections.stack.decoded_together or (1, 1))[0]
        wanted = np.zeros(count, bool)
        wanted[np.linspace(0, count - 1, max(3, _PROBES // depth)).astype(int)] = True
        if (sizes := projections.stack.stored_sizes()) is not None:
            steps = np.abs(np.diff(np.log(np.maximum(sizes[projections.indices], 1))))
            usual = np.median(steps[steps > 0]) if steps.any() else 0
            jumps = steps > max(0.003, 6 * usual)
            wanted |= widened(np.r_[jumps, False], 6)
        return wanted

    def _look_outside(self) -> None:
        """Measure frames before and after the chosen ones, as densely as is cheap."""
        projections, count = self._scan.projections, len(self._chosen)
        depth = (projections.stack.decoded_together or (1, 1))[0]
        dear = projections.stack.has_stored_digest and not (self._small or self._band)
        spread = np.linspace(0, count - 1, max(3, _PROBES // depth) if dear else _OUTSIDE)
        wanted = np.isin(np.arange(count), spread.astype(int)) & ~self._chosen
        before = np.arange(count) < self._chosen.argmax()
        for side in (before, ~before):
            with suppress(NearhitError):  # damaged frames may be why the user left them out
                self._see(wanted & side)

    @contextmanager
    def _seeing_outside(self) -> Iterator[None]:
        """Within the block, sound frames outside the chosen range count as seen too."""
        seen, doubtful = self._seen.copy(), self._doubtful
        self._look_outside()
        self._doubt_lost()
        self._doubtful = doubtful + [at for at in self._doubtful if not self._chosen[at]]
        yield
        self._seen, self._doubtful = seen | (self._seen & self._chosen), doubtful

    def _span(self) -> slice:
        """From the first projection seen to the last."""
        seen = np.flatnonzero(self._seen)
        return slice(seen[0], seen[-1] + 1)

    def _distance(self, projections: np.ndarray) -> np.ndarray:
        """How far each lies outside that span."""
        span = self._span()
        return np.abs(projections - projections.clip(span.start, span.stop - 1))

    def _sound(self) -> np.ndarray:
        """Which of the seen projections are not lost. All, if none is."""
        sound = ~np.isin(np.flatnonzero(self._seen), self._doubtful)
        return sound | (not sound.any())

    def _counted(self) -> np.ndarray:
        """The lit patches, or all if none is."""
        counted = np.isfinite(self._open) & np.isfinite(self._levels[self._seen]).any(axis=0)
        return counted | (not counted.any())

    def _transmission(self, strengths: np.ndarray) -> np.ndarray:
        """`[seen projection, lit patch]`."""
        passed = (self._levels[self._seen] - self._dark) / self._open / strengths[self._seen, None]
        return np.nan_to_num(passed[:, self._counted()])

    def _attenuation(self, strengths: np.ndarray) -> np.ndarray:
        if self._scan.source.normalised == "attenuation":
            return self._transmission(np.ones(len(strengths))) + np.log(strengths[self._seen, None])
        return -np.log(np.maximum(self._transmission(strengths), DARKEST))

    def _opaque(self, at: int) -> np.ndarray:
        """Which counted patches of a projection hold an opaque part."""
        scan = self._scan
        rows = self._band or scan.projections.rows
        marks = opaque_pixels(scan, at)[rows.start - scan.projections.rows.start :][: len(rows)]
        return self._patches.levels(marks[None])[0, self._counted()] > _SOME_PIXELS

    def _doubt_lost(self) -> None:
        """Note the lost frames, and forget those at the scan's ends that the user cut off."""
        self._doubtful = list(self._lost(keeps_dim=self._scan.source.beam != "steady"))
        sound = np.flatnonzero(self._seen)[self._sound()]
        outer = np.r_[: sound[0], sound[-1] + 1 : len(self._seen)]
        self._seen[outer] &= self._chosen[outer]

    def _lost(self, keeps_dim: bool) -> dict[int, str]:
        """Why each lost projection among those seen is left out.

        With `keeps_dim`, many that are slightly dim count as a beam that is yet to be allowed for.
        """
        seen = np.flatnonzero(self._seen)
        values = self._transmission(self._beam)
        if self._scan.source.normalised == "attenuation":
            values = self._attenuation(self._beam)
            unlit = np.isnan(self._levels[seen]).all(axis=1)
            patches = values / max(1, np.quantile(np.abs(values), 0.9))  # phase has any scale
        else:
            # The logarithm of a nearly opaque patch leaps as an edge uncovers its first pixels.
            floor = np.maximum(DARKEST, _OPAQUE * np.quantile(values, 0.85, axis=1, keepdims=True))
            patches = -np.log(np.maximum(values, floor).clip(max=2))
            # An aborted exposure holds only noise, whatever it would be scaled by.
            passed = values.mean(axis=1) * np.minimum(self._exposed[seen], 1)
            unlit = passed <= min(DARKEST, _NO_BEAM * np.quantile(passed, 0.9))
        reasons = dict.fromkeys(seen[unlit].tolist(), "no beam")
        numbers = enumerate(self._scan.numbers.tolist() if self._unusable else ())
        reasons |= {
            at: self._unusable[number] for at, number in numbers if number in self._unusable
        }
        tests = {"blocked, or the beam dropped": lost_frames.blocked}
        if self._scan.source.normalised != "attenuation":
            columns = self._patches.places(self._counted()).columns
            empty = lost_frames.like_flats(self._attenuation(self._beam), columns)
            reasons |= dict.fromkeys(seen[empty].tolist(), _NO_SAMPLE)
            tests = {_NO_SAMPLE: lost_frames.too_bright} | tests
        for reason, test in tests.items():
            if (rest := ~np.isin(seen, list(reasons))).any():
                bad = test(patches[rest].mean(axis=1), self._scan.angles[seen[rest]])
                if test is lost_frames.blocked and bad.any():
                    bad = self._unexplained(bad, seen[rest], patches[rest])
                    if keeps_dim:
                        angles = self._scan.angles[seen[rest]]
                        bad = lost_frames.not_by_the_beam(bad, patches[rest], angles)
                reasons |= dict.fromkeys(seen[rest][bad].tolist(), reason)
        return reasons

    def _unexplained(self, bad: np.ndarray, at: np.ndarray, patches: np.ndarray) -> np.ndarray:
        """The `bad` frames that no step of the stage, pin or opaque edge has darkened."""
        angles, columns = self._scan.angles[at], self._patches.places(self._counted()).columns
        steps = np.searchsorted(self._scan.numbers[at], after_jumps(self._part))
        bad = lost_frames.not_by_the_stage(bad, patches.mean(axis=1), angles, np.unique(steps))
        bad = lost_frames.not_by_a_pin(bad, patches, angles, columns)
        return lost_frames.not_by_an_edge(
            bad, patches, angles, lambda view: self._opaque(int(at[view]))
        )


def _whole(scan: Scan) -> Scan:
    """The scan with the projections around the chosen ones too, as far as they have angles.

    Skipped ones before the first and after the last count as outside the range.
    """
    source = scan.source
    if len(scan.numbers) < len(scan.layout.projections):
        amid = source.skipped(range(scan.numbers[0], scan.numbers[-1] + 1))
        source = msgspec.structs.replace(source, skip_proj=projections_text(amid) or None)
        for start, end in ((0, -1), (0, source.end_proj), (source.start_proj, -1)):
            with suppress(NearhitError):
                wider = msgspec.structs.replace(source, start_proj=start, end_proj=end)
                return Scan(wider, scan.layout)
    return scan


def widened(marks: np.ndarray, reach: int) -> np.ndarray:
    total = np.r_[0, np.cumsum(marks)]
    at = np.arange(len(marks))
    return total[np.minimum(at + reach + 1, len(marks))] > total[np.maximum(at - reach, 0)]
