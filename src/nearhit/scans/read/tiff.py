"""Finding a scan's parts in a folder of TIFF files."""

import os
import re
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import Frames
from nearhit.scans.read.layout import NO_DARKS, ZERO_DARKS, Layout
from nearhit.scans.read.tiff_blocks import is_one_scan
from nearhit.scans.read.tiff_order import check_pairing, first_missing, in_order_taken, starts_again
from nearhit.scans.read.tiff_stack import TiffStack, frame_numbers, inspect
from nearhit.scans.source import ScanSource

SUFFIXES = (".tif", ".tiff")
_HDF5_SUFFIXES = (".h5", ".hdf", ".hdf5", ".nx", ".nxs")
_WORDS = {
    "flat": {"flat", "flatfield", "white", "whitefield", "bright", "ref", "refhst", "ff", "ob"},
    "dark": {"dark", "darkfield", "darkend", "df", "dk", "dc", "darkcurrent"},
    "projection": {"proj", "projection", "tomo", "data", "radio", "sample", "raw"},
}
_VOLUME_WORDS = {"rec", "recon", "reconstruction", "slice", "volume", "try"}
_OUR_RECORDS = ("parameters.json", "trials.json", ".zattrs")
_DARK_FOLDER = {"di"}
"""Dark images. As one word among others, it is likelier to be a part of a sample's name."""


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
    return [
        file for file in _visible(path) if file.suffix.lower() in SUFFIXES and not file.is_dir()
    ]


def singular_words(name: str) -> frozenset[str]:
    return frozenset(word.removesuffix("s") for word in re.findall("[a-z]+", name.lower()))


def name_words(path: Path) -> frozenset[str]:
    return singular_words(path.stem)


def _by_role(files: list[Path]) -> dict[str, list[Path]]:
    """Sort files by the words that set their names apart: `white_rock_0001` is no flat."""
    roles: dict[str, list[Path]] = {role: [] for role in _WORDS}
    words = [name_words(file) for file in files]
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


def _frames(files: list[Path], source: ScanSource) -> Frames | None:
    if not files:
        return None
    name = str(files[0]) if len(files) == 1 else f"{files[0]} to {files[-1].name}"
    return Frames.of(TiffStack(files, name, oriented=source.flip is None))


def _reference_files(path: Path, role: str) -> list[Path]:
    files = files_in(path)
    roles = _by_role(files)
    return roles[role] if roles["flat"] or roles["dark"] else files


def read_references(path: Path, role: str, source: ScanSource) -> Frames:
    """The flats or darks in a file or folder that was named as holding them."""
    frames = _frames(_reference_files(path, role), source)
    if frames is None:
        raise NearhitError(f"{path} holds no TIFF files of {role}s")
    return frames


def _named_references(source: ScanSource) -> list[Path]:
    """The files that options name as flats, darks or the mask."""
    named = {"flat": source.flat_file_name, "dark": source.dark_file_name}
    files = [f for role, path in named.items() if path for f in _reference_files(Path(path), role)]
    return files + ([Path(source.mask)] if source.mask else [])


def _without(files: list[Path], others: list[Path]) -> list[Path]:
    """The files that are none of the others, by whatever link they are reached."""
    real = set(map(os.path.realpath, others))
    return [file for file in files if not real or os.path.realpath(file) not in real]


def _sub_folders(path: Path) -> list[Path]:
    """Those that are not our own volumes or trials."""

    def is_ours(folder: Path) -> bool:
        recorded = any(os.path.exists(folder / name) for name in _OUR_RECORDS)
        ours = (re.match("(recon|axis|tilt|roll)_-?[0-9]", file.name) for file in files_in(folder))
        return recorded and all(ours)

    return [folder for folder in _visible(path) if folder.is_dir() and not is_ours(folder)]


def _folders_in(path: Path) -> list[Path]:
    """The sub-folders. One that has no word for a role and holds only folders stands for those."""
    found = []
    for folder in _sub_folders(path):
        named = name_words(folder) & (_WORDS["flat"] | _WORDS["dark"] | _VOLUME_WORDS)
        inner = [] if named or files_in(folder) else _sub_folders(folder)
        found += inner or [folder]
    return found


def _add_sub_folders(path: Path, roles: dict[str, list[Path]], taken: list[Path]) -> None:
    """Fill the roles that no file in `path` has from the folders in it.

    The `taken` files are no projections.
    """

    def free_in(folder: Path) -> list[Path]:
        return _without(files_in(folder), taken)

    folders = _folders_in(path)
    for_both = {f for f in folders if all(name_words(f) & _WORDS[r] for r in ("dark", "flat"))}
    for role in ("dark", "flat"):
        named = [folder for folder in folders if name_words(folder) & _WORDS[role]]
        named += [f for f in folders if role == "dark" and name_words(f) == _DARK_FOLDER]
        folders = [folder for folder in folders if folder not in named]
        roles[role] = roles[role] or [file for folder in named for file in files_in(folder)]
    _part_references(roles, for_both)
    own = roles["projection"]
    # Files that all have one word, such as `flat`, are references if projections lie below.
    shared = frozenset.intersection(*map(name_words, own)) if own else frozenset()
    loose = next((role for role in ("dark", "flat") if shared & _WORDS[role]), None)
    if own and not loose and (len(_series(own)) < len(own) or inspect(own[0]).count > 1):
        return  # a series or a multi-page file, unlike a lone preview
    named = [folder for folder in folders if name_words(folder) & _WORDS["projection"]]
    if not any(map(free_in, named)):
        # Any other folder may hold them, unless a series here outnumbers its files.
        most = max(map(len, _series(free_in(path))), default=1)
        named = [f for f in folders if len(free_in(f)) > most and not name_words(f) & _VOLUME_WORDS]
        if len(named) > 1:
            raise NearhitError(
                f"the projections may be in any of {', '.join(map(str, named))}; name that folder "
                "as the scan, with --flat-file-name, --dark-file-name and --angles-file"
            )
    inside = _by_role([file for folder in named for file in files_in(folder)])
    if projections := _without(inside["projection"], taken):
        roles["projection"] = projections
        if loose:
            roles[loose] = roles[loose] or own
        for role in ("dark", "flat"):
            roles[role] = roles[role] or inside[role]


def _part_references(roles: dict[str, list[Path]], for_both: set[Path]) -> None:
    """A folder such as `refs` or `flats_and_darks` may hold both kinds, each with its own name."""
    if not roles["dark"]:
        roles["dark"] = _by_role(roles["flat"])["dark"]
        roles["flat"] = [file for file in roles["flat"] if file not in roles["dark"]]
    elif not roles["flat"]:
        roles["flat"] = _by_role([f for f in roles["dark"] if f.parent in for_both])["flat"]
        roles["dark"] = [file for file in roles["dark"] if file not in roles["flat"]]


def _with_first_part(series: list[list[Path]]) -> list[list[Path]]:
    """A stack that outgrows `scan.tif` goes on in `scan_1.tif`."""
    if len(series) == 2:
        first, rest = sorted(series, key=lambda files: len(files[0].stem))
        goes_on = re.fullmatch(re.escape(first[0].stem) + "[-_]0*1", rest[0].stem)
        if (
            len(first) == 1
            and goes_on
            and inspect(first[0]).count >= max(2, inspect(rest[0]).count)
        ):
            return [first + rest]
    return series


def _one_series(files: list[Path], path: Path) -> list[Path]:
    series = _with_first_part(_series(files))
    twins = [
        [one, two] for one, two in pairwise(files) if one.with_suffix("") == two.with_suffix("")
    ]
    if len(series) > 1 or twins:
        names = twins[0] if twins else [files[0] for files in series[:4]]
        raise NearhitError(
            f"the projections in {path} are not one numbered series "
            f"({', '.join(str(name.relative_to(path)) for name in names)}); "
            "move the other files away, or name flats `flat_*` and darks `dark_*`"
        )
    return series[0] if series else []


def read_layout(
    path: Path, source: ScanSource, angles: Callable[[int], np.ndarray | None]
) -> Layout:
    """`angles` gives those of so many projections, which may show the order of the files."""
    roles = _by_role(files_in(path))
    taken = _named_references(source) if path.is_dir() else []
    roles["projection"] = _without(roles["projection"], taken)
    if path.is_dir():
        _add_sub_folders(path, roles, taken)
    if not roles["projection"] and (others := _series(_without(files_in(path), taken))):
        roles["projection"] = max(others, key=len)  # a sample whose name has a word such as `dark`
        for role in ("flat", "dark"):
            roles[role] = sorted(set(roles[role]) - set(roles["projection"]))
    if not (named := _one_series(roles["projection"], path)):
        scans = [file for file in _visible(path) if file.suffix.lower() in _HDF5_SUFFIXES]
        hint = f"; for an HDF5 scan name its file, such as {scans[0]}" if scans else ""
        raise NearhitError(f"{path} holds no TIFF projections{hint}")
    first = named[: len(_series(named)) - 1]  # which has no number
    given = angles(len(named))
    numbered = in_order_taken(named[len(first) :], given)
    projections = _frames(first + numbered, source)
    assert projections is not None
    if given is not None and source.skip_angles is None and len(projections) == len(numbered):
        check_pairing(numbered, given, listed=source.angle_step is None)
    again = starts_again(numbered) if source.angle_step is not None else None
    if again and is_one_scan(numbered, projections, numbered.index(again)):
        again = None
    if len(named) > 1 and abs(source.angle_step or 0) * (len(projections) / len(named) + 1) >= 360:
        again = named[1] if len(projections) > len(named) else again  # each makes a whole turn
    if again:
        raise NearhitError(
            f"the projections in {path} are not one numbered series: a scan starts again at "
            f"{again.name}; move the other scan's files away or, if they are one scan, pass "
            "--angles-file FILE with one angle for each"
        )
    wanted = {
        role: [] if source.normalised or getattr(source, f"{role}_file_name") else roles[role]
        for role in ("flat", "dark")
    }
    no_darks = not (roles["dark"] or source.dark_file_name or source.normalised)
    notes = [ZERO_DARKS] * no_darks
    if first + numbered != named:
        notes.append("ordered the files by the number in their names that counts them")
    references = roles["flat"] + roles["dark"]
    beside = (f for f in taken if path.resolve() in f.parent.resolve().joinpath(f.name).parents)
    references += beside  # whose numbers are no holes in the series
    numbers = (
        frame_numbers(first + numbered, references) if len(projections) == len(named) else None
    )
    return Layout(
        "TIFF",
        projections,
        _frames(wanted["flat"], source),
        None if source.dark_path == NO_DARKS else _frames(wanted["dark"], source),
        flips=projections.stack.flips,
        missing_file=first_missing(numbered, references, source.angle_step),
        frame_numbers=numbers,
        notes=tuple(notes),
    )


def angles_file_in(folder: Path) -> Path | None:
    """The one text file whose name says that it holds angles, in a folder or else just below."""

    def named(place: Path) -> list[Path]:
        return [
            file
            for file in _visible(place)
            if file.suffix.lower() in (".txt", ".csv", ".tsv", ".dat")
            and name_words(file) & {"angle", "theta"}
        ]

    found = named(folder) or [
        file for inner in _visible(folder) if inner.is_dir() for file in named(inner)
    ]
    if len(found) > 1:
        raise NearhitError(f"pass --angles-file with one of {', '.join(map(str, found))}")
    return found[0] if found else None
