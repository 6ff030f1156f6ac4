"""When flats that are stored apart were taken: how many projections came before each."""

import posixpath
import re
from collections.abc import Sequence
from pathlib import Path

import h5py
import numpy as np

from nearhit.scans.read import hdf5, hdf5_values
from nearhit.scans.read.angles import units_named
from nearhit.scans.read.tiff_order import whole_numbers

_ROUNDING = 0.6  # of the step between two angles
_SPINNING = 1 / 3  # of the scan
_FLAT = re.compile("flat|field|white|bright|ref|ff$|ob$")
_SHARES = {
    "before": 0,
    "pre": 0,
    "start": 0,
    "mid": 0.5,
    "middle": 0.5,
    "after": 1,
    "post": 1,
    "end": 1,
}


def by_counter(
    projections: Sequence[str], flats: Sequence[str], darks: Sequence[str]
) -> np.ndarray | None:
    """From the names of files of one frame each, if one counter runs through them all."""
    own, theirs, others = (
        whole_numbers(list(map(Path, paths))) for paths in (projections, flats, darks)
    )
    for counter in (field for field in own if (np.diff(field) > 0).all()):
        for numbers in theirs:
            if len(both := np.union1d(counter, numbers)) < len(counter) + len(numbers):
                continue
            # Each flat's number must lead on to a projection's, through flats and darks alone.
            between = [field for field in others if not np.isin(field, both).any()]
            used = np.unique(np.concatenate([both, *between]))
            runs = used - np.arange(len(used))
            if np.isin(runs[np.isin(used, numbers)], runs[np.isin(used, counter)]).all() or (
                _fills_the_holes(counter, numbers)
            ):
                return np.searchsorted(counter, numbers)
    return None


def _fills_the_holes(counter: np.ndarray, numbers: np.ndarray) -> bool:
    inside = np.count_nonzero((counter[0] < numbers) & (numbers < counter[-1]))
    return bool(inside and inside + len(counter) == np.ptp(counter) + 1)


def by_words(projections: Sequence[str], flats: Sequence[str]) -> np.ndarray | None:
    """If each flat's name, or its folder's, adds to the scan's only a word such as `before`."""

    def words(text: str) -> set[str]:
        return set(re.findall("[a-z]+", text.lower()))

    def shares_of(flat: Path) -> set[float]:
        added = (words(name) - words(projections[0]) for name in (flat.stem, flat.parent.name))
        # With any other word, it may tell of a sample's treatment.
        plain = (each for each in added if all(map(_FLAT.match, each - _SHARES.keys())))
        return {_SHARES[word] for each in plain for word in each & _SHARES.keys()}

    shares = [shares_of(Path(flat)) for flat in flats]
    if any(len(each) != 1 for each in shares):
        return None
    return np.array([round(each.pop() * len(projections)) for each in shares])


def by_angle(file: h5py.File, data_path: str, projections: int, flats: int) -> np.ndarray | None:
    """From Data Exchange's `theta_white`, if the stage turned one way and the flats differ in it.

    Flats that all have one angle may be from any time, since the stage is parked for them. So may
    those in one short arc, since it may have spun on from another turn.
    """
    paths = [f"{posixpath.dirname(data_path)}/{name}" for name in ("theta", "theta_white")]
    theirs = hdf5_values.optional_numbers(file, paths[1])
    own = None if theirs is None else hdf5_values.optional_numbers(file, paths[0])
    if own is None or theirs is None or (len(own), len(theirs)) != (projections, flats):
        return None
    units = [units_named(hdf5.units(file[path])) for path in paths]
    if None not in units and units[0] != units[1]:
        theirs = np.degrees(theirs) if units[1] == "radians" else np.radians(theirs)
    if own[-1] < own[0]:
        own, theirs = -own, -theirs
    if not (len(own) > 1 and (np.diff(own) > 0).all() and np.isfinite(theirs).all()):
        return None
    if flats < projections and np.allclose(theirs, own[:flats]):
        return None  # the writer has only repeated the first angles
    slack = _ROUNDING * np.median(np.diff(own))
    taken = np.searchsorted(own, theirs - slack)
    taken[theirs > own[-1] - slack] = projections
    if taken[0] == 0:
        taken[(taken == 0) & (np.maximum.accumulate(taken) > 0)] = projections  # the stage returned
    least = _SPINNING * projections if taken[0] else 0
    return taken if np.ptp(taken) > least and (np.diff(taken) >= 0).all() else None
