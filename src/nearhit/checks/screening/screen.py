"""Looking a scan over before it is solved: mend what the data settles, and stop where it can't.

For a job, screening sees every projection, in the fingerprint's pass if there is one. Otherwise,
where many frames are dear to read, it reads a few, and then more around each one that may be bad.

The flats belong to the whole scan, so a chosen range without air is also held against the rest.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from copy import copy
from dataclasses import replace
from functools import cache, partial
from typing import Literal

import msgspec
import numpy as np

from nearhit.checks.screening import (
    beam,
    chosen_range,
    covered,
    dark_current,
    dropped_frames,
    intruders,
    lost_frames,
    monitor,
    odd_darks,
    outages,
    rims,
    seams,
    undeclared_beam,
    unused_darks,
)
from nearhit.checks.screening.blank_darks import never_filled
from nearhit.checks.screening.levels import Patches, cheap_band
from nearhit.checks.screening.line_sums import LineSums
from nearhit.checks.screening.pixels import (
    check_saturation,
    died_in_mid_scan,
    look_at_pixels,
    opaque_pixels,
)
from nearhit.checks.screening.sweep import Readers, read_here
from nearhit.errors import NearhitError
from nearhit.scans.corrections import Corrections, LeftOut, numbered
from nearhit.scans.frames import Frames
from nearhit.scans.prepare.fixed_pattern import light_in_darks
from nearhit.scans.prepare.pixel_values import few_of
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.prepare.references import darks_for, zingers_of_two
from nearhit.scans.read.layout import ZERO_DARKS
from nearhit.scans.scan import Scan

SMALL_SCAN = 16 << 20
"""Bytes of projections that are cheap enough to read in any case."""

_NO_SAMPLE = "no sample in view, or overexposed"
_OUTAGE = "the detector, or a part of it, was dark, bright or frozen"
_COVERED = "something came into a part of the view"
_BRIGHT_FLAT = "brighter than the flats taken with it"
_BY_AIR = "followed the air beside the sample"
_SAY_WHICH = (
    "Pass --beam steady to leave them as they are, or --beam changing to scale them by the "
    "likeliest beam"
)
_PROBES = 24
_BESIDE = 0.02  # of the scan: a projection this near to the flats had their beam
_SOME_PIXELS = 0.05  # of a patch
_NEAR_FLATS = 6  # projections
_OUTSIDE = 360  # frames spread over the whole scan, of which only a part was chosen
_DARKEST = 0.003  # transmission; anything darker counts as this
_OPAQUE = 0.1  # of what the clear patches of the same frame pass
_NO_BEAM = 0.02  # of the usual transmission
_MOST_LEFT_OUT = 1 / 3
_SPARE = 1 / 6  # of the projections: beyond this, a small block is rather lost in all of them
_MOST_DEAD = 1 / 3  # of the pixels
_TOO_BRIGHT = 1.2  # transmission
_BRIGHTER = 0.02  # the negative attenuation that noise may give a patch
_OFF_THE_LINE = 0.012  # how far the beam may stray from the line between two groups of flats
_MOST_ATTENUATION = 10  # larger values are phase, which no beam scales
_FRINGE_ROWS = 8  # so few may lie wholly in a bright phase fringe


def screen(
    scan: Scan,
    checks: bool = True,
    fingerprint: bool = True,
    tilt: float | None = None,
    readers: Readers = read_here,
) -> Scan:
    """The scan with its `source.corrections`. It is open for as long as `scan`.

    Without `checks`, only what the files declare can raise an error. With `fingerprint`, every
    frame is seen, and unless the scan is large its fingerprint is taken and kept. Only for a job's
    `tilt`, in degrees, is a beam that no air shows left to the nodes' fit. `readers` make the
    passes over every pixel.
    """
    if scan.layout.format == "recipe":
        return scan
    unused_darks.check(scan.layout, scan.source)
    dropped_frames.check(scan)
    with ThreadPoolExecutor(1) as beside, np.errstate(all="ignore"):
        if scan.is_large:  # most scans need no mend, and then their mean flat and dark stand
            beside.submit(scan.references)
        may_fit = covered.may_fit(scan.source, tilt)
        screening = _Screening(scan, checks, fingerprint, may_fit, readers=readers)
        failure = None
        try:
            corrected = screening.correct()
        except NearhitError as error:  # a block that dies may look like any other fault
            corrected, failure, died = scan, error, screening.died_in(scan)
        else:
            lost = 1 - len(corrected.angles) / len(scan.angles)
            if not (lost > _SPARE and 0 < (died := screening.died_in(scan)).mean() < lost / 4):
                died = screening.died_in(corrected)
        died, unusable = screening.with_outages(corrected, died)
        if failure and not (died.any() or unusable):
            raise failure
        while died.any() or unusable:
            seen, corrected = (
                corrected.numbers,
                _Screening(scan, checks, fingerprint, may_fit, died, unusable).correct(),
            )
            if np.isin(corrected.numbers, seen).all():
                break
            # Frames that seemed blocked are back, and have not been searched.
            more, others = screening.with_outages(corrected, died)
            if (more == died).all() and others.keys() <= unusable.keys():
                break
            died, unusable = more, unusable | others
        return corrected


def _without(scan: Scan, numbers: np.ndarray) -> Scan:
    """Only to look at, since its beam is no longer known."""
    left_out = (scan.source.corrections or Corrections()).left_out
    more = (LeftOut("projection", number, _OUTAGE) for number in numbers.tolist())
    return scan.with_corrections(Corrections((*left_out, *more)))


def _whole(scan: Scan) -> Scan:
    """The scan with the projections around the chosen ones too, as far as they have angles."""
    source = scan.source
    if len(scan.numbers) < len(scan.layout.projections):
        for start, end in ((0, -1), (0, source.end_proj), (source.start_proj, -1)):
            with suppress(NearhitError):
                wider = msgspec.structs.replace(source, start_proj=start, end_proj=end)
                return Scan(wider, scan.layout)
    return scan


class _Screening:
    """Reads the levels of one scan's frames, and collects the verdicts on them.

    `_scan` is the whole scan until the beam is known, and then only the `_chosen` part of it.
    """

    def __init__(
        self,
        scan: Scan,
        checks: bool,
        for_a_job: bool,
        may_fit: bool,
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
        stack = scan.projections.stack
        rows, columns = scan.projections.frame_shape
        self._bytes = len(scan.angles) * rows * columns * stack.dtype.itemsize
        self._small, self._for_a_job = self._bytes <= SMALL_SCAN, for_a_job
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
        self._exposed = self._beam
        # Whether the projections gave the beam, and if so whether flats at both ends bear it out.
        self._level: Literal["recorded", "guessed", "closed"] = "recorded"
        self._doubtful: list[int] = []
        self._may_fit = may_fit
        self._measured_at = self._scan.numbers[:1]  # the projections whose beam is known

    def correct(self) -> Scan:
        scan, saturation = self._part, self._pixels.saturation
        try:
            corrections = self._judge()
        except NearhitError as error:
            raise saturation or error from None  # clipping may be the cause of anything else
        if saturation and not corrections.left_out:
            raise saturation
        corrected = scan if corrections == Corrections() else scan.with_corrections(corrections)
        if saturation:
            check_saturation(corrected, self._pixels.usable, self._small)
        return corrected

    def died_in(self, scan: Scan) -> np.ndarray:
        return died_in_mid_scan(scan, self._small, self._pixels.frames)

    def with_outages(self, scan: Scan, died: np.ndarray) -> tuple[np.ndarray, dict[int, str]]:
        """The pixels to give up in all projections, and the projections to leave out instead."""
        unusable: dict[int, str] = {}
        if self._sums is None:
            return died, unusable
        # One outage may hide another, so what is left is searched again.
        while found := outages.find(scan, self._sums, died):
            lost = len(self._part.angles) - len(scan.angles)
            pixels, views = outages.what_to_give_up(found, died.shape, len(scan.angles), lost)
            if (died | pixels).mean() > _MOST_DEAD and pixels.any():
                pixels, views = pixels & False, np.any([outage.views for outage in found], axis=0)
            unusable |= dict.fromkeys(scan.numbers[views].tolist(), _OUTAGE)
            if views.all() or not (views.any() or (pixels & ~died).any()):
                return died, unusable
            died, scan = died | pixels, _without(scan, scan.numbers[views])
        order, at_spots = np.argsort(scan.angles, kind="stable"), self._sums.at_spots
        pictures = self._sums.pictures(scan.numbers, died)
        interlaced = (np.abs(np.diff(order)) > 1).any()
        for way in [np.arange(len(order)), order][: 1 + int(interlaced)]:
            views = intruders.covered(
                pictures, way, lambda at: at_spots(opaque_pixels(scan, at) & ~died)
            )
            unusable |= dict.fromkeys(scan.numbers[views].tolist(), _COVERED)
        return died, unusable

    def _judge(self) -> Corrections:
        scan = self._part
        if self._for_a_job and not scan.is_large:
            scan.fingerprint(None if self._band else self._visit)
        if self._sums and not (self._band or self._seen.any()):
            self._see_every_pixel(self._sums)
        self._see(self._chosen & (not scan.projections.stack.has_stored_digest))
        first = np.zeros(len(self._chosen), bool)
        first[self._chosen] = self._first_look()
        self._see(first)
        if self._chosen.all():
            self._judge_beam()
            return self._corrections()
        return self._with_the_ranges_beam()._corrections()

    def _judge_beam(self) -> None:
        if self._scan.flats:
            self._judge_references(self._scan.flats)
        else:
            self._doubt_lost()
            self._follow_projections([0, len(self._seen) - 1])
        if self._level == "recorded" and self._scan.source.beam != "steady":
            self._follow_rims()

    def _follow_rims(self) -> None:
        attenuation = self._attenuation(self._beam)[self._sound()]
        if np.abs(attenuation).max() > _MOST_ATTENUATION or covered.always_has_air(attenuation):
            return
        scan = (
            self._scan.with_corrections(Corrections(tuple(self._left_out)))
            if self._left_out
            else self._scan
        )
        at = np.flatnonzero(self._seen)[self._sound()]
        preparer = cache(lambda: Preparer(scan.source, scan.references()))

        def frame(view: int) -> np.ndarray:
            prepared, _ = preparer().prepare(scan.read_raw(at[view], at[view] + 1), at[view])
            return np.asarray(prepared[0] + np.log(self._beam[at[view]]))

        added = None
        with suppress(NearhitError):  # a frame that can't be prepared is named later
            added = rims.from_rims(attenuation.mean(axis=1), [0, len(at) - 1], frame)
        if added is not None:
            self._allow(_BY_AIR, np.exp(-np.interp(scan.numbers, scan.numbers[at], added)))
            self._level = "guessed"

    def _with_the_ranges_beam(self) -> "_Screening":
        """A copy that has judged the beam: by the chosen frames alone, unless they need others."""
        own, error = self._attempt()
        in_air = not error and chosen_range.has_air(own._attenuation(own._beam)[own._sound()])
        if in_air and own._level != "guessed":
            return own
        self._seen |= own._seen
        self._look_outside()
        wider, doubt = self._attempt()
        seen = np.flatnonzero(wider._seen)
        sound = np.where(self._chosen[seen], ~np.isin(seen, own._doubtful), wider._sound())
        at, source = seen[sound], self._scan.source
        attenuation, chosen = wider._attenuation(wider._exposed)[sound], self._chosen[at]
        added, times = np.log(wider._exposed / wider._beam)[at], self._scan.numbers[at]
        # Each has its own mean flat, if they left out different ones.
        apart = np.log(wider._beam / own._beam * np.nanmean(wider._open / own._open))[self._chosen]
        differ = chosen.any() and (error or doubt or np.abs(apart).mean() > beam.LEAST_CHANGE)
        if differ and in_air:  # which may be a light plate, if the beam was stronger
            differ = apart.mean() > beam.LEAST_CHANGE and chosen_range.goes_on(added, chosen, times)
        if differ:
            angles = self._scan.angles[at]
            if not doubt and (
                wider._level == "closed"
                or chosen_range.is_one_drift(attenuation, added, chosen, times, angles)
            ):
                return wider
            if chosen_range.may_have_changed(attenuation, added, chosen, times):
                if source.beam == "changing" and not doubt and np.ptp(added) > 0:
                    return wider
                if self._checks and not (source.beam or error):
                    raise self._range_differs()
        if error:
            raise error
        if not in_air and own._level == "recorded":
            left = wider._attenuation(own._beam)[sound]
            own._allow_for_a_fall(covered.change_before(left, chosen, times, own._measured_at))
        return own

    def _allow_for_a_fall(self, fall: float) -> None:
        """Between the flats and the chosen range, if the user says that it was the beam's."""
        if fall and self._scan.source.beam == "changing":
            strengths = np.full(len(self._beam), np.exp(-fall))
            self._allow("followed the change between the flats and the chosen range", strengths)
        elif fall and self._checks and not self._scan.source.beam:
            raise self._range_differs()

    def _range_differs(self) -> NearhitError:
        return NearhitError(
            f"the chosen projections of {self._scan.source.path} differ in brightness from those "
            "outside their range, and don't show whether the beam changed or the "
            f"sample. {_SAY_WHICH}"
        )

    def _attempt(self) -> tuple["_Screening", NearhitError | None]:
        """A copy that has judged the beam by the frames seen so far, and what stopped it."""
        other = copy(self)
        other._seen, other._notes, other._left_out = self._seen.copy(), self._notes.copy(), []
        try:
            other._judge_beam()
        except NearhitError as error:
            return other, error
        return other, None

    def _corrections(self) -> Corrections:
        scan = self._part
        self._scan, chosen = scan, self._chosen
        self._levels, self._seen = self._levels[chosen], self._seen[chosen]
        self._beam, self._chosen = self._beam[chosen], chosen[chosen]
        self._exposed = self._exposed[chosen]
        reasons = self._judge_projections()
        self._doubtful = list(reasons)
        if self._checks and scan.darks and scan.darks.exposures is not None:
            self._check_dark_current()
        if self._checks and self._seen.all():
            seams.check_order(scan, self._attenuation(self._beam), self._sound(), self._opaque)
        self._left_out[:0] = [
            LeftOut("projection", int(scan.numbers[at]), reasons[at]) for at in sorted(reasons)
        ]
        kept = np.delete(self._beam, list(reasons))
        changes = np.abs(kept - 1).max() > beam.LEAST_CHANGE / 2
        # Rounded, so that the job's id doesn't hang on the last digits of a sum.
        strengths = tuple(kept.round(5).tolist()) if changes else ()
        left_out, notes = tuple(self._left_out), tuple(self._notes)
        pixels = self._pixels
        corrections = Corrections(
            left_out, strengths, pixels.gap_values, notes, self._dark_light, pixels.dead
        )
        if not self._is_fitted(self._sound()):
            return corrections
        times, seen = np.delete(scan.numbers, list(reasons)), scan.numbers[self._seen]
        means = np.interp(times, seen, self._attenuation(self._beam).mean(axis=1))
        views = covered.views_beside(times, means, self._measured_at)
        return msgspec.structs.replace(corrections, level_views=views)

    def _is_fitted(self, sound: np.ndarray) -> bool:
        """Whether the beam is left to the nodes' fit, given which seen projections are sound."""
        if not self._may_fit or not sound.any():
            return False
        attenuation = self._attenuation(self._beam)[sound]
        is_phase = np.abs(attenuation).max() > _MOST_ATTENUATION
        return not (is_phase or covered.always_has_air(attenuation))

    def _check_dark_current(self) -> None:
        scan, sound = self._scan.with_corrections(Corrections(tuple(self._left_out))), self._sound()
        if scan.darks and scan.flats and not self._dark_light:
            projections = scan.projections.only(np.flatnonzero(self._seen)[sound])
            lightest = np.quantile(self._transmission(self._exposed)[sound], 0.9, axis=1)
            in_air = chosen_range.has_air(self._attenuation(self._beam)[sound])
            dark_current.check(scan.darks, scan.flats, projections, lightest, in_air)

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
            wanted |= _widened(np.r_[jumps, False], 6)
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

    def _doubt_lost(self) -> None:
        """Note the lost frames, and forget those at the scan's ends that the user cut off."""
        self._doubtful = list(self._lost())
        sound = np.flatnonzero(self._seen)[self._sound()]
        outer = np.r_[: sound[0], sound[-1] + 1 : len(self._seen)]
        self._seen[outer] &= self._chosen[outer]

    def _judge_references(self, flats: Frames) -> None:
        scan = self._scan
        levels = self._measure_flats(flats)
        overexposed = beam.overexposed_flats(np.nan_to_num(levels))
        levels[overexposed] = 0
        if scan.darks:
            self._dark, under_flats = self._judge_darks(scan.darks, flats, levels)
            levels = levels - under_flats
        brightest = np.nan_to_num(levels).max(axis=0)
        lit = brightest > 0.05 * np.quantile(brightest, 0.9)
        if not lit.any():
            return  # measuring the references says what is wrong
        levels = np.nan_to_num(levels)
        self._open = np.where(lit, brightest, np.nan)

        exposed, on_flats = beam.declared_beam(scan.projections, flats, monitor=False)
        everything = scan.layout.projections
        mixed = flats.stack is everything.stack
        taken_at = np.searchsorted(everything.indices, flats.indices) * mixed
        if self._checks and any(
            beam.contradict_their_exposures(
                levels[taken_at == at][:, lit], on_flats[taken_at == at]
            )
            for at in np.unique(taken_at)
        ):
            raise NearhitError(
                f"the flats in {flats.stack.name} are equally bright, but their declared exposure "
                "times differ. Correct those, or pass --bright-ratio"
            )
        declared = self._beam = self._exposed = exposed
        self._doubt_lost()
        if scan.projections.monitor is not None:
            declared, on_flats = self._follow_monitor(flats, levels, on_flats)
        if np.abs(exposed[self._chosen] - 1).max() > beam.LEAST_CHANGE:
            self._note_beam("allowed for unequal exposure times", exposed)

        shown = self._shown_beam(declared)
        if shown and not shown.proven:
            shown = None  # the flats say more than air that the sample crosses
        passed = np.quantile(self._transmission(declared), 0.9, axis=1)
        span = self._span()

        def misfit(drift: np.ndarray) -> np.ndarray:
            if shown is None:
                means = self._attenuation(declared * drift)[self._sound()].mean(axis=1)
                return np.append(self._misfit(declared * drift), means.std())
            return np.atleast_1d((np.log(drift) + shown.added)[span].std())

        def matches_air(open_beam: np.ndarray, time: float) -> bool:
            seen = np.flatnonzero(self._seen)[self._sound()]
            near = seen[np.argsort(np.abs(scan.numbers[seen] - time), kind="stable")]
            near = near[: max(_NEAR_FLATS, len(near) // 20)]
            counts = (self._levels[near] - self._dark)[:, lit] / declared[near, None]
            return chosen_range.has_air(-np.log(counts / open_beam))

        verdict = beam.judge_flats(
            levels[:, lit] / on_flats[:, None],
            taken_at if mixed else None,
            scan.numbers,
            len(everything),
            misfit,
            np.quantile(passed[self._sound()], 0.05) * brightest[lit].mean(),
            matches_air,
        )
        too_bright = dict.fromkeys(np.flatnonzero(overexposed).tolist(), _BRIGHT_FLAT)
        reasons = sorted((verdict.reasons | too_bright).items())
        self._left_out += [LeftOut("flat", at, why) for at, why in reasons]
        kept = np.delete(np.arange(len(flats)), list(verdict.reasons))
        parts = beam.two_levels(levels[:, lit] / on_flats[:, None], kept)
        if self._checks and parts and (verdict.drift == 1).all():
            raise NearhitError(
                f"{numbered('flat', parts[1].tolist())} of {scan.source.path} had more light than "
                "the others, and no air shows which beam the projections had. "
                "Pass the right flats with --flat-file-name"
            )
        self._open = np.where(lit, levels[kept].mean(axis=0), np.nan)
        self._beam = declared / on_flats[kept].mean()
        # The drift is relative to the flats' mean beam, but longer ones weigh more in their mean.
        means = levels[kept][:, lit].mean(axis=1)
        weighted = (means / on_flats[kept]).mean() * on_flats[kept].mean() / means.mean()
        if (verdict.drift != 1).any() and abs(weighted - 1) > beam.LEAST_CHANGE:
            self._beam = self._beam * weighted
        flats_at = [0, len(self._seen) - 1]
        if mixed:
            taken = np.searchsorted(scan.projections.indices[:-1], flats.indices[kept])
            flats_at = [int(taken[self._distance(taken).argmin()])]
        if declared is not exposed:  # the monitor is followed
            self._measured_at = scan.numbers
        elif mixed or (verdict.drift != 1).any():
            self._measured_at = scan.numbers[np.unique(taken if mixed else flats_at)]
        elif self._only_begins_brighter_than_the_flats():
            self._measured_at = scan.numbers[-1:]
        if (verdict.drift == 1).all():
            self._follow_projections(flats_at)
        elif shown and misfit(verdict.drift)[0] > _OFF_THE_LINE:
            nearest = flats_at[self._distance(np.array(flats_at)).argmin()]
            end = min(max(nearest, span.start), span.stop - 1)
            self._allow(_BY_AIR, verdict.drift[end] * np.exp(shown.added[end] - shown.added))
            whole = not self._distance(np.array([0, len(self._seen) - 1])).any()
            self._level = "closed" if whole and shown.closes(verdict.drift, span) else "guessed"
        else:
            self._allow("interpolated between flats from different times", verdict.drift)

    def _only_begins_brighter_than_the_flats(self) -> bool:
        """Then undated flats were taken at the end."""
        light = np.quantile(self._attenuation(self._beam)[self._sound()], 0.15, axis=1)
        return bool(np.median(light[:_NEAR_FLATS]) < -_BRIGHTER < np.median(light[-_NEAR_FLATS:]))

    def _follow_monitor(
        self, flats: Frames, levels: np.ndarray, on_flats: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray]:
        """The beam on the projections and the flats, which so far allows only for exposures."""
        scan, exposed = self._scan, self._beam
        monitored, flats_monitored = beam.declared_beam(scan.projections, flats, monitor=True)
        if np.ptp(np.r_[monitored / exposed, 1]) <= beam.LEAST_CHANGE:
            return exposed, on_flats
        seen = np.flatnonzero(self._seen)[self._sound()]
        taken_at, levels = scan.projections.indices[seen], levels / on_flats[:, None]
        near = monitor.flats_beside(levels, flats.indices, taken_at[0])
        passed = (self._levels[seen] - self._dark) / exposed[seen, None]
        attenuation = -np.log(passed / np.median(levels[near], axis=0))
        attenuation = attenuation[:, np.isfinite(attenuation).all(axis=0) & np.isfinite(self._open)]
        readings = np.log(monitored / exposed)
        mean = self._attenuation(exposed)[self._sound()].mean(axis=1)
        slow = monitor.without_jitter(readings, mean, seen, scan.angles)
        verdict, step = monitor.judge(
            attenuation,
            np.log((monitored / exposed)[seen] / np.median((flats_monitored / on_flats)[near])),
            np.abs(taken_at - flats.indices[near[0]]),
        )
        if (
            verdict == "false course"
            or (slow is not None and monitor.is_only_noise(readings, slow, len(flats)))
            or self._fits_far_worse(monitored, exposed)
        ):
            self._notes.append("ignored the beam monitor, which the projections contradict")
            return exposed, on_flats
        if slow is not None:
            monitored = exposed * np.exp(slow)
            self._notes.append("smoothed the beam monitor, whose flicker the projections lack")
        unsettled = scan.source.bright_ratio is None
        if verdict == "doubtful step" and unsettled and self._checks:
            raise NearhitError(
                f"the beam monitor of {scan.source.path} reads {step - 1:.1%} more for the "
                "projections than for the flats, but their clearest part is no brighter than the "
                f"flats. Pass --bright-ratio {step / monitored.mean():.4g} if that part is air, or "
                f"--bright-ratio {1 / monitored.mean():.4g} if the sample covers the detector"
            )
        if verdict == "false step" and unsettled:
            monitored = monitored / step
            self._notes.append(
                f"ignored the beam monitor's fall of {1 - step:.1%} from the flats to the "
                "projections, which would make them brighter than the beam"
            )
        if np.ptp(np.r_[monitored / exposed, 1]) > beam.LEAST_CHANGE:
            self._note_beam("followed the beam monitor", monitored / exposed)
        return monitored, flats_monitored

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

    def _attenuation(self, strengths: np.ndarray) -> np.ndarray:
        if self._scan.source.normalised == "attenuation":
            return self._transmission(np.ones(len(strengths))) + np.log(strengths[self._seen, None])
        return -np.log(np.maximum(self._transmission(strengths), _DARKEST))

    def _shown_beam(self, strengths: np.ndarray) -> undeclared_beam.Shown | None:
        attenuation, scan = self._attenuation(strengths), self._scan
        if np.abs(attenuation).max() > _MOST_ATTENUATION or scan.source.beam == "steady":
            return None
        places = self._patches.places(self._counted())
        return undeclared_beam.shown(
            attenuation, self._sound(), self._seen, scan.numbers, scan.angles, places
        )

    def _follow_projections(self, flats_at: list[int]) -> None:
        """Allow for a change of beam that only the projections show.

        `flats_at` has the projections beside which flats may have been taken, the likelier first.
        """
        if (shown := self._shown_beam(self._beam)) is None:
            return
        source, span = self._scan.source, self._span()
        nearest = np.clip(flats_at, span.start, span.stop - 1).tolist()
        if self._distance(np.array(flats_at)).max() <= _BESIDE * len(self._seen):
            shown = shown.held_to(nearest, self._scan.numbers)
        added = shown.added
        if not (shown.proven or source.beam):
            if self._checks:
                raise self._beam_or_sample(shown)
            return
        if not shown.absolute:
            steady = self._attenuation(self._beam * np.exp(-added))[self._sound()]
            light = np.median(np.quantile(steady, 0.15, axis=1))
            # Only fringes are brighter than the beam, which may rule out an end.
            least = -max(_BRIGHTER, np.ptp(added[span]) / 4)
            end = next((at for at in nearest if light + added[at] > least), nearest[0])
            added = added - added[end]
        if self._chosen.all() or np.abs(added[self._chosen]).max() > beam.LEAST_CHANGE:
            self._allow(_BY_AIR, np.exp(-added))
            self._level = "guessed"

    def _beam_or_sample(self, shown: undeclared_beam.Shown) -> NearhitError:
        return NearhitError(
            f"the brightness of the projections of {self._scan.source.path} changes by "
            f"{-np.expm1(-np.ptp(shown.added[self._span()])):.0%}, and they don't show how much "
            f"of that is the beam and how much the turning sample. {_SAY_WHICH}"
        )

    def _allow(self, action: str, strengths: np.ndarray) -> None:
        self._beam = self._beam * strengths
        self._note_beam(action, strengths)

    def _note_beam(self, action: str, strengths: np.ndarray) -> None:
        own = strengths[self._chosen]
        low, high = (f"{value:.1%}" for value in (own.min(), own.max()))
        span = low if low == high else f"{low} to {high}"
        self._notes.append(f"{action}: the projections' beam is {span} of the mean flat's")

    def _judge_darks(
        self, darks: Frames, flats: Frames, flat_levels: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray]:
        """The mean levels of the sound darks: under the projections, and under the flats."""
        levels = np.nan_to_num(self._measure(darks))
        flat_level = float(np.nan_to_num(flat_levels).mean(axis=1).max())
        empty = never_filled(darks, levels, flats, self._checks)
        reasons = dict.fromkeys(np.flatnonzero(empty).tolist(), "empty")
        usual = np.argsort(np.nan_to_num(flat_levels).mean(axis=1))[len(flats) // 2 :][:2]
        means, sound_flats = [], flats.only(np.sort(usual))
        for frames in (self._part.projections, flats):
            own = np.flatnonzero(darks_for(frames, darks) & ~empty)
            own = own if len(own) else np.flatnonzero(~empty)
            lit = beam.lit_darks(levels[own], flat_level)
            while odd_darks.too_dark(darks.only(own), levels[own], lit, sound_flats, self._checks):
                reasons |= dict.fromkeys(own[~lit].tolist(), "darker than the other darks")
                lit = beam.lit_darks(levels[own := own[lit]], flat_level)
            reasons |= dict.fromkeys(own[lit].tolist(), "saw light")
            means.append(levels[own[~lit]].mean(axis=0))
        self._left_out += [LeftOut("dark", at, why) for at, why in sorted(reasons.items())]
        if self._checks:
            kept = np.delete(np.arange(len(darks)), list(reasons))
            known = darks.only(kept), levels[kept].mean(axis=1), flats, flat_level - means[1].mean()
            light = np.fmax.reduce(self._levels[self._chosen] - means[0], axis=1)
            exposed = self._part.projections.only(~(light <= _DARKEST * known[-1]))
            for frames, mean in zip((exposed, flats), means, strict=True):
                odd_darks.check_dark_current(*known, frames, mean.mean())
        if (means[0] == means[1]).all():
            pair = few_of(sound_flats, 2), few_of(darks.only(own[~lit]), 2)
            if light := light_in_darks(*pair, self._pixels.usable):
                self._dark_light = light
                self._notes.append(f"took {light / (1 + light):.1%} of the beam out of the darks")
                means = [means[0] - light * (flat_levels[usual].mean(axis=0) - means[0])] * 2
        return means[0], means[1]

    def _opaque(self, at: int) -> np.ndarray:
        """Which counted patches of a projection hold an opaque part."""
        scan = self._scan
        rows = self._band or scan.projections.rows
        marks = opaque_pixels(scan, at)[rows.start - scan.projections.rows.start :][: len(rows)]
        return self._patches.levels(marks[None])[0, self._counted()] > _SOME_PIXELS

    def _counted(self) -> np.ndarray:
        """The lit patches, or all if none is."""
        counted = np.isfinite(self._open) & np.isfinite(self._levels[self._seen]).any(axis=0)
        return counted | (not counted.any())

    def _transmission(self, strengths: np.ndarray) -> np.ndarray:
        """`[seen projection, lit patch]`."""
        passed = (self._levels[self._seen] - self._dark) / self._open / strengths[self._seen, None]
        return np.nan_to_num(passed[:, self._counted()])

    def _fits_far_worse(self, monitored: np.ndarray, exposed: np.ndarray) -> bool:
        """A lean hides most of a monitor's drift, so it counts only if the rest then improves."""
        after, before = self._misfit(monitored), self._misfit(exposed)
        if (after >= 2 * before).all():
            return True
        if_level = self._misfit(monitored, level=True) >= 2 * self._misfit(exposed, level=True)
        return bool(if_level.all() and 2 * after[0] > before[0])

    def _misfit(self, strengths: np.ndarray, level: bool = False) -> np.ndarray:
        """The unevenness of the mean attenuation and of the least, in frames that aren't lost."""
        attenuation, sound = self._attenuation(strengths), self._sound()
        both = np.stack([attenuation.mean(axis=1), attenuation.min(axis=1)], axis=1)
        both, angles = both[sound], self._scan.angles[self._seen][sound]
        if level:
            return beam.unexplained(both, angles).std(axis=0)
        return beam.unevenness(both, angles)

    def _judge_projections(self) -> dict[int, str]:
        reach = 6
        while True:
            reasons = self._lost()
            bad = np.zeros(len(self._seen), bool)
            bad[list(reasons)] = True
            if not self._see(_widened(bad, reach)):
                break
            reach *= 2
        path = self._scan.source.path
        if len(reasons) > _MOST_LEFT_OUT * len(bad):
            if self._checks:
                why = "had no beam or were blocked"
                if _OUTAGE in self._unusable.values():
                    why = f"are unusable ({_OUTAGE})"
                raise NearhitError(
                    f"{numbered('projection', self._scan.numbers[bad].tolist())} of {path} {why}, "
                    f"which is {bad.mean():.0%} of the scan. Choose a range that you trust with "
                    "--start-proj and --end-proj"
                )
            if bad.all():
                return {}
        tall = len(self._band or self._scan.projections.rows) > _FRINGE_ROWS
        if self._checks and tall and self._scan.source.normalised != "attenuation":
            passed, places = self._transmission(self._beam), self._patches.places(self._counted())
            bright = np.median(np.quantile(passed, 0.75, axis=1))
            brighter = np.median(passed, axis=0) > 1 + _BRIGHTER
            if bright > _TOO_BRIGHT and places.exceed_a_fringe(brighter):
                raise NearhitError(
                    f"the projections of {path} are {bright:.2g} times as bright as the open beam, "
                    "and nothing in the files says why. Pass flats with the same beam and exposure "
                    "with --flat-file-name"
                )
        return reasons

    def _lost(self) -> dict[int, str]:
        """Why each lost projection among those seen is left out."""
        seen = np.flatnonzero(self._seen)
        values = self._transmission(self._beam)
        if self._scan.source.normalised == "attenuation":
            values = self._attenuation(self._beam)
            unlit = np.isnan(self._levels[seen]).all(axis=1)
            patches = values / max(1, np.quantile(np.abs(values), 0.9))  # phase has any scale
        else:
            # The logarithm of a nearly opaque patch leaps as an edge uncovers its first pixels.
            floor = np.maximum(_DARKEST, _OPAQUE * np.quantile(values, 0.85, axis=1, keepdims=True))
            patches = -np.log(np.maximum(values, floor).clip(max=2))
            # An aborted exposure holds only noise, whatever it would be scaled by.
            passed = values.mean(axis=1) * np.minimum(self._exposed[seen], 1)
            unlit = passed <= min(_DARKEST, _NO_BEAM * np.quantile(passed, 0.9))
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
                    bad = self._beside_opaque_edges(bad, seen[rest], patches[rest])
                    if self._is_fitted(np.isin(seen, seen[rest][~bad])):
                        angles = self._scan.angles[seen[rest]]
                        bad = lost_frames.not_by_the_beam(bad, patches[rest], angles)
                reasons |= dict.fromkeys(seen[rest][bad].tolist(), reason)
        return reasons

    def _beside_opaque_edges(
        self, bad: np.ndarray, at: np.ndarray, patches: np.ndarray
    ) -> np.ndarray:
        angles, columns = self._scan.angles[at], self._patches.places(self._counted()).columns
        bad = lost_frames.not_by_a_pin(bad, patches, angles, columns)
        return lost_frames.not_by_an_edge(
            bad, patches, angles, lambda view: self._opaque(int(at[view]))
        )


def _widened(marks: np.ndarray, reach: int) -> np.ndarray:
    total = np.r_[0, np.cumsum(marks)]
    at = np.arange(len(marks))
    return total[np.minimum(at + reach + 1, len(marks))] > total[np.maximum(at - reach, 0)]
