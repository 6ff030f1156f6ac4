"""Reading a text file of angles: a list, a row, or a column of a table with headings."""

import csv
import re
from pathlib import Path

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.read.angles import quote, units_named
from nearhit.scans.read.layout import AngleList

MOST_BYTES = 16 << 20

_NUMBER = re.compile(
    r"([+-]?(?:[0-9]+[.,]?[0-9]*|[.,][0-9]+)(?:e[+-]?[0-9]+)?|[+-]?nan|[+-]?inf)"
    r"\s*(°|deg(?:rees?)?|rad(?:ians?)?)?",
    re.IGNORECASE,
)
_SPACED_UNIT = re.compile(r"(?<=[0-9]) +(?=(?:°|deg(?:rees?)?|rad(?:ians?)?)(?![a-z]))", re.I)
_COMMA_DECIMAL = re.compile(r"[+-]?[0-9]+(,[0-9]+(e[+-]?[0-9]+)?)?\s*(°|[a-z]+)?", re.IGNORECASE)
_HEADING = re.compile(r"angle|theta|omega|rot|deg|rad|θ|°", re.IGNORECASE)
_PYTHON_LIST = re.compile(r"\s*\[([^][]*)\]\s*")

Row = tuple[int, list[str]]  # a line's number and its cells


def read_angles(path: Path, column: int | None = None) -> AngleList:
    """`column` counts from 1, and is needed only if the file doesn't show which holds angles."""
    text = _read_text(path)
    lines = _lines(text)
    written = dict(enumerate(text.splitlines(), 1))
    content = [(number, bare) for number, line in lines if (bare := line.partition("#")[0].strip())]
    separator = _separator(path, [line for _, line in content], column)
    rows = [(number, _cells(line, separator)) for number, line in content]
    rows = [(number, cells) for number, cells in rows if any(cells)]
    first = _first_data_row(rows)
    if first is None:
        raise NearhitError(f"{path} holds no angles")
    heading = rows[first - 1][0] if first else None
    rows = rows[first:]

    def refuse(number: int, fault: str) -> NearhitError:
        return NearhitError(f"{path}, line {number}: {fault}; it reads {quote(written[number])}")

    above = [line.lstrip("# ") for number, line in lines if number < rows[0][0]]
    if len(rows) == 1 and column is None:
        cells = [(rows[0][0], cell) for cell in rows[0][1] if cell]
        label = " ".join(above)
    else:
        if (odd := _overfull(rows)) is not None:
            raise refuse(odd, "this line holds more numbers than the others")
        width = max(len(cells) for _, cells in rows)
        table = [cells + [""] * (width - len(cells)) for _, cells in rows]
        fitting = [row for line in above if len(row := _cells(line, separator)) == width]
        headings = [" ".join(parts) for parts in zip(*fitting[-2:], strict=True)]  # name, units
        chosen = _angle_column(path, table, headings, column)
        cells = [(number, row[chosen]) for (number, _), row in zip(rows, table, strict=True)]
        own = headings[chosen] if headings else ""
        label = own if units_named(own) else " ".join(above)
    values, suffixes = [], set[str]()
    for number, cell in cells:
        if (match := _NUMBER.fullmatch(cell)) is None:
            raise refuse(number, f"{cell[:40]!r} is not an angle" if cell else "no angle")
        values.append(float(match[1].replace(",", ".")))
        if match[2] and match[2] not in suffixes:
            suffixes.add(match[2])
            if units_named(" ".join(suffixes)) is None:
                raise refuse(number, "the file mixes degrees and radians")
    return AngleList(
        np.array(values),
        units_named(" ".join(suffixes) or label),
        str(path),
        [(number, written[number]) for number, _ in cells],
        (heading, written[heading]) if heading else None,
        str(path),
    )


def _overfull(rows: list[Row]) -> int | None:
    """The first line with a number beyond the columns that nearly all lines have."""
    widths = sorted(len(cells) for _, cells in rows)
    usual = widths[(len(widths) - 1) * 3 // 4]
    return next((n for n, cells in rows if any(map(_NUMBER.fullmatch, cells[usual:]))), None)


def _read_text(path: Path) -> str:
    try:
        if path.stat().st_size > MOST_BYTES:
            raise NearhitError(f"{path} is over {MOST_BYTES >> 20} MB, too large to be angles")
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise NearhitError(f"cannot read the angles in {path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise NearhitError(f"{path} is not UTF-8 text; save the angles again as UTF-8") from None


def _lines(text: str) -> list[tuple[int, str]]:
    """Numbered lines. Each item of a Python list is one, with the number of the line it is on."""
    lines = list(enumerate(text.replace("−", "-").splitlines(), 1))
    if _PYTHON_LIST.fullmatch(text):
        lines = [(n, item) for n, line in lines for item in re.findall(r"[^][,\s]+", line)]
    return [(n, _SPACED_UNIT.sub("", line).strip()) for n, line in lines if line[:3] != "```"]


def _separator(path: Path, lines: list[str], column: int | None) -> str:
    """What divides cells. A comma that doesn't is a decimal comma."""
    body = [line for line in lines if re.search("[0-9]", line)]
    body = body[len(body) // 2 :]  # titles and headings come first
    for mark in ";\t|":
        if body and all(mark in line for line in body[: -1 or None] or body):
            return mark
    if not any("," in line for line in body):
        return " "
    if len(body) > 1 and column is None:
        words = [word for line in body for word in line.split() if "," in word]
        if all(_COMMA_DECIMAL.fullmatch(word) for word in words):
            return "," if _is_index_and_angle(path, lines) else " "
    return ","


def _is_index_and_angle(path: Path, lines: list[str]) -> bool:
    """Whether lines such as `3,25` are two columns, rather than one with decimal commas."""
    pairs = [line.split(",") for line in lines if re.fullmatch(r"[0-9]+,[0-9]+", line)]
    others = [line for line in lines if not re.fullmatch(r"[0-9]+,[0-9]+", line)]
    if any(_NUMBER.fullmatch(line) for line in others) or not pairs:
        return False
    if others and "," in others[-1] and _HEADING.search(others[-1]):
        return True
    if len({after for _, after in pairs}) == 1:
        return False
    columns = [[pair[side] for pair in pairs] for side in (0, 1)]
    if any(_counts_rows(column) for column in columns):
        raise NearhitError(
            f"lines such as {','.join(pairs[-1])} in {path} may be two columns or one number "
            "with a decimal comma; pass --angles-column, or write the angles with decimal points"
        )
    return False


def _cells(line: str, separator: str) -> list[str]:
    line = " ".join(line.split()) if separator == " " else line
    if '"' in line and len(line) < csv.field_size_limit():
        [cells] = csv.reader([line], delimiter=separator, skipinitialspace=True)
    else:
        cells = line.split(separator)
    return [cell.strip().strip("'[]") for cell in cells]


def _first_data_row(rows: list[Row]) -> int | None:
    """Skip titles and headings: data has numbers where the file's later rows have them."""

    def numeric(cells: list[str]) -> set[int]:
        return {index for index, cell in enumerate(cells) if _NUMBER.fullmatch(cell)}

    candidates = [index for index, (_, cells) in enumerate(rows) if numeric(cells)]
    if not candidates:
        return None
    typical = rows[candidates[len(candidates) // 2]][1]
    for index, (_, cells) in enumerate(rows):
        text = "".join(cells)
        wordless = any(map(str.isdigit, text)) and not any(map(str.isalpha, text))
        alike = len(cells) == len(typical) and numeric(cells) & numeric(typical)
        if wordless or alike or len(numeric(cells)) == sum(map(bool, cells)):
            return index
    return None


def _counts_rows(cells: list[str]) -> bool:
    if not all(cell.isascii() and cell.isdigit() for cell in cells):
        return False
    return bool((np.diff([float(cell) for cell in cells]) == 1).all())


def _angle_column(
    path: Path, table: list[list[str]], headings: list[str], column: int | None
) -> int:
    columns = [list(cells) for cells in zip(*table, strict=True)]
    if column is not None:
        if not 1 <= column <= len(columns):
            raise NearhitError(f"--angles-column {column}: {path} has {len(columns)} columns")
        return column - 1
    found = [
        index
        for index, cells in enumerate(columns)
        if 2 * sum(bool(_NUMBER.fullmatch(cell)) for cell in cells) > len(cells)
    ]
    if len(found) > 1 and headings:
        found = [index for index in found if _HEADING.search(headings[index])] or found
    if len(found) == 2 and _counts_rows(columns[found[0]]):
        found = found[1:]
    if len(found) != 1:
        raise NearhitError(
            f"cannot tell which of the {len(columns)} columns of {path} holds the angles; "
            "pass --angles-column (the first is 1), or put one angle on each line"
        )
    return found[0]
