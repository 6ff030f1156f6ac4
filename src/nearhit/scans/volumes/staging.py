"""Where an unfinished volume lies, and how it takes its name exactly once.

    .NAME.DIGEST.partial/RUN/EPOCH/volume

The command makes `RUN`, and each epoch makes a volume of its own in it. An epoch that hangs and
wakes later can therefore write only to files that the next one has deleted. It can't make new ones
once `RUN` is gone, and it can't publish: the next epoch first moves its volume away, and only one
of those two renames succeeds. An epoch that has the very same voxels renames the whole draft to be
its own instead, which fences the earlier one as well, and keeps its rows if they are undamaged.
"""

import errno
import glob
import os
import random
import shutil
import stat
import tempfile
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import chain
from pathlib import Path

import msgspec
import xxhash

from nearhit import outputs, ownership, waits
from nearhit.cluster.disk import files, nfs
from nearhit.cluster.disk.files import make_folder, sync_folder
from nearhit.errors import NearhitError
from nearhit.scans.frames import in_threads
from nearhit.scans.volumes import claims, compressing, draft_files
from nearhit.scans.volumes.checksums import Checksum, StoredVolume
from nearhit.scans.volumes.draft_files import COMPRESSED, VOLUME
from nearhit.scans.volumes.formats import create_empty, levels_of
from nearhit.scans.volumes.reading import read_description
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.scans.volumes.target import (
    Origin,
    check_replaceable,
    doubtful_place,
    doubtful_places,
    target_of,
)

_SPARE_BYTES = 1 << 20
_FORBIDDEN = (errno.EACCES, errno.EPERM, errno.EROFS)
_LAYOUT = "layout"
_RETRY_SECONDS = 0.2
_BEFORE_RUNS = (VOLUME, "written", "offset")
"""The draft of an early release, which had no folder for each run."""


class WriteForbidden(NearhitError):
    """This process may not write there, though another user or another machine might."""


class Layout(msgspec.Struct, frozen=True):
    """What a draft holds, and the offset in each of its files at which the voxels start."""

    spec: VolumeSpec
    offset: int
    solve: str = ""
    """Equal for two epochs of a run only if their voxels are. Empty if that is unknown."""
    frame: str = ""
    """With a `solve`, the digest of all but the voxels. Its rows are committed with checksums."""


@waits.on(waits.VOLUME)
class Draft(msgspec.Struct, frozen=True):
    """One epoch's unfinished volume. `spec` is as it was given to `prepare`."""

    spec: VolumeSpec
    run: str
    epoch: int

    @property
    def root(self) -> Path:
        """The output's own folder."""
        return _stage(self.spec).parent

    @property
    def folder(self) -> Path:
        return _stage(self.spec) / self.run / str(self.epoch)

    @property
    def volume(self) -> Path:
        return self.folder / VOLUME

    @property
    def finished(self) -> Path:
        """What is published, once it is complete."""
        return self.folder / COMPRESSED if self.spec.is_compressed else self.volume

    @property
    def written(self) -> Path:
        """A folder with a file `START-STOP` for each range of rows that is on disk."""
        return self.folder / "written"

    def commit(self, start: int, stop: int, checksums: list[Checksum]) -> None:
        with files.draft(self.folder, msgspec.msgpack.encode(checksums), durable=False) as marker:
            marker.rename(self.written / f"{start}-{stop}")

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
        _check_owners(spec)
        check_replaceable(spec)
        _check_not_doubted_before(spec)
        with tempfile.TemporaryFile(dir=target.parent) as probe:
            probe.write(b"probe")
        check_rights(spec)
        needed = sum(msgspec.structs.replace(spec, shape=at).disk_bytes for at in levels_of(spec))
        needed += _SPARE_BYTES
        held = _bytes_in(_stage(spec))
        free = shutil.disk_usage(target.parent).free
    if needed - held > free:
        raise NearhitError(
            f"{target} needs {needed / 1e9:.3g} GB, but its disk has {free / 1e9:.3g} GB free"
        )


@waits.on(waits.VOLUME)
def check_rights(spec: VolumeSpec) -> None:
    """Raise `WriteForbidden` unless this user could rename a volume to its name."""
    target = target_of(spec)
    with explained(spec), suppress(FileNotFoundError):
        folder = target.parent.stat()
        if not os.access(target.parent, os.W_OK):
            raise WriteForbidden(f"cannot write {spec.path}: this user may not change its folder")
        owners = 0, folder.st_uid, target.stat().st_uid
        is_guarded = folder.st_mode & stat.S_ISVTX and os.geteuid() not in owners
        if is_guarded or not os.access(target, os.R_OK | os.W_OK * target.is_dir()):
            raise WriteForbidden(
                f"this user may not replace {target}; change its permissions, or choose another "
                "--out"
            )


def _check_owners(spec: VolumeSpec) -> None:
    outputs.refuse_planted_link(Path(spec.path))
    ownership.check_folder(
        _stage(spec), "have it removed, or choose another --out", is_for_outputs=True
    )


def _check_not_doubted_before(spec: VolumeSpec) -> None:
    """Or a scheduler that retries failed commands would make the same volume again and again."""
    job = spec.parameters.get("job")
    for place in doubtful_places(spec) if job and not spec.overwrite else ():
        if Origin.at(place.path).run.startswith(f"{job}."):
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
                total += Path(folder, name).lstat().st_blocks * 512
    return total


@waits.on(waits.VOLUME)
def folder_of(spec: VolumeSpec, run: str) -> Path:
    return _stage(spec) / run


@waits.on(waits.VOLUME)
def prepare(spec: VolumeSpec, run: str) -> None:
    """Let this run's epochs make drafts. Another run's may be in use, on another cluster."""
    with explained(spec):
        outputs.refuse_planted_link(Path(spec.path))
        files.make_folder((stage := _stage(spec)).parent)
        stage.mkdir(ownership.FOLDER_MODE, exist_ok=True)
        _check_owners(spec)
        _refuse_links(stage.parent, stage)
        sync_folder(stage.parent)
        make_folder(stage / run)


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
    places, own = chain([spec], doubtful_places(spec)), Origin.of(spec, run)
    return next((place.path for place in places if Origin.at(place.path) == own), None)


@waits.on(waits.VOLUME)
def next_epoch(spec: VolumeSpec, run: str) -> Draft:
    """For a run whose epochs no registry counts."""
    prepare(spec, run)
    with explained(spec):
        return Draft(spec, run, max(_epochs(Draft(spec, run, 0)).values(), default=0) + 1)


@waits.on(waits.VOLUME)
def begin(draft: Draft, wanted: VolumeSpec, anew: bool = False, solve: str = "") -> bool:
    """Make the empty volume `wanted`, in place of earlier epochs' drafts. Harmless if repeated.

    False if there is nothing to write, since an earlier epoch has published its own and the
    volume is not wanted `anew`. An earlier draft of the same `solve` is taken over.
    """
    with explained(draft.spec):
        with suppress(FileNotFoundError):
            _refuse_links(draft.root, draft.folder.parent)
            draft.folder.mkdir(exist_ok=True)
            for name, epoch in _epochs(draft).items():
                if solve and epoch < draft.epoch:
                    _take_over(msgspec.structs.replace(draft, epoch=epoch), draft, wanted, solve)
                if epoch < draft.epoch:
                    draft_files.delete(draft.root, draft.folder.with_name(name))
            claims.withdraw_all(draft.folder)
        if not anew and (path := published_path(draft.spec, draft.run)):
            _check_same_length(path, wanted)
            return False
        _check_current(draft)
        if (draft.folder / _LAYOUT).exists() and not is_undamaged(draft):
            (draft.folder / _LAYOUT).unlink(missing_ok=True)  # unlike `delete`, this may raise
            delete(draft)
        if not (draft.folder / _LAYOUT).exists():
            _create(draft, wanted, solve)
    return True


@waits.on(waits.VOLUME)
def is_undamaged(draft: Draft) -> bool:
    """Reads all the rows of a draft that has checksums. A compressed copy has none, and goes."""
    with suppress(OSError, ValueError, msgspec.DecodeError):
        if not (layout := draft.layout()).solve:
            return True
        claims.withdraw_all(draft.folder)
        if (copy := draft.folder / COMPRESSED).exists():
            draft_files.delete(draft.root, copy.rename(copy.with_name("unchecked")))
        checksums: list[Checksum] = []
        for marker in (draft.written / f"{start}-{stop}" for start, stop in draft.committed()):
            if content := marker.read_bytes():
                checksums += msgspec.msgpack.decode(content, type=list[Checksum])
            else:  # a power loss has cut it, so only its own rows are written again
                with draft_files.opened(draft.root, draft.written, os.O_PATH) as written:
                    os.unlink(marker.name, dir_fd=written)
        if StoredVolume(layout.spec, draft.volume, layout.offset).holds(layout.frame, checksums):
            _sync_all(draft.volume)  # which also forgets the pages that were read
            return True
    return False


def _check_same_length(path: str, wanted: VolumeSpec) -> None:
    """A job can be steered while its registry doesn't know that it has named its volume."""
    made = read_description(Path(path)).get("parameters", {}).get("iterations")
    if made != (asked := wanted.parameters.get("iterations")):
        raise NearhitError(
            f"{path} already holds this job's volume of {made} iterations, from before its length "
            f"was changed. To get that of {asked}, move it away and run the command again"
        )


def _take_over(earlier: Draft, draft: Draft, wanted: VolumeSpec, solve: str) -> None:
    """Its epoch may be publishing it at this moment, so the volume is looked for afterwards."""
    with suppress(OSError, msgspec.DecodeError):
        _refuse_links(earlier.root, earlier.folder)
        if (layout := earlier.layout()).solve == solve and layout.spec == _as_stored(wanted):
            earlier.folder.rename(draft.folder)  # fails unless that is empty
            sync_folder(draft.folder.parent)


def _as_stored(spec: VolumeSpec) -> VolumeSpec:
    return msgspec.json.decode(msgspec.json.encode(spec), type=VolumeSpec)


def _create(draft: Draft, wanted: VolumeSpec, solve: str) -> None:
    """Made apart and renamed, since a command that pauses here may wake after another has begun."""
    (made := draft.folder.with_name(f"{draft.epoch}.{os.urandom(4).hex()}")).mkdir()
    offset = create_empty(wanted, made / VOLUME, draft.run)
    frame = solve and StoredVolume(wanted, made / VOLUME, offset).frame()
    with (made / _LAYOUT).open("xb") as file:
        file.write(msgspec.json.encode(Layout(wanted, offset, solve, frame)))
    (made / draft.written.name).mkdir()
    _sync_all(made)
    try:
        made.rename(draft.folder)  # fails unless that is empty
    except OSError:
        if not (draft.folder / _LAYOUT).exists():
            raise
        draft_files.delete(draft.root, made)  # the other has made the same
    sync_folder(made.parent)


@waits.on(waits.VOLUME)
def compress(draft: Draft) -> None:
    """Make the `finished` copy of a whole draft. It is made apart and renamed, like the draft."""
    if not draft.finished.exists():
        layout, made = draft.layout(), draft.folder / f"{COMPRESSED}.{os.urandom(4).hex()}"
        compressing.compress(layout.spec, draft.volume, layout.offset, made, draft.run)
        _sync_all(made)
        if not draft.finished.exists():  # another command may have made the same
            made.rename(draft.finished)


@waits.on(waits.VOLUME)
def publish(draft: Draft, is_doubtful: bool = False) -> str:
    """Give a whole volume its name, or one that marks it as doubtful. Returns that path."""
    while True:
        with suppress(claims.Overtaken):
            return _try_publishing(draft, is_doubtful)
        time.sleep(random.uniform(0, _RETRY_SECONDS))


def _try_publishing(draft: Draft, is_doubtful: bool) -> str:
    spec = doubtful_place(draft.spec) if is_doubtful else draft.spec
    target, finished = Path(spec.path) if is_doubtful else target_of(spec), draft.finished
    _check_current(draft)
    claims.withdraw_all(finished.parent)
    with claims.claimed(finished, target) as claim:
        _check_current(draft)
        # A claim that is withdrawn just after a swap brings the replaced volume here.
        if claim.is_symlink() or Origin.at(claim) != Origin.of(spec, draft.run):
            raise NearhitError(f"{finished} is no longer this job's volume; run the command again")
        try:
            is_taken = check_replaceable(spec, draft.run, target)
        except NearhitError as error:
            if is_doubtful and doubtful_place(draft.spec) != spec:
                raise claims.Overtaken from None
            raise NearhitError(f"{error} (the new volume is kept at {finished})") from None
        claims.move(claim, target, is_taken)
    sync_folder(target.parent)
    draft_files.delete(claim.parents[3], claim)
    return spec.path


@waits.on(waits.VOLUME)
def delete(draft: Draft) -> None:
    draft_files.delete(draft.root, draft.folder)


@waits.on(waits.VOLUME)
def abandon(spec: VolumeSpec, run: str | None = None) -> None:
    """Delete the drafts of one run, or of all. A finished volume is not touched."""
    _abandon(_stage(spec), run)


@waits.on(waits.VOLUME)
def empty(spec: VolumeSpec, run: str) -> None:
    """The same, but the run's folder stays."""
    for draft in list(folder_of(spec, run).glob("*")):
        draft_files.delete(draft.parents[2], draft)


@waits.on(waits.VOLUME)
def abandon_all(folder: Path, run: str) -> None:
    """Delete a run's drafts of every volume in a folder."""
    for stage in folder.glob(".*.partial"):
        _abandon(stage, run)


def _abandon(stage: Path, run: str | None) -> None:
    for path in [stage / name for name in (run, *_BEFORE_RUNS)] if run else [stage]:
        draft_files.delete(stage.parent, path)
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
    _refuse_links(draft.root, draft.folder)
    if max(_epochs(draft).values()) > draft.epoch:
        raise NearhitError(f"a later epoch is writing {draft.spec.path}")


def _refuse_links(root: Path, folder: Path) -> None:
    with draft_files.opened(root, folder, os.O_PATH | os.O_DIRECTORY):
        pass


def _sync_all(path: Path) -> None:
    in_threads(_sync, [path, *path.rglob("*")])


@waits.on(waits.VOLUME)
def _sync(path: Path) -> None:
    file = os.open(path, os.O_RDONLY)
    try:
        os.fsync(file)
        # NFS sends a cached page back whole, over what other machines have since written to it.
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
    finally:
        os.close(file)
