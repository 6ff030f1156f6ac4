"""A beam's change that no later flat or monitor recorded, read from the projections themselves.

`attenuation` is `[projection, patch]`, in the order of `times`. A change of beam adds the same to
every patch, which tells it from a sample that moves or a plate that turns.
"""

from dataclasses import dataclass, replace

import numpy as np

from nearhit.scans.screening.air import contradicts, from_air
from nearhit.scans.screening.beam import beside_smooth_beam, unevenness
from nearhit.scans.screening.levels import Places
from nearhit.scans.screening.shared_change import from_shared_change

_LEAST_DECAY = 0.01  # in attenuation
_LEAST_VIEWS = 12
_END_VIEWS, _SEAM = 6, np.radians(8)  # at each end of a half turn, and how nearly they must meet
_UNEVEN = 0.15  # of the range of a view's patches
_SURE = 8  # standard errors
_EMPTY = 0.8  # of the usual spread of a view's patches
_SHALLOW, _MANY = 0.35, 0.1  # in attenuation, and of the scan


@dataclass(frozen=True)
class Shown:
    """What the beam adds to each projection: if not `absolute`, but for a constant.

    Without `any_shape`, only the whole change was measured, and it is taken as steady. Unless it is
    `proven`, a sample could cause it, or a part of it.
    """

    action: str
    added: np.ndarray
    absolute: bool = False
    any_shape: bool = True
    proven: bool = True
    like_lean: bool = False  # which closes on itself, so flats at both ends prove nothing

    def refines(self, drift: np.ndarray, span: slice) -> bool:
        """Whether it gives the course of a beam whose `drift` was interpolated between flats."""
        return self.any_shape and (self.proven or self.like_lean or self.closes(drift, span))

    def closes(self, drift: np.ndarray, span: slice) -> bool:
        """Whether it changes from end to end by as much as that `drift`."""
        left = (self.added + np.log(drift))[span]
        return bool(abs(left[-1] - left[0]) < _LEAST_DECAY)

    def held_to(self, flats_at: list[int], times: np.ndarray) -> "Shown":
        """What is left of it if air must match the flats at one of the times they may be from.

        A light plate matches them too, when the beam is that much stronger than theirs.
        """
        there = np.array([np.median(self.added[max(at - 1, 0) : at + 2]) for at in flats_at])
        slack = _LEAST_DECAY + 2 * np.median(np.abs(np.diff(self.added)))
        if not self.absolute or np.abs(there).min() < slack or there.max() < 0:
            return self
        # A beam that jumps may also have jumped as far between the flats and the scan.
        smooth = beside_smooth_beam(self.added, times).std() < slack / 2
        jump = np.abs(self.added[2:] - self.added[:-2]).max(initial=0)
        return replace(self, absolute=not smooth and np.abs(there).min() < jump + slack)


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
    dim = ~sound & (np.abs(mean - np.median(mean[sound])) < _SHALLOW)
    # Flats among the projections are no refill. Their level is only roughly known here.
    spread = attenuation.std(axis=1)
    empty = (mean < np.median(mean) / 2) & (spread < _EMPTY * np.median(spread))
    if empty.mean() < 2 * _MANY and (sound & ~empty).any():
        sound, dim = sound & ~empty, dim & ~empty
    doubtful = None
    for kept in (sound | dim, sound) if dim.mean() > _MANY else (sound,):
        views, when = attenuation[kept], times[kept]
        if air := from_air(views, when, angles[kept], places):
            action, added = "followed the air beside the sample", np.interp(every, when, air.added)
            if air.proven:
                return Shown(action, added, absolute=True)
            doubtful = Shown(action, added, absolute=True, proven=False)
        shared = from_shared_change(views, when, angles[kept])
        if shared and not contradicts(views, shared.added):
            action = "followed the change that the whole frame shows"
            added = np.interp(every, when, shared.added)
            doubtful = Shown(action, added, proven=shared.proven, like_lean=shared.like_lean)
            if doubtful.proven:
                return doubtful
    angles = angles[sound]
    if not (rate := from_repeats(views, when, angles) or from_half_turn(views, when, angles)):
        return doubtful
    even = rate * (every - every[0])
    straight = -np.log(np.interp(every, every[[0, -1]], np.exp(-even[[0, -1]])))
    added = min(
        even, straight, key=lambda way: unevenness((mean - way[seen])[sound, None], angles)[0]
    )
    if doubtful and not doubtful.absolute and (doubtful.added - added).std() > _LEAST_DECAY:
        return doubtful  # like views give the whole change, but not its course
    return Shown("followed the decay between like views", added, any_shape=False)


def from_repeats(attenuation: np.ndarray, times: np.ndarray, angles: np.ndarray) -> float | None:
    """What a steady decay adds for each unit of time, if like views were taken far apart in time.

    They are where a full turn closes, and everywhere in an interlaced scan.
    """
    if len(times) < _LEAST_VIEWS:
        return None
    order = np.argsort(angles % (2 * np.pi), kind="stable")
    after = np.diff(angles[order], append=angles[order[0]]) % (2 * np.pi)
    before = np.roll(after, 1)
    span = np.maximum(before + after, 1e-9)
    close = span <= min(8 * np.pi / len(times), np.pi / 4)

    def bends(values: np.ndarray) -> np.ndarray:
        """How far each view is from the line between its neighbours in angle."""
        values, share = values[order], (after / span)[:, None]
        between = share * np.roll(values, 1, axis=0) + (1 - share) * np.roll(values, -1, axis=0)
        return (values - between)[close]

    late, changed = bends(times[:, None].astype(float))[:, 0], bends(attenuation)
    if np.abs(late).max(initial=0) < np.ptp(times) / 8:
        return None
    rates = late @ changed / (late @ late)
    rate = float(np.median(rates))
    error = (changed.mean(axis=1) - rates.mean() * late).std() / np.linalg.norm(late)
    agree = np.mean(np.abs(rates - rate) < rate / 2) >= 0.75
    return rate if agree and rate > max(_LEAST_DECAY / np.ptp(times), _SURE * error) else None


def from_half_turn(attenuation: np.ndarray, times: np.ndarray, angles: np.ndarray) -> float | None:
    """What a steady decay adds for each unit of time, from the two ends of an ordered half turn.

    They show the same sample from opposite sides, so their light, middling and dark patches match.
    """
    turned = np.abs(angles - angles[0])
    steps = np.diff(turned)
    if len(times) < 2 * _LEAST_VIEWS or steps.min() < 0 or abs(turned[-1] - np.pi) > _SEAM:
        return None
    ends = np.r_[:_END_VIEWS, -_END_VIEWS:0]
    late = ends < 0
    seam = turned[ends] - np.pi * late
    # Views far from the seam count less, as a plate's absorption bends there.
    weights = 1 / (1 + (seam / _SEAM) ** 2)
    model = np.c_[late, np.vander(seam, 3)] * weights[:, None]
    levels = np.quantile(attenuation[ends], [0.15, 0.5, 0.85], axis=1).T
    solver = np.linalg.pinv(model)
    fitted = solver @ (levels * weights[:, None])
    error = (levels * weights[:, None] - model @ fitted).std() * np.linalg.norm(solver[0])
    jump = float(fitted[0].mean())
    # An axis off the middle brings other parts of an uneven sample into view.
    least = 2 * _LEAST_DECAY + _UNEVEN * np.mean(levels[:, 2] - levels[:, 0])
    alike = np.ptp(fitted[0]) < jump / 2
    return jump / np.ptp(times) if alike and jump > max(least, _SURE * error) else None
