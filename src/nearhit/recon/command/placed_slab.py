"""`--thickness`: the slab of that many slices that holds the sample's structure.

A plain layer leaves no trace in a wide sample's views, so spare slices go evenly to both sides.
See journal/decisions/geometry/placing-a-thickness.md.
"""

import numpy as np
from msgspec.structs import replace

from nearhit.checks.geometry.examine import Given
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import default_slices
from nearhit.recon.command.depth_chart import Depths, find_depths
from nearhit.recon.command.small_copies import small_copies
from nearhit.recon.job.options import Options, given_column
from nearhit.scans.sample_width import slices_in
from nearhit.scans.scan import Scan

_BY_HAND = "Pass --slices with --lamino-start-row and --lamino-end-row in place of --thickness"
_POINTS = 512  # at which the depths are interpolated
_BLURRED_STEPS = 6  # from one depth to the next, by which structure seems thicker than it is
_FAINTEST_SHARE = 0.02  # of the clearest depth; less may be its blur


def with_placed_slab(scan: Scan, options: Options, is_wide: bool) -> tuple[Options, str]:
    """The options with the slices and rows that stand for their `thickness`, and a notice."""
    assert options.thickness is not None
    factor, tilt = scan.source.bin_factor, options.lamino_angle
    count = slices_in(options.thickness, scan.pixel_size, factor)
    if count > (depth := default_slices(scan.height, tilt)):
        raise NearhitError(
            f"--thickness {options.thickness} is {count} slices, but the frames' rows show only "
            f"{depth}. Check its unit: without mm or um it counts unbinned pixels"
        )
    middle = _middle(_structure(scan, options, is_wide), count * factor)
    start = factor * int(np.clip(round((middle + 0.5) / factor - count / 2), 0, depth - count))
    end = start + count * factor
    rows = {"lamino_start_row": start, "lamino_end_row": end}
    notice = (
        f"placed --thickness around the sample's structure, as --slices "
        f"{count} --lamino-start-row {start} --lamino-end-row {end}"
    )
    if is_wide:
        notice += ". A plain or faint layer hardly shows, so a part of it may be on the wrong side"
    return replace(options, thickness=None, slices=count, **rows), notice


def _structure(scan: Scan, options: Options, is_wide: bool) -> Depths:
    column, tilt = given_column(options.rotation_axis), options.lamino_angle
    given = Given(tilt, None if column is None else scan.axis(column), options.rotation_axis_roll)
    with small_copies(scan) as copies:
        verdict = copies.examine(given)
        can_show = copies.sampling.is_enough and copies.sampling.is_tall
        axis = verdict.axis if can_show else None
        if axis is not None and (depths := find_depths(copies, tilt, axis, verdict.roll, is_wide)):
            return depths
    remedy = f"Perhaps {verdict.finding.message()}" if verdict.finding else _BY_HAND
    raise NearhitError(f"no fine structure shows where the sample lies. {remedy}")


def _middle(depths: Depths, thickness: int) -> float:
    """That of the structure within the slices that hold the most."""
    slices = np.linspace(depths.slices[0], depths.slices[-1], _POINTS)
    clarity = np.exp(np.interp(slices, depths.slices, np.log(depths.clarity.clip(0.1))))
    least = max(_FAINTEST_SHARE * clarity.max(), 1)
    weights = np.where(clarity >= least, np.sqrt(clarity), 0)
    blur = _BLURRED_STEPS * np.ptp(depths.slices) / max(len(depths.slices) - 1, 1)
    ahead = slices - slices[:, None]
    windows = (ahead >= 0) & (ahead <= thickness + blur)
    held = slices[windows[np.argmax(windows @ weights)] & (weights > 0)]
    return float(held[0] + held[-1]) / 2
