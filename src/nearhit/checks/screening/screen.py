"""Looking a scan over before it is solved: correct what the data settles, or else stop.

For a job, screening sees every projection, in the fingerprint's pass if there is one. Otherwise,
where many frames are dear to read, it reads a few, and then more around each one that may be bad.

The flats belong to the whole scan, so a chosen range without air is also held against the rest.
"""

from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np

from nearhit.checks.screening import (
    beam,
    covered,
    dark_questions,
    dropped_frames,
    intruders,
    lost_frames,
    outages,
    seams,
)
from nearhit.checks.screening.beam_judge import BeamJudge
from nearhit.checks.screening.monitor_judge import BRIGHTER
from nearhit.checks.screening.pixels import check_saturation, died_in_mid_scan, opaque_pixels
from nearhit.checks.screening.seen_frames import widened
from nearhit.checks.screening.sweep import Readers, read_here
from nearhit.checks.stray_spots import with_spots
from nearhit.errors import NearhitError
from nearhit.questions import ask_all, held_back, together
from nearhit.scans.corrections import Corrections, LeftOut, numbered
from nearhit.scans.scan import Scan
from nearhit.scans.translations import after_jumps

SMALL_SCAN = 16 << 20
"""Bytes of projections that are cheap enough to read in any case."""

_OUTAGE = "the detector, or a part of it, was dark, bright or frozen"
_COVERED = "something came into a part of the view"
_MOST_LEFT_OUT = 1 / 3
_SPARE = 1 / 6  # of the projections: beyond this, a small block is rather lost in all of them
_NARROW = 16  # columns, which hide little even of a small detector
_MOST_DEAD = 1 / 3  # of the pixels
_TOO_BRIGHT = 1.2  # transmission
_FRINGE_ROWS = 8  # so few may lie wholly in a bright phase fringe


@together()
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
    `tilt`, in degrees, is a beam that no air shows asked about or fitted. `readers` make the
    passes over every pixel.
    """
    if scan.layout.format == "recipe":
        return scan
    if checks:
        dark_questions.ask_if_missing(scan)
    dropped_frames.check(scan)
    rows, columns = scan.projections.frame_shape
    small = len(scan.angles) * rows * columns * scan.projections.stack.dtype.itemsize <= SMALL_SCAN
    with ThreadPoolExecutor(1) as beside, np.errstate(all="ignore"):
        if scan.is_large:  # most scans need no correction, so their mean flat and dark stand
            beside.submit(scan.references)
        screening = _Screening(scan, checks, fingerprint, tilt, small, readers=readers)
        failure = None
        try:
            with held_back() as questions:
                corrected = screening.correct()
        except NearhitError as error:  # a block that dies may look like any other fault
            corrected, failure, died = scan, error, screening.died_in(scan)
        else:
            lost = 1 - len(corrected.angles) / len(scan.angles)
            if not (lost > _SPARE and 0 < (died := screening.died_in(scan)).mean() < lost / 4):
                died = screening.died_in(corrected)
        died, unusable = screening.with_outages(corrected, screening.lasting(corrected, died))
        if not (died.any() or unusable):
            ask_all(questions)
            if failure:
                raise failure
        while died.any() or unusable:
            seen = corrected.numbers
            corrected = _Screening(scan, checks, fingerprint, tilt, small, died, unusable).correct()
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


def _without_spots(found: list[outages.Outage], scan: Scan) -> list[outages.Outage]:
    """A stray spot that is filled in its own view need not cost that view, or its pixels in all."""
    others = [outage for outage in found if not outage.may_be_a_spot]
    if len(others) == len(found):
        return found
    return others if (with_spots(scan).source.corrections or Corrections()).spots else found


class _Screening(BeamJudge):
    """Turns the verdicts on a scan's frames and beam into its corrections."""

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

    def lasting(self, scan: Scan, died: np.ndarray) -> np.ndarray:
        """Wide blocks that are out only briefly cost projections. As gaps they may stop the run."""
        columns = died.any(axis=0)
        is_wide = columns.mean() > outages.MAY_HIDE * (1 + (columns.sum() <= _NARROW))
        brief = self.with_outages(scan, died & False)[1] if is_wide else {}
        if not 0 < len(brief) <= _SPARE * len(scan.angles):
            return died
        return np.asarray(died & self.died_in(_without(scan, np.array(list(brief)))))

    def with_outages(self, scan: Scan, died: np.ndarray) -> tuple[np.ndarray, dict[int, str]]:
        """The pixels to give up in all projections, and the projections to leave out instead."""
        unusable: dict[int, str] = {}
        if self._sums is None:
            return died, unusable
        # One outage may hide another, so what is left is searched again.
        while found := _without_spots(outages.find(scan, self._sums, died), scan):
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
            if views.any():
                steps = np.searchsorted(scan.numbers, after_jumps(self._part))
                views = lost_frames.not_between_steps(views, steps)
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
        self._judge_beam()
        return self._corrections()

    def _corrections(self) -> Corrections:
        scan = self._part
        self._scan, chosen = scan, self._chosen
        self._levels, self._seen = self._levels[chosen], self._seen[chosen]
        self._beam, self._chosen = self._beam[chosen], chosen[chosen]
        self._exposed = self._exposed[chosen]
        reasons = self._judge_projections()
        self._doubtful = list(reasons)
        if self._checks:
            self._check_dark_current()
        if self._checks and self._seen.all():
            seams.check_order(scan, self._attenuation(self._beam), self._sound(), self._opaque)
        is_fitted = self._judge_unshown_beam()
        self._left_out[:0] = [
            LeftOut("projection", int(scan.numbers[at]), reasons[at]) for at in sorted(reasons)
        ]
        kept = np.delete(self._beam, list(reasons))
        changes = np.abs(kept - 1).max() > beam.LEAST_CHANGE / 2 or self._follows_air
        # Rounded, so that the job's id doesn't hang on the last digits of a sum.
        strengths = tuple(kept.round(5).tolist()) if changes else ()
        left_out, notes = tuple(self._left_out), tuple(self._notes)
        pixels = self._pixels
        corrections = Corrections(
            left_out, strengths, pixels.gap_values, notes, self._dark_light, pixels.dead
        )
        if not is_fitted:
            return corrections
        times, seen = np.delete(scan.numbers, list(reasons)), scan.numbers[self._seen]
        means = np.interp(times, seen, self._attenuation(self._beam).mean(axis=1))
        views = covered.views_beside(times, means, self._measured_at)
        return msgspec.structs.replace(corrections, level_views=views)

    def _check_dark_current(self) -> None:
        scan, sound = self._scan.with_corrections(Corrections(tuple(self._left_out))), self._sound()
        signals = self._transmission(np.ones(len(self._seen)))[sound].mean(axis=1)
        dark_questions.ask_if_exposed_otherwise(
            scan,
            np.flatnonzero(self._seen)[sound],
            darks=(self._dark / self._open)[self._counted()],
            signals=signals,
            attenuation=float(self._attenuation(self._beam)[sound].mean()),
            has_air=self._has_air,
        )

    def _judge_projections(self) -> dict[int, str]:
        reach, said = 6, self._scan.source.beam
        may_be_fitted = said == "changing" or (self._checks and not said)
        keeps_dim = may_be_fitted and self._tilt is not None and not self._has_air
        while True:
            reasons = self._lost(keeps_dim)
            bad = np.zeros(len(self._seen), bool)
            bad[list(reasons)] = True
            if not self._see(widened(bad, reach)):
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
            brighter = np.median(passed, axis=0) > 1 + BRIGHTER
            if bright > _TOO_BRIGHT and places.exceed_a_fringe(brighter):
                raise NearhitError(
                    f"the projections of {path} are {bright:.2g} times as bright as the open beam, "
                    "and nothing in the files says why. Pass flats with the same beam and exposure "
                    "with --flat-file-name"
                )
        return reasons
