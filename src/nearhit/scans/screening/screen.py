"""Looking a scan over before it is solved: mend what the data settles, and stop where it can't.

For a job, screening sees some rows of every projection, in the fingerprint's pass if there is one.
Where frames are dear to read, it reads a few, and then more around each one that may be bad.
"""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import Frames
from nearhit.scans.mends import LeftOut, Mends, numbered
from nearhit.scans.prepare.fixed_pattern import light_in_darks
from nearhit.scans.prepare.pixel_values import few_of
from nearhit.scans.prepare.references import darks_for
from nearhit.scans.scan import Scan
from nearhit.scans.screening import beam, lost_frames, monitor, seams, undeclared_beam
from nearhit.scans.screening.blank_darks import never_filled
from nearhit.scans.screening.levels import Patches, cheap_band
from nearhit.scans.screening.pixels import look_at_pixels

SMALL_SCAN = 16 << 20
"""Bytes of projections that are cheap enough to read in any case."""

_NO_SAMPLE = "no sample in view, or overexposed"
_PROBES = 24
_DARKEST = 0.003  # transmission; anything darker counts as this
_NO_BEAM = 0.02  # of the usual transmission
_MOST_LEFT_OUT = 1 / 3
_TOO_BRIGHT = 1.2  # transmission
_BRIGHTER = 0.02  # the negative attenuation that noise may give a patch
_OFF_THE_LINE = 0.012  # how far the beam may stray from the line between two groups of flats
_MOST_ATTENUATION = 10  # larger values are phase, which no beam scales
_FRINGE_ROWS = 8  # so few may lie wholly in a bright phase fringe


def screen(scan: Scan, checks: bool = True, fingerprint: bool = True) -> Scan:
    """The scan with its mends, which `source.mends` lists. It is open for as long as `scan`.

    Without `checks`, faults that can't be mended raise no error. With `fingerprint`, every frame
    that is cheap to read is seen, and unless the scan is large its fingerprint is taken and kept.
    """
    if scan.layout.format == "recipe":
        return scan
    with ThreadPoolExecutor(1) as beside, np.errstate(all="ignore"):
        if scan.is_large:  # most scans need no mend, and then their mean flat and dark stand
            beside.submit(scan.references)
        mends = _Screening(scan, checks).run(fingerprint)
    return scan if mends == Mends() else scan.mended(mends)


class _Screening:
    """Reads the levels of one scan's frames, and collects the verdicts on them."""

    def __init__(self, scan: Scan, checks: bool) -> None:
        self._scan, self._checks = scan, checks
        self._left_out: list[LeftOut] = []
        self._notes = list(scan.layout.notes)
        if any(flips := scan.layout.flips):
            ways = [way for way, flip in zip(("up-down", "left-right"), flips, strict=True) if flip]
            self._notes.append(f"undid the {' and '.join(ways)} flip")
        stack = scan.projections.stack
        rows, columns = scan.projections.frame_shape
        self._small = len(scan.angles) * rows * columns * stack.dtype.itemsize <= SMALL_SCAN
        self._band = None if self._small else cheap_band(scan.projections)
        self._gap_values, usable, notes = look_at_pixels(scan, checks, self._small)
        self._notes += notes
        self._usable, self._dark_light = usable, 0.0
        rows_read = self._band or scan.projections.rows
        self._patches = Patches(
            usable[rows_read.start - scan.projections.rows.start :][: len(rows_read)]
        )
        self._levels = np.full((len(scan.angles), self._patches.count), np.nan)
        self._seen = np.zeros(len(scan.angles), bool)
        self._dark, self._open = np.zeros(self._patches.count), np.ones(self._patches.count)
        self._beam = np.ones(len(scan.angles))
        self._doubtful: list[int] = []

    def run(self, fingerprint: bool) -> Mends:
        scan = self._scan
        if fingerprint and scan.is_large:
            self._see(np.full(len(self._seen), not scan.projections.stack.has_stored_digest))
        elif fingerprint:
            scan.fingerprint(None if self._band else self._visit)
        self._see(self._first_look())
        if scan.flats:
            self._judge_references(scan.flats)
        else:
            self._doubtful = list(self._lost())
            self._follow_projections((0, -1))
        reasons = self._judge_projections()
        self._doubtful = list(reasons)
        if self._checks and self._seen.all():
            seams.check_order(scan, self._attenuation(self._beam), self._sound())
        self._left_out[:0] = [
            LeftOut("projection", int(scan.numbers[at]), reasons[at]) for at in sorted(reasons)
        ]
        kept = np.delete(self._beam, list(reasons))
        changes = np.abs(kept - 1).max() > beam.LEAST_CHANGE / 2
        # Rounded, so that the job's id doesn't hang on the last digits of a sum.
        strengths = tuple(kept.round(5).tolist()) if changes else ()
        left_out, notes = tuple(self._left_out), tuple(self._notes)
        return Mends(left_out, strengths, self._gap_values, notes, self._dark_light)

    def _visit(self, start: int, frames: np.ndarray) -> None:
        self._levels[start : start + len(frames)] = self._patches.levels(frames)
        self._seen[start : start + len(frames)] = True

    def _measure(self, frames: Frames) -> np.ndarray:
        return self._patches.measure(replace(frames, rows=self._band) if self._band else frames)

    def _see(self, wanted: np.ndarray) -> bool:
        """Measure the marked projections. False if all were known."""
        projections = self._scan.projections
        blocks = projections.indices // (projections.stack.decoded_together or (1, 1))[0]
        new = np.isin(blocks, blocks[wanted]) & ~self._seen
        if new.any():
            self._levels[new] = self._measure(projections.only(new))
            self._seen |= new
        return bool(new.any())

    def _first_look(self) -> np.ndarray:
        """Frames spread over the scan, and those that compress unlike their neighbours."""
        projections = self._scan.projections
        count = len(projections)
        if self._small or self._band or self._seen.all():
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

    def _judge_references(self, flats: Frames) -> None:
        scan = self._scan
        levels = self._measure(flats)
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
        declared = self._beam = exposed
        self._doubtful = list(self._lost())
        if scan.projections.monitor is not None:
            declared, on_flats = self._follow_monitor(flats, levels, on_flats)
        if np.abs(exposed - 1).max() > beam.LEAST_CHANGE:
            self._note_beam("allowed for unequal exposure times", exposed)

        everything = scan.layout.projections
        mixed = flats.stack is everything.stack
        shown = self._shown_beam(declared)
        passed = np.quantile(self._transmission(declared), 0.9, axis=1)

        def misfit(drift: np.ndarray) -> np.ndarray:
            if shown is None:
                return self._misfit(declared * drift)
            return np.atleast_1d((np.log(drift) + shown.added).std())

        verdict = beam.judge_flats(
            levels[:, lit] / on_flats[:, None],
            np.searchsorted(everything.indices, flats.indices) if mixed else None,
            scan.numbers if mixed else np.arange(len(scan.numbers)),
            misfit,
            np.quantile(passed[self._sound()], 0.05) * brightest[lit].mean(),
        )
        self._left_out += [LeftOut("flat", at, why) for at, why in sorted(verdict.reasons.items())]
        kept = np.delete(np.arange(len(flats)), list(verdict.reasons))
        self._open = np.where(lit, levels[kept].mean(axis=0), np.nan)
        self._beam = declared / on_flats[kept].mean()
        before = not mixed or flats.indices[kept[0]] < everything.indices[-1]
        if (verdict.drift == 1).all():
            self._follow_projections((0, -1)[: 2 - mixed] if before else (-1,))
        elif shown and shown.any_shape and misfit(verdict.drift)[0] > _OFF_THE_LINE:
            end = 0 if not mixed or flats.indices[kept[0]] < everything.indices[0] else -1
            self._allow(shown.action, verdict.drift[end] * np.exp(shown.added[end] - shown.added))
        else:
            self._allow("interpolated between flats from different times", verdict.drift)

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
        verdict, step = monitor.judge(
            attenuation[:, np.isfinite(attenuation).all(axis=0) & np.isfinite(self._open)],
            np.log((monitored / exposed)[seen] / np.median((flats_monitored / on_flats)[near])),
            np.abs(taken_at - flats.indices[near[0]]),
        )
        if (
            verdict == "false course"
            or (self._misfit(monitored) >= 2 * self._misfit(exposed)).all()
        ):
            self._notes.append("ignored the beam monitor, which the projections contradict")
            return exposed, on_flats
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
        if np.abs(attenuation).max() > _MOST_ATTENUATION:
            return None
        return undeclared_beam.shown(
            attenuation, self._sound(), self._seen, scan.numbers, scan.angles
        )

    def _follow_projections(self, flats_at: tuple[int, ...]) -> None:
        """Allow for a change of beam that only the projections show.

        `flats_at` has the ends of the scan at which flats may have been taken, the likelier first.
        """
        if (shown := self._shown_beam(self._beam)) is None:
            return
        added = shown.added
        if not shown.absolute:
            steady = self._attenuation(self._beam * np.exp(-added))[self._sound()]
            light = np.median(np.quantile(steady, 0.15, axis=1))
            # Only fringes are brighter than the beam, which may rule out an end.
            least = -max(_BRIGHTER, np.ptp(added) / 4)
            end = next((at for at in flats_at if light + added[at] > least), flats_at[0])
            added = added - added[end]
        self._allow(shown.action, np.exp(-added))

    def _allow(self, action: str, strengths: np.ndarray) -> None:
        self._beam = self._beam * strengths
        self._note_beam(action, strengths)

    def _note_beam(self, action: str, strengths: np.ndarray) -> None:
        low, high = (f"{value:.1%}" for value in (strengths.min(), strengths.max()))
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
        means = []
        for frames in (self._scan.projections, flats):
            own = np.flatnonzero(darks_for(frames, darks) & ~empty)
            own = own if len(own) else np.flatnonzero(~empty)
            lit = beam.lit_darks(levels[own], flat_level)
            reasons |= dict.fromkeys(own[lit].tolist(), "saw light")
            means.append(levels[own[~lit]].mean(axis=0))
        self._left_out += [LeftOut("dark", at, why) for at, why in sorted(reasons.items())]
        if (means[0] == means[1]).all():
            usual = np.argsort(np.nan_to_num(flat_levels).mean(axis=1))[len(flats) // 2 :][:2]
            pair = few_of(flats.only(np.sort(usual)), 2), few_of(darks.only(own[~lit]), 2)
            if light := light_in_darks(*pair, self._usable):
                self._dark_light = light
                self._notes.append(f"took {light / (1 + light):.1%} of the beam out of the darks")
                means = [means[0] - light * (flat_levels[usual].mean(axis=0) - means[0])] * 2
        return means[0], means[1]

    def _transmission(self, strengths: np.ndarray) -> np.ndarray:
        """`[seen projection, lit patch]`."""
        levels = self._levels[self._seen]
        counted = np.isfinite(self._open) & np.isfinite(levels).any(axis=0)
        counted |= not counted.any()
        passed = (levels - self._dark) / self._open / strengths[self._seen, None]
        return np.nan_to_num(passed[:, counted])

    def _misfit(self, strengths: np.ndarray) -> np.ndarray:
        """The unevenness of the mean attenuation and of the least, in frames that aren't lost."""
        attenuation, sound = self._attenuation(strengths), self._sound()
        both = np.stack([attenuation.mean(axis=1), attenuation.min(axis=1)], axis=1)
        return beam.unevenness(both[sound], self._scan.angles[self._seen][sound])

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
                raise NearhitError(
                    f"{numbered('projection', self._scan.numbers[bad].tolist())} of {path} had no "
                    f"beam or were blocked, which is {bad.mean():.0%} of the scan. Choose a range "
                    "that you trust with --start-proj and --end-proj"
                )
            if bad.all():
                return {}
        tall = len(self._band or self._scan.projections.rows) > _FRINGE_ROWS
        if self._checks and tall and self._scan.source.normalised != "attenuation":
            bright = np.median(np.quantile(self._transmission(self._beam), 0.75, axis=1))
            if bright > _TOO_BRIGHT:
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
            attenuation, unlit = values.mean(axis=1), np.isnan(self._levels[seen]).all(axis=1)
            attenuation /= max(1, np.quantile(np.abs(values), 0.9))  # phase has any scale
        else:
            attenuation = -np.log(values.clip(_DARKEST, 2)).mean(axis=1)
            passed = values.mean(axis=1)
            unlit = passed <= min(_DARKEST, _NO_BEAM * np.quantile(passed, 0.9))
        reasons = dict.fromkeys(seen[unlit].tolist(), "no beam")
        tests = {"blocked, or the beam dropped": lost_frames.blocked}
        if self._scan.source.normalised != "attenuation":
            empty = lost_frames.like_flats(self._attenuation(self._beam))
            reasons |= dict.fromkeys(seen[empty].tolist(), _NO_SAMPLE)
            tests = {_NO_SAMPLE: lost_frames.too_bright} | tests
        for reason, test in tests.items():
            if (rest := ~np.isin(seen, list(reasons))).any():
                bad = test(attenuation[rest], self._scan.angles[seen[rest]])
                reasons |= dict.fromkeys(seen[rest][bad].tolist(), reason)
        return reasons


def _widened(marks: np.ndarray, reach: int) -> np.ndarray:
    total = np.r_[0, np.cumsum(marks)]
    at = np.arange(len(marks))
    return total[np.minimum(at + reach + 1, len(marks))] > total[np.maximum(at - reach, 0)]
