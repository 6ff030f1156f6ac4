"""The second layer of screening: which flats and darks are sound, and the beam that they record."""

from functools import partial
from typing import NamedTuple

import numpy as np

from nearhit.checks.screening import beam, declared_beam, odd_darks
from nearhit.checks.screening.air import has_air
from nearhit.checks.screening.blank_darks import never_filled
from nearhit.checks.screening.monitor_judge import BRIGHTER, NEAR_FLATS, MonitorJudge
from nearhit.checks.screening.seen_frames import DARKEST
from nearhit.questions import Answer, ask
from nearhit.scans.corrections import LeftOut, numbered
from nearhit.scans.frames import Frames
from nearhit.scans.prepare.fixed_pattern import light_in_darks
from nearhit.scans.prepare.pixel_values import few_of
from nearhit.scans.prepare.references import darks_for

_BRIGHT_FLAT = "brighter than the flats taken with it"


class FlatBeam(NamedTuple):
    """Some flats' beam over the mean flat's, and the projections whose mean beam it may be."""

    places: np.ndarray
    beam: float


class ReferenceJudge(MonitorJudge):
    """Weighs the exposures, the monitor and the flats."""

    def _judge_references(self, flats: Frames) -> list[FlatBeam]:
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
            return []  # measuring the references says what is wrong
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
        if scan.projections.monitor is not None and not scan.source.air:
            declared, on_flats = self._follow_monitor(flats, levels, on_flats)
        if np.abs(exposed[self._chosen] - 1).max() > beam.LEAST_CHANGE:
            self._note_beam("allowed for unequal exposure times", exposed)

        passed = np.quantile(self._transmission(declared), 0.9, axis=1)

        def misfit(drift: np.ndarray) -> np.ndarray:
            means = self._attenuation(declared * drift)[self._sound()].mean(axis=1)
            return np.append(self._misfit(declared * drift), means.std())

        def matches_air(open_beam: np.ndarray, time: float) -> bool:
            seen = np.flatnonzero(self._seen)[self._sound()]
            near = seen[np.argsort(np.abs(scan.numbers[seen] - time), kind="stable")]
            near = near[: max(NEAR_FLATS, len(near) // 20)]
            counts = (self._levels[near] - self._dark)[:, lit] / declared[near, None]
            return has_air(-np.log(counts / open_beam))

        judge = partial(
            beam.judge_flats,
            levels[:, lit] / on_flats[:, None],
            taken_at if dated else None,
            scan.numbers,
            len(scan.layout.projections),
            misfit,
            np.quantile(passed[self._sound()], 0.05) * brightest[lit].mean(),
            matches_air,
        )
        verdict = judge()
        differ = np.ptp(np.log(levels[:, lit].mean(axis=1) / on_flats)) > 2 * beam.LEAST_CHANGE
        if differ and (verdict.drift == 1).all() and not (dated or self._chosen.all()):
            with self._seeing_outside():  # a short range doesn't show when the flats were taken
                verdict = wider if ((wider := judge()).drift != 1).any() else verdict
        self._flats_apart = verdict.apart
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
        self._steady = self._beam
        if (verdict.drift != 1).any():
            self._allow("interpolated between flats from different times", verdict.drift)
        elif (ends := beam.ends_of_one_group(beams)) and not np.ptp(taken_at):
            is_after = self._measured_at[0] > scan.numbers[0] or (
                not dated and self._outshines(self._beam * ends[1])
            )
            strengths = np.full(len(self._beam), ends[not is_after])
            self._allow("allowed for the beam's change while the flats were taken", strengths)
        if dated:
            return [FlatBeam(taken[[at]], np.exp(beams[at])) for at in range(len(kept))]
        if len(flats) == 1:
            return self._beams_of_one_flat()
        # Undated flats may be from before the scan, from after it, or from both ends.
        sides = [(0, 0), (1, -1)] + [(0, -1), (1, 0)] * bool(beam.ends_of_one_group(beams))
        return [FlatBeam(np.array([flats_at[end]]), np.exp(beams[at])) for end, at in sides]

    def _beams_of_one_flat(self) -> list[FlatBeam]:
        """A lone flat, or that of normalised frames, may also be a mean over the scan."""
        every = np.arange(len(self._seen))
        return [FlatBeam(places, 1.0) for places in (every[:1], every[-1:], every[[0, -1]], every)]

    def _outshines(self, strengths: np.ndarray) -> bool:
        first = self._attenuation(strengths)[self._sound()][:NEAR_FLATS]
        return bool(np.median(np.quantile(first, 0.15, axis=1)) < -BRIGHTER)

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
