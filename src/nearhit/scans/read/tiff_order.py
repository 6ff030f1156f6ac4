"""The order in which a series of files was taken, and holes in it, from the numbers in names."""

import re
from pathlib import Path

import numpy as np

_ANGLE_ROUNDING = 1.0  # degrees, as a name may hold whole ones


def in_order_taken(files: list[Path], angles: np.ndarray | None) -> list[Path]:
    """Order files such as `ANGLE_INDEX.tif` by the number that counts them.

    `files` are in the order of their names, and stay so if those spell out `angles` in that order.
    """
    counters = [field for field in _fields(files, "[0-9]+") if _steps(field) <= {1}]
    if not counters or any((np.diff(field) > 0).all() for field in counters):
        return files
    if angles is not None and len(angles) == len(files):
        spelt = _fields(files, r"-?[0-9]+(?:[.,p][0-9]+)?") + _fields(files, "[0-9]+")
        if any(np.ptp(field - angles) <= _ANGLE_ROUNDING for field in spelt):
            return files
    return [files[index] for index in np.argsort(counters[-1])]


def first_missing(files: list[Path], references: list[Path]) -> str | None:
    """Says where the series skips a number that no flat or dark in between has."""
    for field in _fields(files, "[0-9]+"):
        steps = np.diff(field)
        if (steps > 0).all() and 2 * np.count_nonzero(steps == 1) > len(steps) + 2:
            others = {float(n) for file in references for n in re.findall("[0-9]+", file.stem)}
            counted_along = others.isdisjoint(field)
            for index in np.flatnonzero(steps > 1).tolist():
                if not (counted_along and field[index] + 1 in others):
                    return f"a file is missing after {files[index]}"
    return None


def _fields(files: list[Path], pattern: str) -> list[np.ndarray]:
    """For each number in the names, its value in every file."""
    found = [re.findall(pattern, file.stem) for file in files]
    return [
        np.array([float(re.sub("[,p]", ".", text)) for text in field])
        for field in zip(*found, strict=False)
    ]


def _steps(field: np.ndarray) -> set[float]:
    return set(np.diff(np.sort(field)).tolist())
