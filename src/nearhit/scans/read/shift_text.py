"""Reading a text file of shifts: two numbers for each view, in a plain list or in a table."""

import csv
import re
import unicodedata
from pathlib import Path

import numpy as np

from nearhit.errors import NearhitError
from nearhit.outputs import SHIFTS_MARK
from nearhit.scans.read.angle_column import counter_in
from nearhit.scans.read.angle_text import COMMENT, read_text
from nearhit.scans.read.angles import quote
from nearhit.scans.read.shift_columns import (
    FORM,
    REMEDY,
    may_count_lines,
    names_views,
    shift_headings,
)

_NUMBER = re.compile(
    r"([+-]?(?:[0-9]+(?:[.,][0-9]+|\.)?|\.[0-9]+)(?:e[+-]?[0-9]+)?|[+-]?nan|[+-]?inf)", re.I
)
_PIXELS = re.compile(r"(?<=[0-9]) *(?:px|pixels?)\b", re.I)
_UNNAMED = ["", "0", "1"]  # the headings that pandas gives to a plain array


def shifts_text(shifts: np.ndarray) -> str:
    """What `read_shifts` reads, to a thousandth of a pixel."""
    lines = (f"{across:.3f} {down:.3f}\n" for across, down in shifts.round(3) + 0.0)
    return f"{SHIFTS_MARK}\n# columns rows\n{''.join(lines)}"


def read_shifts(path: Path) -> np.ndarray:
    """`[view, 2]`: along the columns, then the rows. Headings may name them in another order."""
    written = read_text(path, "shifts").splitlines()
    lines = [unicodedata.normalize("NFKC", line).replace("−", "-") for line in written]
    bare = ["" if line[:1] == "%" else COMMENT.split(line, maxsplit=1)[0] for line in lines]
    bare = [_PIXELS.sub("", line) for line in bare]
    numeric = [line for line in bare if re.search("[0-9]", line)]
    if not numeric:
        raise NearhitError(f"{path} holds no shifts; {FORM}")
    typical = numeric[len(numeric) // 2]
    separator = _separator(typical)
    usual = _cells(typical, separator)
    columns = [at for at, cell in enumerate(usual) if _NUMBER.fullmatch(cell)]
    if len(columns) < 2:
        raise NearhitError(f"{path} has lines such as {quote(typical)}, but {FORM}")

    # A number in these shows a line of data. A title such as `Scan 12` has spaces too.
    telling = columns[:1] if separator == " " else columns
    above: list[str] = []
    rows: list[list[str]] = []
    for at, line in enumerate(bare):
        cells = _cells(line, separator)
        numbers = [n for n, cell in enumerate(cells) if _NUMBER.fullmatch(cell)]
        if lines[at].startswith("# nearhit:") or (not rows and cells == _UNNAMED):
            continue
        if numbers == columns and np.isfinite([_value(cells[n]) for n in numbers]).all():
            rows.append(cells + [""] * (len(usual) - len(cells)))
        elif re.search(r"\w", line) and (rows or set(numbers) & set(telling)):
            raise NearhitError(f"{path}, line {at + 1} reads {quote(written[at])}, but {FORM}")
        elif not rows:
            above.append(lines[at])
    width = max(at for at, cell in enumerate(usual) if cell) + 1
    headings, pair = shift_headings(path, above, width, columns)
    table = {at: np.array([_value(row[at]) for row in rows]) for at in columns}
    pair = pair or _unnamed_pair(path, table)
    shifts = np.stack([table.pop(at) for at in pair], axis=1)
    for at in set(range(width)) - set(columns):
        if (files := counter_in([row[at] for row in rows])) is not None:
            table[at], headings[at] = files, ""
    return shifts[_order(path, table, headings)]


def _value(cell: str) -> float:
    return float(cell.replace(",", "."))


def _separator(line: str) -> str:
    """What divides the cells. A comma that doesn't is a decimal comma."""
    for mark in ";\t|":
        if mark in line.strip():
            return mark
    words = _cells(line, " ")
    is_spaced = len(words) > 1 and all(map(_NUMBER.fullmatch, words))
    return " " if is_spaced or "," not in line else ","


def _cells(line: str, separator: str) -> list[str]:
    line = " ".join(line.strip("[] ").split()) if separator == " " else line
    [cells] = csv.reader(
        [line[: csv.field_size_limit()]], delimiter=separator, skipinitialspace=True
    )
    return [cell.strip().strip("'[]") for cell in cells]


def _unnamed_pair(path: Path, table: dict[int, np.ndarray]) -> list[int]:
    """The only two columns, beside any that count the lines."""
    pair = [at for at in table if len(table) == 2 or (np.diff(table[at]) != 1).any()]
    if len(pair) != 2:
        raise NearhitError(
            f"{path} has {len(table)} columns of numbers; keep only two, or {REMEDY}"
        )
    return pair


def _order(path: Path, others: dict[int, np.ndarray], headings: list[str]) -> np.ndarray | slice:
    """That of the lines, unless a column is headed as the views' numbers."""
    views = [at for at in others if names_views(headings[at])]
    order = np.argsort(others[views[0]]) if views else slice(None)
    for at in views or [at for at in others if may_count_lines(headings[at])]:
        if (np.diff(others[at][order]) <= 0).any():
            raise NearhitError(
                f"column {at + 1} of {path} repeats or goes back; put the lines in the frames' "
                "order and drop it, or number the views in one column with the heading `view`"
            )
    return order
