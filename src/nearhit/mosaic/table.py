"""Reading a table of the tiles' positions. Whatever could be read in two ways is refused."""

import csv
import math
import re
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.read.angle_text import read_text
from nearhit.scans.read.hdf5_instrument import MICROMETRES

UNITS = {"px": None, "pixel": None} | MICROMETRES
"""The micrometres in each unit of length. None for pixels."""
_HEADING = re.compile(
    r"(?:[\w ]+?[ _.-])??(?:pos|position)?([xyz])(?:[ _-]?(?:pos|position))?"
    r"(?:[ _(\[/]+(?:in )?(\w+)[)\]]?)?",
    re.IGNORECASE,
)
_BEFORE_UNIT = re.compile(r" +(?=[(\[][^\W\d]+[)\]](?: |$))")
_THOUSANDS = re.compile(r"[-+]?[1-9][0-9]{0,2},[0-9]{3}")
_FORM = "each should hold a tile's name, x and y. Headings may name the columns x and y"


class Column(NamedTuple):
    heading: str
    unit: str
    values: np.ndarray
    """For each tile."""


def read_table(path: Path, scans: list[Path]) -> list[Column]:
    """The columns x and y, and z if there is one."""
    headings, rows = _cells(path)
    named = _named(headings)
    if doubled := next((at for axis, at in named.items() if len(at) > 1), None):
        raise NearhitError(
            f"the columns {' and '.join(repr(headings[at]) for at in doubled)} of {path} could "
            "each be that motor's position. Remove or rename all but one"
        )
    columns = [named[axis][0] for axis in "xyz" if axis in named] or [1, 2]
    if bad := next((r for r in rows if len(r) <= max(columns) or not _fits(r, headings)), None):
        raise NearhitError(f"{path} has the line {','.join(bad)[:80]!r}, but {_FORM}")
    others = {at: heading for at, heading in enumerate(headings or [""]) if at not in columns}
    lines = _lines_of(scans, rows, others)
    values = _numbers(path, rows, columns)
    for scan, own in zip(scans, lines, strict=True):
        if not all(map(math.isfinite, values[own[0]][:2])):
            raise NearhitError(f"the position of {scan.name} in {path} must be two numbers")
        if any(values[line][:2] != values[own[0]][:2] for line in own):
            raise NearhitError(f"{path} gives two positions for {scan.stem}")
    names = [headings[at] for at in columns] if headings else ["x", "y"]
    units = [found[2] or "" for found in map(_HEADING.fullmatch, names) if found]
    return [*map(Column, names, units, np.transpose([values[own[0]] for own in lines]))]


def line_of(scan: Path, names: Iterable[str]) -> str | None:
    """A tile is named by the end of its path, with or without the suffix. The longest counts."""
    ends = {(name, Path(name.replace("\\", "/")).parts) for name in names if scan.stem in name}
    paths = scan.parts, (*scan.parent.parts, scan.stem)
    fitting = [(len(end), name) for name, end in ends if any(p[-len(end) :] == end for p in paths)]
    elsewhere = [(0, name) for name, end in ends if end[-1:] == (scan.name,)]
    return max(fitting or elsewhere * (len(elsewhere) == 1), default=(0, None))[1]


def _cells(path: Path) -> tuple[list[str], list[list[str]]]:
    """The headings, if any line names x and y, and the rows below them."""
    lines = read_text(path, "positions").replace("−", "-").splitlines()
    lines = [line for line in lines if line.strip(',;\t "')]
    plain = [line for line in lines if line.lstrip()[0] != "#"]

    def split(lines: list[str], separator: str) -> list[list[str]]:
        if separator == " ":
            lines = [_BEFORE_UNIT.sub("", line.strip()) for line in lines]
        reader = csv.reader(lines, delimiter=separator, skipinitialspace=True)
        try:
            return [[cell.strip() for cell in row] for row in reader]
        except csv.Error as error:
            raise NearhitError(f"{path} is no table of positions: {error}") from None

    rows = split(plain, _separator(plain[-2:]))
    if (at := next((at for at, row in enumerate(rows) if _named(row)), None)) is not None:
        return rows[at], [row for row in rows[at:] if row != rows[at]]
    for line in reversed(lines[: lines.index(plain[0])] if plain else ()):
        # NumPy writes its headings as a comment.
        (cells,) = split([line.lstrip("# ")], _separator([line]))
        if len(cells) == len(rows[0]) and _named(cells):
            return cells, rows
    return [], rows


def _separator(lines: list[str]) -> str:
    return next((each for each in "\t;," if any(each in line for line in lines)), " ")


def _named(cells: list[str]) -> dict[str, list[int]]:
    """The columns that each axis may have, or nothing unless the cells name both x and y."""
    matches = [_HEADING.fullmatch(cell) if len(cell) < 80 else None for cell in cells]
    named: dict[str, list[int]] = {}
    for axis in "xyz":
        units = {at: m[2] or "px" for at, m in enumerate(matches) if m and m[1].lower() == axis}
        # Such as `x_error` or `rot_z (deg)` are no positions.
        lengths = [at for at, unit in units.items() if unit.lower().removesuffix("s") in UNITS]
        if found := lengths or [*units] * (axis != "z"):
            named[axis] = found
    return named if {"x", "y"} <= set(named) else {}


def _fits(row: list[str], headings: list[str]) -> bool:
    """More cells than headings come from a separator within a number or a name."""
    return not any(row[len(headings) or 3 :])


def _lines_of(scans: list[Path], rows: list[list[str]], columns: dict[int, str]) -> list[list[int]]:
    """For each scan, the rows that name it, in the one of these headed columns that names most.

    Bare numbers may only count the rows, above all without a heading, so they come last.
    """
    found = list[tuple[tuple[int, ...], str, list[list[int]]]]()
    for at, heading in columns.items():
        cells = ["".join(row[at : at + 1]) for row in rows]
        names = [line_of(scan, cells) for scan in scans]
        is_bare = all(name.isdigit() for name in names if name)
        rank = not any(names), is_bare, is_bare and not heading, names.count(None)
        lines = [[line for line, cell in enumerate(cells) if cell == name] for name in names]
        found.append((rank, heading, lines))
    best, first, lines = min(found) if found else ((), "", [list[int]()])
    if [] in lines:
        raise NearhitError(f"--positions has no line for {scans[lines.index([])].name}")
    if rivals := [heading for rank, heading, others in found if rank == best and others != lines]:
        raise NearhitError(
            f"the columns {first!r} and {rivals[0]!r} of --positions could each name the tiles. "
            "Remove one"
        )
    return lines


def _numbers(path: Path, rows: list[list[str]], columns: list[int]) -> list[list[float]]:
    """A comma is a decimal point, unless every one may as well mark thousands."""
    cells = [row[at] for row in rows for at in columns]
    commas = [cell for cell in cells if "," in cell]
    if commas and (all(map(_THOUSANDS.fullmatch, commas)) or any("." in cell for cell in cells)):
        raise NearhitError(
            f"the comma of {commas[0]!r} in {path} may mark thousands or decimals. Write the "
            "positions with decimal points, and without marks between thousands"
        )
    values = []
    for row in rows:
        try:
            values.append([float(row[at].replace(",", ".") or "nan") for at in columns])
        except ValueError:
            raise NearhitError(f"{path} has the line {','.join(row)[:80]!r}, but {_FORM}") from None
    return values
