"""The range of attenuations that a few projections show, from the faintest part to the densest.

Errors that are small beside a dense marker can swamp the tissue around it. That tissue may be far
lighter than one pixel's noise, and show only in the sum of all the rays that miss the markers.
"""

import math
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np

from nearhit.lamino.solver.blocks import in_blocks, largest_around
from nearhit.lamino.solver.light_parts import lightest_share

_SIGMAS, _SIGMAS_OF_SUM = 4.5, 3.5
_DRIFT = 0.02  # of the densest: air may read this much, since the beam drifts after the flats
_BELOW_ZERO = 0.05  # the least share of noisy air, which is a half unless the beam has drifted
_SOLID = 0.9  # the share of its outline that a solid body's shadow fills
_LIGHTEST = 0.1  # a quantile of the shadow
_LEAST_BODY = 0.05  # the share of the detector that a body's shadow covers
_WHOLE_SAMPLE = 0.25  # the same, for one that is taken to stand in air
_SMOOTH = 0.2  # of its shade: the usual step between its blocks. Merged shadows are rougher
_LARGEST_OF_NINE = 1.5  # normal values, in standard deviations
_SHARP = 2  # pixels across a block
_BLUR = 3  # pixels, over which a scintillator spreads the edge of a grain
_TAILS = 2  # lengths of a tail, within which a shade counts as its edge's
_LIGHTEST_BODY = 3e-5  # of the densest: a thin one, whose markers are 10,000 times as dense
_RIM, _ALIKE, _MOST_CHANGE = 2, 1.5, 0.1  # blocks; times the sides' difference; an attenuation
_LIGHT = 0.03  # of the densest: a lighter shade between grains may be a body around them
_SPAN = 2.35  # standard deviations


class Shades(msgspec.Struct, frozen=True):
    """Attenuations along one ray. The default stands for a scan of which nothing is known."""

    faintest: float = 0.0
    """That of the lightest part, or of all the structure in a plate that fills the view."""
    densest: float = 0.0
    hidden: float = 0.0
    """The deepest that a body around the shadows can be, if it is too light to show."""
    lightest_part: float = 1.0
    """The shade of the lightest large part, as a share of the bulk's."""
    sharpest: float = 0.0
    """The densest in blocks of two pixels, since larger ones dilute a tiny grain's shade."""
    mean: float = 0.0
    """Over the whole detector."""


def measure_shades(projections: np.ndarray, tail: float = 0.0) -> Shades:
    """For attenuations `[view, row, column]`.

    A phase filter gives every edge a `tail`, which falls by a factor of e over so many pixels.
    """
    blocks, pixels = in_blocks(projections)
    blocks -= _beam_changes(blocks)[:, None, None]
    depths, negative = np.abs(blocks), blocks[blocks < 0]
    densest = float(np.median(depths.max(axis=(1, 2))))
    # Only noise takes air below zero. Where there is no air, none is mistaken for matter.
    noise = -1.4826 * float(np.median(negative)) if len(negative) else 0.0
    noise = max(noise, _LIGHTEST_BODY * densest / _SIGMAS)
    in_shadow = depths > max(_DRIFT * densest, _reach_of_noise(blocks, noise))
    outline = _outline(in_shadow)
    # One marker's shadow is solid too, but small.
    is_solid = outline.mean() > _LEAST_BODY and in_shadow[outline].mean() >= _SOLID
    faintest, hidden = min(densest, _SPAN * _structure(blocks)), 0.0
    if is_solid:
        reach = _TAILS * tail / math.sqrt(pixels)
        faintest = min(faintest, _lightest_of_a_body(depths, outline, noise, reach))
    if not is_solid or outline.mean() <= _WHOLE_SAMPLE:
        faintest = min(faintest, _lightest_among_grains(blocks, pixels, outline, noise, densest))
        hidden = _most_hidden(blocks, pixels, noise, densest)
    if is_solid and _are_merged(blocks, outline, noise):
        hidden = max(hidden, faintest)
    sharpest = float(np.median([in_blocks(view[None], _SHARP)[0].max() for view in projections]))
    lightest_part = lightest_share(blocks, _DRIFT * densest)
    return Shades(faintest, densest, hidden, lightest_part, sharpest, float(blocks.mean()))


def _are_merged(blocks: np.ndarray, outline: np.ndarray, noise: float) -> bool:
    """Whether a solid shadow in air is that of many dense parts, between which no ray looks."""
    step = np.median(np.abs(np.diff(blocks, append=0.0))[outline]) - noise
    return bool(outline.mean() < _SOLID and step > _SMOOTH * np.median(blocks[outline]))


def _reach_of_noise(blocks: np.ndarray, noise: float) -> float:
    """The shade that noise can give air, judged by how far some blocks are below zero.

    Noise goes both ways. If hardly any of the blocks within that reach are below zero, those are
    flaws in a faint body, such as a filter leaves at the detector's rim.
    """
    patches = -float(largest_around(blocks).min())  # of filtered noise, which is smooth
    reach = max(noise, min(patches, _SIGMAS * noise))
    below, within = np.count_nonzero(blocks <= 0), np.count_nonzero(blocks <= reach)
    return reach if below >= _BELOW_ZERO * within else 0.0


def _beam_changes(blocks: np.ndarray) -> np.ndarray:
    """What an unsteady beam adds to each view. A shade that all views share may be a light plate.

    The beam changes both sides of the detector alike, while a sample's corner shades only one.
    """
    rims = np.stack([blocks[..., :_RIM], blocks[..., -_RIM:]]).reshape(2, len(blocks), -1)
    left, right = np.median(rims, axis=2)
    air, doubt = (left + right) / 2, (left - right).std()
    if air.std() <= _ALIKE * doubt or np.ptp(air) > _MOST_CHANGE:
        return np.zeros(len(blocks))
    return np.asarray(air - max(air.min() - np.ptp(air) / 2, 0.0) + doubt)


def _lightest_of_a_body(
    depths: np.ndarray, outline: np.ndarray, noise: float, reach: float
) -> float:
    """Within its outline, what is too light to stand out from the noise is a part of it too."""
    around, air = largest_around(depths), noise  # so that a dense part's edge is no light one
    if outline.mean() > _WHOLE_SAMPLE:  # a shade all around it is the beam's drift
        air = max(noise, _lightest(around[~outline], 0.0))
    for _ in range(round(reach)):
        around = largest_around(around)
    within = np.maximum(around[outline] - _LARGEST_OF_NINE * noise, noise)
    return min(_lightest(around[depths > _SIGMAS * air]), _lightest(within))


def _lightest_among_grains(
    blocks: np.ndarray, pixels: int, outline: np.ndarray, noise: float, densest: float
) -> float:
    """They may be markers in a far lighter body, which shows only in all the rays between them.

    Those rays keep clear of the grains' blur. Where crowding leaves none, the median of the rays
    that only just miss them still shows it, unless those further off show that it is the blur.
    """
    around, wider = _nearby(blocks, pixels)
    found, limit = [_lightest(wider[np.abs(blocks) > _SIGMAS * noise])], _SIGMAS * noise
    light = max(limit, _LIGHT * densest)
    clear, between = wider <= limit, (around <= light) & outline
    further_off = between & (wider <= light), between & (around <= limit)
    most_between = min(sum(_level(blocks, rays, np.median)) for rays in further_off)
    for rays, average, most in (clear, np.mean, math.inf), (between, np.median, most_between):
        level, doubt = _level(blocks, rays, average)
        bias = pixels * noise**2  # twice that of a count's logarithm in air
        if min(level, most) - bias > max(doubt, _LIGHTEST_BODY * densest):
            found.append(level)
    return min(found)


def _most_hidden(blocks: np.ndarray, pixels: int, noise: float, densest: float) -> float:
    """The deepest that a body around the grains can be, given the rays that miss them."""
    level, doubt = _level(blocks, _nearby(blocks, pixels)[1] <= _SIGMAS * noise, np.mean)
    return min(abs(level - pixels * noise**2 / 2) + doubt, densest)


def _nearby(blocks: np.ndarray, pixels: int) -> tuple[np.ndarray, np.ndarray]:
    """The deepest shade beside each block, and within the reach of a scintillator's blur."""
    around = wider = largest_around(np.abs(blocks))
    for _ in range(math.ceil(_BLUR / math.sqrt(pixels))):
        wider = largest_around(wider)
    return around, wider


def _level(
    blocks: np.ndarray, rays: np.ndarray, average: Callable[[np.ndarray], Any]
) -> tuple[float, float]:
    """The average of these blocks, and the most that noise can have moved it."""
    if not (count := int(rays.sum())):
        return 0.0, math.inf
    level = float(average(blocks[rays]))
    errors = np.sum(blocks - level, axis=0, where=rays)  # all views share the flat's noise
    return level, _SIGMAS_OF_SUM * float(np.linalg.norm(errors)) / count


def _outline(in_shadow: np.ndarray) -> np.ndarray:
    """In each row, the blocks from the first to the last that lie inside the shadow."""
    inside = ~largest_around(~in_shadow)
    from_right = np.logical_or.accumulate(inside[..., ::-1], axis=2)[..., ::-1]
    return np.asarray(np.logical_or.accumulate(inside, axis=2) & from_right)


def _lightest(values: np.ndarray, if_none: float = math.inf) -> float:
    return float(np.quantile(values, _LIGHTEST)) if len(values) else if_none


def _structure(blocks: np.ndarray) -> float:
    """The standard deviation without the noise: the part that neighbouring blocks share."""
    centred = blocks - blocks.mean(axis=(1, 2), keepdims=True)
    return math.sqrt(abs(np.sum(centred[..., 1:] * centred[..., :-1])) / centred.size)
