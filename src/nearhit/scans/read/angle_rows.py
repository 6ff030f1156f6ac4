"""Whether the lines of a table of angles are in the frames' order, where it says whose they are."""

import re
from collections.abc import Sequence
from itertools import pairwise
from pathlib import Path

from nearhit.errors import NearhitError
from nearhit.scans.read.layout import AngleList

Line = tuple[int, str]  # its number and its text


def check_order(angles: AngleList, files: Sequence[str]) -> None:
    """Stop if its file names, or else its counter, go back. `files` hold the frames, in order."""
    named = _lines_that_name(angles.lines, [Path(file).stem for file in files])
    if len({at for _, at in named}) < 2:
        numbered = len(angles.numbers) == len(angles.lines)
        named = list(zip(angles.lines, angles.numbers, strict=True)) if numbered else []
    for (before, earlier), (line, later) in pairwise(named):
        if later < earlier:
            raise NearhitError(
                f"line {line[0]} of {angles.origin} is for an earlier frame than line {before[0]}; "
                "sort the lines into the frames' order, or pass --skip-angles 0 if the first line "
                "is that of the first frame, and so on"
            )


def _lines_that_name(lines: Sequence[Line], stems: list[str]) -> list[tuple[Line, int]]:
    """Each with its file's place in the series, whatever its case, padding, folder and suffix."""
    if len(stems) < 2:
        return []
    name = "([0-9]{1,30})".join(map(re.escape, re.split("[0-9]+", stems[-1])))
    suffix = r"(?=\.[a-z])" if re.fullmatch("[0-9.,+-]+", stems[-1]) else ""  # or it is a number
    series = re.compile(rf"(?<![a-z0-9]){name}(?![0-9]){suffix}", re.IGNORECASE)

    def numbers(text: str) -> list[tuple[int, ...]]:
        return [tuple(map(int, match.groups())) for match in series.finditer(text)]

    places = {key: at for at, stem in enumerate(stems) for key in numbers(f"{stem}.tif")}
    columns: dict[int, list[tuple[Line, int]]] = {}
    for line in lines:
        for column, key in enumerate(numbers(line[1])):
            if key in places:
                columns.setdefault(column, []).append((line, places[key]))
    # A folder, a sample or a flat may be named alike, but names fewer of the files.
    return max(columns.values(), key=lambda named: len({at for _, at in named}), default=[])
