"""Blending placed tiles into one volume, a block at a time."""

from collections.abc import Sequence
from concurrent.futures import Executor
from importlib.metadata import version

import numpy as np
from msgspec.structs import replace
from scipy import ndimage

from nearhit.mosaic.tiles import Tile, box_of
from nearhit.parallel import parallel_map
from nearhit.scans.volumes import staging
from nearhit.scans.volumes.coding import Coding
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.scans.volumes.writing import Block, Writer, finish, slices_together
from nearhit.spans import length

_LOBES = 3  # of Lanczos's filter
_WHOLE = 0.1
"""A tile that is this near to the grid, in pixels, is not resampled."""
_FEATHER = 0.3  # of a tile's radius
_CORNER_WEIGHT = 1e-8
"""Outside its cylinder a tile is much poorer, and counts only where no other has a cylinder."""
_BLOCK_VOXELS, _LEAST_SLICES, _MOST_ROWS = 1 << 23, 32, 128
_COMMITTED_TOGETHER = 16  # bands of rows


def on_grid(tiles: Sequence[Tile], corners: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The shift that puts these corners on a grid that begins at zero, and that grid's shape.

    The most central tile, or the last of equals, keeps its own grid.
    """
    central = corners[::-1][np.square(corners - corners.mean(0)).sum(1).round(3)[::-1].argmin()]
    shift = -central - np.rint(corners - central).min(0)
    return shift, (np.rint(corners + shift).astype(int) + [tile.shape for tile in tiles]).max(0)


def blend(
    tiles: Sequence[Tile], corners: np.ndarray, spec: VolumeSpec, run: str, pool: Executor
) -> None:
    """Write the volume. An earlier attempt's rows are kept, if they are undamaged."""
    (depth, height, width), together = spec.shape, slices_together(spec)
    slices = max(together, _LEAST_SLICES)
    rows = min(_BLOCK_VOXELS // (min(slices, depth) * width), _MOST_ROWS)
    rows = max(rows // together, 1) * together
    blocks = [(y, z) for y in _steps(height, rows) for z in _steps(depth, slices)]

    def values(block: tuple[slice, slice]) -> np.ndarray:
        y, z = block
        start, size = np.array([z.start, y.start, 0]), np.array([length(z), length(y), width])
        return blended(tiles, corners, start, size)

    def ends(block: tuple[slice, slice]) -> tuple[float, float]:
        return (found := values(block)).min(), found.max()

    def write(block: tuple[slice, slice]) -> None:
        stored = coding.encode(values(block))
        writer.write(Block(block[0].start, block[1].start, stored.swapaxes(0, 1)))

    coding = Coding(np.dtype(spec.dtype))
    if coding.labels:  # resampling overshoots, so the tiles' own range won't do
        extremes = np.array(parallel_map(ends, blocks, pool))
        coding = Coding.covering(spec.dtype, float(extremes.min()), float(extremes.max()))
    draft = staging.next_epoch(spec, run)
    wanted = replace(spec, parameters=spec.parameters | coding.labels)
    if not staging.begin(draft, wanted, solve=f"mosaic of {version('nearhit')}"):
        return staging.abandon(spec, run)  # the same command has finished it meanwhile
    writer, committed = Writer(draft), draft.committed()
    for part in _steps(height, _COMMITTED_TOGETHER * rows):
        if (part.start, part.stop) not in committed:
            parallel_map(write, [b for b in blocks if part.start <= b[0].start < part.stop], pool)
            writer.commit([part.start, part.stop])
    finish(draft)


def _steps(total: int, step: int) -> list[slice]:
    """They begin on multiples of `step`, as a pyramid needs."""
    return [slice(start, min(start + step, total)) for start in range(0, total, step)]


def blended(
    tiles: Sequence[Tile], corners: np.ndarray, start: np.ndarray, size: np.ndarray
) -> np.ndarray:
    """A box of the mosaic. Where no tile lies it is zero."""
    total, weights = np.zeros(size, np.float32), np.zeros(size[1:], np.float32)
    parts = []
    for tile, corner in zip(tiles, corners, strict=True):
        whole = np.rint(corner).astype(int)
        first, last = np.maximum(whole, start), np.minimum(whole + tile.shape, start + size)
        first[0], last[0] = start[0], start[0] + size[0]  # beyond its slab, a tile shows air
        if (first < last).all():
            place, own = box_of(first - start, last - first), box_of(first - whole, last - first)
            inside = tile.inside(np.r_[own[1]], np.r_[own[2]]) / (_FEATHER * tile.radius)
            weight = inside.clip(0, 1) ** 2 + _CORNER_WEIGHT * np.exp(inside.clip(max=0))
            weights[place[1:]] += weight
            parts.append((tile, first - corner, last - first, place, weight))
    for tile, origin, extent, place, weight in parts:
        total[place] += _resampled(tile, origin, extent) * (weight / weights[place[1:]]).astype(
            "f4"
        )
    return total


def _resampled(tile: Tile, origin: np.ndarray, size: np.ndarray) -> np.ndarray:
    whole = np.rint(origin).astype(int)
    margins = _LOBES * (np.abs(origin - whole) > _WHOLE)
    values = tile.read(box_of(whole - margins, size + 2 * margins), edge=True)
    for axis in np.flatnonzero(margins).tolist():
        distances = np.arange(-_LOBES, _LOBES + 1) - (origin - whole)[axis]
        taps = np.sinc(distances) * np.sinc(distances / _LOBES) * (np.abs(distances) < _LOBES)
        values = ndimage.correlate1d(values, taps / taps.sum(), axis)
        values = values[(*[slice(None)] * axis, slice(_LOBES, -_LOBES))]
    return values
