"""The chart of fine structure by slice, in the stop for a missing thickness.

It shows where a sample lies. It names no thickness, since plain and faint layers don't show.
"""

import itertools
import math
from typing import NamedTuple

import numpy as np

from nearhit.checks.geometry.depth_profile import depth_profile
from nearhit.checks.geometry.sampling import is_arc
from nearhit.lamino.geometry import default_slices
from nearhit.recon.command.small_copies import SmallCopies
from nearhit.recon.job.slab_rows import rows_as_binned
from nearhit.scans.scan import Scan

_MOST_VIEWS = 512
_LEAST_MARGIN_ROWS = 5  # of the copy
_LINES = 6
_MOST_COLUMNS = 64
_COLUMNS_PER_TICK = 10


class Depths(NamedTuple):
    """How clearly each depth holds fine structure."""

    slices: np.ndarray
    """The depths, as values of `--lamino-start-row`."""
    clarity: np.ndarray
    """Over 1 where structure stands out from noise and ripples."""


def find_depths(
    copies: SmallCopies, tilt: float, axis: float, roll: float, is_wide: bool
) -> Depths | None:
    """Those of the structure and a margin, if any shows. Angles are in degrees."""
    scan = copies.scan
    stride = math.ceil(len(scan.angles) / _MOST_VIEWS)  # uneven gaps would add ghosts
    views = np.sort(np.argsort(scan.angles % (2 * np.pi), kind="stable")[::stride])

    def measure(middle: float, factor: int, shows_rim: bool) -> tuple[np.ndarray, np.ndarray]:
        """Rows from the frame's middle one, and the clarity at each."""
        lean = math.radians(roll)
        pivot = complex(axis, scan.height // 2) + 1j * middle * np.exp(1j * lean)
        window, pivot = copies.around(views, pivot, factor)
        where = math.radians(tilt), lean, pivot
        clarity = depth_profile(window, scan.angles[views], where, shows_rim, copies.pool)
        return middle + factor * (np.arange(len(clarity)) - len(clarity) // 2), clarity

    coarse = copies.sampling.factor
    rows, clarity = measure(0, coarse, not (is_wide or is_arc(scan.angles)))
    if not (span := _span(rows, clarity)):
        return None
    low, high = span
    margin = max((high - low) / 4, _LEAST_MARGIN_ROWS * coarse)
    if (factor := math.ceil((high - low + 2 * margin) / copies.sampling.shape[0])) < coarse:
        closer = measure((low + high) / 2, factor, False)
        rows, clarity = closer if _span(*closer) else (rows, clarity)
    kept = (rows >= low - margin) & (rows <= high + margin)
    return Depths(_as_slices(scan, tilt, rows[kept]), clarity[kept])


def chart(depths: Depths) -> str:
    """Bars on a logarithmic scale, above the slices' numbers."""
    least_step = np.ptp(depths.slices) / _MOST_COLUMNS
    steps = (n * 10**power for power in itertools.count() for n in (1, 2, 5))
    step = next(each for each in steps if each > least_step)
    tick = step * _COLUMNS_PER_TICK
    first, last = max(depths.slices[0], 0) // tick, math.ceil(depths.slices[-1] / tick)
    places = np.arange(first * tick, last * tick + 1, step)
    within = np.add.outer(places, np.linspace(-0.4, 0.4, 5) * step)
    heights = np.interp(within, *depths, left=0, right=0).max(axis=1)
    levels = np.geomspace(1, depths.clarity.max(), _LINES, endpoint=False)[::-1]
    bars = ["|" + "".join(np.where(heights > level, "#", " ")).rstrip() for level in levels]
    is_tick = places % tick == 0
    numbers = "".join(f"{place:<{_COLUMNS_PER_TICK}.0f}" for place in places[is_tick])
    return "\n  ".join([
        "  Fine structure in each unbinned slice, on a logarithmic scale:",
        *bars,
        "|" + "".join(np.where(is_tick, "+", "-")),
        " " + numbers.rstrip(),
    ])  # fmt: skip


def _span(rows: np.ndarray, clarity: np.ndarray) -> tuple[float, float] | None:
    """The outermost rows with structure. The frame's ends leave some that is false, and weak."""
    is_clear = clarity > 1
    runs = np.cumsum(np.diff(is_clear, prepend=False))
    is_inner = ((runs != runs[0]) & (runs != runs[-1])) | (runs == runs[clarity.argmax()])
    found = rows[is_clear & is_inner]
    return (float(found[0]), float(found[-1])) if len(found) else None


def _as_slices(scan: Scan, tilt: float, rows: np.ndarray) -> np.ndarray:
    """Rows from the frame's middle one, as the unbinned slices that cross the axis there."""
    factor, middle = scan.source.bin_factor, default_slices(scan.height, tilt) // 2
    shift = rows_as_binned(scan, tilt, middle * factor, (middle + 1) * factor)[0] - middle * factor
    return (rows / math.cos(math.radians(tilt)) + middle + 0.5) * factor - 0.5 - shift
