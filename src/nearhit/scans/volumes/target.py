"""The place that a volume is named for: what lies there, and whether it may be replaced."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import NamedTuple

import psutil
from msgspec.structs import replace

from nearhit import outputs, waits
from nearhit.cluster.disk import nfs
from nearhit.errors import NearhitError
from nearhit.scans.volumes.formats import PARAMETERS_FILE
from nearhit.scans.volumes.reading import open_volume, read_description
from nearhit.scans.volumes.spec import (
    ITERATED_AGAIN,
    Present,
    VolumeSpec,
    doubtful_name,
    storage_of,
)

_REPLACEABLE = re.compile(r"recon_[0-9]+\.tiff|\.z(group|attrs|metadata)|\.DS_Store|\.(_|nfs).*")
"""In a volume's folder: its own files, and the litter of file browsers and of NFS."""


@waits.on(waits.VOLUME)
def target_of(spec: VolumeSpec) -> Path:
    """A link stays, and the volume goes where it leads."""
    return Path(os.path.realpath(spec.path) if os.path.islink(spec.path) else spec.path)


@waits.on(waits.VOLUME)
def doubtful_places(spec: VolumeSpec) -> Iterator[VolumeSpec]:
    """Where the volume may go if a check doubts it: the names that are taken, then a free one."""
    for number in count(1):
        yield (place := replace(spec, path=doubtful_name(target_of(spec), number)))
        if not os.path.lexists(place.path):
            return


class Origin(NamedTuple):
    """What tells the volumes that runs have written apart."""

    run: str
    pixel_size: float | None
    iterated_again: str | None
    storage: dict[str, object]

    @classmethod
    def of(cls, spec: VolumeSpec, run: str) -> "Origin":
        labels = spec.parameters
        return cls(run, spec.pixel_size, labels.get(ITERATED_AGAIN), storage_of(labels))

    @classmethod
    def at(cls, path: str | Path) -> "Origin":
        """Its run is empty if no readable volume there names one."""
        found = read_description(Path(path))
        run, labels = found.get("run"), found.get("parameters")
        labels = labels if isinstance(labels, dict) else {}
        size, again = found.get("pixel_size_um"), labels.get(ITERATED_AGAIN)
        return cls(run if isinstance(run, str) else "", size, again, storage_of(labels))


@waits.on(waits.VOLUME)
def is_whole(path: str) -> bool:
    """Whether a published volume still has all of its files, at full length."""
    if os.path.isfile(path):
        return bool(read_description(Path(path)))  # HDF5 opens no file that was cut short
    with suppress(NearhitError), open_volume(path) as volume:
        return volume.is_whole()
    return False


@waits.on(waits.VOLUME)
def present_at(path: str) -> Present:
    """To be taken as soon as `--overwrite` is given."""
    nfs.refresh_way_to(target_of(spec := VolumeSpec(path, "h5", (0, 0, 0))))
    marks = (_mark(Path(place.path)) for place in doubtful_places(spec))
    return Present(_mark(Path(path)), tuple(filter(None, marks)))


def _mark(path: Path) -> str:
    """A volume's run. For anything else, its size and date."""
    with suppress(OSError):
        found = path.stat()
        return Origin.at(path).run or f"{found.st_size} bytes of {found.st_mtime_ns}"
    return ""


@waits.on(waits.VOLUME)
def doubtful_place(spec: VolumeSpec) -> VolumeSpec:
    """That of this job's earlier doubtful volume if it may be overwritten, or else a free one."""
    for place in doubtful_places(spec):
        run = Origin.at(place.path).run
        if run in spec.replaces_doubtful and run.startswith(f"{spec.parameters.get('job')}."):
            with suppress(NearhitError):
                check_replaceable(own := replace(place, replaces=run), target=Path(place.path))
                return own
    return place.in_place_of(None)


@waits.on(waits.VOLUME)
def check_replaceable(spec: VolumeSpec, run: str = "", target: Path | None = None) -> bool:
    """Raise unless this `run`'s volume may take its name. Returns whether something has that.

    A link is followed, unless the `target` is given.
    """
    nfs.refresh_way_to(target := target or target_of(spec))
    try:
        target.lstat()
    except FileNotFoundError:
        return False
    if target.is_symlink():
        raise NearhitError(f"{target} is a link that leads nowhere, or has only just been made")
    if target.is_dir():
        is_needed = _check_folder(target, spec)
    elif not target.is_file():
        raise NearhitError(f"{target} is not a plain file; choose another --out")
    else:
        is_needed = True
        outputs.refuse_another_kind(target, "h5 volume", "--out")
        if spec.format != "h5" and target.stat().st_size:
            raise NearhitError(
                f"{target} is an HDF5 volume, which a {spec.format} volume never replaces; "
                "choose another --out, or remove it yourself"
            )
    if os.path.realpath(target) in {disk.mountpoint for disk in psutil.disk_partitions(all=True)}:
        raise NearhitError(
            f"{target} is a mount point, so a finished volume can't be renamed to it; "
            "choose an --out inside a mounted folder"
        )
    if is_needed and not _was_given_up(target, spec):
        if not spec.overwrite:
            raise NearhitError(f"{target} already exists; pass --overwrite to replace it")
        if spec.replaces is not None and _mark(target) not in {spec.replaces, run} - {""}:
            raise NearhitError(
                f"another job has written {spec.path} since this one was submitted; run the "
                "command again to replace that too"
            )
    return True


def _was_given_up(target: Path, spec: VolumeSpec) -> bool:
    """A sweep may have named some volumes before its iterations were found unsound."""
    if not (run := spec.parameters.get(ITERATED_AGAIN)):
        return False
    return (there := Origin.at(target)).run == run and not there.iterated_again


def _check_folder(target: Path, spec: VolumeSpec) -> bool:
    """Raise unless it is empty or a volume of this format. Returns whether it is a volume."""
    names = {entry.name for entry in target.iterdir()}
    if not names and spec.format != "h5":
        return False
    others = {name for name in names if not _REPLACEABLE.fullmatch(name)}
    marker, own = PARAMETERS_FILE, {PARAMETERS_FILE}
    if spec.format == "zarr":
        marker, own = ".zattrs", {str(level) for level in range(max(len(others), 1))}
    fits = spec.format != "h5" and others == own and (target / marker).is_file()
    if not (fits and outputs.is_a(target / marker, "volume description")):
        raise NearhitError(
            f"{target} is a folder that holds something other than a {spec.format} volume; "
            "choose another --out"
        )
    return True
