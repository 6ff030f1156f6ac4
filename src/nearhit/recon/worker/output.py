"""Writing this node's rows of the finished volumes, while their misfit is measured."""

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from nearhit.backends.host.backend import HostBackend
from nearhit.cluster.membership.member import Member
from nearhit.errors import NearhitError
from nearhit.jobs.worker.commands import CommandGone
from nearhit.parallel import parallel_map
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.parts import Parts
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.read_frames import labelled_volumes
from nearhit.recon.job.relay import Files, RelayedWriter, VolumeSink
from nearhit.recon.worker.misfit import Measured
from nearhit.scans.volumes import staging, writing
from nearhit.scans.volumes.spec import VolumeSpec, tagged
from nearhit.scans.volumes.staging import Draft
from nearhit.scans.volumes.target import doubtful_name
from nearhit.spans import length, shifted
from nearhit.state.errors import DiskFailed
from nearhit.state.ledger import job_of
from nearhit.team.mesh import Mesh

_BAND_BYTES = 1 << 30
"""The most of the solver's state whose rows are written together."""
_BLOCK_BYTES = 4 << 20
"""Of float32 voxels: a band's slices that one thread converts and writes at once."""
_BLOCK_COPIES = 4


def begin(
    mesh: Mesh, prepared: PreparedJob, files: Files, findings: Findings, drafts: list[Draft]
) -> list[bool] | None:
    """Collective. Which drafts are to be written. None if a command has come or gone meanwhile."""
    if prepared.spec.gathered and not files.choose_taker():
        return None
    begun: list[bool] | None = []
    try:
        if prepared.spec.gathered and not mesh.rank:
            begun = list(map(files.begin, drafts, labelled_volumes(prepared, findings)))
            begun = None if files.has_other_taker() else begun
    except CommandGone:
        begun = None
    except NearhitError:
        if not (files.is_outdated(prepared.spec) or files.has_other_taker()):
            raise
        begun = None
    return mesh.share(begun, list[bool] | None)  # type: ignore[no-any-return]


def write_and_measure(
    backend: HostBackend,
    mesh: Mesh,
    node: Member,
    prepared: PreparedJob,
    files: Files,
    measure: Callable[[], list[Measured]],
    drafts: list[Draft],
    begun: list[bool],
) -> dict[str, str] | None:
    """Collective. Returns the doubt of each `NODE:PATH` that stays here.

    None if the command that was taking this node's rows has gone. Writing waits for disks and
    measuring for the network, so they overlap where memory allows.
    """
    mine = [_Rows(backend, prepared, volume) for volume in backend.volumes]

    def write() -> dict[str, str] | None:
        with suppress(CommandGone):
            for rows, draft, volume, due in zip(mine, drafts, prepared.volumes, begun, strict=True):
                if due and length(rows.place):
                    files.write(draft, partial(rows.write, volume, rows.place.start))
            return {}
        return None

    if prepared.spec.gathered:
        steps: list[Callable[[], Any]] = [measure, write]
        unlimited = node.memory is None and backend.store.budget.window is None
        _, written = parallel_map(lambda step: step(), steps, 2 if unlimited else None)
        return written  # type: ignore[no-any-return]
    measured = measure()  # first, since it decides the parts' names
    doubts = mesh.share([each.doubt for each in measured], list[str])
    volumes = [
        msgspec.structs.replace(volume, path=doubtful_name(Path(volume.path))) if doubt else volume
        for volume, doubt in zip(prepared.volumes, doubts, strict=True)
    ]
    parts = _write_parts(node, volumes, mine, drafts[0])
    mesh.barrier()  # no part replaces an earlier one until all are whole
    _name_parts(node, parts, volumes[0].shape[1])
    names = [f"{node.name}:{part.spec.path}" for part in parts]
    return dict(zip(names, doubts, strict=False))


class _Rows:
    """This node's rows of one solved volume, cropped to what is written."""

    def __init__(self, backend: HostBackend, prepared: PreparedJob, solved: np.ndarray) -> None:
        self._backend, self._solved, self._slices = backend, solved, prepared.written_slices
        held, (crop, self._columns) = backend.local.rows, prepared.crop
        first = max(held.start, crop.start)
        self._kept = slice(first, max(first, min(held.stop, crop.stop)))
        self.place = shifted(self._kept, -crop.start)
        """Its rows of the output."""

    def write(self, volume: VolumeSpec, first: int, sink: VolumeSink) -> None:
        """Write them all from the row `first` of `volume` on, and commit them."""
        backend, (_, _, width) = self._backend, volume.shape
        slab, together = range(*volume.slab or volume.shape[:1]), writing.slices_together(volume)
        threads = min(backend.cores, backend.store.budget.threads.misfit)
        if isinstance(sink, RelayedWriter):
            threads = min(threads, sink.connections)
        # It holds a band, the last one and the blocks, in the memory that the misfit's planes had.
        budget = backend.store.budget
        band_bytes = min(max(budget.window or 0, budget.exchanges.misfit // 4), _BAND_BYTES)
        block_bytes = min(band_bytes // (_BLOCK_COPIES * threads), _BLOCK_BYTES)
        row_bytes = self._solved.strides[0]
        most = max(min(band_bytes // row_bytes, block_bytes // (4 * width * together)), 1)
        # Bands end on multiples of a power of two, so that they hold whole rows of a Zarr pyramid.
        cuts = _cuts(range(first, first + length(self.place)), 2 ** (most.bit_length() - 1))

        def write_block(y0: int, stored: np.ndarray, ends: tuple[int, int]) -> None:
            backend.team.check()
            chosen = shifted(slice(*ends), -slab.start)
            sink.write(writing.Block(y0, ends[0], stored[:, chosen]))

        for start, stop in pairwise(cuts):
            depth = together * max(block_bytes // (4 * width * (stop - start) * together), 1)
            with self._stored(shifted(slice(start, stop), -first)) as stored:
                blocks = pairwise(_cuts(slab, depth))
                parallel_map(partial(write_block, start, stored), blocks, threads)
        sink.commit(cuts)

    @contextmanager
    def _stored(self, band: slice) -> Iterator[np.ndarray]:
        """Some of the kept rows as the solver holds them."""
        backend, z = self._backend, self._slices
        values = self._solved[shifted(band, self._kept.start - backend.local.rows.start)]
        with backend.store.pager.using([values]):
            if z:
                yield values[:, z.start : z.stop, self._columns]
            else:
                yield np.zeros(values[:, :1, self._columns].shape, np.float32)


def _cuts(span: range, step: int) -> list[int]:
    """Its ends, and the multiples of `step` between them."""
    return [span.start, *range(span.start - span.start % step + step, span.stop, step), span.stop]


def _write_parts(
    node: Member, volumes: list[VolumeSpec], mine: list[_Rows], like: Draft
) -> list[Draft]:
    """Whole drafts, which have no names yet. `like` gives the run and the epoch."""
    here, place, drafts = Parts(node.data_dir), mine[0].place, []
    if not length(place):
        return []
    with _on_own_disk(), staging.explained(volumes[0]):
        here.declare(like.run, like.epoch)
    for volume, rows in zip(volumes, mine, strict=True):
        part = _part(volume, place, here.folder(job_of(like.run)), like.run)
        if os.path.lexists(part.path) and not part.overwrite:
            staging.check(part)  # it refuses, and another team would be no remedy
        with _on_own_disk():
            staging.prepare(part, like.run)
            staging.check(part)
            staging.begin(draft := Draft(part, like.run, like.epoch), part, anew=True)
            rows.write(part, 0, writer := writing.Writer(draft))
            with staging.explained(part):
                writer.complete()
        drafts.append(draft)
    return drafts


@contextmanager
def _on_own_disk() -> Iterator[None]:
    """If this node can't hold its part, the others may hold the whole volume."""
    try:
        yield
    except NearhitError as error:
        if type(error) in (NearhitError, staging.WriteForbidden):
            raise DiskFailed(str(error)) from None
        raise


def _name_parts(node: Member, drafts: list[Draft], all_rows: int) -> None:
    if drafts:
        first, names = drafts[0], [Path(draft.spec.path).name for draft in drafts]
        rows = first.spec.shape[1], all_rows
        here = Parts(node.data_dir)
        naming = here.naming(first.run, first.epoch, names, rows, first.spec.pixel_size)
        with staging.explained(first.spec), naming:
            for draft in drafts:
                staging.publish(draft)


def _part(volume: VolumeSpec, rows: slice, folder: Path, run: str) -> VolumeSpec:
    name, first = Path(volume.path), volume.parameters.get("first_y", 0)
    part = msgspec.structs.replace(
        volume,
        path=str(folder / tagged(name, f"_y{rows.start:05d}").name),
        shape=(volume.shape[0], length(rows), volume.shape[2]),
        parameters=volume.parameters | {"first_y": first + rows.start},
    )
    is_own = staging.is_published(part, run)  # by an epoch that ended just afterwards
    return msgspec.structs.replace(part, overwrite=volume.overwrite or is_own)
