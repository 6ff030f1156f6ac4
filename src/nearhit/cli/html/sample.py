"""What a run's page shows of its volumes: slices, a detail and the depth profile."""

from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.volumes.reading import Volume, open_volume

CUTS = 5
_MOST_PIXELS, _DETAIL = 1024, 256


class Sample(NamedTuple):
    """A few parts of one volume."""

    name: str
    """What tells it from the other volumes of a sweep."""
    size: str
    heights: list[int]
    slices: dict[str, np.ndarray]
    """By their captions. The last is a cut across the others."""
    density: np.ndarray
    contrast: np.ndarray
    """Each slice's mean, and the RMS step between its neighbouring voxels, in its middle half."""


def look_at(volume: Volume, heights: list[int] | None = None) -> Sample:
    """Reads three slices, by default ones through the sample, and a few cuts across them."""
    depth, height, width = volume.shape
    rows = height // 2 + (np.arange(CUTS) - CUTS // 2) * (height // (2 * CUTS))
    cuts = np.nan_to_num(np.concatenate([volume[:, y : y + 1] for y in rows.tolist()], axis=1))
    if heights is None:
        mass = np.cumsum(np.abs(cuts).sum(axis=(1, 2), dtype=np.float64) + 1e-30)
        heights = np.unique(np.searchsorted(mass, mass[-1] * np.array([0.2, 0.5, 0.8]))).tolist()
    step = -(-max(height, width) // _MOST_PIXELS)
    slices = {f"z = {z}": volume[z : z + 1, ::step, ::step][0].copy() for z in heights}
    if min(height, width) >= 2 * _DETAIL:
        z, y, x = heights[len(heights) // 2], (height - _DETAIL) // 2, (width - _DETAIL) // 2
        [detail] = volume[z : z + 1, y : y + _DETAIL, x : x + _DETAIL]
        slices[f"z = {z}, the middle {_DETAIL} voxels"] = detail
    across = f"y = {height // 2}, with z from 0 at the top to {depth - 1}"
    slices[across] = cuts[::step, CUTS // 2, ::step].copy()
    middle = cuts[..., width // 4 : width - width // 4].astype(np.float64)
    steps = np.diff(middle, append=middle[..., -1:])
    pixel = f" of {volume.pixel_size:g} µm" if volume.pixel_size else ""
    region = volume.parameters.get("region")
    origin = f", counted from the corner of --region {region}" if region else ""
    return Sample(
        f"TV weight {volume.parameters.get('tv_weight')}".removesuffix(".0"),
        f"{' × '.join(map(str, volume.shape))} voxels{pixel} (z, y, x){origin}",
        heights,
        slices,
        middle.mean(axis=(1, 2)),
        np.sqrt(np.mean(steps**2, axis=(1, 2))),
    )


def _open_own(path: Path, job: str) -> Volume:
    with ExitStack() as unless_sound:
        volume = unless_sound.enter_context(open_volume(path))
        if volume.parameters.get("job") != job:
            raise NearhitError(f"{path} now holds the volume of another run")
        volume.check_slices()
        unless_sound.pop_all()
    return volume


def find_own(path: Path, folder: Path, job: str) -> Volume:
    """The volume may have been moved, along with the report, to `folder`."""
    try:
        return _open_own(path, job)
    except NearhitError:
        if not (moved := folder / path.name).exists():
            raise
        return _open_own(moved, job)
