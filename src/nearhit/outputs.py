"""What an output may replace: an empty file, or an earlier output of its own kind.

A file's kind is told from its content, since a mistyped name is just what this guards against.
No option overrides it, and an earlier output gives way only to a whole one. Light to import.
"""

import os
import shutil
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, Literal

import msgspec

from nearhit import ownership, waits
from nearhit.errors import NearhitError

VOXEL_VALUES = "attenuation per pixel"
"""Every volume says so of its voxels, which also tells it from other programs' files."""
PICTURE_MARK = {"Software": "nearhit"}
"""The metadata of every PNG file."""
TRUTH_MARK = "nearhit's true volume"
"""The `description` of a simulated sample's voxels."""
SHIFTS_MARK = "# nearhit: how far the image of each view has moved, in unbinned pixels"
"""The first line of a list of shifts."""
CONFIG_MARK = "# nearhit: the options of a run, for --config"
"""The first line of a parameter file that a run has written."""
_MOST_JSON_BYTES = 256 << 20
_HEAD_BYTES = 1 << 14
_MOST_LINKS = 40  # in a row, as in Linux

Kind = Literal[
    "report", "report page", "picture", "trial record", "trial slice", "parameter file",
    "h5 volume", "volume description", "simulated scan", "true volume", "list of shifts",
    "mosaic's report",
]  # fmt: skip


@waits.on(waits.FILE)
def check(path: Path, kind: Kind, option: str) -> None:
    """Raise unless `path` can be written and holds nothing of another kind. `option` named it."""
    with _explained(path, kind):
        refuse_planted_link(path)
        if path.exists() and not (path.is_file() or path.is_dir()):
            return  # a pipe or a terminal loses nothing
        refuse_another_kind(path, kind, option)
        if path.exists():
            path.open("ab").close()
        if not _is_written_in_place(path):
            tempfile.TemporaryFile(dir=path.resolve().parent).close()


@waits.on(waits.FILE)
def write(path: Path, content: bytes, kind: Kind, option: str) -> None:
    """`check` again, since a file may have appeared during a long run, and write."""
    check(path, kind, option)
    if not _is_written_in_place(path):
        with replacing(path, kind) as new:
            new.write_bytes(content)
        return
    with _explained(path, kind):
        try:
            path.write_bytes(content)
        except OSError:
            with suppress(OSError):
                os.truncate(path, 0)  # a stump would count as a file of another kind
            raise


def _is_written_in_place(path: Path) -> bool:
    """A pipe, a terminal or an empty file, which the shell may hold open for us."""
    if not path.is_file():
        return path.exists()
    return not (found := path.stat()).st_size and found.st_nlink <= 1


@waits.on(waits.FILE)
def refuse_planted_link(path: Path) -> None:
    """An output goes where a link leads only if no other user can have put that in its way."""
    for _ in range(_MOST_LINKS):
        if not os.path.islink(path):
            return
        if os.access(path.parent, os.W_OK):
            ownership.check_owner(path, path.lstat(), "remove that link, or name where it leads")
        path = path.parent / path.readlink()


@waits.on(waits.FILE)
@contextmanager
def replacing(path: Path, kind: Kind) -> Iterator[Path]:
    """Where to write a file that takes the place of `path`, or of its link's target, once whole."""
    with _explained(path, kind):
        target = path.resolve()
        refuse_planted_link(path)
        new = target.with_name(f".{target.name[:40]}.{os.urandom(4).hex()}.partial")
        try:
            yield new
            with new.open("rb") as file:
                os.fsync(file.fileno())
            with suppress(OSError):
                shutil.copymode(target, new)
            new.replace(target)
        finally:
            with suppress(OSError):
                new.unlink()


def cause(error: OSError) -> str:
    """HDF5 words an error at length, and NumPy gives it no number."""
    return os.strerror(error.errno) if error.errno else str(error)


@waits.on(waits.FILE)
def refuse_another_kind(path: Path, kind: Kind, option: str) -> None:
    """For an output that is renamed into place, and so would replace a pipe or a device too."""
    with _explained(path, kind):
        if path.exists() and not (path.is_file() and (not path.stat().st_size or is_a(path, kind))):
            raise NearhitError(
                f"{path} holds something other than nearhit's {kind}, and is never replaced; "
                f"choose another {option}, or remove it yourself"
            )


@waits.on(waits.FILE)
def is_a(path: Path, kind: Kind) -> bool:
    """Whether nearhit wrote this file as an output of this kind.

    Raises `OSError` if it can't be opened, since that says nothing of its kind.
    """
    with path.open("rb") as file:
        try:
            return _TESTS[kind](file)
        except (OSError, ValueError, KeyError, TypeError, AttributeError, msgspec.DecodeError):
            return False


@contextmanager
def _explained(path: Path, kind: Kind) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise NearhitError(f"cannot write the {kind} {path}: {cause(error)}") from None


def _starts(start: bytes, *marks: bytes) -> Callable[[BinaryIO], bool]:
    def test(file: BinaryIO) -> bool:
        head = file.read(_HEAD_BYTES)
        return head.startswith(start) and all(mark in head for mark in marks)

    return test


def _json(file: BinaryIO) -> dict[str, object]:
    if os.fstat(file.fileno()).st_size > _MOST_JSON_BYTES:
        return {}
    return msgspec.json.decode(file.read(), type=dict[str, object])


def _is_volume_description(file: BinaryIO) -> bool:
    """A TIFF folder's `parameters.json`, or a Zarr volume's `.zattrs`."""
    found = _json(file)
    described = found.get("nearhit", found)
    return isinstance(described, dict) and described["values"] == VOXEL_VALUES


def _is_trial_slice(file: BinaryIO) -> bool:
    """It is labelled with its own name."""
    import tifffile

    with tifffile.TiffFile(file) as tiff:
        return (tiff.imagej_metadata or {})["Labels"] == Path(file.name).stem


def _hdf5(opened: BinaryIO) -> Kind | None:
    """HDF5 can't open by name a file that this process has open in another way."""
    import h5py

    with h5py.File(opened, "r") as file:
        data = file["exchange/data"]
        if "process/simulation" in file:
            return "simulated scan"
        if "process/parameters" in file and data.attrs["description"] == VOXEL_VALUES:
            return "h5 volume"
        return "true volume" if data.attrs["description"] == TRUTH_MARK else None


_TESTS: dict[Kind, Callable[[BinaryIO], bool]] = {
    "report": lambda file: _json(file).keys() >= {"job", "volumes", "hits_local", "phases"},
    "mosaic's report": lambda file: _json(file).keys() >= {"job", "tiles", "overlaps"},
    "report page": _starts(b"<!doctype html>\n", b"default-src 'none'", b">Reconstruction of "),
    "picture": _starts(b"\x89PNG", b"Software\0nearhit"),
    "trial record": lambda file: _json(file).keys() >= {"option", "suggestion", "trials"},
    "list of shifts": _starts(SHIFTS_MARK.encode()),
    "parameter file": _starts(CONFIG_MARK.encode()),
    "trial slice": _is_trial_slice,
    "volume description": _is_volume_description,
    "h5 volume": lambda file: _hdf5(file) == "h5 volume",
    "simulated scan": lambda file: _hdf5(file) == "simulated scan",
    "true volume": lambda file: _hdf5(file) == "true volume",
}
