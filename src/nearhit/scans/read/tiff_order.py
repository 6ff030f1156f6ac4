"""The order in which a series of files was taken, and holes in it, from the numbers in names."""

import re
from itertools import groupby, pairwise
from pathlib import Path

import numpy as np

from nearhit.errors import NearhitError

_WHOLE = "[0-9]+"
_DECIMAL = r"[0-9]+(?:[.,p][0-9]+)?"
_SIGNED = f"-?{_DECIMAL}"
_DATE = re.compile(r"(?<![0-9])([0-3][0-9])([-_.]?)([0-3][0-9])\2(20[0-9][0-9])(?![0-9])")
_CLOCK = re.compile(
    r"(?<![0-9])(?=(?:[0-9]{8})?([01][0-9]|2[0-3])([-_.:]?)([0-5][0-9])\2([0-5][0-9])"
    r"(?:[0-9]{3})?(?![0-9]))"
)
_DAY = 86_400  # seconds
_ANGLE_ROUNDING = 1.0  # degrees, as a name may hold whole ones
_HOLE = 1.6  # usual steps
_AS_SORTED = "pass --skip-angles 0 if the first angle is that of {}, and so on in that order"


def in_order_taken(files: list[Path], angles: np.ndarray | None) -> list[Path]:
    """Order files by the number that counts them, as in `ANGLE_INDEX.tif`, or else by value.

    `files` are in the order of their names, and stay so if those spell out `angles` in that order.
    """
    counters = [field for field in _fields(files, _WHOLE) if _steps(field) <= {1}]
    if not counters:
        return _by_value(files, angles)
    if any((np.diff(field) > 0).all() for field in counters):
        return files
    if angles is not None and len(angles) == len(files) and _spells(files, angles):
        return files
    return [files[index] for index in np.argsort(counters[-1])]


def _by_value(files: list[Path], angles: np.ndarray | None) -> list[Path]:
    """Digits alone sort 0.5 before 0.375, -1 before -2, and 01-02-2026 before 31-01-2026."""
    if (dates := _dates(files)) is not None:
        return [files[index] for index in np.argsort(dates, kind="stable")]
    varying = [field for field in _fields(files, _SIGNED) if np.ptp(field)]
    if not varying or 0 in _steps(field := varying[0]):
        return files
    sizes = np.argsort(np.abs(field))
    spelt = angles is not None and len(angles) == len(files)
    for order in (sizes, np.argsort(field)):
        if spelt and np.abs(field[order] - angles).max() <= _ANGLE_ROUNDING:
            return [files[index] for index in order]
    wholes = [field for field in _fields(files, _WHOLE) if np.ptp(field)]
    if len(wholes) == 1 and _usual_step(wholes[0]):
        return files  # a counter after a dot, as in scan7.999, scan7.1001
    # A fraction that is really a second counter, as in 1.9, 1.10, would make uneven steps.
    return [files[index] for index in sizes] if _usual_step(np.abs(field[sizes])) else files


def _dates(files: list[Path]) -> np.ndarray | None:
    """Dates with the year last, as numbers that sort, if only one reading of them is possible."""
    found = [_DATE.search(file.stem) for file in files]
    if not all(found):
        return None
    first, second, year = np.array([m.group(1, 3, 4) for m in found if m], int).T
    readings = [
        year * 10_000 + month * 100 + day
        for day, month in ((first, second), (second, first))
        if month.max() <= 12 and min(day.min(), month.min()) > 0
    ]
    return readings[0] if len(readings) == 1 and np.ptp(readings[0]) else None


def check_pairing(files: list[Path], angles: np.ndarray, listed: bool) -> None:
    """Refuse names that tell of another order. The angles are `listed`, or even steps from 0."""
    if len(angles) != len(files) or len(files) < 3 or not np.isfinite(angles).all():
        return
    way = _AS_SORTED.format(files[0].name)
    if listed and (after := _wraps_after(files, angles)):
        raise NearhitError(
            f"the counter in the names of {files[0].parent} seems to have started again after "
            f"{files[-1].name}, so that the scan began after {after.name}; "
            f"number the files in the order taken, or {way}"
        )
    if restart := _clock_restarts(files):
        raise NearhitError(
            f"the names in {files[0].parent} seem to hold {restart[0]}, so that the scan began "
            f"with {restart[1].name}; number the files in the order taken, or {way}"
        )
    if np.ptp(angles) < 4 * np.pi + 0.1 and listed:
        angles = np.rad2deg(angles)
    # A minus is surely a sign only where it follows another separator.
    signs = re.search(r"(?:^|[_ =(])-[0-9]", files[-1].stem + " " + files[0].stem)
    fields = _fields(files, _SIGNED) if signs else _spelt(files)
    if any(np.ptp(field - angles) <= _ANGLE_ROUNDING for field in fields):
        return
    if _counts_both_ways(files) and not (_spells(files, angles) or _spells(files, -angles)):
        raise NearhitError(
            f"in the names of {files[0].parent}, one number rises from {files[0].name} to "
            f"{files[-1].name} while another falls, and either may count the files; "
            f"number them in the order taken, or {way}"
        )
    fields = [field for field in fields if not _only_counts(field, files[0], listed)]
    for field in fields:
        misses = np.sort(field) - np.sort(angles)
        if (np.abs(misses).max() if listed else np.ptp(misses)) <= _ANGLE_ROUNDING:
            raise NearhitError(
                f"the names in {files[0].parent} seem to hold the angles, from {field[0]:g} to "
                f"{field[-1]:g}, but the angles are given in another order, from {angles[0]:g} to "
                f"{angles[-1]:g}; pass --angles-file FILE with them in the order of the names, "
                f"or {way}"
            )


def _counts_both_ways(files: list[Path]) -> bool:
    """Whether the names' first number falls all the way, so that only a later one has them rise."""
    names = [[int(number) for number in re.findall(_WHOLE, file.stem)] for file in files]
    return all(later < earlier for earlier, later in pairwise(names)) and any(
        (np.diff(field) == 1).all() for field in _fields(files, _WHOLE)
    )


def _only_counts(field: np.ndarray, first: Path, listed: bool) -> bool:
    """Whether a field is a counter, which equals the angles only by chance."""
    digits = f"{abs(field[0]):.0f}"
    if re.search(rf"{digits}\.[0-9]", first.stem) or len(_steps(field)) > 1 or (field % 1).any():
        return False
    return digits.zfill(4) in first.stem or (_steps(field) == {1} and not listed)


def _wraps_after(files: list[Path], angles: np.ndarray) -> Path | None:
    """The file before the hole in a counter that ran out, unless the angles have that hole too."""
    for field in _fields(files, _WHOLE):
        steps, turns = np.diff(field), np.abs(np.diff(angles))
        ran_out = field[-1] == 65_535 or set(f"{field[-1]:.0f}") == {"9"}
        if ran_out and field[0] <= 1 and np.count_nonzero(steps != 1) == 1:
            at = int(steps.argmax())
            if steps[at] > 1 and turns[at] < _HOLE * np.median(turns):
                return files[at]
    return None


def _clock_restarts(files: list[Path]) -> tuple[str, Path] | None:
    """What times the names hold, and the first file of those that were sorted after later ones."""
    found = [
        {
            time.start(1): 3600 * int(time[1]) + 60 * int(time[3]) + int(time[4])
            for time in _CLOCK.finditer(file.stem)
        }
        for file in files
    ]
    for place in sorted(set(found[0]).intersection(*found)):
        seconds = np.array([times[place] for times in found])
        if at := _after_longest_pause(seconds, _DAY):
            return "times of day that pass midnight", files[at]
        if seconds.min() < 3600 or seconds.max() >= 13 * 3600:
            continue
        dates = [file.stem[:place] for file in files]
        for _, indices in groupby(range(len(files)), dates.__getitem__):
            day = list(indices)
            if at := _after_longest_pause(seconds[day], _DAY // 2):
                return "times of a 12-hour clock that pass one o'clock", files[day[at]]
    return None


def _after_longest_pause(seconds: np.ndarray, period: int) -> int:
    """Its place, if it is far longer than that from the last time round to the first, or else 0."""
    steps, around = np.diff(seconds), seconds[0] + period - seconds[-1]
    if len(steps) and steps.min() >= 0 and steps.max() > max(_DAY / 12, 10 * around):
        return int(steps.argmax()) + 1
    return 0


def first_missing(files: list[Path], references: list[Path], step: float | None) -> str | None:
    """Says where the series skips a number that no flat or dark in between has."""
    whole = _fields(files, _WHOLE)
    counted = any((np.diff(field) == 1).all() for field in whole)
    others = {_value(n) for file in references for n in re.findall(_DECIMAL, file.stem)}
    others |= {float(n) for file in references for n in re.findall(_WHOLE, file.stem)}
    for field in (*whole, *_fields(files, _DECIMAL)):
        steps, usual = np.diff(field), _usual_step(field)
        if len(field) == 2 and 1 < steps[0] < 10:
            usual = 1
        unit = _last_digit(field)
        if step and np.ptp(field - abs(step) * np.arange(len(field))) < 0.999 * unit:
            continue  # the angles themselves, rounded
        is_angle = usual and unit < 1 and not _is_a_time(field) and _are_multiples(steps, unit)
        if counted and step:  # an angle would rise by that step, unlike a temperature or a time
            sizes = np.array([abs(step), np.deg2rad(abs(step))])
            slack = np.maximum(0.51 * unit, 0.3 * sizes)
            is_angle = is_angle and bool((np.abs(usual - sizes) <= slack).any())
        plain = usual == 1 and 2 * np.count_nonzero(steps == 1) > len(steps) + 2
        if not usual or not (plain or is_angle or not (counted or _is_a_time(field))):
            continue
        for index in np.flatnonzero(steps >= _HOLE * usual).tolist():
            if not (others.isdisjoint(field) and field[index] + usual in others):
                return f"a file is missing after {files[index]}"
    return None


def _last_digit(field: np.ndarray) -> float:
    """The value of the last decimal place that any of the numbers uses."""
    return 10.0 ** -next((n for n in range(6) if (field.round(n) == field).all()), 6)


def _are_multiples(steps: np.ndarray, unit: float) -> bool:
    """Of the usual one, but for rounding. Those of a time that jitters are not."""
    usual = np.median(steps)
    counts = np.rint(steps / usual)
    return bool((np.abs(steps - counts * usual) <= 1.001 * unit * np.maximum(counts, 1)).all())


def starts_again(files: list[Path]) -> Path | None:
    """The first file at which the fastest counter is back at its start, as in a second scan."""
    fields = [field for field in _fields(files, _WHOLE) if np.ptp(field)]
    if not fields or any(0 not in _steps(field) for field in (*fields, *_fields(files, _DECIMAL))):
        return None
    for field in reversed(fields):
        again = np.flatnonzero(np.diff(field) < 0) + 1
        if len(again) and _usual_step(field[: again[0]]) and field[again[0]] == field[0]:
            return files[again[0]]
    return None


def _usual_step(field: np.ndarray) -> float:
    """That of a field that rises, mostly in equal steps, or else 0."""
    steps = np.diff(field)
    if not len(steps) or (steps <= 0).any():
        return 0
    usual = float(np.sort(steps)[(len(steps) - 1) // 2])
    return usual if 2 * np.count_nonzero(np.abs(steps / usual - 1) < 0.3) >= len(steps) else 0


def _is_a_time(field: np.ndarray) -> bool:
    """Such as 135958, 140000, or seconds since 1970. Their steps say nothing of lost files."""
    clock = (field % 100 < 60).all() and (field // 100 % 100 < 60).all()
    return bool(
        field.min() >= 1e9 or (clock and np.ptp(field // 100) and np.diff(field).min() < 30)
    )


def _spells(files: list[Path], angles: np.ndarray) -> bool:
    return any(np.ptp(field - angles) <= _ANGLE_ROUNDING for field in _spelt(files))


def _spelt(files: list[Path]) -> list[np.ndarray]:
    """The numbers in names, however they are read. A hyphen need not be a sign."""
    return [field for pattern in (_SIGNED, _DECIMAL, _WHOLE) for field in _fields(files, pattern)]


def whole_numbers(files: list[Path]) -> list[np.ndarray]:
    return _fields(files, _WHOLE)


def _fields(files: list[Path], pattern: str) -> list[np.ndarray]:
    """For each number in the names, its value in every file."""
    found = [re.findall(pattern, file.stem) for file in files]
    return [np.array(list(map(_value, field))) for field in zip(*found, strict=False)]


def _value(text: str) -> float:
    return float(text.replace(",", ".").replace("p", "."))


def _steps(field: np.ndarray) -> set[float]:
    return set(np.diff(np.sort(field)).round(9).tolist())
