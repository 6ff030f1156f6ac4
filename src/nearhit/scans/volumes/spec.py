"""What describes an output volume. Light to import."""

import math
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec

from nearhit.errors import NearhitError

SaveFormat = Literal["h5", "tiff", "zarr"]
Dtype = Literal["float32", "uint16", "float16"]
STORAGE: dict[str, object] = {"dtype": "float32", "compress": False}
"""The options that say how voxels are stored. Each is a label, unless it has this value."""

SUFFIXES: dict[str, SaveFormat] = {".zarr": "zarr", ".tif": "tiff", ".tiff": "tiff"}
SUFFIXES |= dict.fromkeys((".h5", ".hdf5", ".hdf", ".nxs"), "h5")
_LONGEST_STEM = 230  # bytes, which leaves room for a mark and a suffix

ITERATED_AGAIN = "iterated_again"
"""A label that names the run, if its earlier release's iterations were given up."""
STEERED = "steered"
"""A label that is true if a user chose the end of a solve under `--iterations auto`."""


class Present(NamedTuple):
    """The volumes that an output had when `--overwrite` was given, each as its run."""

    named: str = ""
    doubtful: tuple[str, ...] = ()


class VolumeSpec(msgspec.Struct, frozen=True):
    """`shape` is (z, y, x) and `pixel_size` in micrometres. `parameters` is stored as JSON."""

    path: str
    format: SaveFormat
    shape: tuple[int, int, int]
    pixel_size: float | None = None
    parameters: dict[str, Any] = {}
    overwrite: bool = False
    slab: tuple[int, int] | None = None
    """The range of slices that is written, if not all. The others are zero."""
    replaces: str | None = None
    """The run whose volume `overwrite` was given for; empty if there was none. None allows any."""
    replaces_doubtful: tuple[str, ...] = ()
    """The same for the doubtful volumes of this name."""

    def in_place_of(self, present: Present | None) -> "VolumeSpec":
        """It overwrites only these volumes, and without them none."""
        named, doubtful = present or Present()
        return msgspec.structs.replace(
            self, overwrite=present is not None, replaces=named, replaces_doubtful=doubtful
        )

    @property
    def dtype(self) -> str:
        return str(self.parameters.get("dtype", "float32"))

    @property
    def voxel_bytes(self) -> int:
        return 4 if self.dtype == "float32" else 2

    @property
    def is_compressed(self) -> bool:
        return bool(self.parameters.get("compress")) and self.format != "tiff"

    @property
    def disk_bytes(self) -> int:
        """The most that it takes while it is written, without a pyramid."""
        return math.prod(self.shape) * self.voxel_bytes * (1 + self.is_compressed)

    @property
    def written_slices(self) -> range:
        """The slab, or all if the zeros of an empty file stand for another value."""
        return range(*(not self.parameters.get("add_offset") and self.slab) or self.shape[:1])


def storage_of(labels: Mapping[str, object]) -> dict[str, object]:
    """Those of a volume's labels, or of a command's options, that say how voxels are stored."""
    return {
        name: labels[name] for name, usual in STORAGE.items() if labels.get(name, usual) != usual
    }


def named_format(path: str) -> SaveFormat | None:
    return SUFFIXES.get(Path(path).suffix.lower())


def bare_name(path: Path) -> str:
    """Without a format's suffix. The end of a name such as `cell_3.2V` is none."""
    return path.stem if named_format(path.name) else path.name


def tagged(path: Path, tag: str) -> Path:
    """With `tag` at the end of its bare name."""
    name = bare_name(path)
    return path.with_name(name + tag + path.name.removeprefix(name))


def doubtful_name(path: Path, number: int = 1) -> str:
    """`NAME.doubtful.h5` for `NAME.h5`, and then `NAME.doubtful-2.h5`."""
    suffix = path.name.removeprefix(bare_name(path))
    stem = bare_name(path).encode()[:_LONGEST_STEM].decode(errors="ignore")
    mark = "doubtful" if number == 1 else f"doubtful-{number}"
    return str(path.parent / f"{stem}.{mark}{suffix}")


def is_doubtful_name(path: str) -> bool:
    return bool(re.search(r"\.doubtful(-\d+)?(\.\w+)?$", path))


def format_for(path: str, asked: SaveFormat | None = None) -> SaveFormat:
    """The format that was asked for, or else the one that the path's suffix names, or HDF5."""
    named = named_format(path)
    if asked not in (None, *SUFFIXES.values()):
        raise NearhitError(f"--save-format must be h5, tiff or zarr, not {asked!r}")
    if asked and named and asked != named:
        raise NearhitError(f"--save-format {asked} doesn't fit the name {path}")
    return asked or named or "h5"
