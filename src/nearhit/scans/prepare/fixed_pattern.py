"""What the detector's fixed pattern shows: frames never divided by a flat, and light in darks."""

import numpy as np

_MOST_PIXELS, _LEAST_PIXELS = 1 << 18, 400
_ABOVE_NOISE = 1.5  # dividing by a noisy flat leaves a pattern too, but no more than the noise
_FAINT, _STRONG = 0.005, 0.04  # of the level. Rings in corrected frames stay under the second
_LEAST_STEPS = 200
_LEAST_LIGHT = 0.01  # of the beam
_LEAST_PROFILE = 0.01  # how uneven the beam must be over blocks
_AGREE = 0.25
_BLOCK = 8


def _middle(frames: np.ndarray) -> np.ndarray:
    rows = max(_BLOCK, _MOST_PIXELS // frames.shape[2])
    return frames[:, max(0, (frames.shape[1] - rows) // 2) :][:, :rows].astype(np.float64)


def _spread(values: np.ndarray) -> float:
    """The standard deviation of normal values, whatever a few others do."""
    return float(np.median(np.abs(values))) / 0.6745


def _whole_multiples(values: np.ndarray, precision: float) -> bool:
    """Whether the values are whole numbers times one factor, and not just for lack of precision."""
    steps = np.diff(np.unique(values))
    if not len(steps):
        return False
    step = np.quantile(steps, 0.1)
    whole = np.abs(steps / step - np.rint(steps / step).clip(1)) < 0.05
    return bool(whole.mean() > 0.9 and _LEAST_STEPS < np.median(values) / step < 0.1 / precision)


def never_corrected(frames: np.ndarray, transmission: bool) -> float | None:
    """The size of the pixels' unequal gain, if these views still have it, as scaled counts do.

    Rings may be a large share of an attenuation, so there the values must be whole multiples too.
    """
    precision = float(np.finfo(frames.dtype if frames.dtype.kind == "f" else "f4").eps)
    frames = _middle(frames)
    frames = frames[:, :, (frames > 0).any(axis=(0, 1))]
    if len(frames) < 3 or frames[0].size < _LEAST_PIXELS or (frames > 0).mean() < 0.95:
        return None
    fine = np.diff(np.log(frames), 2, axis=2) / np.sqrt(6)
    both, apart = fine[1:] + fine[:-1], fine[1:] - fine[:-1]
    if not (known := np.isfinite(both)).any():
        return None
    noise = _spread(apart[known]) / np.sqrt(2)
    pattern = np.sqrt(max(_spread(both[known]) ** 2 / 4 - noise**2 / 2, 0))
    if noise == 0 or pattern < max(_FAINT, _ABOVE_NOISE * noise):
        return None
    strong = transmission and pattern > _STRONG
    return (
        float(pattern)
        if strong or _whole_multiples(frames[np.isfinite(frames)], precision)
        else None
    )


def light_in_darks(flats: np.ndarray, darks: np.ndarray, usable: np.ndarray) -> float:
    """The light that reached every dark, as a share of flat less dark. 0 unless it is sure.

    Gain or stray light can put the flats' fine pattern into sound darks, but not the beam's
    profile. So both must be there in the same strength, with the photon noise of that much light.
    """
    if len(flats) < 2 or len(darks) < 2:
        return 0.0
    flats, darks = _middle(flats), _middle(darks)
    usable = (_middle(usable[None])[0] > 0) & np.isfinite(flats.sum(axis=0) + darks.sum(axis=0))
    if usable.sum() < _LEAST_PIXELS:
        return 0.0
    # Each product pairs different frames, so that their noise adds nothing to it.
    images = np.stack([darks[0], darks[1], flats[0] - darks[0], flats[1] - darks[1]])
    images = np.where(usable, images, 0)
    starts = [np.arange(0, size, _BLOCK) for size in usable.shape]
    sums, counts = (
        np.add.reduceat(np.add.reduceat(values, starts[0], axis=1), starts[1], axis=2)
        for values in (images, usable[None].astype(float))
    )
    blocks = (sums / counts)[:, counts[0] > counts.max() / 2]
    blocks -= blocks.mean(axis=1, keepdims=True)
    fine = np.diff(images, axis=2)[:, usable[:, 1:] & usable[:, :-1]]
    if blocks.shape[1] < 4 or not fine.size:
        return 0.0
    ordinary = np.abs(fine).max(axis=0)
    fine = fine[:, ordinary <= np.quantile(ordinary, 0.99)]  # without hot pixels
    broad, sharp = ((a @ d + b @ c) / (2 * c @ d) for a, b, c, d in (blocks, fine))
    chance = fine[2].std() / np.sqrt(2 * counts.max())
    uneven = blocks[2].std() > max(_LEAST_PROFILE * images[2][usable].mean(), 3 * chance)
    noises = [_spread((frames[0] - frames[1])[usable]) ** 2 for frames in (darks, flats)]
    noisy = noises[0] > (1 - _AGREE) * broad / (1 + broad) * noises[1]
    sure = uneven and noisy and broad > _LEAST_LIGHT and abs(sharp - broad) < _AGREE * broad
    return round(float(broad), 4) if sure else 0.0
