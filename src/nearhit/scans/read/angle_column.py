"""Which column of a table holds the angles.

It is the one headed as angles. Without such a heading it is the only column, or else the only one
with numbers that don't count the frames, provided that they make a half or a full turn.
"""

import re
from pathlib import Path

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.read.angles import (
    TWO_TURNS_IN_RADIANS,
    counts_frames,
    makes_a_turn,
    names_a_count,
    units_named,
    words_in,
)

_ANGLE_WORD = re.compile(
    r".*(?:angle|theta|omega|winkel).*|.{0,6}rot.?|rotat.*|deg(?:ree)?s?|rad(?:ian)?s?|phi|[θωφ°]"
)
_FRAMES_OWN = {"frame", "image", "img", "projection", "proj", "view", "file"}
_FRAME_WORDS = _FRAMES_OWN | {"#", "n", "i"}
_FILE_NAME = re.compile(r".{1,500}\.[A-Za-z][A-Za-z0-9]{1,3}")
_OTHER_WORDS = {"tilt", "lamino", "roll", "pitch", "chi", "temp", "temperature"}
_TIME_WORDS = {"time", "timestamp", "t", "s", "sec", "second", "seconds", "elapsed", "zeit"}
_LONGEST_HEADING = 200
_TREMBLE = 0.1
_EXACT = 0.002  # of a half turn


def names_angles(heading: str) -> bool:
    heading = re.sub(
        r"(°|deg(?:rees?)?) ?(?:[CFK]\b|[Cc]elsius)", "", heading[:_LONGEST_HEADING]
    )  # a temperature
    return any(map(_ANGLE_WORD.fullmatch, words_in(heading))) and not names_a_count(heading)


def angle_column(path: Path, columns: dict[int, np.ndarray | None], headings: list[str]) -> int:
    """`columns` holds the numbers of each that isn't empty, or None if it is mostly other text."""
    numeric = {index: values for index, values in columns.items() if values is not None}
    named = [index for index in columns if names_angles(headings[index])]
    # A tilt or a temperature is in degrees too, but hardly moves.
    still = [at for at in numeric if _hardly_moves(numeric[at], headings[at])]
    if len(columns) > 1:
        named = [at for at in named if not (at in still and _has(headings[at], _OTHER_WORDS))]
    if named:
        moving = [at for at in named if at in numeric and (numeric[at] != numeric[at][0]).any()]
        found = moving or named
        if any(at not in still for at in moving):  # such as a second axis that only trembles
            found = [at for at in moving if np.ptp(numeric[at]) > _TREMBLE]
    elif len(columns) == 1:
        counters = [at for at in numeric if counts_frames(numeric[at])]
        doubtful = any(len(headings) > 1 or _names_frames(headings[at]) for at in counters)
        found = [] if doubtful else list(columns)
    else:
        found = [at for at in numeric if not counts_frames(numeric[at])]
        # The one that is left may hold times or currents, with the angles in file names.
        if found and (_names_frames(headings[found[0]]) or not makes_a_turn(numeric[found[0]])):
            found = []
        # What seems to count may be angles in steps of 1°.
        alternatives = [at for at in numeric if at not in found and not _names_frames(headings[at])]
        if found and any(
            np.ptp(numeric[at]) > 90 and makes_a_turn(numeric[at]) for at in alternatives
        ):
            found = found if makes_a_turn(numeric[found[0]], _EXACT) else []
        found = [] if found and _has(headings[found[0]], _TIME_WORDS) else found
    if len(found) == 1:
        return found[0]
    seen = [
        f"column {index + 1}{f' ({headings[index][:40]})' if headings[index] else ''} "
        f"runs from {values[0]:.10g} to {values[-1]:.10g}"
        for index, values in list(numeric.items())[:4]
    ]
    raise NearhitError(
        f"cannot tell which column of {path} holds the angles"
        f"{': ' * bool(seen)}{', '.join(seen)}; "
        "pass --angles-column (the first is 1), or put one angle on each line"
    )


def frame_numbers(columns: list[np.ndarray | None], headings: list[str], angles: int) -> list[int]:
    """A column that numbers the frames, in whatever order.

    One that is headed as the frames' outranks one that rises, which may only number the lines.
    """
    own = columns[angles] if angles < len(columns) else None
    found: list[tuple[int, list[int]]] = []
    for at, values in enumerate(columns):
        if at == angles or values is None or not counts_frames(np.sort(values)):
            continue
        is_angle = own is not None and len(own) == len(values) and np.abs(own - values).max() < 1
        named = _names_frames(headings[at]) and not names_angles(headings[at])
        rises = bool((np.diff(values) > 0).all())
        if named and _has(headings[at], _FRAMES_OWN):
            found.append((rises, values.astype(int).tolist()))
        elif rises or named or not (at or headings[at] or is_angle):
            found.append((3 - rises, values.astype(int).tolist()))
    return min(found, key=lambda ranked: ranked[0])[1] if found else []


def counter_in(names: list[str]) -> np.ndarray | None:
    """The one number that varies in a column with the names of one series of files."""
    series = {re.sub("[0-9]+", "#", name) for name in names}
    if len(series) != 1 or not _FILE_NAME.fullmatch(names[0]):
        return None
    found = [re.findall("[0-9]{1,15}", name) for name in names]
    varying = [field for field in zip(*found, strict=False) if len(set(field)) > 1]
    return np.array(varying[0], float) if len(varying) == 1 else None


def _hardly_moves(values: np.ndarray, heading: str) -> bool:
    in_radians = units_named(heading[:_LONGEST_HEADING]) == "radians"
    return bool(np.ptp(np.degrees(values) if in_radians else values) <= TWO_TURNS_IN_RADIANS)


def _has(heading: str, words: set[str]) -> bool:
    return not words.isdisjoint(words_in(heading[:_LONGEST_HEADING]))


def _names_frames(heading: str) -> bool:
    words = {word.removesuffix("s") for word in words_in(heading[:_LONGEST_HEADING])}
    return names_a_count(heading[:_LONGEST_HEADING]) or bool(words and words <= _FRAME_WORDS)
