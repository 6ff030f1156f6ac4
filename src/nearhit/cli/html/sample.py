"""What a run's page shows of its volumes: slices, a detail and the depth profile."""

from contextlib import ExitStack
from itertools import product
from pathlib import Path
from typing import NamedTuple

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.volumes.reading import Volume, open_volume

CUTS = 5
_MOST_PIXELS, _DETAIL = 1024, 256


class Sample(NamedTuple):
    """A few parts of one volume."""

    weight: object
    size: str
    heights: list[int]
    slices: dict[str, np.ndarray]
    """By their captions. The last is a cut across the others."""
    corner: tuple[int, int]
    detail: np.ndarray
    """Every voxel of a part of the middle one of those slices, from the y and x of that corner."""
    density: np.ndarray
    contrast: np.ndarray
    """Each slice's mean, and the RMS step between its neighbouring voxels, in its middle half."""

    @property
    def name(self) -> str:
        return name_of(self.weight)

    @property
    def detail_place(self) -> str:
        (y, x), z = self.corner, self.heights[len(self.heights) // 2]
        return f"z = {z}, every voxel from y = {y} and x = {x}"


def name_of(weight: object) -> str:
    return f"TV weight {weight}".removesuffix(".0")


def look_at(volume: Volume, like: Sample | None = None) -> Sample:
    """Reads three slices through the sample and a few cuts across them, or what is `like` those."""
    heights = like.heights if like else None
    depth, height, width = volume.shape
    rows = height // 2 + (np.arange(CUTS) - CUTS // 2) * (height // (2 * CUTS))
    cuts = np.nan_to_num(np.concatenate([volume[:, y : y + 1] for y in rows.tolist()], axis=1))
    if heights is None:
        mass = np.cumsum(np.abs(cuts).sum(axis=(1, 2), dtype=np.float64) + 1e-30)
        heights = np.unique(np.searchsorted(mass, mass[-1] * np.array([0.2, 0.5, 0.8]))).tolist()
    step = -(-max(height, width) // _MOST_PIXELS)
    slices = {f"z = {z}": volume[z : z + 1, ::step, ::step][0].copy() for z in heights}
    z = heights[len(heights) // 2]
    y, x = like.corner if like else _richest_corner(slices[f"z = {z}"], step)
    [detail] = volume[z : z + 1, y : y + _DETAIL, x : x + _DETAIL]
    across = f"y = {height // 2}, with z from 0 at the top to {depth - 1}"
    slices[across] = cuts[::step, CUTS // 2, ::step].copy()
    middle = cuts[..., width // 4 : width - width // 4].astype(np.float64)
    steps = np.diff(middle, append=middle[..., -1:])
    pixel = f" of {volume.pixel_size:g} µm" if volume.pixel_size else ""
    region = volume.parameters.get("region")
    origin = f", counted from the corner of --region {region}" if region else ""
    return Sample(
        volume.parameters.get("tv_weight"),
        f"{' × '.join(map(str, volume.shape))} voxels{pixel} (z, y, x){origin}",
        heights,
        slices,
        (y, x),
        detail,
        middle.mean(axis=(1, 2)),
        np.sqrt(np.mean(steps**2, axis=(1, 2))),
    )


def _richest_corner(image: np.ndarray, step: int) -> tuple[int, int]:
    """Of nine details around the middle of a slice, that with the largest steps between voxels."""
    size, image = _DETAIL // step, np.nan_to_num(image)
    starts = ([max(side - size, 0) * part // 4 for part in (2, 1, 3)] for side in image.shape)
    details = {(y, x): image[y : y + size, x : x + size] for y, x in product(*starts)}
    y, x = max(details, key=lambda corner: np.square(np.diff(details[corner])).sum())
    return y * step, x * step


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
