"""The second layer of screening: which flats and darks are sound, and each projection's beam."""

from contextlib import suppress
from copy import copy
from dataclasses import replace
from functools import cache
from typing import Self

import numpy as np

from nearhit.checks.screening import (
    beam,
    chosen_range,
    covered,
    declared_beam,
    odd_darks,
    rims,
    undeclared_beam,
)
from nearhit.checks.screening.blank_darks import never_filled
from nearhit.checks.screening.monitor_judge import BRIGHTER, NEAR_FLATS, MonitorJudge
from nearhit.checks.screening.seen_frames import DARKEST, MOST_ATTENUATION
from nearhit.errors import NearhitError
from nearhit.questions import Answer, OpenQuestions, ask, held_back
from nearhit.scans.corrections import Corrections, LeftOut, numbered
from nearhit.scans.frames import Frames
from nearhit.scans.prepare.fixed_pattern import light_in_darks
from nearhit.scans.prepare.pixel_values import few_of
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.prepare.references import darks_for

_BRIGHT_FLAT = "brighter than the flats taken with it"
_BY_AIR = "followed the air beside the sample"
_SAY_WHICH = (
    Answer({"beam": "steady"}, "to leave them as they are"),
    Answer({"beam": "changing"}, "to scale them by the likeliest beam"),
)
_BESIDE = 0.02  # of the scan: a projection this near to the flats had their beam


class BeamJudge(MonitorJudge):
    """Weighs the exposures, the monitor, the flats and the air beside the sample."""

    def _judge_beam(self) -> None:
        if self._scan.flats:
            self._judge_references(self._scan.flats)
        else:
            self._doubt_lost()
            self._follow_projections([0, len(self._seen) - 1], np.inf)
        if self._level == "recorded" and self._scan.source.beam != "steady":
            self._follow_rims()

    def _follow_rims(self) -> None:
        attenuation = self._attenuation(self._beam)[self._sound()]
        if np.abs(attenuation).max() > MOST_ATTENUATION or covered.always_has_air(attenuation):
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

    def _with_the_ranges_beam(self) -> Self:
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
                    self._ask_about_the_range()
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
            self._ask_about_the_range()

    def _ask_about_the_range(self) -> None:
        ask(
            f"the chosen projections of {self._scan.source.path} differ in brightness from those "
            "outside their range, and don't show whether the beam changed or the sample",
            *_SAY_WHICH,
        )

    def _attempt(self) -> tuple[Self, NearhitError | None]:
        """A copy that has judged the beam by the frames seen so far, and what stopped it."""
        other = copy(self)
        other._seen, other._notes, other._left_out = self._seen.copy(), self._notes.copy(), []
        try:
            with held_back() as questions:
                other._judge_beam()
        except NearhitError as error:
            return other, error
        return other, OpenQuestions(questions) if questions else None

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

        exposed, on_flats = declared_beam.by_exposure(scan.projections, flats)
        dated = flats.dates is not None
        taken_at = np.zeros(len(flats), int) if flats.dates is None else flats.dates[flats.indices]
        if self._checks and any(
            beam.contradict_their_exposures(
                levels[taken_at == at][:, lit], on_flats[taken_at == at]
            )
            for at in np.unique(taken_at)
        ):
            ask(
                f"the flats in {flats.stack.name} are equally bright, but their declared exposure "
                "times differ",
                Answer({"bright_ratio": "RATIO"}, "for their exposure over the projections'"),
                advice="Or correct those times",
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
            near = near[: max(NEAR_FLATS, len(near) // 20)]
            counts = (self._levels[near] - self._dark)[:, lit] / declared[near, None]
            return chosen_range.has_air(-np.log(counts / open_beam))

        verdict = beam.judge_flats(
            levels[:, lit] / on_flats[:, None],
            taken_at if dated else None,
            scan.numbers,
            len(scan.layout.projections),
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
            ask(
                f"{numbered('flat', parts[1].tolist())} of {scan.source.path} had more light than "
                "the others, and no air shows which beam the projections had",
                Answer({"flat_file_name": "FILE"}, "with the right flats"),
            )
        self._open = np.where(lit, levels[kept].mean(axis=0), np.nan)
        self._beam = declared / on_flats[kept].mean()
        # The drift is relative to the flats' mean beam, but longer ones weigh more in their mean.
        means = levels[kept][:, lit].mean(axis=1)
        weighted = (means / on_flats[kept]).mean() * on_flats[kept].mean() / means.mean()
        if (verdict.drift != 1).any() and abs(weighted - 1) > beam.LEAST_CHANGE:
            self._beam = self._beam * weighted
        flats_at = [0, len(self._seen) - 1]
        if dated:
            taken = np.searchsorted(scan.numbers[:-1], taken_at[kept])
            flats_at = [int(taken[self._distance(taken).argmin()])]
        if declared is not exposed:  # the monitor is followed
            self._measured_at = scan.numbers
        elif dated or (verdict.drift != 1).any():
            self._measured_at = scan.numbers[np.unique(taken if dated else flats_at)]
        elif self._only_begins_brighter_than_the_flats(self._beam):
            self._measured_at = scan.numbers[-1:]
        beams = np.log(means / on_flats[kept] / (means / on_flats[kept]).mean())
        if (verdict.drift != 1).any():
            if shown:  # so far against the brightest flats
                scale = np.nanmean(self._open / brightest) * self._beam[0] / declared[0]
                shown = replace(shown, added=shown.added + np.log(scale))
            self._follow_flats(verdict.drift, flats_at, shown, beams)
        else:
            if (ends := beam.ends_of_one_group(beams)) and not np.ptp(taken_at):
                is_after = self._measured_at[0] > scan.numbers[0] or (
                    not dated and self._outshines(self._beam * ends[1])
                )
                strengths = np.full(len(self._beam), ends[not is_after])
                self._allow("allowed for the beam's change while the flats were taken", strengths)
            own_change = np.inf if len(flats) == 1 else 0 if dated else np.ptp(beams)
            self._follow_projections(flats_at, own_change)

    def _outshines(self, strengths: np.ndarray) -> bool:
        first = self._attenuation(strengths)[self._sound()][:NEAR_FLATS]
        return bool(np.median(np.quantile(first, 0.15, axis=1)) < -BRIGHTER)

    def _follow_flats(
        self,
        drift: np.ndarray,
        flats_at: list[int],
        shown: undeclared_beam.Shown | None,
        beams: np.ndarray,
    ) -> None:
        """Or the air, where it strays from their `drift`. `beams` are their own, as logarithms."""
        span = self._span()
        held = shown.through(beams, span) if shown else None
        if not (shown and (held or shown).strays_from(drift, span, bool(held))):
            self._allow("interpolated between flats from different times", drift)
            return
        nearest = flats_at[self._distance(np.array(flats_at)).argmin()]
        end = min(max(nearest, span.start), span.stop - 1)
        level = 1 if held else drift[end] * np.exp(shown.added[end])
        level = 1 if level < 1 - BRIGHTER else level  # air can't be brighter than the beam
        self._allow(_BY_AIR, level * np.exp(-shown.added))
        whole = not self._distance(np.array([0, len(self._seen) - 1])).any()
        self._level = "closed" if whole and shown.closes(drift, span) else "guessed"

    def _shown_beam(self, strengths: np.ndarray) -> undeclared_beam.Shown | None:
        attenuation, scan = self._attenuation(strengths), self._scan
        if np.abs(attenuation).max() > MOST_ATTENUATION or scan.source.beam == "steady":
            return None
        places = self._patches.places(self._counted())
        return undeclared_beam.shown(
            attenuation, self._sound(), self._seen, scan.numbers, scan.angles, places
        )

    def _follow_projections(self, flats_at: list[int], own_change: float) -> None:
        """Allow for a change of beam that only the projections show.

        `flats_at` has the projections beside which flats may have been taken, the likelier first.
        Undated ones differ by `own_change` in attenuation. That is infinite for a lone flat, which
        may be a mean.
        """
        if (shown := self._shown_beam(self._beam)) is None:
            return
        source, span = self._scan.source, self._span()
        nearest = np.clip(flats_at, span.start, span.stop - 1).tolist()
        if self._distance(np.array(flats_at)).max() <= _BESIDE * len(self._seen):
            shown = shown.held_to(nearest, self._scan.numbers, own_change)
        added = shown.added
        if not (shown.proven or source.beam):
            if self._checks:
                self._ask_beam_or_sample(shown)
            return
        if not shown.absolute:
            steady = self._attenuation(self._beam * np.exp(-added))[self._sound()]
            light = np.median(np.quantile(steady, 0.15, axis=1))
            # Only fringes are brighter than the beam, which may rule out an end.
            least = -max(BRIGHTER, np.ptp(added[span]) / 4)
            end = next((at for at in nearest if light + added[at] > least), nearest[0])
            added = added - added[end]
        if self._chosen.all() or np.abs(added[self._chosen]).max() > beam.LEAST_CHANGE:
            self._allow(_BY_AIR, np.exp(-added))
            self._level = "guessed"

    def _ask_beam_or_sample(self, shown: undeclared_beam.Shown) -> None:
        ask(
            f"the brightness of the projections of {self._scan.source.path} changes by "
            f"{-np.expm1(-np.ptp(shown.added[self._span()])):.0%}, and they don't show how much "
            "of that is the beam and how much the turning sample",
            *_SAY_WHICH,
        )

    def _allow(self, action: str, strengths: np.ndarray) -> None:
        self._beam = self._beam * strengths
        self._note_beam(action, strengths)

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
            exposed = self._part.projections.only(~(light <= DARKEST * known[-1]))
            for frames, mean in zip((exposed, flats), means, strict=True):
                odd_darks.check_dark_current(*known, frames, mean.mean())
        if (means[0] == means[1]).all():
            pair = few_of(sound_flats, 2), few_of(darks.only(own[~lit]), 2)
            if light := light_in_darks(*pair, self._pixels.usable):
                self._dark_light = light
                self._notes.append(f"took {light / (1 + light):.1%} of the beam out of the darks")
                means = [means[0] - light * (flat_levels[usual].mean(axis=0) - means[0])] * 2
        return means[0], means[1]
