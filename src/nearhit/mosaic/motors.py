"""Where the motors stood for each tile: from the scans' files, a table or a mapping."""

import csv
import os
import re
from collections.abc import Mapping, Sequence
from itertools import takewhile
from pathlib import Path

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.read import hdf5, hdf5_values
from nearhit.scans.read.angle_text import read_text
from nearhit.scans.read.hdf5_instrument import MICROMETRES

Positions = str | os.PathLike[str] | Mapping[str, Sequence[float]]

_PIXELS = ("px", "pixel")
_STACK = "/measurement/instrument/sample_motor_stack/setup"
_STILL = 2.0  # pixels, within which a motor has not moved between tiles
_HEADING = re.compile(
    r"(?:\w+[ _])?([xy])(?:[ _]pos(?:ition)?)?(?:[ _(\[/]+(\w+)[)\]]?)?", re.IGNORECASE
)
_ADVICE = "name the two datasets with --position-paths, or give a table with --positions"


def motor_positions(
    scans: list[Path],
    positions: Positions | None,
    paths: str | None,
    unit: str | None,
    pixel_size: float | None,
) -> np.ndarray:
    """`[tile, motor]` in unbinned pixels of this size. `unit` replaces any that is declared."""

    def pixels(values: np.ndarray, declared: str) -> np.ndarray:
        name = (unit or declared or "px").lower().removesuffix("s")
        if name in _PIXELS:
            return values
        if name not in MICROMETRES:
            raise NearhitError(f"{name!r} is no length; pass --position-unit px, um or mm")
        if not pixel_size:
            raise NearhitError(f"the tiles' positions are in {name}, so pass --pixel-size")
        return np.asarray(values * MICROMETRES[name] / pixel_size)

    if positions is not None and paths is not None:
        raise NearhitError("pass only one of --positions and --position-paths")
    if positions is None:
        motors = _in_files(scans, paths)
        found = {path: np.array([pixels(*each) for each in read]) for path, read in motors.items()}
        return np.stack([*found.values()] if paths else _two_that_moved(found), 1)
    if isinstance(positions, Mapping):
        rows, units = {os.fspath(name): row for name, row in positions.items()}, ["", ""]
    else:
        rows, units = _read_table(Path(positions).expanduser())
    values = np.array([_row_of(scan, rows) for scan in scans])
    return np.stack([*map(pixels, values.T, units)], 1)


def _in_files(scans: list[Path], paths: str | None) -> dict[str, list[tuple[np.ndarray, str]]]:
    """By its dataset, each motor's value and unit for each tile."""
    named = [path.strip() for path in paths.split(",")] if paths else []
    if paths and len(set(named)) != 2:
        raise NearhitError(f"--position-paths takes two datasets with a comma between: {paths!r}")
    motors: dict[str, list[tuple[np.ndarray, str]]] = {}
    for number, scan in enumerate(scans):
        if scan.is_dir() or scan.suffix.lower() in (".tif", ".tiff"):
            raise NearhitError(f"{scan} holds no motor positions; give a table with --positions")
        with hdf5.explaining(scan), hdf5.open_file(scan) as file:
            places = {f"{_STACK}/{name}": name for name in ("x", "y", "z")}
            for entry, axis in ((entry, axis) for entry in file for axis in "xyz"):
                places[f"/{entry}/sample/{axis}_translation"] = f"{axis}_translation"
            for place, motor in (dict(zip(named, named, strict=True)) or places).items():
                values = hdf5_values.optional_numbers(file, place)
                is_next = len(motors.get(motor, ())) == number
                if is_next and values is not None and np.isfinite(values).any():
                    read = np.nanmedian(values), hdf5.units(file[place])
                    motors.setdefault(motor, []).append(read)
        motors = {motor: read for motor, read in motors.items() if len(read) > number}
        if lacking := [path for path in named if path not in motors]:
            raise NearhitError(f"{scan} has no number at {lacking[0]}")
        if not motors:
            raise NearhitError(f"{scan} has no motor positions in the usual places; {_ADVICE}")
    return motors


def _two_that_moved(motors: dict[str, np.ndarray]) -> list[np.ndarray]:
    moved = [name for name, values in motors.items() if np.ptp(values) > _STILL]
    if not moved:
        raise NearhitError(
            f"the motors {', '.join(motors)} moved by under {_STILL:g} pixels between the tiles. "
            f"If they don't count in pixels, pass --position-unit. Otherwise {_ADVICE}"
        )
    if len(moved) > 2:
        raise NearhitError(f"the motors {', '.join(moved)} all moved between the tiles; {_ADVICE}")
    return [*(motors[name] for name in moved), 0 * motors[moved[0]]][:2]


def _read_table(path: Path) -> tuple[dict[str, Sequence[float]], list[str]]:
    """The positions by each tile's name, and the units that the headings give."""
    lines = [line.strip() for line in read_text(path, "positions").replace("−", "-").splitlines()]
    lines = [line for line in lines if line.strip(",;")]
    remarks = [line.lstrip("# ") for line in takewhile(lambda line: line[0] == "#", lines)]
    lines = [line for line in lines if line[0] != "#"]
    separator = next((each for each in "\t;," if lines and each in lines[-1]), " ")
    reader = csv.reader(lines, delimiter=separator, skipinitialspace=True)
    table = [[cell.strip() for cell in row] for row in reader]
    for remark in reversed(remarks if table else ()):  # NumPy writes its headings as a comment
        cells = [cell.strip() for cell in _split_remark(remark)]
        if len(cells) == len(table[0]) and _headings(cells) and not _headings(table[0]):
            table.insert(0, cells)
    headings = _headings(table[0] if table else [])
    has_headings = bool(headings)
    columns, units = (
        zip(*map(headings.get, "xy"), strict=True) if has_headings else ((1, 2), ["", ""])
    )
    # pandas writes its index first, under no heading.
    others = (at for at, cell in enumerate(table[0] if table else ()) if cell and at not in columns)
    naming, rows = next(others, 0), dict[str, Sequence[float]]()
    for row in table[has_headings:]:
        try:
            name = row[naming]
            values = [float(row[at].replace(",", ".")) for at in columns]
            if not has_headings and any(row[3:]):
                raise ValueError
        except (ValueError, IndexError):
            raise NearhitError(
                f"{path} has the line {separator.join(row)[:80]!r}, but each should hold a "
                "tile's name, x and y. Headings may name the columns x and y"
            ) from None
        if rows.setdefault(name, values) != values:
            raise NearhitError(f"{path} gives two positions for {name}")
    return rows, [*units]


def _split_remark(remark: str) -> list[str]:
    """A comment's cells. Between spaces, a unit in brackets belongs to the word before it."""
    return re.split(r"[\t;,]" if re.search(r"[\t;,]", remark) else r" +(?![ (\[])", remark)


def _headings(cells: list[str]) -> dict[str, tuple[int, str]]:
    """The column and the unit of x and of y, or nothing unless the cells name both."""
    matches = enumerate(map(_HEADING.fullmatch, cells))
    named = {found[1].lower(): (column, found[2] or "") for column, found in matches if found}
    return named if len(named) == 2 else {}


def _row_of(scan: Path, rows: Mapping[str, Sequence[float]]) -> np.ndarray:
    """A tile is named by the end of its path, with or without the suffix. The longest counts."""
    ends = {(name, Path(name.replace("\\", "/")).parts) for name in rows}
    paths = scan.parts, (*scan.parent.parts, scan.stem)
    fitting = [(len(end), name) for name, end in ends if any(p[-len(end) :] == end for p in paths)]
    elsewhere = [(0, name) for name, end in ends if end[-1:] == (scan.name,)]
    if not (fitting := fitting or elsewhere * (len(elsewhere) == 1)):
        raise NearhitError(f"--positions has no line for {scan.name}")
    try:
        values = np.array(row := rows[max(fitting)[1]], float)
    except (TypeError, ValueError):
        values = np.zeros(0)
    if values.shape != (2,) or not np.isfinite(values).all():
        raise NearhitError(f"the position of {scan.name} must be two numbers, not {row!r}")
    return values
