"""The third layer of screening: each projection's beam, from air or else from the user."""

from collections.abc import Callable
from contextlib import suppress
from functools import cache

import numpy as np

from nearhit.checks.screening import air, covered, named_air, rims
from nearhit.checks.screening.air import AIR, Air, Trend
from nearhit.checks.screening.clear_pixels import attenuation_of_air
from nearhit.checks.screening.reference_judge import FlatBeam, ReferenceJudge
from nearhit.checks.screening.seen_frames import MOST_ATTENUATION
from nearhit.errors import NearhitError
from nearhit.questions import Answer, ask
from nearhit.scans.corrections import Corrections
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan

_BESIDE = 0.02  # of the scan: a projection this near to the flats had their beam
_LEAST_BRIGHTER = 0.0025  # in attenuation: air that is brighter than the flats throughout
_SURE = 3  # times the air's noise, or its usual step from view to view
_LEVELS_APART = 1.5  # times the change that matters, since either measure has its own error
_MOMENTS = 8  # parts of the scan, in each of which air must show the beam through its noise
_WEAKEST_BEAM = 0.1  # in attenuation: a darker shade over the whole view is taken for a plate
_DARKEST_AIR = 0.05  # in attenuation: a named part that is darker may be a plate under any beam


class BeamJudge(ReferenceJudge):
    """Follows air that is plainly seen or named. Without any, it asks if the beam may matter."""

    def _judge_beam(self) -> None:
        source = self._scan.source
        if self._scan.flats:
            flat_beams = self._judge_references(self._scan.flats)
        else:
            self._doubt_lost()
            flat_beams = self._beams_of_one_flat()
        if source.air:
            self._follow_named_air()
        elif source.beam != "steady" and not self._is_phase():
            self._follow_plain_air(flat_beams)
            if not self._has_air:
                self._follow_rims(flat_beams)
            if not (self._has_air or self._chosen.all()):
                self._compare_the_range()

    def _is_phase(self) -> bool:
        return bool(np.abs(self._attenuation(self._beam)).max() > MOST_ATTENUATION)

    def _follow_plain_air(self, flat_beams: list[FlatBeam]) -> None:
        scan, sound = self._scan, self._sound()
        at, attenuation = np.flatnonzero(self._seen)[sound], self._attenuation(self._steady)[sound]
        places = self._patches.places(self._counted())
        found = air.candidates(attenuation, scan.angles[at], places)
        offsets = [
            self._offset_beside_the_flats(each, at, flat_beams, attenuation.mean())
            for each, _ in found
        ]
        for (each, is_broad), offset in sorted(
            zip(found, offsets, strict=True), key=lambda pair: pair[1] is None
        ):
            recorded, added = np.log(self._steady / self._beam)[at], each.smoothed
            least = covered.least_that_matters(attenuation - added[:, None]) / 2
            brighter = -float(np.mean(added - recorded))
            is_brighter = is_broad and brighter > max(least, _LEAST_BRIGHTER, _SURE * each.noise)
            is_whole = self._chosen.all() or not each.changes
            if offset is None and not (is_brighter and added.max() < AIR and is_whole):
                continue
            if each.noise * np.sqrt(_MOMENTS / len(at)) > least:
                continue
            self._has_air = True
            if is_brighter or each.differs_from(recorded, least):
                if not (is_brighter or offset):  # the flats didn't show the level
                    offset = air.level_of_all_air(each, attenuation, scan.angles[at])
                course = np.interp(
                    scan.numbers, scan.numbers[at], added - (0 if is_brighter else offset or 0)
                )
                strengths = self._steady * np.exp(-course)
                if self._checks and not scan.source.beam:
                    self._check_level(strengths, 2 * least)
                self._follow("the air beside the sample", strengths)
            return

    def _in_clear_pixels(self, strengths: np.ndarray) -> float:
        """The attenuation outside the sample's outline, under this beam."""
        known = Corrections(
            tuple(each for each in self._left_out if each.kind != "projection"),
            tuple(strengths.tolist()),
            self._pixels.gap_values,
            dark_light=self._dark_light,
            dead=self._pixels.dead,
        )
        at = np.flatnonzero(self._seen)[self._sound()]
        with suppress(NearhitError):  # a frame that can't be prepared is named later
            return attenuation_of_air(self._scan.with_corrections(known), at[self._chosen[at]])
        return 0.0

    def _check_level(self, strengths: np.ndarray, matters: float) -> None:
        """Asks if the pixels outside the sample's outline contradict the patches' level."""
        left = abs(self._in_clear_pixels(strengths))
        if left > _LEVELS_APART * matters:
            ask(
                f"the beam of {self._scan.source.path} differs from the flats', and two measures "
                f"of its air are {left:.2%} apart, which matters beside this sample",
                Answer({"air": "X0:X1"}, "with columns that the sample never enters"),
                Answer({"beam": "changing"}, "to go by the clearest patches, which is less exact"),
            )

    def _offset_beside_the_flats(
        self, found: Air, at: np.ndarray, flat_beams: list[FlatBeam], mean: float
    ) -> float | None:
        """What these patches absorb where the beam is the flats'. None if that is no air's.

        Far from the flats only patches that never change count, since a plate matches the flats
        whenever the beam is that much stronger. Nor do ones that may hold much of the frames'
        `mean` attenuation, as those behind a faint bar do.
        """
        values, smoothed, offsets = found.attenuation, found.smoothed, []
        is_steady = not found.differs_from(0 * values, AIR / 2)
        flicker = air.flicker_of(smoothed)
        error = max(found.noise, air.flicker_of(values))
        chance, is_flickering = _SURE * error, _SURE * flicker > AIR
        for places, beam in flat_beams:
            if not (is_steady or self._are_beside(places, at)):
                continue
            there, beams = smoothed[np.abs(at - places[:, None]).argmin(axis=1)], [beam]
            if is_flickering and len(places) <= 2:  # then no one view or flat tells the beam
                trends = [Trend.at(place, at, smoothed, 1) for place in places]
                there = np.array([trend.value for trend in trends])
                error = max(found.noise, trends[0].error)
                beams += [1.0] * bool(abs(np.log(beam)) < chance)
            offsets += [float(np.log(each / np.exp(-there).mean())) for each in beams]
        offset = min(offsets, key=abs, default=np.inf)
        if abs(offset) > AIR + min(chance, 2 * AIR):
            return None
        offset = offset if abs(offset) > chance else 0.0
        return None if max(offset, error) > (mean - values.mean()) / 2 else offset

    def _are_beside(self, places: np.ndarray, at: np.ndarray) -> bool:
        """Whether each of the flats' places has one of these projections near it."""
        farthest = np.abs(at - places[:, None]).min(axis=1).max()
        return bool(farthest <= max(_BESIDE * len(self._seen), 1))

    def _follow_rims(self, flat_beams: list[FlatBeam]) -> None:
        scan, at = self._scan, np.flatnonzero(self._seen)[self._sound()]
        ends = [
            end
            for end in (0, len(at) - 1)
            if any(self._are_beside(places, at[[end]]) for places, _ in flat_beams)
        ]
        means, added = self._attenuation(self._beam)[self._sound()].mean(axis=1), None
        with suppress(NearhitError):  # a frame that can't be prepared is named later
            added = rims.from_rims(means, ends, self._sound_frames())
        if added is not None:
            self._has_air = True
            course = np.interp(scan.numbers, scan.numbers[at], added)
            self._follow("the air beside the sample", self._beam * np.exp(-course))

    def _follow_named_air(self) -> None:
        source, sound = self._scan.source, self._sound()
        scan = self._with_sound_references()
        at = np.flatnonzero(self._seen)[sound]
        found = named_air.measure(scan, self._pixels.usable, at)
        added = found.smoothed + np.log(self._exposed[at])
        before, angles = self._attenuation(self._exposed)[sound], scan.angles[at]
        left = covered.common_change(before - added[:, None], angles)
        is_unshared = left - covered.common_change(before, angles) > max(np.ptp(added) / 2, AIR)
        if self._checks and (found.is_crossed or is_unshared):
            raise NearhitError(
                f"something moves through --air {source.air}; name a part of the frames that the "
                "sample never enters, or leave the option out"
            )
        # A beam that changes so much within the scan may have done so since the flats.
        by_the_beam = min(float(np.ptp(added)), _DARKEST_AIR)
        least = max(covered.least_that_matters(before - added[:, None]), AIR, by_the_beam)
        if self._checks and not source.beam and added.min() > least and self._chosen.all():
            ask(
                f"--air {source.air} is at least {-np.expm1(-added.min()):.0%} darker than the "
                "flats in every projection",
                Answer({"beam": "changing"}, "as well, if the beam was that much weaker"),
                advice="If the sample covers that part, leave --air out",
            )
        self._has_air = True
        course = np.interp(scan.numbers, scan.numbers[at], added)
        self._follow(f"--air {source.air}", self._exposed * np.exp(-course))

    def _sound_frames(self) -> Callable[[int], np.ndarray]:
        """Reads the attenuation of the nth sound projection, under the beam as it is known."""
        scan, at = self._with_sound_references(), np.flatnonzero(self._seen)[self._sound()]
        preparer = cache(lambda: Preparer(scan.source, scan.references()))

        def frame(view: int) -> np.ndarray:
            prepared, _ = preparer().prepare(scan.read_raw(at[view], at[view] + 1), at[view])
            return np.asarray(prepared[0] + np.log(self._beam[at[view]]))

        return frame

    def _with_sound_references(self) -> Scan:
        """The same scan if none was left out, since its mean flat may be ready."""
        left_out = tuple(each for each in self._left_out if each.kind != "projection")
        return self._scan.with_corrections(Corrections(left_out)) if left_out else self._scan

    def _follow(self, what: str, strengths: np.ndarray) -> None:
        self._beam, self._follows_air = strengths, True
        self._note_beam(f"followed {what}", strengths / self._exposed)

    def _compare_the_range(self) -> None:
        """Only the frames beside the flats show how far the beam fell before the chosen ones."""
        with self._seeing_outside():
            sound = self._sound()
            attenuation, at = (
                self._attenuation(self._beam)[sound],
                np.flatnonzero(self._seen)[sound],
            )
        times, source = self._scan.numbers[at], self._scan.source
        fall = covered.change_before(attenuation, self._chosen[at], times, self._measured_at)
        self._range_differs = bool(fall)
        if fall and source.beam == "changing":
            strengths = np.full(len(self._beam), np.exp(-fall))
            self._allow("followed the change between the flats and the chosen range", strengths)
        elif fall and self._checks:
            self._ask_about_the_beam(
                f"the chosen projections of {source.path} differ in brightness by "
                f"{-np.expm1(-abs(fall)):.1%} from those beside the flats"
            )

    def _judge_unshown_beam(self) -> bool:
        """Whether the nodes are to fit it. Call this once the lost projections are known."""
        source, sound = self._scan.source, self._sound()
        if self._tilt is None or self._has_air or source.beam == "steady" or self._is_phase():
            return False
        attenuation = self._attenuation(self._beam)[sound]
        change = covered.common_change(attenuation, self._scan.angles[self._seen][sound])
        least = covered.least_that_matters(attenuation)
        if source.beam == "changing":
            return self._range_differs or change > least / 2
        if self._checks and self._flats_apart / 2 > least:
            ask(
                f"the groups of flats of {source.path} differ by {self._flats_apart:.1%}, but the "
                "projections don't change to match, and no air shows which flats had their beam",
                Answer({"flat_file_name": "FILE"}, "with the right flats"),
                Answer({"beam": "steady"}, "to take their mean"),
            )
        if self._checks and change <= least and not self._range_differs:
            self._ask_about_an_even_shade(attenuation, least)
        if change <= least or (self._range_differs and self._checks):
            return False
        with suppress(NearhitError):  # a frame that can't be prepared is named later
            means = attenuation.mean(axis=1)
            change = min(change, covered.lightest_change(means, self._sound_frames()))
        if change > least:
            seen = f"the brightness of the projections of {source.path} varies by {change:.1%}"
            if self._checks:
                self._ask_about_the_beam(seen)
            else:
                self._notes.append(f"{seen}, which was left in; --beam changing takes it out")
        return False

    def _ask_about_an_even_shade(self, attenuation: np.ndarray, least: float) -> None:
        """Still, light patches are air under a weaker beam, or a thin sheet around the sample."""
        angles = self._scan.angles[self._seen][self._sound()]
        found = air.candidates(attenuation, angles, self._patches.places(self._counted()))
        shade = min((each.attenuation.mean() for each, _ in found if not each.changes), default=0)
        if not max(least, AIR) < shade < _WEAKEST_BEAM:
            return
        # Still patches may also hold a part of a round sample, with true air beside it.
        if abs(self._in_clear_pixels(self._beam) - shade) < AIR / 2:
            ask(
                f"the clearest parts of {self._scan.source.path} are {-np.expm1(-shade):.1%} "
                "darker than the flats in every projection, and nothing shows whether that is the "
                "beam or the sample",
                Answer({"beam": "steady"}, "if a sheet or a plate fills the view"),
                Answer({"air": "X0:X1", "beam": "changing"}, "if these columns are air"),
            )

    def _ask_about_the_beam(self, seen: str) -> None:
        ask(
            f"{seen}, and nothing shows whether that is the beam or the sample",
            Answer({"beam": "steady"}, "if the beam was steady"),
            Answer({"beam": "changing"}, "to fit each projection's beam"),
            Answer({"air": "X0:X1"}, "with columns that the sample never enters"),
        )
