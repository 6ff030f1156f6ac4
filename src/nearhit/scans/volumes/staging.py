"""Where an unfinished volume lies, and how it takes its name exactly once.

    .NAME.DIGEST.partial/RUN/EPOCH/volume

The command makes `RUN`, and each epoch makes a volume of its own in it. An epoch that hangs and
wakes later can therefore write only to files that the next one has deleted. It can't make new ones
once `RUN` is gone, and it can't publish: the next epoch first moves its volume away, and only one
of those two renames succeeds. An epoch that has the very same voxels renames the whole draft to be
its own instead, which fences the earlier one as well, and keeps the rows that are on the disk.
"""

import errno
import glob
import os
import shutil
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import msgspec
import xxhash

from nearhit import outputs, waits
from nearhit.cluster.disk import nfs
from nearhit.cluster.disk.files import make_folder, sync_folder
from nearhit.errors import NearhitError
from nearhit.scans.frames import in_threads
from nearhit.scans.volumes import compressing, pyramid
from nearhit.scans.volumes.formats import create_empty
from nearhit.scans.volumes.reading import open_volume
from nearhit.scans.volumes.spec import ITERATED_AGAIN, VolumeSpec, storage_of
from nearhit.scans.volumes.target import check_replaceable, doubtful_places, swap, target_of

_SPARE_BYTES = 1 << 20
_FORBIDDEN = (errno.EACCES, errno.EPERM, errno.EROFS)
_VOLUME, _COMPRESSED, _CLAIMED, _LAYOUT = "volume", "compressed", "claimed", "layout"
_BEFORE_RUNS = (_VOLUME, "written", "offset")
"""The draft of an early release, which had no folder for each run."""


class WriteForbidden(NearhitError):
    """This process may not write there, though another user or another machine might."""


class Layout(msgspec.Struct, frozen=True):
    """What a draft holds, and the offset in each of its files at which the voxels start."""

    spec: VolumeSpec
    offset: int
    solve: str = ""
    """Equal for two epochs of a run only if their voxels are. Empty if that is unknown."""
    size: int = 0
    """The bytes of all of the volume's files, which no write changes."""


@waits.on(waits.VOLUME)
class Draft(msgspec.Struct, frozen=True):
    """One epoch's unfinished volume. `spec` is as it was given to `prepare`."""

    spec: VolumeSpec
    run: str
    epoch: int

    @property
    def folder(self) -> Path:
        return _stage(self.spec) / self.run / str(self.epoch)

    @property
    def volume(self) -> Path:
        return self.folder / _VOLUME

    @property
    def finished(self) -> Path:
        """What is published, once it is complete."""
        return self.folder / _COMPRESSED if self.spec.is_compressed else self.volume

    @property
    def written(self) -> Path:
        """A folder with an empty file `START-STOP` for each range of rows that is on disk."""
        return self.folder / "written"

    def committed(self) -> list[tuple[int, int]]:
        """The ranges of rows that are on disk."""
        nfs.refresh(self.written)
        ends = (marker.name.partition("-") for marker in self.written.iterdir())
        return [(int(start), int(stop)) for start, _, stop in ends]

    def layout(self) -> Layout:
        nfs.refresh_way_to(self.volume)
        return msgspec.json.decode((self.folder / _LAYOUT).read_bytes(), type=Layout)


def _stage(spec: VolumeSpec) -> Path:
    target = target_of(spec)
    identity = (target.name, spec.format, spec.shape, spec.pixel_size, spec.parameters)
    digest = xxhash.xxh3_64_hexdigest(msgspec.json.encode(identity, order="sorted"))
    return target.with_name(f".{target.name[:40]}.{digest}.partial")


@contextmanager
def explained(spec: VolumeSpec) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        kind = WriteForbidden if error.errno in _FORBIDDEN else NearhitError
        raise kind(f"cannot write {spec.path}: {outputs.cause(error)}") from None


@waits.on(waits.VOLUME)
def check(spec: VolumeSpec, inputs: Iterable[str] = ()) -> None:
    """Refuse now whatever would stop the volume from being written. `inputs` are never replaced."""
    target = target_of(spec)
    with explained(spec):
        if not target.name or not target.parent.is_dir():
            raise NearhitError(f"cannot write {target}: the folder {target.parent} does not exist")
        for name in inputs:
            if Path(name).resolve().is_relative_to(target.resolve()):
                raise NearhitError(f"the output {target} would replace the input {name}")
        check_replaceable(_over_what_it_gave_up(spec))
        _check_not_doubted_before(spec)
        with tempfile.TemporaryFile(dir=target.parent) as probe:
            probe.write(b"probe")
        levels = pyramid.shapes(spec.shape) if spec.format == "zarr" else [spec.shape]
        needed = sum(msgspec.structs.replace(spec, shape=each).disk_bytes for each in levels)
        needed += _SPARE_BYTES
        held = _bytes_in(_stage(spec))
        free = shutil.disk_usage(target.parent).free
    if needed - held > free:
        raise NearhitError(
            f"{target} needs {needed / 1e9:.3g} GB, but its disk has {free / 1e9:.3g} GB free"
        )


def _check_not_doubted_before(spec: VolumeSpec) -> None:
    """Or a scheduler that retries failed commands would make the same volume again and again."""
    job = spec.parameters.get("job")
    for place in doubtful_places(spec) if job and not spec.overwrite else ():
        if _labels(place.path).run.startswith(f"{job}."):
            raise NearhitError(
                f"{place.path} already holds this job's volume, which a check doubted; change the "
                "options as that run advised, or pass --overwrite to solve it again"
            )


def _bytes_in(stage: Path) -> int:
    """A running job's workers may rename and delete there meanwhile."""
    total = 0
    for folder, _, names in os.walk(stage):
        for name in names:
            with suppress(FileNotFoundError):
                total += Path(folder, name).stat().st_blocks * 512
    return total


@waits.on(waits.VOLUME)
def folder_of(spec: VolumeSpec, run: str) -> Path:
    return _stage(spec) / run


@waits.on(waits.VOLUME)
def prepare(spec: VolumeSpec, run: str) -> None:
    """Let this run's epochs make drafts. Another run's may be in use, on another cluster."""
    with explained(spec):
        make_folder(folder_of(spec, run))


@waits.on(waits.VOLUME)
def is_prepared(spec: VolumeSpec, run: str) -> bool:
    """Whether this process sees the folder that the command made."""
    nfs.refresh_way_to(folder := folder_of(spec, run))
    return os.path.exists(folder)


@waits.on(waits.VOLUME)
def was_begun(spec: VolumeSpec, run: str) -> bool:
    """Whether that run has a folder for a volume of this name, whatever its shape and labels."""
    stage = _stage(spec)
    return any(stage.parent.glob(f"{glob.escape(stage.name.rsplit('.', 2)[0])}.*.partial/{run}"))


@waits.on(waits.VOLUME)
def is_published(spec: VolumeSpec, run: str) -> bool:
    return bool(published_path(spec, run))


@waits.on(waits.VOLUME)
def published_path(spec: VolumeSpec, run: str) -> str | None:
    """The name that this run has given the volume, if any. It may have failed just after."""
    nfs.refresh_way_to(target_of(spec))
    places, labels = chain([spec], doubtful_places(spec)), spec.parameters
    own = _Labels(run, spec.pixel_size, labels.get(ITERATED_AGAIN), storage_of(labels))
    return next((place.path for place in places if _labels(place.path) == own), None)


@waits.on(waits.VOLUME)
def in_place_of_the_present(spec: VolumeSpec) -> VolumeSpec:
    """`--overwrite` is for the volume that is there now, and not for one that comes later."""
    return (
        msgspec.structs.replace(spec, replaces=_labels(spec.path).run) if spec.overwrite else spec
    )


def _over_what_it_gave_up(spec: VolumeSpec) -> VolumeSpec:
    """A sweep may have named some volumes before its iterations were found unsound."""
    if run := spec.parameters.get(ITERATED_AGAIN):
        there = _labels(spec.path)
        if there.run == run and not there.iterated_again:
            return msgspec.structs.replace(spec, overwrite=True)
    return spec


class _Labels(NamedTuple):
    run: str = ""
    pixel_size: float | None = None
    iterated_again: str | None = None
    storage: dict[str, object] | None = None


def _labels(path: str) -> _Labels:
    if os.path.isfile(path) or os.path.isdir(path):
        with suppress(NearhitError), open_volume(path) as found:
            again, storage = found.parameters.get(ITERATED_AGAIN), storage_of(found.parameters)
            return _Labels(found.run or "", found.pixel_size, again, storage)
    return _Labels()


@waits.on(waits.VOLUME)
def begin(draft: Draft, wanted: VolumeSpec, anew: bool = False, solve: str = "") -> bool:
    """Make the empty volume `wanted`, in place of earlier epochs' drafts. Harmless if repeated.

    False if there is nothing to write, since an earlier epoch has published its own and the
    volume is not wanted `anew`. An earlier draft of the same `solve` is taken over.
    """
    with explained(draft.spec):
        with suppress(FileNotFoundError):
            draft.folder.mkdir(exist_ok=True)
            for name, epoch in _epochs(draft).items():
                if solve and epoch < draft.epoch:
                    _take_over(msgspec.structs.replace(draft, epoch=epoch), draft, wanted, solve)
                if epoch < draft.epoch:
                    _delete(draft.folder.with_name(name))
        if not anew and (path := published_path(draft.spec, draft.run)):
            _check_same_length(path, wanted)
            return False
        _check_current(draft)
        if not (draft.folder / _LAYOUT).exists():
            _create(draft, wanted, solve)
    return True


def _check_same_length(path: str, wanted: VolumeSpec) -> None:
    """A job can be steered while its registry doesn't know that it has named its volume."""
    with open_volume(path) as there:
        made, asked = (each.parameters.get("iterations") for each in (there, wanted))
    if made != asked:
        raise NearhitError(
            f"{path} already holds this job's volume of {made} iterations, from before its length "
            f"was changed. To get that of {asked}, move it away and run the command again"
        )


def _take_over(earlier: Draft, draft: Draft, wanted: VolumeSpec, solve: str) -> None:
    """Its epoch may be publishing it at this moment, so the volume is looked for afterwards.

    One whose files were deleted or cut short meanwhile is made anew.
    """
    with suppress(OSError):
        if (layout := earlier.layout()).solve == solve and layout.spec == _as_stored(wanted):
            earlier.folder.rename(draft.folder)  # fails unless that is empty
            is_unclaimed = draft.volume.exists() and not (draft.folder / _CLAIMED).exists()
            if not is_unclaimed or _size_of(draft.volume) != layout.size:
                _delete(draft.folder)
                draft.folder.mkdir()
            sync_folder(draft.folder.parent)


def _size_of(volume: Path) -> int:
    files = (Path(folder, name) for folder, _, names in os.walk(volume) for name in names)
    return sum(file.stat().st_size for file in (files if volume.is_dir() else [volume]))


def _as_stored(spec: VolumeSpec) -> VolumeSpec:
    return msgspec.json.decode(msgspec.json.encode(spec), type=VolumeSpec)


def _create(draft: Draft, wanted: VolumeSpec, solve: str) -> None:
    """Made apart and renamed, since a command that pauses here may wake after another has begun."""
    (made := draft.folder.with_name(f"{draft.epoch}.{os.urandom(4).hex()}")).mkdir()
    offset = create_empty(wanted, made / _VOLUME, draft.run)
    layout = Layout(wanted, offset, solve, _size_of(made / _VOLUME))
    (made / _LAYOUT).write_bytes(msgspec.json.encode(layout))
    (made / draft.written.name).mkdir()
    in_threads(_sync, [made, *made.rglob("*")])
    try:
        made.rename(draft.folder)  # fails unless that is empty
    except OSError:
        if not (draft.folder / _LAYOUT).exists():
            raise
        shutil.rmtree(made, ignore_errors=True)  # the other has made the same
    sync_folder(made.parent)


@waits.on(waits.VOLUME)
def compress(draft: Draft) -> None:
    """Make the `finished` copy of a whole draft. It is made apart and renamed, like the draft."""
    if not draft.finished.exists():
        layout, made = draft.layout(), draft.folder / f"{_COMPRESSED}.{os.urandom(4).hex()}"
        compressing.compress(layout.spec, draft.volume, layout.offset, made, draft.run)
        in_threads(_sync, [made, *made.rglob("*")])
        if not draft.finished.exists():  # another command may have made the same
            made.rename(draft.finished)


@waits.on(waits.VOLUME)
def publish(draft: Draft, is_doubtful: bool = False) -> str:
    """Give a whole volume its name, or one that marks it as doubtful. Returns that path."""
    spec = _doubtful_place(draft.spec) if is_doubtful else draft.spec
    target = target_of(spec)
    _check_current(draft)
    try:
        check_replaceable(_over_what_it_gave_up(spec))
        if not is_doubtful:
            _check_none_came_meanwhile(draft)
    except NearhitError as error:
        raise NearhitError(f"{error} (the new volume is kept at {draft.finished})") from None
    if draft.finished.is_dir() and os.path.lexists(target):
        # Only one caller can claim it. A second swap would bring the old volume back.
        swap(draft.finished.rename(draft.folder / _CLAIMED), target)
    else:
        draft.finished.rename(target)
    sync_folder(target.parent)
    shutil.rmtree(draft.folder / _CLAIMED, ignore_errors=True)  # the old volume, by now
    return spec.path


def _check_none_came_meanwhile(draft: Draft) -> None:
    spec, job = draft.spec, draft.run.partition(".")[0]
    there = "" if spec.replaces is None else _labels(spec.path).run
    if there not in ("", spec.replaces) and there.partition(".")[0] != job:
        raise NearhitError(
            f"another job has written {spec.path} since this one was submitted; run the command "
            "again to replace that too"
        )


def _doubtful_place(spec: VolumeSpec) -> VolumeSpec:
    """Nothing stands in its way: it takes a free name, unless it may overwrite the first."""
    places = list(doubtful_places(spec))
    with suppress(NearhitError):
        if not os.path.islink(places[0].path):
            check_replaceable(places[0])
            return places[0]
    return places[-1]


@waits.on(waits.VOLUME)
def abandon(spec: VolumeSpec, run: str | None = None) -> None:
    """Delete the drafts of one run, or of all. A finished volume is not touched."""
    _abandon(_stage(spec), run)


@waits.on(waits.VOLUME)
def empty(spec: VolumeSpec, run: str) -> None:
    """The same, but the run's folder stays."""
    for draft in list(folder_of(spec, run).glob("*")):
        _delete(draft)


@waits.on(waits.VOLUME)
def abandon_all(folder: Path, run: str) -> None:
    """Delete a run's drafts of every volume in a folder."""
    for stage in folder.glob(".*.partial"):
        _abandon(stage, run)


def _abandon(stage: Path, run: str | None) -> None:
    for path in [stage / name for name in (run, *_BEFORE_RUNS)] if run else [stage]:
        _delete(path)
    with suppress(OSError):
        stage.rmdir()
    nfs.announce(stage.parent)


def _epochs(draft: Draft) -> dict[str, int]:
    """The epoch of each name in the run's folder."""
    nfs.refresh(draft.folder.parent)
    found = {name: name.partition(".")[0] for name in os.listdir(draft.folder.parent)}
    return {name: int(number) for name, number in found.items() if number.isdigit()}


def _check_current(draft: Draft) -> None:
    if not draft.folder.exists():
        raise NearhitError(f"the unfinished volume {_stage(draft.spec)} has been removed")
    if max(_epochs(draft).values()) > draft.epoch:
        raise NearhitError(f"a later epoch is writing {draft.spec.path}")


def _delete(path: Path) -> None:
    """Volumes are moved first, so that none is published half deleted."""
    for folder, inner, files in os.walk(path):
        if {_VOLUME, _CLAIMED} & {*inner, *files}:
            inner.clear()
            # In the order in which a volume has these names.
            for pattern in _VOLUME, f"{_COMPRESSED}.*", _COMPRESSED, _CLAIMED:
                for each in (
                    Path(folder).glob(pattern) if "*" in pattern else [Path(folder, pattern)]
                ):
                    with suppress(OSError):
                        moved = each.rename(Path(folder, f"deleted {each.name}"))
                        os.truncate(moved, 0)  # a writer that hangs would keep its room on the disk
    shutil.rmtree(path, ignore_errors=True)
    with suppress(OSError):
        path.unlink()


@waits.on(waits.VOLUME)
def _sync(path: Path) -> None:
    file = os.open(path, os.O_RDONLY)
    try:
        os.fsync(file)
        # NFS sends a cached page back whole, over what other machines have since written to it.
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
    finally:
        os.close(file)
