"""From the levels of frames: which darks and flats are sound, and each projection's open beam.

Everything here is a function of `levels.Patches.levels`, and of what the files declare.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from nearhit.scans.prepare.pixel_values import is_full_scale

LEAST_CHANGE = 0.005
"""A beam that changes by less is left alone."""

_UNLIT = 0.3  # of the brightest flat
_ODD_FLAT = 0.08  # in mean attenuation, against the flats taken with it
_LIT_DARK = 0.005  # of the beam
_ONE_SIDED, _LEAST_PATCHES = 5, 16
_HARMONICS = 5
_NEARLY_A_TURN, _LEAST_VIEWS = np.radians(330), 16
_APART = 3  # times their own range: the gap between two levels of flats
_NEW_GROUP = 6  # times the usual step from one flat to the next
_EVEN = 0.05  # of a change of beam: how much it may vary over the frame

Misfit = Callable[[np.ndarray], np.ndarray]
"""For a guess at each projection's beam, the `unevenness` that it leaves."""
MatchesAir = Callable[[np.ndarray, float], bool]
"""Whether the projections nearest to a time have air at these levels."""


def unevenness(attenuation: np.ndarray, angles: np.ndarray) -> np.ndarray:
    """How much is `unexplained`, even by a plate that leans and so repeats only every turn."""
    left = unexplained(attenuation, angles)
    if np.ptp(angles) > _NEARLY_A_TURN and len(angles) >= _LEAST_VIEWS:
        lean = unexplained(np.c_[np.cos(angles), np.sin(angles)], angles)
        left = left - lean @ np.linalg.lstsq(lean, left, rcond=1e-6)[0]
    return left.std(axis=0)


def unexplained(attenuation: np.ndarray, angles: np.ndarray) -> np.ndarray:
    """The part of each column of `attenuation` that a turning sample doesn't explain.

    A sample's changes are smooth and repeat every half turn, whereas a beam's go with time.
    """
    turns = np.outer(angles, 2 * np.arange(1 + min(_HARMONICS, len(angles) // 8)))
    smooth = np.hstack([np.cos(turns), np.sin(turns[:, 1:])])
    return attenuation - smooth @ np.linalg.lstsq(smooth, attenuation, rcond=1e-6)[0]


def lit_darks(darks: np.ndarray, flat_level: float) -> np.ndarray:
    """Marks the darks that are brighter than the darkest by more than noise and drift."""
    level = darks.mean(axis=1)
    lowest = level.argmin()
    noise = np.median((darks - darks[lowest]).std(axis=1)) / np.sqrt(darks.shape[1])
    allowed = max(_LIT_DARK * (flat_level - level[lowest]), 0.05 * abs(level[lowest]))
    excess = level - level[lowest]
    return (excess > allowed) & (excess > min(8 * noise, 10 * allowed))


def overexposed_flats(flats: np.ndarray) -> np.ndarray:
    """Marks a few flats that are clipped or have a wild pixel, and so would outshine the others."""
    top, middle = flats.max(), np.median(flats, axis=1)
    full_scale = is_full_scale(top)
    clipped = full_scale & (middle == top) & (flats.shape[1] > 1)
    peaks = flats.max(axis=1) / middle
    wild = (peaks > np.median(peaks) / _UNLIT) & (flats.max(axis=1) * _UNLIT > np.median(middle))
    marked = clipped | (wild & (middle > _UNLIT * middle.max()))
    return marked & (marked.mean() < 0.5)


@dataclass(frozen=True)
class FlatVerdict:
    """Why each unsound flat is left out, and each projection's beam over the kept flats' mean."""

    reasons: dict[int, str]
    drift: np.ndarray
    apart: float = 0.0
    """How far the kept flats' groups differ, if the projections refute a drift between them."""


def judge_flats(
    flats: np.ndarray,
    taken_at: np.ndarray | None,
    times: np.ndarray,
    end: int,
    misfit: Misfit,
    least: float,
    matches_air: MatchesAir,
) -> FlatVerdict:
    """`flats` are levels above the dark, divided by the declared beam.

    `times` counts the projections taken before each projection, and `taken_at` those before each
    flat. Without it, groups of flats may lie evenly from 0 to `end`, if the projections agree.
    `least` is a level that the projections reach even where their beam is weakest.
    """
    level = flats.mean(axis=1)
    lit = np.flatnonzero(level > _UNLIT * np.sort(level)[len(level) * 9 // 10])
    unlit = {int(at): "no beam" for at in np.setdiff1d(np.arange(len(flats)), lit)}
    weak = level[lit] < (1 - _ODD_FLAT) * least
    if np.count_nonzero(~weak) > 1:
        unlit |= dict.fromkeys(lit[weak].tolist(), "dimmer than the projections")
        lit = lit[~weak]
    steady = np.ones(len(times))
    if not len(lit):
        return FlatVerdict({}, steady)
    began = 0.0 if taken_at is None else float(taken_at[lit[0]])
    together = FlatVerdict(unlit | _unsound(flats, lit, began, matches_air), steady)
    if len(lit) < 2:
        return together
    if taken_at is not None:
        guesses, allowed, spread = [taken_at[lit]], 2.0, None
    else:
        later = np.arange(len(lit)) > np.abs(np.diff(level[lit])).argmax()
        guesses, allowed, spread = [end * later, end * ~later], 0.7, _spread(level[lit], end)
    rejected, best = [], None
    for guess in guesses if spread is None else [*guesses, spread]:
        if best and guess is not spread:
            continue
        groups = {float(at): lit[guess == at] for at in np.unique(guess)}
        odd: dict[int, str] = {}
        for time, group in groups.items():
            odd |= _unsound(flats, group, time, matches_air)
        groups = {at: np.setdiff1d(group, list(odd)) for at, group in groups.items()}
        drift = _interpolated(level, groups, times)
        if drift is not None:
            ratios = misfit(drift) / np.maximum(misfit(steady), 1e-9)
            if ratios.min() < allowed:
                best, allowed = FlatVerdict(unlit | odd, drift), ratios.min()
            elif guess is not spread:
                rejected.append((groups, odd))
    if best:
        return best
    for groups, odd in rejected:
        if others := _of_another_beam(flats, groups, matches_air):
            return FlatVerdict(unlit | odd | others, steady)
    refuted = rejected[0][0].values() if rejected else ()
    kept = [np.setdiff1d(group, list(together.reasons)) for group in refuted]
    return replace(together, apart=_surely_apart([flats[group] for group in kept if len(group)]))


def _surely_apart(groups: list[np.ndarray]) -> float:
    """The range of these groups of flats in attenuation, or 0 if flicker or noise explains it."""
    if len(groups) < 2:
        return 0.0
    means = np.array([group.mean(axis=0) for group in groups])
    flicker = max(np.log(group.mean(axis=1)).std() for group in groups)
    noise = (means[0] - means[-1]).std() / means.mean() / np.sqrt(means.shape[1])
    apart = float(np.ptp(np.log(means.mean(axis=1))))
    return apart if apart > _NEW_GROUP * max(flicker, noise) else 0.0


def _spread(level: np.ndarray, end: int) -> np.ndarray | None:
    """Even times for undated flats whose levels make three groups or more, or leap one way."""
    steps = np.diff(np.log(level))
    begins = np.abs(steps) > max(LEAST_CHANGE / 2, _NEW_GROUP * np.median(np.abs(steps)))
    if not begins.any() and max(steps.min(), -steps.max()) > LEAST_CHANGE:
        begins[:] = True
    return np.cumsum(np.r_[0, begins]) * end / begins.sum() if begins.sum() > 1 else None


def ends_of_one_group(logs: np.ndarray) -> tuple[float, float] | None:
    """The first and the last flat's beam, if these logarithms of theirs make a sloping line."""
    if len(logs) < _LEAST_VIEWS:
        return None
    line = np.polyval(np.polyfit(times := np.arange(len(logs)), logs, 1), times)
    is_line = np.ptp(line) > max(LEAST_CHANGE, (logs - line).std() / _EVEN)
    return (float(np.exp(line[0])), float(np.exp(line[-1]))) if is_line else None


def _of_another_beam(
    flats: np.ndarray, groups: dict[float, np.ndarray], matches_air: MatchesAir
) -> dict[int, str]:
    """Where the beam didn't drift from one group to the next: those that the air doesn't match."""
    means = {at: flats[group].mean(axis=0) for at, group in groups.items()}
    matching = [at for at in groups if matches_air(means[at], at)]
    if not matching or np.ptp([np.log(means[at].mean()) for at in matching]) > 2 * LEAST_CHANGE:
        return {}
    others: dict[int, str] = {}
    flicker = max(np.log(flats[group].mean(axis=1)).std() for group in groups.values())
    for at in groups.keys() - matching:
        more = np.log(means[at] / means[matching[0]])
        if more.mean() > 0 and not more.std() < _EVEN * more.mean() + LEAST_CHANGE:
            return {}  # the dimmer flats may match because they show the sample
        if abs(more.mean()) > max(2 * LEAST_CHANGE, 6 * flicker):
            way = "brighter" if more.mean() > 0 else "dimmer"
            others |= dict.fromkeys(groups[at].tolist(), f"{way} than the air beside the sample")
    return others


def two_levels(flats: np.ndarray, group: np.ndarray) -> tuple[np.ndarray, np.ndarray] | None:
    """The dim flats and the bright ones, if `_odd_flats` would take their gap for flicker."""
    if len(group) < 3:
        return None
    levels = np.log(flats[group].mean(axis=1))
    order = np.argsort(levels, kind="stable")
    first = int(np.diff(levels[order]).argmax()) + 1
    dim, bright = levels[order[:first]], levels[order[first:]]
    apart = bright[0] - dim[-1] > max(_ODD_FLAT, _APART * np.ptp(dim), _APART * np.ptp(bright))
    if apart and len(group) / 4 <= len(bright) < len(dim):
        return np.sort(group[order[:first]]), np.sort(group[order[first:]])
    return None


def _unsound(
    flats: np.ndarray, group: np.ndarray, time: float, matches_air: MatchesAir
) -> dict[int, str]:
    """`_odd_flats`, after the one of `two_levels` that the air or a sample's texture refutes."""
    others: dict[int, str] = {}
    if parts := two_levels(flats, group):
        dim, bright = parts
        others = _of_another_beam(flats, {time: dim, time + 1e-3: bright}, matches_air)
        logs = [np.log(np.maximum(flats[part], 1e-3 * flats[part].mean())) for part in parts]
        noise = min(np.diff(each, axis=0).std(axis=1).mean() for each in logs if len(each) > 1)
        lost = logs[1].mean(axis=0) - logs[0]
        if not others and lost.std(axis=1).min() > _EVEN * lost.mean() + LEAST_CHANGE + 2 * noise:
            others = dict.fromkeys(dim.tolist(), "something is in view")
    return others | _odd_flats(flats, np.setdiff1d(group, list(others)))


def contradict_their_exposures(flats: np.ndarray, exposures: np.ndarray) -> bool:
    """Whether the flats of the longest exposure are no brighter than those of the shortest."""
    longer = np.log(exposures.max() / exposures.min())
    ends = (
        np.median(flats[exposures == end].mean(axis=1)) for end in np.quantile(exposures, [1, 0])
    )
    return bool(longer > 2 * _ODD_FLAT and abs(np.log(np.divide(*ends))) < longer / 4)


def _odd_flats(flats: np.ndarray, group: np.ndarray) -> dict[int, str]:
    """Flats that are unlike the brighter half of their group, as light is only ever lost."""
    order = np.argsort(flats[group].mean(axis=1), kind="stable")
    usual = flats[group[order[len(group) // 2]]]
    counted = usual > 0.1 * usual.mean()
    losses = -np.log(np.maximum(flats[group][:, counted] / usual[counted], 1e-3))
    loss = losses.mean(axis=1)
    # Noise and a beam that wanders brighten some patches as much as they darken others.
    local = losses - np.median(losses, axis=1, keepdims=True)
    shaded = local.max(axis=1) > np.maximum(_ODD_FLAT, -_ONE_SIDED * local.min(axis=1))
    shaded &= counted.sum() >= _LEAST_PATCHES
    flicker = np.median(np.abs(loss[order[len(group) // 2 :]]))
    return dict.fromkeys(group[shaded].tolist(), "something is in view") | {
        int(at): f"{'dimmer' if lost > 0 else 'brighter'} than the flats taken with it"
        for at, lost in zip(group, loss, strict=True)
        if abs(lost) > max(_ODD_FLAT, 6 * flicker)
    }


def _interpolated(
    level: np.ndarray, groups: dict[float, np.ndarray], times: np.ndarray
) -> np.ndarray | None:
    """The beam between groups of flats, or None if they differ by no more than their flicker."""
    means = np.array([level[group].mean() for group in groups.values()])
    mean = level[np.concatenate(list(groups.values()))].mean()
    error = max(level[group].std() / np.sqrt(len(group)) for group in groups.values())
    if np.ptp(means) <= max(LEAST_CHANGE * mean, 5 * error):
        return None
    knots, values = [], []
    for at, group in groups.items():
        # The beam also falls while flats are taken, so each side of a group has its own level.
        line = np.polyfit(group, level[group], 1 if len(group) > 3 else 0)
        knots += [at - 0.5, at - 0.5 + 1e-3]
        values += np.polyval(line, group[[0, -1]]).tolist()
    return np.interp(times, knots, values) / mean
