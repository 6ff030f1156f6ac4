"""Other angles that the frames may have, and the signs of them in views that share no frequency."""

import math
from statistics import NormalDist

import numpy as np

from nearhit.checks.geometry.finding import Cause
from nearhit.checks.geometry.levels import block_means
from nearhit.checks.geometry.sampling import Sampling, around_the_arc, is_arc, usual_step
from nearhit.checks.geometry.span import other_span

_SHORT_ARC, _LONG_ARC = math.radians(20), math.radians(1000)  # spans that suggest wrong units
_MOST_TURNS, _MOST_PASSES = 4, 8  # interlaced, round a full turn and over an arc
_GOLDEN = (3 - math.sqrt(5)) / 2  # of a turn, from one frame to the next
_FEWEST_VIEWS = 48
_PAIRED = 0.36  # of the views; pairs that are drawn at random hold 0.63 of them
_RING = 0.4  # variance of the squared radius, which is 1 for a cloud of noise
_RANDOM = 0.3  # correlation between one place on the ring and the next
_STEADY = 3.5  # standard deviations of the correlation between unrelated views
_SCALES = 8, 16, 32, 48  # blocks across a view
_SPIKE = 3.0  # standard deviations of a view's blocks
_SMOOTHER = 4.0  # standard deviations of chance
_REGULAR = 3.5  # standard deviations of chance
_LEAST_PASS = 8  # views in one pass of an interlaced scan
_SPARED = 0.03  # of the other steps may exceed the least jump, for each jump after the first
_JUMP = 1.2  # of the largest squared distance between neighbours in the right order
_AS_SMOOTH = 0.95  # of the mean squared distance between the stated neighbours
_ALONE = 2.0  # times the usual step: the most for the steps beside a jump
_BANDS = 8  # of rows, each with a centre of mass of its own
_CIRCLING = 0.6  # of the variance of those centres
_LEAST_SWING = 0.03  # of the shadow's standard deviation in width: more than a stage wobbles
_NEARER, _SURELY_NEARER = 0.97, 4.0  # of a squared distance, and standard errors
_UNUSUAL = 0.5  # of that lead, which must remain over other pairs that are as far apart
_STANDS_OUT = 1.1  # of the likeness that the closest pairs have by chance


def rival_angles(sampling: Sampling) -> list[tuple[Cause, np.ndarray]]:
    """The views' angles after each likely mistake: wrong units or span, or a sorted list."""
    span, angles = np.ptp(sampling.scan_angles), sampling.angles
    rivals: list[tuple[Cause, np.ndarray]] = []
    if span < _SHORT_ARC:
        rivals.append(("radians", np.degrees(angles)))
    if span > _LONG_ARC:
        rivals.append(("degrees", np.radians(angles)))
    if orders := _interlaced(sampling, _MOST_TURNS):
        golden = np.argsort(np.argsort(np.arange(len(sampling.scan_angles)) * _GOLDEN % 1))
        orders.append(sampling.scan_angles[golden][sampling.views])
    return rivals + [("order", each) for each in orders] + other_span(sampling)


def spans_radians(sampling: Sampling) -> bool:
    """Whether the angles span exactly π or 2π degrees, as no real scan does."""
    span = np.ptp(sampling.scan_angles)
    ends = np.degrees([span, span + usual_step(sampling.scan_angles)])
    return bool(np.isclose(ends[:, None], [np.pi, 2 * np.pi], rtol=1e-3).any())


def runs_smoother_in_degrees(views: np.ndarray, sampling: Sampling) -> bool:
    """Whether the neighbours are surely more alike if radians are taken for degrees."""
    # Over only a few turns, a sample that drifts also runs smoother in time than in angle.
    if math.radians(np.ptp(sampling.scan_angles)) < math.radians(120):
        return False
    rival, scales = np.radians(sampling.angles), (_likeness(views, each) for each in _SCALES)
    gains = [_continuity(each, rival) - _continuity(each, sampling.angles) for each in scales]
    return max(gains) > _SMOOTHER


def is_out_of_order(views: np.ndarray, sampling: Sampling) -> bool:
    passes = _interlaced(sampling, _MOST_PASSES) if is_arc(sampling.scan_angles) else []
    return _are_shuffled(views, sampling.angles) or any(
        _starts_again(views, each, sampling.angles) for each in passes
    )


def circles_several_times(views: np.ndarray, sampling: Sampling) -> bool:
    """Whether the centre of mass goes round once only if the frames are interlaced turns.

    For an untilted sample with air on both sides. An odd number of turns keeps every view's
    opposite in place, like a symmetric sample, whose centre of mass would stand still.
    """
    rivals = _interlaced(sampling, _MOST_PASSES)
    if not rivals or len(views) < _FEWEST_VIEWS or is_arc(sampling.scan_angles):
        return False
    bands = np.array_split(views, min(_BANDS, views.shape[1]), axis=1)
    profiles = np.stack([band.mean(axis=1) for band in bands], axis=1)
    profiles -= profiles[..., [0, -1]].mean(axis=2, keepdims=True)
    mean, columns = profiles.mean(axis=(0, 1)), np.arange(views.shape[2])
    if mean.sum() <= 0:
        return False
    columns = columns - mean @ columns / mean.sum()
    variance = mean @ columns**2 / mean.sum()
    if variance <= 0:
        return False
    x = columns / math.sqrt(variance)
    shifts, skews = profiles @ x, profiles @ (x**3 - 3 * x) / math.sqrt(6)
    least = len(views) * np.sum((_LEAST_SWING * profiles.sum(axis=2).mean(axis=0)) ** 2)
    # A hardened beam shifts a symmetric sample's shadow too, but less than it is skewed.
    return any(
        _swing(shifts, each)
        > max(_CIRCLING * len(views) * shifts.var(axis=0).sum(), _swing(skews, each), least)
        for each in rivals
    )


def repeats_out_of_step(views: np.ndarray, sampling: Sampling) -> bool:
    """Whether the views come again several times in a turn, each time a part of a step later.

    Interlaced turns do that, with or without air in view. A symmetric sample's views come again
    at the very angles that its symmetry gives, so the two disagree on which pairs are most alike.
    """
    rivals = _interlaced(sampling, _MOST_PASSES)
    if not rivals or len(views) < _FEWEST_VIEWS or is_arc(sampling.scan_angles):
        return False
    steps = abs(np.diff(sampling.scan_angles))
    step = float(steps.mean())
    if steps.sum() > 2 * np.pi + step / 2 or np.ptp(steps) > step / 4:
        return False  # only one even turn tells which views should be most alike
    (first, second), count = np.triu_indices(len(views), 1), len(views) // 3
    moving = _changes(views, _SCALES[-1])
    products = moving @ moving.T
    powers = products.diagonal()
    unlike = 1 - 2 * products[first, second] / (powers[first] + powers[second] + 1e-30)
    neighbours = unlike[second == first + 1].mean()

    def apart(angles: np.ndarray) -> np.ndarray:
        return abs((angles[first] - angles[second] + np.pi) % (2 * np.pi) - np.pi)

    def closest(own: np.ndarray, other: np.ndarray) -> np.ndarray:
        disputed = np.flatnonzero(other - own > step / 2)
        return disputed[np.argsort(own[disputed], kind="stable")[:count]]

    # Under any symmetry, pairs that are equally far apart are about equally alike.
    lags = np.rint(apart(sampling.angles) / step).astype(int)
    unusual = unlike - (np.bincount(lags, unlike) / np.bincount(lags).clip(1))[lags]
    for turns, rival in enumerate(rivals, 2):
        interlaced, symmetric = apart(rival), apart(turns * sampling.angles)
        near, far = closest(interlaced, symmetric), closest(symmetric, interlaced)
        if min(len(near), len(far)) < count or symmetric[near].mean() < symmetric[far].mean():
            continue
        error = math.sqrt((unlike[near].var() + unlike[far].var()) / count)
        # Under a lower symmetry, some of the far pairs would have nothing in common.
        most = unlike[far].mean()
        is_nearer = unlike[near].mean() < min(_NEARER * most, most - _SURELY_NEARER * error)
        is_unusual = -unusual[near].mean() > _UNUSUAL * (most - unlike[near].mean())
        if is_nearer and is_unusual and most < neighbours:
            return True
    return False


def _swing(values: np.ndarray, angles: np.ndarray) -> float:
    """The sum of squares of `[view, band]` values that a sine of the angles explains."""
    waves = np.c_[np.cos(angles), np.sin(angles)]
    return float(np.sum((waves @ np.linalg.lstsq(waves, values - values.mean(axis=0))[0]) ** 2))


def _interlaced(sampling: Sampling, most: int) -> list[np.ndarray]:
    """The views' angles if the scan took 2 to `most` interlaced passes, and its list was sorted."""
    every = sampling.scan_angles
    if np.ptp(np.sign(np.diff(every))):
        return []
    index = np.arange(len(every))
    orders = (np.argsort(index % passes, kind="stable") for passes in range(2, most + 1))
    return [every[taken][sampling.views] for taken in orders]


def _changes(views: np.ndarray, blocks: int) -> np.ndarray:
    """`[view, block]`: what moves, less each row's level, since a beam flickers in stripes."""
    means = block_means(views, blocks)[0]
    means -= means.mean(axis=0)
    return (means - means.mean(axis=2, keepdims=True)).reshape(len(views), -1)


def _likeness(views: np.ndarray, blocks: int) -> np.ndarray:
    """`[view, view]`: the correlation of what moves, in standard deviations among all pairs."""
    moving = _changes(views, blocks)
    moving /= moving.std(axis=1, keepdims=True) + 1e-20
    moving = moving.clip(-_SPIKE, _SPIKE)
    products = moving @ moving.T
    pairs = products[np.triu_indices(len(views), 1)]
    return (products - pairs.mean()) / (pairs.std() + 1e-20)


def _continuity(likeness: np.ndarray, angles: np.ndarray) -> float:
    """How alike the views at neighbouring angles are, in standard deviations of chance."""
    order = around_the_arc(angles)[0]
    return float(likeness[order[:-1], order[1:]].sum() / math.sqrt(len(order) - 1))


def _starts_again(views: np.ndarray, rival: np.ndarray, angles: np.ndarray) -> bool:
    """Whether the views jump just where the `rival` angles go back, and have no jump under those.

    `angles` rise or fall steadily. A symmetric sample is smooth in both orders.
    """
    back = np.diff(rival) * np.diff(angles) < 0
    if not 0 < back.sum() <= len(views) / _LEAST_PASS:
        return False
    for blocks in _SCALES:
        means = _changes(views, blocks)
        stated, other = (
            np.sum(np.diff(each, axis=0) ** 2, axis=1) for each in (means, means[rival.argsort()])
        )
        usual = np.quantile(stated[~back], max(1 - _SPARED * (back.sum() - 1), 0.5))
        jumps = stated[back].min() > max(usual, _JUMP * other.max())
        # A lattice flares up in one view as it lines up, which makes two large steps in a row.
        beside = np.maximum(np.roll(stated, 1), np.roll(stated, -1))[back]
        alone = beside.mean() < _ALONE * np.median(stated)
        if jumps and alone and other.mean() < _AS_SMOOTH * stated[~back].mean():
            return True
    return False


def _are_shuffled(views: np.ndarray, angles: np.ndarray) -> bool:
    """Whether the views are those of a turning sample, but unlike those at the next angles.

    Noise, and a beam that flickers, make no few pairs stand out, and trace no ring.
    """
    count = len(views)
    if count < _FEWEST_VIEWS:
        return False
    scales = [_likeness(views, blocks) for blocks in _SCALES]
    if max(_continuity(each, angles) for each in scales) > _STEADY:
        return False
    if _jumps_about_on_a_ring(views, angles):
        return True
    first, second = np.triu_indices(count, 1)
    ranks = np.arange(count // 4, count // 2)  # a lattice makes the first few pairs stand out too
    by_chance = np.mean([NormalDist().inv_cdf(1 - (rank + 1) / len(first)) for rank in ranks])
    stand_out = False
    for likeness in scales:
        pairs = likeness[first, second]
        closest = np.argsort(-pairs)[: count // 2]
        # A lattice in the right order looks the same again after a multiple of 30 degrees.
        turned = np.cos(12 * (angles[first] - angles[second])[closest])
        if turned.sum() > _REGULAR * math.sqrt(len(closest) / 2):
            return False
        # A view has two true neighbours, while the few that flicker most are all like one another.
        if len(np.union1d(first[closest], second[closest])) > _PAIRED * count:
            stand_out |= bool(pairs[closest[ranks]].mean() > _STANDS_OUT * by_chance)
    return stand_out


def _jumps_about_on_a_ring(views: np.ndarray, angles: np.ndarray) -> bool:
    """As a sample turns, its two broadest changes are like the sine and the cosine of an angle."""
    changes = _changes(views, _SCALES[0])[around_the_arc(angles)[0]]
    courses = np.linalg.svd(changes, full_matrices=False)[0]
    if courses.shape[1] < 2:
        return False
    place = (courses[:, 0] + 1j * courses[:, 1]) * math.sqrt(len(views) / 2)
    return bool(
        np.var(abs(place) ** 2) < _RING and abs(np.mean(place[1:] * place[:-1].conj())) < _RANDOM
    )
