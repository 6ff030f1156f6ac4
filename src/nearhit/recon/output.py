"""Writing this node's rows of the finished volumes."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from nearhit.parallel import parallel_map
from nearhit.recon.partition import length, shifted
from nearhit.recon.relay import Files
from nearhit.recon.share import Share
from nearhit.recon.spec import JobSpec
from nearhit.scans import volumes

_ROWS_AT_ONCE = 16
_BYTES_AT_ONCE = 64 << 20


def write_volumes(share: Share, spec: JobSpec, files: Files, solved: list[np.ndarray]) -> list[str]:
    """Collective. Returns `NODE:PATH` for each file that stays on this node."""
    labelled = spec.solved_volumes
    if spec.gathered and spec.settled:
        if share.mesh.rank == 0:
            for number, volume in enumerate(labelled):
                files.remake(number, volume)
        share.mesh.barrier()
    crop = share.geometry.crop
    kept = slice(max(share.rows.start, crop.start), min(share.rows.stop, crop.stop))
    if length(kept) <= 0:
        return []
    place, slices = shifted(kept, -crop.start), spec.written_slices
    parts = []
    for number, whole in enumerate(solved):
        rows = whole[shifted(kept, -share.rows.start), :, crop]
        rows = rows[:, slices.start : slices.stop] if slices else np.zeros_like(rows[:, :1])
        if spec.out_on_nodes:
            part = _part(labelled[number], place, Path(share.node.data_dir) / "volumes")
            volumes.create(part)
            _write(share, rows, 0, partial(volumes.write_rows, part))
            volumes.finish(part)
            parts.append(f"{share.node.name}:{part.path}")
        else:
            _write(share, rows, place.start, partial(files.write_rows, number))
    return parts


def _part(volume: volumes.VolumeSpec, rows: slice, folder: Path) -> volumes.VolumeSpec:
    """The job's id is in the path, so a part replaces only the same rows of the same job."""
    name = Path(volume.path)
    name = name.with_stem(f"{name.stem}_y{rows.start:05d}")
    return msgspec.structs.replace(
        volume,
        path=str(folder / str(volume.parameters["job"]) / name.name),
        shape=(volume.shape[0], length(rows), volume.shape[2]),
        parameters=volume.parameters | {"first_y": rows.start},
        overwrite=True,
    )


def _write(
    share: Share, rows: np.ndarray, first: int, write: Callable[[int, np.ndarray], None]
) -> None:
    def write_batch(batch: slice) -> None:
        share.mesh.check()
        with share.pager.using([rows[batch]]):
            write(first + batch.start, rows[batch])

    window = share.budget.window
    size = min(_BYTES_AT_ONCE, window // share.node.cores) if window else _BYTES_AT_ONCE
    most = min(_ROWS_AT_ONCE, size // rows.strides[0])
    # Batches end on multiples of a power of two, so that they hold whole rows of a Zarr pyramid.
    step = 2 ** (max(most, 1).bit_length() - 1)
    ends = [0, *range(step - first % step, len(rows), step), len(rows)]
    parallel_map(write_batch, list(map(slice, ends, ends[1:])), share.pool)
