"""The layer of screening that turns a beam monitor's readings into each frame's beam."""

import numpy as np

from nearhit.checks.screening import beam, declared_beam, monitor
from nearhit.checks.screening.air import has_air
from nearhit.checks.screening.seen_frames import SeenFrames
from nearhit.questions import Answer, ask
from nearhit.scans.frames import Frames

NEAR_FLATS = 6  # projections
BRIGHTER = 0.02  # the negative attenuation that noise may give a patch
_FEW = 3  # frames whose median stands for a moment

Beams = tuple[np.ndarray, np.ndarray]
"""On the projections and on the flats, over the flats' mean."""


class MonitorJudge(SeenFrames):
    """Holds the monitor against the exposures, the flats and the projections."""

    def _follow_monitor(
        self, flats: Frames, levels: np.ndarray, on_flats: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray]:
        """The beam on the projections and the flats, which so far allows only for exposures."""
        scan, exposed = self._scan, self._beam
        (monitored, flats_monitored), *other_kind = self._readings_as_beams(flats, levels, on_flats)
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
        if verdict == "doubtful step" and self._checks and not scan.source.beam:
            ask(
                f"the beam monitor of {scan.source.path} reads {step - 1:.1%} more for the "
                "projections than for the flats, but their clearest part is no brighter than the "
                "flats",
                Answer({"beam": "steady"}, "if that part is air"),
                Answer({"beam": "changing"}, "if the sample covers the detector"),
            )
        is_contested = bool(scan.source.bright_ratio) and verdict == "sound" and step != 1
        if is_contested and self._checks and not (scan.source.beam or self._leaves_air(monitored)):
            ask(
                f"the beam monitor of {scan.source.path} changes by {step - 1:+.1%} from the flats "
                "to the projections, beyond --bright-ratio",
                Answer({"beam": "steady"}, "to ignore that"),
                Answer({"beam": "changing"}, "to follow it"),
            )
        if (is_contested or verdict == "doubtful step") and scan.source.beam == "steady":
            monitored = monitored / step
            self._notes.append(
                f"ignored the beam monitor's step of {step - 1:+.1%} from the flats to the "
                "projections"
            )
        elif verdict == "false step":
            monitored = monitored / step
            self._notes.append(
                f"ignored the beam monitor's fall of {1 - step:.1%} from the flats to the "
                "projections, which would make them brighter than the beam"
            )
        elif other_kind and self._checks:
            ask(
                f"the beam monitor of {scan.source.path} doesn't show whether it counts over each "
                "exposure or reads a rate, since the beam changed where the exposure did",
                Answer({"beam": "changing", "bright_ratio": 1}, "if it counts"),
                advice="Or else give its data units such as mA or 1/s",
            )
        if np.ptp(np.r_[monitored / exposed, 1]) > beam.LEAST_CHANGE:
            self._note_beam("followed the beam monitor", monitored / exposed)
        return monitored, flats_monitored

    def _readings_as_beams(
        self, flats: Frames, levels: np.ndarray, on_flats: np.ndarray
    ) -> list[Beams]:
        """For each kind of monitor that this one may be, the likelier first."""
        scan, exposed = self._scan, self._beam
        own, theirs = map(declared_beam.readings, (scan.projections, flats))
        if own is None:
            return [(exposed, on_flats)]
        values, times = own, exposed
        if theirs is not None:
            dates = np.zeros(len(flats)) if flats.dates is None else flats.dates[flats.indices]
            order = np.argsort(np.r_[dates, scan.numbers], kind="stable")
            values, times = np.r_[theirs, own][order], np.r_[on_flats, exposed][order]
        is_rate, found = scan.projections.monitor_is_rate, []
        for integrates in [False] if is_rate else declared_beam.may_integrate(values, times):
            rate = own / exposed if integrates else own
            if theirs is None:
                light = on_flats * self._rate_at_unread(flats, levels / on_flats[:, None], rate)
            else:
                light = theirs if integrates else theirs * on_flats
            found.append((rate * exposed / light.mean(), light / light.mean()))
        return [each for each in found if self._leaves_air(each[0])][:1] or found

    def _rate_at_unread(self, flats: Frames, levels: np.ndarray, rate: np.ndarray) -> np.ndarray:
        """What the monitor would have read for flats that have no readings."""
        numbers = self._scan.numbers

        def beside(date: float) -> float:
            return float(np.median(rate[np.argsort(np.abs(numbers + 0.5 - date))[:_FEW]]))

        if flats.dates is not None:
            return np.array([beside(date) for date in flats.dates[flats.indices]])
        start, end = beside(numbers[0]), beside(numbers[-1])
        level = levels[:, np.isfinite(self._open)].mean(axis=1)
        lit = level[level > level.max() * rate.min() / rate.max() / 2]
        few = int(np.clip(len(lit) // 2, 1, _FEW))
        first, last, change = np.median(lit[:few]), np.median(lit[-few:]), abs(np.log(end / start))
        if abs(abs(np.log(last / first)) - change) < change / 2:  # they are from both ends
            return np.clip(level * (start + end) / (first + last), rate.min(), rate.max())
        guesses = [start, end] + [(start + end) / 2, rate.mean()] * (len(flats) == 1)
        likeliest = start
        if self._only_begins_brighter_than_the_flats(self._beam):
            likeliest = end
        in_air = [guess for guess in guesses if self._leaves_air(self._beam * rate / guess)]
        return np.full(len(flats), [*in_air, likeliest][0])

    def _leaves_air(self, strengths: np.ndarray) -> bool:
        return has_air(self._attenuation(strengths)[self._sound()])

    def _only_begins_brighter_than_the_flats(self, strengths: np.ndarray) -> bool:
        """Then undated flats were taken at the end."""
        light = np.quantile(self._attenuation(strengths)[self._sound()], 0.15, axis=1)
        return bool(np.median(light[:NEAR_FLATS]) < -BRIGHTER < np.median(light[-NEAR_FLATS:]))

    def _note_beam(self, action: str, strengths: np.ndarray) -> None:
        own = strengths[self._chosen]
        low, high = (f"{value:.1%}" for value in (own.min(), own.max()))
        span = low if low == high else f"{low} to {high}"
        self._notes.append(f"{action}: the projections' beam is {span} of the mean flat's")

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
