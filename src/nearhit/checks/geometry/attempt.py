"""A geometry that was tried, and when it counts as better than another."""

from typing import NamedTuple

from nearhit.checks.geometry.agreement import Fit
from nearhit.checks.geometry.examiner import Compare

_SOME, _REAL = 4.0, 6.0  # strength: more than noise gives to one geometry, and to any of hundreds
_CLEAR, _TEXTURED = 6.5, 14.0  # clarity: more than a plain outline gives, and than a few edges do
_MEASURED = 0.2  # noise
_FAIR, _HIGH = 0.15, 0.25  # agreement. A lattice is never clear, and its false peaks are fair
_UNBEATABLE, _UNBEATABLE_UNTILTED = 0.6, 0.75  # agreement
_BROAD, _VAGUE = 0.75, 5.5  # the steepness and the clarity that broad shapes stay under
_COARSE, _SMOOTH = 1.2, 10.0  # those that a round outline stays under
_BIAS = 1.5  # over the copy's width: the agreement that its edges may add
_TO_STOP, _TO_STOP_TEXTURED = 3.0, 2.0  # times that
_JAGGED = 0.01  # of the misfit: what comparing other frequencies may change
_SURE = 20.0  # variances by which a nearby geometry must fit better
_CENTRAL = 0.2  # of the width


class Attempt(NamedTuple):
    """How well the views agree under a geometry: about the best axis, and about the assumed one."""

    task: Compare
    fit: Fit
    about_assumed: float

    @property
    def strength(self) -> float:
        """The agreement, in standard deviations of noise."""
        return self.fit.agreement / self.fit.noise

    @property
    def clarity(self) -> float:
        """The agreement, in standard deviations of that about wrong axes."""
        return self.fit.agreement / self.fit.chance

    @property
    def is_measured(self) -> bool:
        """Whether the views share enough under this geometry to speak for or against it."""
        return self.fit.noise < _MEASURED

    @property
    def is_above_noise(self) -> bool:
        return self.strength > _SOME

    @property
    def is_strong(self) -> bool:
        return self.strength > _REAL

    @property
    def is_distinct(self) -> bool:
        """Whether one axis stands out from all the others, as none does for a perfect lattice."""
        return self.clarity > _CLEAR

    @property
    def is_real(self) -> bool:
        """Whether the views agree more than they could by chance, under any of the geometries."""
        return self.is_strong and (self.is_distinct or self.fit.agreement > _HIGH)

    @property
    def is_fair(self) -> bool:
        return self.fit.agreement > _FAIR

    @property
    def is_plausible(self) -> bool:
        """Whether the views agree well enough to rely on this geometry, if it is the user's."""
        return self.is_real or (self.is_strong and self.is_fair)

    @property
    def is_textured(self) -> bool:
        return self.clarity > _TEXTURED

    @property
    def is_smooth(self) -> bool:
        """Whether what agrees is coarse, and no texture."""
        return self.fit.steepness < _COARSE and self.clarity < _SMOOTH

    @property
    def is_periodic(self) -> bool:
        """Whether wrong axes agree too, and not by noise."""
        return not self.is_textured and self.fit.second > _REAL / 2 * self.fit.noise

    @property
    def is_broad(self) -> bool:
        """Whether only a few broad shapes agree."""
        return self.fit.steepness < _BROAD and self.clarity < _VAGUE

    @property
    def is_unbeatable(self) -> bool:
        """Whether the views agree so well that no distant geometry could do much better."""
        least = _UNBEATABLE if self.task.tilt else _UNBEATABLE_UNTILTED
        return self.fit.agreement > max(least, 3 * self.fit.second)

    def outdoes(self, other: "Attempt", caution: float = 1.0) -> bool:
        """Whether this fits far better than `other` would, with `caution` times its agreement."""
        rival = other.fit.agreement if other.is_measured else 0.0
        caution *= 1 if self.fit.shows_axis else 1.5  # a lattice's many peaks differ by chance
        if self.is_real:
            return self.fit.beats(caution * rival)
        return self.is_plausible and self.fit.shows_axis and self.fit.beats(2 * caution * rival)

    def improves_on(self, other: "Attempt", width: float, caution: float = 1.0) -> bool:
        """Whether this surely fits better than a geometry nearby, in a copy of this width.

        Without `caution`, the gain need only exceed what the method itself may add.
        """
        agreement = self.fit.agreement
        gain = agreement - other.fit.agreement
        variance = self.fit.noise * self.fit.chance * (1 - agreement**2)
        least = _BIAS / width + _JAGGED * (1 - agreement)
        return gain > least and 2 * gain * agreement > caution * _SURE * variance

    def overrules(self, given: "Attempt", width: int) -> bool:
        """Like `improves_on`, but by enough to stop a job."""
        is_tilt = self.is_textured and self.task.tilt != given.task.tilt
        return self.improves_on(given, width / (_TO_STOP_TEXTURED if is_tilt else _TO_STOP))

    def rules_out_its_axis(self, width: int) -> bool:
        """Views share little about an axis near the edge, so a lattice's false ones may beat it."""
        beaten = self.fit.beats(2 * max(self.about_assumed, 2 * self.fit.noise))
        return self.is_real and beaten and is_central(self.task.axis, width)

    def misfits_against(self, worse: "Attempt") -> tuple[float, float]:
        return 1 - worse.fit.agreement, 1 - self.fit.agreement


def is_central(axis: float, width: int) -> bool:
    """Whether most of each view has its mirror image about this axis on the detector."""
    return abs(axis / width - 0.5) < _CENTRAL
