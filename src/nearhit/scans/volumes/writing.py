"""Writing a volume from many processes, and publishing it atomically.

A volume is built in a hidden folder beside its path, whose name carries a digest of the spec, so
a resumed job finds its own and two jobs never share one. `finish` renames it into place.
"""

import math
import os
import re
import shutil
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from nearhit import outputs
from nearhit.cluster.disk import nfs
from nearhit.cluster.disk.files import sync_folder
from nearhit.errors import NearhitError
from nearhit.scans.frames import in_threads, read_at
from nearhit.scans.volumes import pyramid
from nearhit.scans.volumes.formats import PARAMETERS_FILE, create_empty, level_count, slice_file
from nearhit.scans.volumes.reading import Volume, open_volume
from nearhit.scans.volumes.spec import SaveFormat, VolumeSpec, format_for

__all__ = [
    "Volume",
    "VolumeSpec",
    "abandon",
    "check",
    "create",
    "finish",
    "format_for",
    "is_staged",
    "open_volume",
    "remake",
    "write_rows",
]

_SPARE_BYTES = 1 << 20
_FILES_AT_ONCE = 16
_REPLACEABLE = re.compile(r"recon_[0-9]+\.tiff|\.z(group|attrs|metadata)|\.DS_Store|\.(_|nfs).*")
"""In a volume's folder: its own files, and the litter of file browsers and of NFS."""


class _Stage:
    """The hidden folder. `offset` is written last, so it also says that the rest is ready."""

    def __init__(self, spec: VolumeSpec) -> None:
        self.target = Path(spec.path)
        identity = (self.target.name, spec.format, spec.shape, spec.pixel_size, spec.parameters)
        digest = xxhash.xxh3_64_hexdigest(msgspec.json.encode(identity, order="sorted"))
        self.folder = self.target.with_name(f".{self.target.name[:40]}.{digest}.partial")
        self.volume = self.folder / "volume"
        self.offset = self.folder / "offset"
        self.written = self.folder / "written"
        self.remade = self.folder / "remade.json"

    def contents(self, spec: VolumeSpec) -> VolumeSpec:
        """What the folder holds: `spec`, or what it was remade as."""
        if not self.remade.exists():
            return spec
        return msgspec.json.decode(self.remade.read_bytes(), type=VolumeSpec)


@contextmanager
def _explained(spec: VolumeSpec) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise NearhitError(f"cannot write {spec.path}: {error.strerror or error}") from None


def check(spec: VolumeSpec, inputs: Iterable[str] = ()) -> None:
    """Refuse now whatever would stop the volume from being written. `inputs` are never replaced."""
    target = Path(spec.path)
    with _explained(spec):
        if not target.name or not target.parent.is_dir():
            raise NearhitError(f"cannot write {target}: the folder {target.parent} does not exist")
        for name in inputs:
            if Path(name).resolve().is_relative_to(target.resolve()):
                raise NearhitError(f"the output {target} would replace the input {name}")
        _check_replaceable(spec)
        with tempfile.TemporaryFile(dir=target.parent) as probe:
            probe.write(b"probe")
        levels = pyramid.shapes(spec.shape) if spec.format == "zarr" else [spec.shape]
        needed = 4 * sum(map(math.prod, levels)) + _SPARE_BYTES
        held = sum(file.stat().st_blocks * 512 for file in _Stage(spec).folder.rglob("*"))
        free = shutil.disk_usage(target.parent).free
    if needed - held > free:
        raise NearhitError(
            f"{target} needs {needed / 1e9:.3g} GB, but its disk has {free / 1e9:.3g} GB free"
        )


def _check_replaceable(spec: VolumeSpec) -> None:
    target = Path(spec.path)
    nfs.refresh_way_to(target)
    try:
        target.lstat()
    except FileNotFoundError:
        return
    if target.is_dir():
        names = {entry.name for entry in target.iterdir()}
        if not names and spec.format != "h5":
            return
        others = {name for name in names if not _REPLACEABLE.fullmatch(name)}
        marker, own = PARAMETERS_FILE, {PARAMETERS_FILE}
        if spec.format == "zarr":
            marker, own = ".zattrs", {str(level) for level in range(max(len(others), 1))}
        ours = others == own and outputs.is_a(target / marker, "volume description")
        if spec.format == "h5" or not ours:
            raise NearhitError(
                f"{target} is a folder that holds something other than a {spec.format} volume; "
                "choose another --out"
            )
    elif not target.is_file():
        raise NearhitError(f"{target} is not a plain file; choose another --out")
    else:
        outputs.refuse_another_kind(target, "h5 volume", "--out")
    if not spec.overwrite:
        raise NearhitError(f"{target} already exists; pass --overwrite to replace it")


def is_staged(spec: VolumeSpec) -> bool:
    """Whether this process can see the unfinished volume, and so can write rows to it."""
    stage = _Stage(spec)
    nfs.refresh_way_to(stage.offset)
    return stage.offset.exists() and stage.volume.exists()


def create(spec: VolumeSpec) -> None:
    """Make the unfinished volume, or keep the one that an interrupted run made."""
    if is_staged(spec):
        return
    stage = _Stage(spec)
    abandon(spec)
    with _explained(spec):
        stage.written.mkdir(parents=True)
        offset = create_empty(spec, stage.volume)
        draft = stage.offset.with_suffix(".new")
        draft.write_text(str(offset))
        list(in_threads(_sync, list(stage.folder.rglob("*"))))
        draft.rename(stage.offset)
        nfs.announce(stage.folder)
        nfs.announce(stage.target.parent)


def remake(spec: VolumeSpec, wanted: VolumeSpec) -> None:
    """Give an unfinished volume the shape, parameters and slab of `wanted`, before any writing.

    It keeps its hidden folder, so `spec` still names it. Harmless if this has been done.
    """
    stage = _Stage(spec)
    wanted = replace(spec, shape=wanted.shape, parameters=wanted.parameters, slab=wanted.slab)
    with _explained(spec):
        held = replace(stage.contents(spec), overwrite=spec.overwrite)
        if held == wanted:
            return
        draft = Path(tempfile.mkdtemp(dir=stage.folder))
        offset = create_empty(wanted, draft / stage.volume.name)
        (draft / stage.offset.name).write_text(str(offset))
        (draft / stage.remade.name).write_bytes(msgspec.json.encode(wanted))
        list(in_threads(_sync, list(draft.rglob("*"))))
        for marker in stage.written.iterdir():
            marker.unlink()
        if stage.volume.is_dir():
            stage.volume.rename(draft / "replaced")
        for path in (stage.volume, stage.offset, stage.remade):
            (draft / path.name).rename(path)
        sync_folder(stage.folder)
        shutil.rmtree(draft)


def write_rows(spec: VolumeSpec, y0: int, rows: np.ndarray) -> None:
    """Write `rows[y, z, x]` of the slab from row `y0` on. They are on disk when this returns."""
    stage = _Stage(spec)
    with _explained(spec):
        held = stage.contents(spec)
    depth, height, width = held.shape
    slab = range(*held.slab or (depth,))
    if rows.shape[1:] != (len(slab), width) or not 0 <= y0 <= height - len(rows):
        raise ValueError(f"rows {rows.shape} at y = {y0} don't fit a volume of {held.shape}")
    if not len(rows):
        return
    with _explained(spec):
        offset = int(stage.offset.read_text())
        if spec.format == "h5":
            start = offset + 4 * y0 * width
            with _open_for_writing([stage.volume]) as [file]:
                for z in slab:
                    _write_at(file, rows[:, z - slab.start], start + 4 * z * height * width)
        else:
            part = pyramid.Rows(y0, slab.start, rows)
            _write_slices(stage.volume, spec.format, 0, part, offset)
            for level, finer in _coarser_levels(stage.volume, held):
                part = pyramid.halve(part, finer)
                if not len(part.values):
                    break
                _write_slices(stage.volume, "zarr", level, part)
        (stage.written / f"{y0}-{y0 + len(rows)}").touch()


def _coarser_levels(volume: Path, spec: VolumeSpec) -> Iterator[tuple[int, pyramid.Shape]]:
    """Each level of the pyramid from 1 on, with the shape of the one before."""
    count = level_count(volume) if spec.format == "zarr" else 1
    return enumerate(pyramid.shapes(spec.shape)[: count - 1], 1)


def _write_slices(
    volume: Path, format: SaveFormat, level: int, rows: pyramid.Rows, offset: int = 0
) -> None:
    _, count, width = rows.values.shape
    for first in range(0, count, _FILES_AT_ONCE):
        group = range(first, min(first + _FILES_AT_ONCE, count))
        paths = [slice_file(volume, format, rows.z0 + z, level) for z in group]
        with _open_for_writing(paths) as files:
            for z, file in zip(group, files, strict=True):
                _write_at(file, rows.values[:, z], offset + 4 * rows.y0 * width)


def _write_across_seams(volume: Path, spec: VolumeSpec, seams: list[int]) -> None:
    """Make the pyramid's rows that no one writer had all the data for."""

    def make_slice(level: int, finer: pyramid.Shape, rows: list[int], z: int) -> None:
        depth, height, width = finer
        paths = [slice_file(volume, "zarr", at, level - 1) for at in range(depth)[2 * z :][:2]]
        with ExitStack() as stack:
            sources = [stack.enter_context(path.open("rb", buffering=0)) for path in paths]
            [file] = stack.enter_context(_open_for_writing([slice_file(volume, "zarr", z, level)]))
            for y in rows:
                block = np.empty((len(paths), min(2, height - 2 * y), width), "<f4")
                for source, into in zip(sources, block, strict=True):
                    read_at(source.fileno(), into, 8 * y * width, source.name)
                row = pyramid.halve(pyramid.Rows(2 * y, 2 * z, block.swapaxes(0, 1)), finer).values
                _write_at(file, row, y * row.nbytes)

    for level, finer in _coarser_levels(volume, spec):
        if rows := pyramid.rows_across(seams, level):
            slices = list(range(-(-finer[0] // 2)))
            list(in_threads(partial(make_slice, level, finer, rows), slices))


@contextmanager
def _open_for_writing(paths: list[Path]) -> Iterator[list[int]]:
    """Write-only, because a network file system may send back whole pages that it has read."""
    files: list[int] = []
    try:
        files.extend(os.open(path, os.O_WRONLY) for path in paths)
        yield files
        if len(files) > 1:
            for file in files:  # starts each file's write-back, so that they wait together
                os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        for file in files:
            os.fdatasync(file)
    finally:
        for file in files:
            os.close(file)


def _write_at(file: int, block: np.ndarray, offset: int) -> None:
    view = np.ascontiguousarray(block, "<f4").data.cast("B")
    while view:
        count = os.pwrite(file, view, offset)
        view, offset = view[count:], offset + count


def _sync(path: Path) -> None:
    file = os.open(path, os.O_RDONLY)
    try:
        os.fsync(file)
        # NFS sends a cached page back whole, over what other machines have since written to it.
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
    finally:
        os.close(file)


def finish(spec: VolumeSpec) -> None:
    """Give the volume its name, once every row is written. Harmless if that has been done."""
    stage = _Stage(spec)
    with _explained(spec):
        if is_staged(spec):
            held = stage.contents(spec)
            _write_across_seams(stage.volume, held, _seams_if_complete(held, stage))
            try:
                _check_replaceable(spec)
            except NearhitError as error:
                raise NearhitError(f"{error} (the new volume is kept at {stage.volume})") from None
            if stage.volume.is_dir() and os.path.lexists(stage.target):
                stage.target.rename(stage.folder / "replaced")
            stage.volume.rename(stage.target)
            sync_folder(stage.target.parent)
        elif not stage.target.exists():
            raise NearhitError(f"the unfinished volume {stage.folder} has been removed")
    abandon(spec)


def _seams_if_complete(spec: VolumeSpec, stage: _Stage) -> list[int]:
    """The rows at which some writer began or ended."""
    written, seams = np.zeros(spec.shape[1], bool), set()
    for marker in stage.written.iterdir():
        start, stop = map(int, marker.name.split("-"))
        written[start:stop] = True
        seams |= {start, stop}
    if not written.all():
        raise NearhitError(
            f"{np.count_nonzero(~written)} rows of {spec.path} were never written, "
            f"from y = {written.argmin()} on"
        )
    return sorted(seams - {0, len(written)})


def abandon(spec: VolumeSpec) -> None:
    """Remove the unfinished volume. A finished one is not touched."""
    stage = _Stage(spec)
    shutil.rmtree(stage.folder, ignore_errors=True)
    nfs.announce(stage.target.parent)
