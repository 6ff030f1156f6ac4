"""Reading a text file of shifts: two numbers for each view, in a plain list or in a table."""

import csv
import re
import unicodedata
from pathlib import Path

import numpy as np

from nearhit.errors import NearhitError
from nearhit.outputs import SHIFTS_MARK
from nearhit.scans.read.angle_text import COMMENT, read_text
from nearhit.scans.read.angles import quote

_NUMBER = re.compile(
    r"([+-]?(?:[0-9]+(?:[.,][0-9]+|\.)?|\.[0-9]+)(?:e[+-]?[0-9]+)?|[+-]?nan|[+-]?inf)", re.I
)
_PIXELS = re.compile(r"(?<=[0-9]) *(?:px|pixels?)\b", re.I)
_ACROSS = {"x", "dx", "u", "du", "col", "cols", "column", "columns", "horizontal", "across"}
_DOWN = {"y", "dy", "v", "dv", "row", "rows", "vertical", "down"}
_LENGTHS = {"m", "mm", "um", "µm", "μm", "nm", "micron", "microns"}
_FORM = "each line needs a view's shift along the columns and then along the rows, in pixels"


def shifts_text(shifts: np.ndarray) -> str:
    """What `read_shifts` reads, to a thousandth of a pixel."""
    lines = (f"{across:.3f} {down:.3f}\n" for across, down in shifts.round(3) + 0.0)
    return f"{SHIFTS_MARK}\n# columns rows\n{''.join(lines)}"


def read_shifts(path: Path) -> np.ndarray:
    """`[view, 2]`: along the columns, then the rows. Headings may name them in another order."""
    written = read_text(path, "shifts").splitlines()
    lines = [
        _PIXELS.sub("", unicodedata.normalize("NFKC", line).replace("−", "-")) for line in written
    ]
    bare = [COMMENT.split(line, maxsplit=1)[0] for line in lines]
    numeric = [line for line in bare if re.search("[0-9]", line)]
    if not numeric:
        raise NearhitError(f"{path} holds no shifts; {_FORM}")
    typical = numeric[len(numeric) // 2]
    separator = _separator(typical)
    usual = _cells(typical, separator)
    columns = [at for at, cell in enumerate(usual) if _NUMBER.fullmatch(cell)]
    if len(columns) < 2:
        raise NearhitError(f"{path} has lines such as {quote(typical)}, but {_FORM}")

    # A number in these shows a line of data. A title such as `Scan 12` has spaces too.
    telling = columns[:1] if separator == " " else columns
    headings: list[str] = []
    table: list[list[float]] = []
    for at, line in enumerate(bare):
        cells = _cells(line, separator)
        numbers = [n for n, cell in enumerate(cells) if _NUMBER.fullmatch(cell)]
        values = [float(cells[n].replace(",", ".")) for n in numbers]
        if numbers == columns and np.isfinite(values).all():
            table.append(values)
        elif re.search(r"\w", line) and (table or set(numbers) & set(telling)):
            raise NearhitError(f"{path}, line {at + 1} reads {quote(written[at])}, but {_FORM}")
        elif not table and len(names := _headings(lines[at], separator)) > columns[-1]:
            is_heading = separator != " " or len(names) == len(usual)
            headings = [names[n] for n in columns] if is_heading else headings
    return _shift_columns(path, np.array(table), headings)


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


def _headings(line: str, separator: str) -> list[str]:
    """The cells of a line with words. A unit in brackets stays with the word before it."""
    line = re.sub(r" +(?=[(\[])", "", line.lstrip("# "))
    return _cells(line, separator) if re.search(r"[^\W\d]", line) else []


def _shift_columns(path: Path, table: np.ndarray, headings: list[str]) -> np.ndarray:
    """The two that hold shifts, in the order of a column that numbers the views, if any does."""
    left = list(range(table.shape[1]))
    if len(left) > 2:
        counters = [at for at in left if (np.diff(np.sort(table[:, at])) == 1).all()]
        table = table[np.argsort(table[:, counters[-1]])] if counters else table
        left = [at for at in left if at not in counters]
    spaced = [re.sub("(?<=[a-z])(?=[A-Z])", " ", heading).lower() for heading in headings]
    words = {at: set(re.findall(r"[^\W\d_]+", spaced[at] if spaced else "")) for at in left}
    across, down = ([at for at in left if words[at] & names] for names in (_ACROSS, _DOWN))
    chosen = across + down if len(across) == len(down) == 1 and across != down else left
    if len(chosen) != 2:
        raise NearhitError(
            f"{path} has {table.shape[1]} columns of numbers; keep only the two shifts, "
            "or give them the headings `columns` and `rows`"
        )
    for at in chosen:
        if words[at] & _LENGTHS:
            raise NearhitError(f"{path} has the heading {quote(headings[at])}, but {_FORM}")
    return table[:, chosen]
