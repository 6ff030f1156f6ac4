"""A prepared pixel's whole noise, from frames that should be alike.

One projection can't show it: a scintillator hides noise from neighbouring pixels, and phase fringes
pass for noise.
"""

import math
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import in_threads
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan

_FEWEST_FLATS = 3  # one at each end of a scan is often a mean of many
_QUIETEST_FLATS = 7.0  # how much noisier a projection may be; beyond that it has fringes
_BEND = 1.4826 / math.sqrt(6)  # white noise, over the median size of its second differences
_MOST_PAIRS, _ENOUGH_PIXELS = 4, 1 << 18
_RING, _FEWEST_WAVES = 1 / 16, 16  # a ring of frequencies: its least width, and the first's size
_BLOCK = 8  # pixels a side, beyond which no scintillator spreads its noise
_MOST_BLOCKS = 32  # along each side


class AlikeFrames(NamedTuple):
    """The noise between neighbouring views, and what two flats show, if there are any."""

    changing: float
    whole: float = 0.0
    fine: float = 0.0
    """What the flats' neighbouring pixels imply."""
    level: np.floating = np.float32(0)


def compare_alike(scan: Scan, preparer: Preparer) -> AlikeFrames:
    steps = [_changing_noise, _in_flats]
    changing, in_flats = in_threads(lambda step: step(scan, preparer), steps)
    return AlikeFrames(changing, *in_flats)


def frame_noise(alike: AlikeFrames, views: np.ndarray, between_pixels: float) -> float:
    """In attenuation. `views` are spread over the scan, and show the noise `between_pixels`.

    The views give an upper bound. Flats give a lower one, as each may be a mean of many frames,
    and show what share of the noise lies between pixels.
    """
    changing, whole, fine, level = alike
    in_views = math.hypot(changing, _fixed_noise(views))
    if not fine:
        return in_views
    in_flats = whole * math.exp(max(float(views[0].mean() - level), 0) / 2)  # less light
    return max(in_flats, min(in_views, between_pixels * whole / fine, _QUIETEST_FLATS * in_flats))


def most_noise(scan: Scan, views: np.ndarray) -> float:
    """The bound that even a single flat sets, by its roughness. Without flats there is none."""
    in_flat = scan.references().noise * math.exp(max(float(views[0].mean()), 0) / 2)
    return _QUIETEST_FLATS * in_flat or math.inf


def _in_flats(scan: Scan, preparer: Preparer) -> tuple[float | np.floating, ...]:
    if (flats := two_flats(scan, preparer)) is None:
        return ()
    noise = (flats[0] - flats[1]) / math.sqrt(2)
    whole = math.sqrt(np.square(noise, dtype="f8").mean())
    return whole, _BEND * float(np.median(np.abs(np.diff(noise, 2)))), flats[0].mean()


def two_flats(scan: Scan, preparer: Preparer) -> list[np.ndarray] | None:
    """Prepared as projections are."""
    if scan.flats and len(scan.flats) >= _FEWEST_FLATS:
        flipped = tuple(axis for axis, flip in enumerate(scan.layout.flips, 1) if flip)
        with suppress(NearhitError):  # a flat that screening has let pass may still be blank
            raw = np.flip(replace(scan.flats, rows=scan.rows_read).read(0, 2), flipped)
            return [preparer.in_band(preparer.prepare(flat[None], 0)[0]) for flat in raw]
    return None


def _changing_noise(scan: Scan, preparer: Preparer) -> float:
    """From the differences of neighbouring views, which also hold the sample's movement.

    Noise is white or blurred, so its power never rises with frequency. What does rise is movement.
    """
    order, shape = np.argsort(scan.angles).tolist(), (scan.height, scan.width)
    pairs = min(_MOST_PAIRS, math.ceil(_ENOUGH_PIXELS / math.prod(shape)), len(order) - 1)
    radii = np.hypot(np.fft.fftfreq(shape[0])[:, None], np.fft.rfftfreq(shape[1])).ravel()
    last = min(_FEWEST_WAVES, radii.size - 1)
    rings = (radii / max(_RING, np.partition(radii, last)[last])).astype(np.intp)
    waves = np.bincount(rings)
    power = np.zeros(len(waves))
    for pair in range(pairs):
        at = (2 * pair + 1) * (len(order) - 1) // (2 * pairs)
        change = preparer.view(scan, order[at + 1]) - preparer.view(scan, order[at])
        spectrum = np.abs(np.fft.rfft2(change, norm="ortho")).ravel()
        power += np.bincount(rings, spectrum**2) / (2 * pairs)
    power, waves = power[waves > 0], waves[waves > 0]
    return math.sqrt(np.average(np.minimum.accumulate(power / waves), weights=waves))


def _fixed_noise(views: np.ndarray) -> float:
    """The fine pattern that all views share, such as the mean flat's own noise."""
    if (count := len(views)) < 2:
        return 0.0
    rows, columns = map(_blocks, views.shape[1:])
    blocks = views[:, rows[:, None, :, None], columns[:, None, :]].astype("f8")
    blocks -= blocks.mean(axis=(-2, -1), keepdims=True)
    products = np.mean(blocks.sum(axis=0) ** 2 - np.square(blocks).sum(axis=0))
    return math.sqrt(max(products, 0) / (count * (count - 1)))


def _blocks(size: int) -> np.ndarray:
    """`[block, pixel]` along a side, evenly spread."""
    side = min(_BLOCK, size)
    starts = np.linspace(0, size - side, min(size // side, _MOST_BLOCKS)).astype(int)
    return starts[:, None] + np.arange(side)
