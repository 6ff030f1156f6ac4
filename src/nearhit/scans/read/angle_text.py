"""Reading a text file of angles: a list, a row, or a column of a table with headings."""

import csv
import re
from pathlib import Path

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import MOST_FRAMES
from nearhit.scans.read.angle_column import angle_column, counter_in, frame_numbers, names_angles
from nearhit.scans.read.angles import MANY_TURNS, TWO_TURNS_IN_RADIANS, quote, units_named
from nearhit.scans.read.layout import AngleList
from nearhit.scans.source import AngleUnits

MOST_BYTES = 16 << 20
_MOST_CELLS = 2 * MOST_FRAMES
_MOST_COLUMNS = 8  # that are searched for a counter

_NUMBER = re.compile(
    r"([+-]?(?:[0-9]+(?:[.,][0-9]*)?|[.,][0-9]+)(?:e[+-]?[0-9]+)?|[+-]?nan|[+-]?inf)"
    r"\s*(°|deg(?:rees?)?|rad(?:ians?)?)?",
    re.IGNORECASE,
)
_SPACED_UNIT = re.compile(r"(?<=[0-9]) +(?=(?:°|deg(?:rees?)?|rad(?:ians?)?)(?![a-z]))", re.I)
_COMMA_DECIMAL = re.compile(r"[+-]?[0-9]+(,[0-9]+(e[+-]?[0-9]+)?)?\s*(°|[a-z]+)?", re.IGNORECASE)
_LABELLED = re.compile(r"\A([^\W\d][^:=]{0,40})[:=](.*)")  # such as `angle: 3.75`
_OTHER_UNITS = re.compile(
    r"[(\[][^])]+[])]|(?<![a-z])(?:[mµμuc](?:rad|deg)|milli|micro|arc ?(?:sec|min)|gon\b|counts)",
    re.IGNORECASE,
)
_HEADING = re.compile(r"[^0-9]{0,40}(?:angles?|theta|omega|phi|units?)[^0-9]{1,20}", re.IGNORECASE)
COMMENT = re.compile(r"#(?!N/A\b|[A-Z/0]{3,8}[!?])")  # but not a spreadsheet's `#DIV/0!`
_PYTHON_LIST = re.compile(r"\s*\[([^][]*)\]\s*")

Row = tuple[int, list[str]]  # a line's number and its cells


def read_angles(path: Path, column: int | None = None) -> AngleList:
    """`column` counts from 1, and is needed only if the file doesn't show which holds angles."""
    text = read_text(path, "angles")
    lines = _lines(path, text)
    written = dict(enumerate(text.splitlines(), 1))
    content = [
        (n, bare) for n, line in lines if (bare := COMMENT.split(line, maxsplit=1)[0]).strip()
    ]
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
        own, titles, numbers = "", above, list[int]()
    else:
        width = _usual_width(rows)
        for number, row in rows:
            if any(map(_NUMBER.fullmatch, row[width:])):
                raise refuse(number, "this line holds more numbers than the others")
        fitting = [row for line in above if _fits(row := _cells(line, separator), width)]
        columns, headings = _columns(rows, width, fitting[-2:])  # names, and below them units
        if column is None:
            filled = {at: _values(cells) for at, cells in enumerate(columns) if any(cells)}
            chosen = angle_column(path, filled, headings)
        elif not 0 <= (chosen := column - 1) < width:
            raise NearhitError(f"--angles-column {column}: {path} has {width} columns")
        cells = [(number, cell) for (number, _), cell in zip(rows, columns[chosen], strict=True)]
        own = headings[chosen]
        numbers = _frame_numbers(columns[:_MOST_COLUMNS], headings, chosen)
        titles = [line for line in above if not _fits(_cells(line, separator), width)]
        if chosen and (signed := _lone_sign(rows, chosen - 1)):
            raise refuse(signed, "a space divides the sign from the angle, or it is no sign")
    values, suffixes = [], set[str]()
    for number, cell in cells:
        if (match := _NUMBER.fullmatch(cell)) is None:
            raise refuse(number, f"{cell[:40]!r} is not an angle" if cell else "no angle")
        values.append(float(match[1].replace(",", ".")))
        if match[2] and match[2] not in suffixes:
            suffixes.add(match[2])
            if units_named(" ".join(suffixes)) is None:
                raise refuse(number, "the file mixes degrees and radians")
    span = float(np.ptp([value for value in values if np.isfinite(value)] or [0]))
    units, doubt = _units(" ".join(suffixes) or own, titles, span)
    return AngleList(
        np.array(values),
        units,
        str(path),
        [(number, written[number]) for number, _ in cells],
        (heading, written[heading]) if heading else None,
        str(path),
        doubt=doubt,
        numbers=numbers,
    )


def _frame_numbers(columns: list[list[str]], headings: list[str], angles: int) -> list[int]:
    """Those in a column of their own, or in the names of files."""
    counters = list(map(counter_in, columns))
    values = [_values(c) if n is None else n for c, n in zip(columns, counters, strict=True)]
    named = [h if n is None else "file" for h, n in zip(headings, counters, strict=False)]
    return frame_numbers(values, named, angles)


def _units(own: str, titles: list[str], span: float) -> tuple[AngleUnits | None, str]:
    """The units that a column's heading or the titles name, or else the words that cast doubt."""
    if units := units_named(own):
        return units, ""
    if _OTHER_UNITS.search(own):
        return None, own
    heading = "".join(titles[-1:])
    if _HEADING.fullmatch(heading) and (units := units_named(heading)):
        return units, ""
    if units := units_named(title := _title(titles)):
        # A word as in `rad hard chip` is no unit, so the span must bear it out.
        low, high = (
            (0, TWO_TURNS_IN_RADIANS) if units == "radians" else (TWO_TURNS_IN_RADIANS, MANY_TURNS)
        )
        return (units, "") if low < span <= high else (None, title)
    return None, heading if names_angles(heading) and _OTHER_UNITS.search(heading) else ""


def _lone_sign(rows: list[Row], column: int) -> int | None:
    """The first line with only a minus in a column, unless those are the bullets of a list."""
    signed = [(n, cells[column + 1 :]) for n, cells in rows if cells[column : column + 1] == ["-"]]
    zero = any(re.fullmatch(r"0+\.?0*|-.*", cell) for _, rest in signed for cell in rest[:1])
    return signed[0][0] if signed and not (len(signed) == len(rows) and zero) else None


def _title(lines: list[str]) -> str:
    """The text that may name the angles' units. Those after a number, as in `tilt 20°`, don't."""
    return _NUMBER.sub(" ", " ".join(lines))


def _usual_width(rows: list[Row]) -> int:
    """The number of columns that nearly all lines have."""
    return sorted(len(cells) for _, cells in rows)[(len(rows) - 1) * 3 // 4]


def _fits(headings: list[str], width: int) -> bool:
    return len(headings) >= width and not any(headings[width:])


def _columns(
    rows: list[Row], width: int, above: list[list[str]]
) -> tuple[list[list[str]], list[str]]:
    """The cells of each column, and its heading: a label in each line, or else the one above it."""
    table = [(cells + [""] * width)[:width] for _, cells in rows]
    columns = [list(cells) for cells in zip(*table, strict=True)]
    headings = [" ".join(row[index] for row in above) for index in range(width)]
    for index, cells in enumerate(columns):
        matches = [_LABELLED.fullmatch(cell) for cell in cells]
        usual = matches[len(matches) // 2]
        if usual is None or 2 * sum(bool(m and m[1] == usual[1]) for m in matches) <= len(cells):
            continue
        if usual[2].strip():
            headings[index] = usual[1]
            columns[index] = [
                match[2].strip() if match and match[1] == usual[1] else cell
                for match, cell in zip(matches, cells, strict=True)
            ]
        elif index + 1 < width:  # a space divides the label from its value
            headings[index : index + 2] = "", usual[1]
    return columns, headings


def _values(cells: list[str]) -> np.ndarray | None:
    """The numbers in a column, unless they are under half of its cells."""
    numbers = [match[1].replace(",", ".") for match in map(_NUMBER.fullmatch, cells) if match]
    return np.array(numbers, float) if 2 * len(numbers) > len(cells) else None


def read_text(path: Path, content: str) -> str:
    """A small text file. `content` names what it should hold, for errors."""
    try:
        if path.stat().st_size > MOST_BYTES:
            raise NearhitError(f"{path} is over {MOST_BYTES >> 20} MB, too large to be {content}")
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise NearhitError(f"cannot read the {content} in {path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise NearhitError(f"{path} is not UTF-8 text; save the {content} again as UTF-8") from None


def _lines(path: Path, text: str) -> list[tuple[int, str]]:
    """Numbered lines. Each item of a Python list is one, with the number of the line it is on."""
    every = text.replace("−", "-").splitlines()
    if len(every) + sum(map(text.count, ",;|\t")) > _MOST_CELLS or len(text.split()) > _MOST_CELLS:
        raise NearhitError(f"{path} has over {_MOST_CELLS:,} lines or cells, too many to be angles")
    lines = list(enumerate(every, 1))
    if _PYTHON_LIST.fullmatch(text):
        lines = [(n, item) for n, line in lines for item in re.findall(r"[^][,\s]+", line)]
    return [(n, _SPACED_UNIT.sub("", line).strip(" ")) for n, line in lines if line[:3] != "```"]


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
            return "," if _is_index_and_angle(path, [line.strip() for line in lines]) else " "
    return ","


def _is_index_and_angle(path: Path, lines: list[str]) -> bool:
    """Whether lines such as `3,25` are two columns, rather than one with decimal commas."""
    pairs = [line.split(",") for line in lines if re.fullmatch(r"-?[0-9]+,[0-9]+", line)]
    others = [line for line in lines if not re.fullmatch(r"-?[0-9]+,[0-9]+", line)]
    if any(_NUMBER.fullmatch(line) for line in others) or not pairs:
        return False
    if others and "," in others[-1] and any(map(names_angles, others[-1].split(","))):
        return True
    if len({after for _, after in pairs}) == 1:
        return False
    if others and re.fullmatch(r"[^,0-9]+,[^,0-9]+", others[-1]) and len(pairs) > 2:
        # A heading for each column, or a title with a comma. Fractions even out the steps.
        steps = np.diff([[float(pair[0]), float(".".join(pair))] for pair in pairs], axis=0)
        return bool(np.ptp(steps[:, 0]) <= np.ptp(steps[:, 1]))
    if any((np.diff([float(pair[side]) for pair in pairs]) == 1).all() for side in (0, 1)):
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

    def labels(cells: list[str]) -> set[tuple[int, str]]:
        matches = enumerate(map(_LABELLED.fullmatch, cells))
        return {(index, match[1]) for index, match in matches if match and match[2]}

    candidates = [index for index, (_, cells) in enumerate(rows) if numeric(cells)]
    candidates = candidates or [index for index, (_, cells) in enumerate(rows) if labels(cells)]
    if not candidates:
        return None
    typical = rows[candidates[len(candidates) // 2]][1]
    usual_numbers, usual_labels = numeric(typical), labels(typical)
    for index, (_, cells) in enumerate(rows):
        text = "".join(cells)
        wordless = any(map(str.isdigit, text)) and not any(map(str.isalpha, text))
        alike = len(cells) == len(typical) and (
            numeric(cells) & usual_numbers or labels(cells) & usual_labels
        )
        if wordless or alike or len(numeric(cells)) == sum(map(bool, cells)):
            return index
    return None
