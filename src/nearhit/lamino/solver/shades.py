"""The range of attenuations that a few projections show, from the faintest part to the densest.

Errors that are small beside a dense marker can swamp the tissue around it. That tissue may be far
lighter than one pixel's noise, and show only in the sum of all the rays that miss the markers.
"""

import math

import msgspec
import numpy as np

_BLOCKS = 128  # across the detector; pixels are averaged in square blocks
_SIGMAS, _SIGMAS_OF_SUM = 4.5, 3.5
_LIGHTEST_BODY = 5e-5  # of the densest: the shade of a body whose markers are 10,000 times as dense
_LIGHTEST_GRAIN = (
    0.06  # of the densest: the most that counts, in case an even lighter body is there
)
_DRIFT = 0.02  # of the densest: air may read this much, since the beam drifts after the flats
_SOLID = 0.9  # the share of its outline that a solid body's shadow fills
_LIGHTEST = 0.1  # a quantile of the shadow
_LEAST_BODY = 0.05  # the share of the detector that a body's shadow covers
_LARGEST_OF_NINE = 1.5  # normal values, in standard deviations
_WHOLE_SAMPLE = 0.25  # the same, for one that is taken to stand in air
_SPAN = 2.35  # standard deviations


class Shades(msgspec.Struct, frozen=True):
    """Attenuations along one ray. The default stands for a scan of which nothing is known."""

    faintest: float = 0.0
    """That of the lightest part, or of all the structure in a plate that fills the view."""
    usual: float = 0.0
    """The median over the shadow."""
    densest: float = 0.0
    texture: float = 0.0
    """The root mean square of the fine detail inside the shadow."""
    is_solid: bool = False
    """Whether the shadow is of one body, and not of separate grains or markers."""


def measure_shades(projections: np.ndarray) -> Shades:
    """For attenuations `[view, row, column]`."""
    blocks, pixels = _in_blocks(projections)
    depths, negative = np.abs(blocks), blocks[blocks < 0]
    densest = float(np.median(depths.max(axis=(1, 2))))
    # Only noise takes air below zero. Where there is no air, none is mistaken for matter.
    noise = -1.4826 * float(np.median(negative)) if len(negative) else 0.0
    in_shadow = depths > max(_DRIFT * densest, noise)
    outline = _outline(in_shadow)
    # One marker's shadow is solid too, but small.
    is_solid = bool(outline.mean() > _LEAST_BODY and in_shadow[outline].mean() >= _SOLID)
    around = _largest_around(depths)  # so that the edge of a dense part is no light one
    within = np.maximum(around[outline] - _LARGEST_OF_NINE * noise, noise)
    usual = _quantile(within, 0.5, densest)
    air = noise
    if is_solid and outline.mean() > _WHOLE_SAMPLE:  # a shade all around it is the beam's drift
        air = max(noise, _quantile(around[~outline], _LIGHTEST, 0.0))
    lightest = _quantile(around[depths > _SIGMAS * air], _LIGHTEST, densest)
    if is_solid:  # then what is too light to stand out from the noise is a part of it too
        lightest = min(lightest, _quantile(within, _LIGHTEST, densest))
    faintest = min(lightest, _SPAN * _structure(blocks))
    if not is_solid:
        between, is_seen = _shade_between(blocks, around <= _SIGMAS * noise, pixels * noise**2 / 2)
        faintest = min(faintest, _LIGHTEST_GRAIN * densest)
        if is_seen or between > _LIGHTEST_BODY * densest:
            faintest = min(faintest, between)
    return Shades(faintest, usual, densest, _texture(blocks, around >= usual / 2), is_solid)


def _in_blocks(projections: np.ndarray) -> tuple[np.ndarray, int]:
    """The blocks' means, with the sign that makes the sample positive, and the pixels in each."""
    views, height, width = projections.shape
    across = max(width // _BLOCKS, 1)
    down = min(across, height)
    whole = projections[:, : height - height % down, : width - width % across]
    rows = whole.reshape(views, height // down, down, -1).mean(axis=2)
    blocks = rows.reshape(views, height // down, -1, across).mean(axis=3, dtype=float)
    return (blocks if blocks.sum() >= 0 else -blocks), down * across


def _largest_around(blocks: np.ndarray) -> np.ndarray:
    """Of each block and its eight neighbours."""
    padded = np.pad(blocks, ((0, 0), (1, 1), (1, 1)))
    rows = np.maximum.reduce([padded[:, :-2], padded[:, 1:-1], padded[:, 2:]])
    return np.asarray(np.maximum.reduce([rows[..., :-2], rows[..., 1:-1], rows[..., 2:]]))


def _outline(in_shadow: np.ndarray) -> np.ndarray:
    """In each row, the blocks from the first to the last that lie inside the shadow."""
    inside = ~_largest_around(~in_shadow)
    from_right = np.logical_or.accumulate(inside[..., ::-1], axis=2)[..., ::-1]
    return np.asarray(np.logical_or.accumulate(inside, axis=2) & from_right)


def _quantile(values: np.ndarray, share: float, if_none: float) -> float:
    return float(np.quantile(values, share)) if len(values) else if_none


def _structure(blocks: np.ndarray) -> float:
    """The standard deviation without the noise: the part that neighbouring blocks share."""
    centred = blocks - blocks.mean(axis=(1, 2), keepdims=True)
    return math.sqrt(abs(np.sum(centred[..., 1:] * centred[..., :-1])) / centred.size)


def _texture(blocks: np.ndarray, deep: np.ndarray) -> float:
    """The same for the bends along the rows, well inside the `deep` part of the shadow."""
    inner = ~_largest_around(_largest_around(~deep))
    inner = inner[..., :-4] & inner[..., 2:-2] & inner[..., 4:]
    bends = blocks[..., 2:-2] - (blocks[..., :-4] + blocks[..., 4:]) / 2
    if blocks.shape[1] > 1:
        products = (bends[:, 1:] * bends[:, :-1])[inner[:, 1:]]
    else:
        products = (bends[..., 1:] * bends[..., :-1])[inner[..., 1:]]
    beyond_chance = products.sum() - 2 * np.linalg.norm(products)
    return math.sqrt(max(beyond_chance, 0) / max(products.size, 1))


def _shade_between(blocks: np.ndarray, clear: np.ndarray, bias: float) -> tuple[float, bool]:
    """The mean of the `clear` blocks and True, or the most that their noise could hide and False.

    In air that mean is zero, or the `bias` of a count's logarithm.
    """
    if not (count := int(clear.sum())):
        return 0.0, False
    mean = float(np.sum(blocks, where=clear)) / count
    errors = np.sum(blocks - mean, axis=0, where=clear)  # all views share the flat's noise
    doubt = _SIGMAS_OF_SUM * float(np.linalg.norm(errors)) / count
    shade = min(abs(mean), abs(mean - bias))
    return max(shade, doubt), shade > doubt
