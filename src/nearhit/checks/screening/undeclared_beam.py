"""A beam's change that no later flat or monitor recorded, read from the air beside the sample.

`attenuation` is `[projection, patch]`, in the order of `times`. A change of beam adds the same to
every patch, which tells it from a sample that moves.
"""

from dataclasses import dataclass, replace

import numpy as np

from nearhit.checks.screening.air import from_air
from nearhit.checks.screening.beam import LEAST_CHANGE, beside_smooth_beam
from nearhit.checks.screening.levels import Places
from nearhit.checks.screening.lost_frames import MANY, SHALLOW

_LEAST_DECAY = 0.01  # in attenuation
_OFF_THE_LINE = 0.012  # how far even noisy air may stray from the line between groups of flats
_EMPTY = 0.8  # of the usual spread of a view's patches


@dataclass(frozen=True)
class Shown:
    """What the beam adds to each projection: if not `absolute`, but for a constant.

    Unless it is `proven`, a sample could cause it, or a part of it.
    """

    added: np.ndarray
    absolute: bool = True
    proven: bool = True

    def closes(self, drift: np.ndarray, span: slice) -> bool:
        """Whether it changes from end to end by as much as that `drift`."""
        left = (self.added + np.log(drift))[span]
        return bool(abs(left[-1] - left[0]) < _LEAST_DECAY)

    def strays_from(self, drift: np.ndarray, span: slice, with_its_level: bool) -> bool:
        """Whether it differs from that `drift` by more than its noise."""
        left = (self.added + np.log(drift))[span]
        apart = np.hypot(left.std(), left.mean() * with_its_level)
        return bool(apart > np.clip(2 * np.diff(left).std(), LEAST_CHANGE / 2, _OFF_THE_LINE))

    def through(self, flats: np.ndarray, span: slice) -> "Shown | None":
        """Held to the first or the last of these logarithms of the flats' beams.

        None unless it begins or ends as they do and takes each of them, as no light plate would.
        """
        own = -self.added[span]
        slack = LEAST_CHANGE + 2 * np.median(np.abs(np.diff(own)))
        apart = min(own[0] - flats[0], own[-1] - flats[-1], key=abs)
        if max(abs(apart), flats.max() - own.max(), own.min() - flats.min()) > slack:
            return None
        return replace(self, added=self.added + apart)

    def held_to(self, flats_at: list[int], times: np.ndarray, own_change: float) -> "Shown":
        """What is left of it if air must match the flats at one of the times they may be from.

        A light plate matches them too, when the beam is that much stronger than theirs.
        Flats whose `own_change` is about as large as this one may be from all over the scan.
        """
        there = np.array([np.median(self.added[max(at - 1, 0) : at + 2]) for at in flats_at])
        slack = _LEAST_DECAY + 2 * np.median(np.abs(np.diff(self.added)))
        if not self.absolute or np.abs(there).min() < slack or there.max() < 0:
            return self
        if own_change > np.ptp(self.added) / 2 and self._matches_a_mean(slack):
            return self
        # A beam that jumps may also have jumped as far between the flats and the scan.
        smooth = beside_smooth_beam(self.added, times).std() < slack / 2
        jump = np.abs(self.added[2:] - self.added[:-2]).max(initial=0)
        return replace(self, absolute=not smooth and np.abs(there).min() < jump + slack)

    def _matches_a_mean(self, slack: float) -> bool:
        """That of flats from both ends of the scan, and from any number of times between."""
        beam = np.exp(-self.added)
        means = np.log([(np.median(beam[:3]) + np.median(beam[-3:])) / 2, beam.mean()])
        return bool(means.min() < slack and means.max() > -slack)


def shown(
    attenuation: np.ndarray,
    sound: np.ndarray,
    seen: np.ndarray,
    every: np.ndarray,
    angles: np.ndarray,
    places: Places,
) -> Shown | None:
    """`seen` marks the projections that `attenuation` has, and `every` gives the times of all."""
    times, angles = every[seen], angles[seen]
    mean = attenuation.mean(axis=1)
    # A long run of slightly dim frames may be a beam that fell or was refilled, and no rig.
    dim = ~sound & (np.abs(mean - np.median(mean[sound])) < SHALLOW)
    # Flats among the projections are no refill. Their level is only roughly known here.
    spread = attenuation.std(axis=1)
    empty = (mean < np.median(mean) / 2) & (spread < _EMPTY * np.median(spread))
    if empty.mean() < 2 * MANY and (sound & ~empty).any():
        sound, dim = sound & ~empty, dim & ~empty
    found = None
    for kept in (sound | dim, sound) if dim.mean() > MANY else (sound,):
        views, when = attenuation[kept], times[kept]
        if air := from_air(views, when, angles[kept], places):
            found = Shown(np.interp(every, when, air.added), proven=air.proven)
            if found.proven:
                break
    return found
