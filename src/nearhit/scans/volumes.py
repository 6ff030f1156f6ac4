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
from contextlib import contextmanager
from pathlib import Path

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from nearhit.errors import NearhitError
from nearhit.scans.frames import in_threads
from nearhit.scans.volume_formats import PARAMETERS_FILE, create_empty, slice_file
from nearhit.scans.volume_reader import Volume, open_volume
from nearhit.scans.volume_spec import VolumeSpec, format_for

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
_SLICE_OR_HIDDEN = re.compile(r"recon_[0-9]+\.tiff|\..*")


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
        needed = 4 * math.prod(spec.shape) + _SPARE_BYTES
        held = sum(file.stat().st_blocks * 512 for file in _Stage(spec).folder.rglob("*"))
        free = shutil.disk_usage(target.parent).free
    if needed - held > free:
        raise NearhitError(
            f"{target} needs {needed / 1e9:.3g} GB, but its disk has {free / 1e9:.3g} GB free"
        )


def _check_replaceable(spec: VolumeSpec) -> None:
    target = Path(spec.path)
    try:
        target.lstat()
    except FileNotFoundError:
        return
    if target.is_dir():
        names = {entry.name for entry in target.iterdir()}
        if not names and spec.format != "h5":
            return
        others = {name for name in names if not _SLICE_OR_HIDDEN.fullmatch(name)}
        marker, own = (".zgroup", "0") if spec.format == "zarr" else (PARAMETERS_FILE,) * 2
        if spec.format == "h5" or marker not in names or others != {own}:
            raise NearhitError(
                f"{target} is a folder that holds something other than a {spec.format} volume; "
                "choose another --out"
            )
    elif not target.is_file():
        raise NearhitError(f"{target} is not a plain file; choose another --out")
    if not spec.overwrite:
        raise NearhitError(f"{target} already exists; pass --overwrite to replace it")


def is_staged(spec: VolumeSpec) -> bool:
    """Whether this process can see the unfinished volume, and so can write rows to it."""
    stage = _Stage(spec)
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
        _sync(stage.folder)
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
        start = int(stage.offset.read_text()) + 4 * y0 * width
        if spec.format == "h5":
            with _open_for_writing([stage.volume]) as [file]:
                for z in slab:
                    _write_at(file, rows[:, z - slab.start], start + 4 * z * height * width)
        else:
            for first in range(0, len(slab), _FILES_AT_ONCE):
                group = slab[first : first + _FILES_AT_ONCE]
                paths = [slice_file(stage.volume, spec.format, z) for z in group]
                with _open_for_writing(paths) as files:
                    for z, file in zip(group, files, strict=True):
                        _write_at(file, rows[:, z - slab.start], start)
        (stage.written / f"{y0}-{y0 + len(rows)}").touch()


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
    finally:
        os.close(file)


def finish(spec: VolumeSpec) -> None:
    """Give the volume its name, once every row is written. Harmless if that has been done."""
    stage = _Stage(spec)
    with _explained(spec):
        if is_staged(spec):
            _check_complete(spec, stage)
            try:
                _check_replaceable(spec)
            except NearhitError as error:
                raise NearhitError(f"{error} (the new volume is kept at {stage.volume})") from None
            if stage.volume.is_dir() and os.path.lexists(stage.target):
                stage.target.rename(stage.folder / "replaced")
            stage.volume.rename(stage.target)
            _sync(stage.target.parent)
        elif not stage.target.exists():
            raise NearhitError(f"the unfinished volume {stage.folder} has been removed")
    abandon(spec)


def _check_complete(spec: VolumeSpec, stage: _Stage) -> None:
    written = np.zeros(stage.contents(spec).shape[1], bool)
    for marker in stage.written.iterdir():
        start, stop = map(int, marker.name.split("-"))
        written[start:stop] = True
    if not written.all():
        raise NearhitError(
            f"{np.count_nonzero(~written)} rows of {spec.path} were never written, "
            f"from y = {written.argmin()} on"
        )


def abandon(spec: VolumeSpec) -> None:
    """Remove the unfinished volume. A finished one is not touched."""
    shutil.rmtree(_Stage(spec).folder, ignore_errors=True)
