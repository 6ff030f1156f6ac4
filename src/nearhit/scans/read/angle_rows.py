"""Whether the lines of a table of angles are in the frames' order, where it says whose they are."""

import re
from collections.abc import Sequence
from itertools import pairwise
from pathlib import Path

from nearhit.errors import NearhitError
from nearhit.scans.read.layout import AngleList

_NAME = re.compile(r"[^\s,;|\"'/\\]+")


def check_order(angles: AngleList, files: Sequence[str]) -> None:
    """Stop if its file names, or else its counter, go back. `files` hold the frames, in order."""
    places = {Path(file).name: at for at, file in enumerate(files)}
    places |= {Path(name).stem: at for name, at in places.items() if re.match("[A-Za-z]", name)}
    named = [
        (line, found[0])
        for line in angles.lines
        if (found := [places[word] for word in _NAME.findall(line[1]) if word in places])
    ]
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
