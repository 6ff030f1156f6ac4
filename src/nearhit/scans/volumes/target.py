"""The place that a volume is named for: what may lie there, and how the volume replaces it."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from itertools import count
from pathlib import Path

import psutil
from msgspec.structs import replace

from nearhit import libc, outputs, waits
from nearhit.cluster.disk import nfs
from nearhit.errors import NearhitError
from nearhit.scans.volumes.formats import PARAMETERS_FILE
from nearhit.scans.volumes.spec import VolumeSpec, bare_name

_REPLACEABLE = re.compile(r"recon_[0-9]+\.tiff|\.z(group|attrs|metadata)|\.DS_Store|\.(_|nfs).*")
"""In a volume's folder: its own files, and the litter of file browsers and of NFS."""
_LONGEST_STEM = 230  # bytes, which leaves room for a mark and a suffix


@waits.on(waits.VOLUME)
def target_of(spec: VolumeSpec) -> Path:
    """A link stays, and the volume goes where it leads."""
    return Path(os.path.realpath(spec.path) if os.path.islink(spec.path) else spec.path)


def doubtful_name(path: Path, number: int = 1) -> str:
    """`NAME.doubtful.h5` for `NAME.h5`, and then `NAME.doubtful-2.h5`."""
    suffix = path.name.removeprefix(bare_name(path))
    stem = bare_name(path).encode()[:_LONGEST_STEM].decode(errors="ignore")
    mark = "doubtful" if number == 1 else f"doubtful-{number}"
    return str(path.parent / f"{stem}.{mark}{suffix}")


def is_doubtful_name(path: str) -> bool:
    return bool(re.search(r"\.doubtful(-\d+)?(\.\w+)?$", path))


@waits.on(waits.VOLUME)
def doubtful_places(spec: VolumeSpec) -> Iterator[VolumeSpec]:
    """Where the volume may go if a check doubts it: the names that are taken, then a free one."""
    for number in count(1):
        yield (place := replace(spec, path=doubtful_name(target_of(spec), number)))
        if not os.path.lexists(place.path):
            return


@waits.on(waits.VOLUME)
def check_replaceable(spec: VolumeSpec) -> None:
    nfs.refresh_way_to(target := target_of(spec))
    try:
        target.lstat()
    except FileNotFoundError:
        return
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
    if is_needed and not spec.overwrite:
        raise NearhitError(f"{target} already exists; pass --overwrite to replace it")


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


@waits.on(waits.VOLUME)
def swap(new: Path, target: Path) -> None:
    """Let a folder and the target change places.

    Where that takes several renames, a kill leaves the old volume in sight, beside the target.
    """
    if libc.exchange(new, target):
        return
    aside = target.with_name(f"{target.name[:200]}.replaced-{os.urandom(3).hex()}")
    target.rename(aside)
    try:
        new.rename(target)
    except OSError:
        aside.rename(target)
        raise
    with suppress(OSError):
        aside.rename(new)
