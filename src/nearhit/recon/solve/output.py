"""Writing this node's rows of the finished volumes, while their misfit is measured."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from nearhit.lamino.solver.state import Volume
from nearhit.parallel import parallel_map
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.relay import Files
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.partition import batches, length, shifted
from nearhit.recon.solve.misfit import measure_misfit
from nearhit.recon.solve.workspace import Workspace
from nearhit.scans.volumes import writing

_ROWS_AT_ONCE = 16
_BYTES_AT_ONCE = 64 << 20
_BYTES_IN_PLACE = 256 << 20


def write_and_measure(
    workspace: Workspace, spec: JobSpec, files: Files, findings: Findings, solved: list[Volume]
) -> tuple[list[str], float | None]:
    """Collective. Returns `NODE:PATH` for each file that stays on this node, and the misfit.

    Writing waits for disks and measuring for the network, so they overlap where memory allows.
    """
    if spec.gathered and spec.settled:
        if workspace.mesh.rank == 0:
            for number, volume in enumerate(spec.solved_volumes):
                files.remake(number, volume)
        workspace.mesh.barrier()
    steps: list[Callable[[], Any]] = [
        (lambda: None)
        if spec.problem.direct
        else partial(measure_misfit, workspace, findings, solved[0]),
        partial(_write_volumes, workspace, spec, files, solved),
    ]
    unlimited = workspace.node.memory is None and workspace.budget.window is None
    misfit, parts = parallel_map(lambda step: step(), steps, 2 if unlimited else None)
    return parts, misfit


def _write_volumes(
    workspace: Workspace, spec: JobSpec, files: Files, solved: list[Volume]
) -> list[str]:
    labelled, crop = spec.solved_volumes, workspace.geometry.crop
    kept = slice(max(workspace.rows.start, crop.start), min(workspace.rows.stop, crop.stop))
    if length(kept) <= 0:
        return []
    place, slices = shifted(kept, -crop.start), spec.written_slices
    parts = []
    for number, each in enumerate(solved):
        whole = each.floats(slice(None))
        rows = whole[shifted(kept, -workspace.rows.start), :, crop]
        rows = rows[:, slices.start : slices.stop] if slices else np.zeros_like(rows[:, :1])
        if spec.out_on_nodes:
            part = _part(labelled[number], place, Path(workspace.node.data_dir) / "volumes")
            writing.create(part)
            _write(workspace, rows, 0, partial(writing.write_rows, part), part.format == "h5")
            writing.finish(part)
            parts.append(f"{workspace.node.name}:{part.path}")
        else:
            volume = spec.volumes[number]
            in_place = volume.format == "h5" and writing.is_staged(volume)
            _write(workspace, rows, place.start, partial(files.write_rows, number), in_place)
    return parts


def _part(volume: writing.VolumeSpec, rows: slice, folder: Path) -> writing.VolumeSpec:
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
    workspace: Workspace,
    rows: np.ndarray,
    first: int,
    write: Callable[[int, np.ndarray], None],
    in_place: bool,
) -> None:
    """`in_place` says that `write` puts the rows in one file, without a copy of them."""

    def write_batch(batch: slice) -> None:
        workspace.mesh.check()
        with workspace.pager.using([rows[batch]]):
            write(first + batch.start, rows[batch])

    window, threads = (
        workspace.budget.window,
        min(workspace.node.cores, workspace.budget.threads.misfit),
    )
    size = min(_BYTES_AT_ONCE, window // workspace.node.cores) if window else _BYTES_AT_ONCE
    most = min(_ROWS_AT_ONCE, size // rows.strides[0])
    # Batches end on multiples of a power of two, so that they hold whole rows of a Zarr pyramid.
    step = 2 ** (max(most, 1).bit_length() - 1)
    ends = [0, *range(step - first % step, len(rows), step), len(rows)]
    cuts = list(map(slice, ends, ends[1:]))
    if in_place and not window and workspace.node.memory is None:
        # Threads would only spin on the file's lock. The second writes while the first syncs.
        cuts, threads = batches(len(rows), _BYTES_IN_PLACE // rows.strides[0]), 2
    parallel_map(write_batch, cuts, threads)
