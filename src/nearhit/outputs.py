"""What an output may replace: an empty file, or an earlier output of its own kind.

A file's kind is told from its content, since a mistyped name is just what this guards against.
No option overrides it. Light to import.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Literal

import msgspec

from nearhit.errors import NearhitError

VOXEL_VALUES = "attenuation per pixel"
"""Every volume says so of its voxels, which also tells it from other programs' files."""
_MOST_JSON_BYTES = 256 << 20
_HEAD_BYTES = 1 << 14

Kind = Literal[
    "report", "report page", "picture", "trial record", "trial slice",
    "h5 volume", "volume description", "simulated scan", "true volume",
]  # fmt: skip


def check(path: Path, kind: Kind, option: str) -> None:
    """Raise unless `path` can be written and holds nothing of another kind. `option` named it."""
    with _explained(path, kind):
        if path.exists() and not (path.is_file() or path.is_dir()):
            return  # a pipe or a terminal loses nothing
        refuse_another_kind(path, kind, option)
        existed = path.exists()
        path.open("ab").close()
        if not existed:
            path.resolve().unlink()  # if it is a link, the link is the user's


def write(path: Path, content: bytes, kind: Kind, option: str) -> None:
    """`check` again, since a file may have appeared during a long run, and write."""
    check(path, kind, option)
    with _explained(path, kind):
        path.write_bytes(content)


def refuse_another_kind(path: Path, kind: Kind, option: str) -> None:
    """For an output that is renamed into place, and so would replace a pipe or a device too."""
    with _explained(path, kind):
        if path.exists() and not (path.is_file() and (not path.stat().st_size or is_a(path, kind))):
            raise NearhitError(
                f"{path} holds something other than nearhit's {kind}, and is never replaced; "
                f"choose another {option}, or remove it yourself"
            )


def is_a(path: Path, kind: Kind) -> bool:
    """Whether some release of nearhit wrote this file as an output of this kind."""
    try:
        return _TESTS[kind](path)
    except (OSError, ValueError, KeyError, TypeError, AttributeError, msgspec.DecodeError):
        return False


@contextmanager
def _explained(path: Path, kind: Kind) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise NearhitError(f"cannot write the {kind} {path}: {error.strerror or error}") from None


def _starts(start: bytes, *marks: bytes) -> Callable[[Path], bool]:
    def test(path: Path) -> bool:
        with path.open("rb") as file:
            head = file.read(_HEAD_BYTES)
        return head.startswith(start) and all(mark in head for mark in marks)

    return test


def _json(path: Path) -> dict[str, object]:
    if path.stat().st_size > _MOST_JSON_BYTES:
        return {}
    return msgspec.json.decode(path.read_bytes(), type=dict[str, object])


def _is_volume_description(path: Path) -> bool:
    """A TIFF folder's `parameters.json`, or a Zarr volume's `.zattrs`."""
    found = _json(path)
    described = found.get("nearhit", found)
    return isinstance(described, dict) and described["values"] == VOXEL_VALUES


def _hdf5(path: Path) -> Kind | None:
    import h5py

    with h5py.File(path, "r", locking=False) as file:
        data = file["exchange/data"]
        if "process/simulation" in file:
            return "simulated scan"
        if "process/parameters" in file and data.attrs["description"] == VOXEL_VALUES:
            return "h5 volume"
        bare = (set(file), set(file["exchange"])) == ({"implements", "exchange"}, {"data"})
        square = data.ndim == 3 and data.shape[1] == data.shape[2]
        return "true volume" if bare and square and data.dtype == "f4" and not data.attrs else None


_TESTS: dict[Kind, Callable[[Path], bool]] = {
    "report": lambda path: _json(path).keys() >= {"job", "volumes", "hits_local", "phases"},
    "report page": _starts(b"<!doctype html>\n", b"default-src 'none'", b">Reconstruction of "),
    "picture": _starts(b"\x89PNG", b"Software\0Matplotlib"),
    "trial record": lambda path: _json(path).keys() >= {"option", "suggestion", "trials"},
    "trial slice": _starts(b"", b"ImageJ="),
    "volume description": _is_volume_description,
    "h5 volume": lambda path: _hdf5(path) == "h5 volume",
    "simulated scan": lambda path: _hdf5(path) == "simulated scan",
    "true volume": lambda path: _hdf5(path) == "true volume",
}
