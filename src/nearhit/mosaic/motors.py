"""Where the motors stood for each tile: from the scans' files, a table or a mapping."""

import os
from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np

from nearhit.errors import NearhitError
from nearhit.mosaic.table import UNITS, line_of, read_table
from nearhit.scans.read import hdf5, hdf5_values

Positions = str | os.PathLike[str] | Mapping[str, Sequence[float]]

_STACK = "/measurement/instrument/sample_motor_stack/setup"
_STILL = 2.0  # pixels, within which a motor has not moved between tiles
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
        if name not in UNITS:
            raise NearhitError(f"{name!r} is no length; pass --position-unit px, um or mm")
        if not (micrometres := UNITS[name]):
            return values
        if not pixel_size:
            raise NearhitError(f"the tiles' positions are in {name}, so pass --pixel-size")
        return np.asarray(values * micrometres / pixel_size)

    if positions is not None and paths is not None:
        raise NearhitError("pass only one of --positions and --position-paths")
    if positions is None:
        motors = _in_files(scans, paths)
        found = {path: np.array([pixels(*each) for each in read]) for path, read in motors.items()}
        return np.stack([*found.values()] if paths else _two_that_moved(found), 1)
    if isinstance(positions, Mapping):
        rows = {os.fspath(name): row for name, row in positions.items()}
        return pixels(np.array([_two_numbers(scan, rows) for scan in scans]), "")
    x, y, *z = columns = read_table(path := Path(positions).expanduser(), scans)
    values = [pixels(each.values, each.unit or x.unit or y.unit) for each in columns]
    if z and np.ptp(values[2]) > max(min(map(np.ptp, values[:2])), _STILL):
        raise NearhitError(
            f"in {path}, {z[0].heading!r} changes more between the tiles than one of "
            f"{x.heading!r} and {y.heading!r}. Keep only the columns of the two motors that move "
            "the sample in its plane, and name them x and y"
        )
    return np.stack(values[:2], 1)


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
    """In the order x, y, z. A lone y or z is the second, as it would be if x had moved too."""
    moved = [name for name, values in motors.items() if np.ptp(values) > _STILL]
    if not moved:
        raise NearhitError(
            f"the motors {', '.join(motors)} moved by under {_STILL:g} pixels between the tiles. "
            f"If they don't count in pixels, pass --position-unit. Otherwise {_ADVICE}"
        )
    if len(moved) > 2:
        raise NearhitError(f"the motors {', '.join(moved)} all moved between the tiles; {_ADVICE}")
    found = [motors[name] for name in sorted(moved)]
    return [*found, 0 * found[0]][:2] if moved[0][0] == "x" else [0 * found[0], *found][-2:]


def _two_numbers(scan: Path, rows: Mapping[str, Sequence[float]]) -> np.ndarray:
    if (name := line_of(scan, rows)) is None:
        raise NearhitError(f"`positions` has no line for {scan.name}")
    try:
        values = np.array(rows[name], float)
    except (TypeError, ValueError):
        values = np.zeros(0)
    if values.shape != (2,) or not np.isfinite(values).all():
        raise NearhitError(f"the position of {scan.name} must be two numbers, not {rows[name]!r}")
    return values
