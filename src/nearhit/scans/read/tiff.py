"""Finding a scan's parts in a folder of TIFF files."""

import re
from collections.abc import Callable
from pathlib import Path

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import Frames
from nearhit.scans.read.layout import Layout
from nearhit.scans.read.tiff_order import first_missing, in_order_taken
from nearhit.scans.read.tiff_stack import TiffStack, inspect

SUFFIXES = (".tif", ".tiff")
_HDF5_SUFFIXES = (".h5", ".hdf", ".hdf5", ".nx", ".nxs")
_WORDS = {
    "flat": {"flat", "flatfield", "white", "whitefield", "bright", "ref", "refhst", "ff", "ob"},
    "dark": {"dark", "darkfield", "darkend", "df", "dk", "dc", "darkcurrent"},
    "projection": {"proj", "projection", "tomo", "data", "radio", "sample", "raw"},
}
_VOLUME_WORDS = {"rec", "recon", "reconstruction", "slice", "volume", "try"}


def _visible(folder: Path) -> list[Path]:
    """A folder's entries with numbers in order (2 before 10), less hidden ones."""

    def order(path: Path) -> list[str | int]:
        parts = re.split("([0-9]+)", path.name)
        return [int(part) if index % 2 else part for index, part in enumerate(parts)]

    try:
        return sorted((path for path in folder.iterdir() if path.name[0] != "."), key=order)
    except OSError as error:
        raise NearhitError(f"cannot list {folder}: {error.strerror}") from None


def files_in(path: Path) -> list[Path]:
    if not path.is_dir():
        return [path]
    return [file for file in _visible(path) if file.suffix.lower() in SUFFIXES]


def _words(path: Path) -> frozenset[str]:
    return frozenset(word.removesuffix("s") for word in re.findall("[a-z]+", path.stem.lower()))


def _by_role(files: list[Path]) -> dict[str, list[Path]]:
    """Sort files by the words that set their names apart: `white_rock_0001` is no flat."""
    roles: dict[str, list[Path]] = {role: [] for role in _WORDS}
    words = [_words(file) for file in files]
    shared = frozenset.intersection(*words) if words else frozenset()
    for file, own in zip(files, words, strict=True):
        named = (role for role in ("dark", "flat") if (own - shared) & _WORDS[role])
        roles[next(named, "projection")].append(file)
    return roles


def _series(files: list[Path]) -> list[list[Path]]:
    """Groups of files whose names differ only in their numbers."""
    groups: dict[tuple[Path, str], list[Path]] = {}
    for file in files:
        groups.setdefault((file.parent, re.sub("[0-9]+", "#", file.stem)), []).append(file)
    return list(groups.values())


def _frames(files: list[Path]) -> Frames | None:
    if not files:
        return None
    name = str(files[0]) if len(files) == 1 else f"{files[0]} to {files[-1].name}"
    return Frames.of(TiffStack(files, name))


def read_references(path: Path, role: str) -> Frames:
    """The flats or darks in a file or folder that was named as holding them."""
    files = files_in(path)
    roles = _by_role(files)
    mixed = roles["flat"] or roles["dark"]
    frames = _frames(roles[role] if mixed else files)
    if frames is None:
        raise NearhitError(f"{path} holds no TIFF files of {role}s")
    return frames


def _folders_in(path: Path) -> list[Path]:
    """The sub-folders. One that has no word for a role and holds only folders stands for those."""
    found = []
    for folder in filter(Path.is_dir, _visible(path)):
        named = _words(folder) & (_WORDS["flat"] | _WORDS["dark"] | _VOLUME_WORDS)
        inner = [] if named or files_in(folder) else list(filter(Path.is_dir, _visible(folder)))
        found += inner or [folder]
    return found


def _add_sub_folders(path: Path, roles: dict[str, list[Path]]) -> None:
    """Fill the roles that no file in `path` has from the folders in it."""
    folders = _folders_in(path)
    for role in ("dark", "flat"):
        named = [folder for folder in folders if _words(folder) & _WORDS[role]]
        folders = [folder for folder in folders if folder not in named]
        roles[role] = roles[role] or [file for folder in named for file in files_in(folder)]
    own = roles["projection"]
    # Files that all have one word, such as `flat`, are references if projections lie below.
    shared = frozenset.intersection(*map(_words, own)) if own else frozenset()
    loose = next((role for role in ("dark", "flat") if shared & _WORDS[role]), None)
    if own and not loose and (len(_series(own)) < len(own) or inspect(own[0]).count > 1):
        return  # a series or a multi-page file, unlike a lone preview
    named = [folder for folder in folders if _words(folder) & _WORDS["projection"]]
    if not any(map(files_in, named)):
        # Any other folder may hold them, unless a series here outnumbers its files.
        most = max(map(len, _series(files_in(path))), default=1)
        named = [f for f in folders if len(files_in(f)) > most and not _words(f) & _VOLUME_WORDS]
        if len(named) > 1:
            raise NearhitError(
                f"the projections may be in any of {', '.join(map(str, named))}; name that folder "
                "as the scan, with --flat-file-name, --dark-file-name and --angles-file"
            )
    inside = _by_role([file for folder in named for file in files_in(folder)])
    if inside["projection"]:
        roles["projection"] = inside["projection"]
        if loose:
            roles[loose] = roles[loose] or own
        for role in ("dark", "flat"):
            roles[role] = roles[role] or inside[role]


def read_layout(path: Path, angles: Callable[[int], np.ndarray | None]) -> Layout:
    """`angles` gives those of so many projections, which may show the order of the files."""
    roles = _by_role(files_in(path))
    if path.is_dir():
        _add_sub_folders(path, roles)
    if not roles["projection"] and (others := _series(files_in(path))):
        roles["projection"] = max(others, key=len)  # a sample whose name has a word such as `dark`
        for role in ("flat", "dark"):
            roles[role] = sorted(set(roles[role]) - set(roles["projection"]))
    if len(series := _series(roles["projection"])) > 1:
        examples = ", ".join(str(files[0].relative_to(path)) for files in series[:4])
        raise NearhitError(
            f"the projections in {path} are not one numbered series ({examples}); "
            "move the other files away, or name flats `flat_*` and darks `dark_*`"
        )
    files = in_order_taken(roles["projection"], angles(len(roles["projection"])))
    projections = _frames(files)
    if projections is None:
        scans = [file for file in _visible(path) if file.suffix.lower() in _HDF5_SUFFIXES]
        hint = f"; for an HDF5 scan name its file, such as {scans[0]}" if scans else ""
        raise NearhitError(f"{path} holds no TIFF projections{hint}")
    reordered = files != roles["projection"]
    return Layout(
        "TIFF",
        projections,
        _frames(roles["flat"]),
        _frames(roles["dark"]),
        missing_file=first_missing(files, roles["flat"] + roles["dark"]),
        notes=("ordered the files by the number in their names that counts them",) * reordered,
    )


def angles_file_in(folder: Path) -> Path | None:
    """The one text file whose name says that it holds angles, in a folder or else just below."""

    def named(place: Path) -> list[Path]:
        return [
            file
            for file in _visible(place)
            if file.suffix.lower() in (".txt", ".csv", ".tsv", ".dat")
            and _words(file) & {"angle", "theta"}
        ]

    found = named(folder) or [
        file for inner in _visible(folder) if inner.is_dir() for file in named(inner)
    ]
    if len(found) > 1:
        raise NearhitError(f"pass --angles-file with one of {', '.join(map(str, found))}")
    return found[0] if found else None
