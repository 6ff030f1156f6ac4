"""Where the unbinned slices of `--lamino-start-row` and `--lamino-end-row` lie after binning."""

import math

from nearhit.lamino.geometry import default_slices
from nearhit.recon.job.options import Options
from nearhit.scans.scan import Scan
from nearhit.scans.slab import choose_slab


def written_slab(scan: Scan, options: Options) -> tuple[int, int]:
    """The `nz` and `z_offset` of the slices that are written."""
    tilt, rows = options.lamino_angle, (options.lamino_start_row, options.lamino_end_row)
    depth, binned = default_slices(scan.height, tilt), rows_as_binned(scan, tilt, *rows)
    return choose_slab(depth, scan.source.bin_factor, options.slices, *binned)


def rows_as_binned(scan: Scan, tilt: float, start: int, end: int) -> tuple[int, int]:
    """The same slices, counted from the binned volume's first, but still in unbinned steps.

    The two volumes begin at different depths: each rounds its own depth up, and has its Z = 0 at
    its own middle row. A range that chooses nothing comes back as it is, to be refused.
    """
    factor, rows, height = scan.source.bin_factor, scan.unbinned_height, scan.height
    depth, binned_depth = default_slices(rows, tilt), default_slices(height, tilt)
    most = binned_depth * factor
    if not 0 <= start < (depth if end == -1 else end) <= max(depth, most):
        return start, end
    dropped = rows - height * factor if scan.layout.flips[0] else 0  # from the upright frame's top
    middles = rows // 2 + 0.5 - dropped - factor * (height // 2 + 0.5)
    centres = factor * (binned_depth // 2 + 0.5) - (depth // 2 + 0.5)
    # A range of whole binned slices keeps its thickness. Any other is rounded outwards in any case.
    step = 1 if start % factor or max(end, 0) % factor else factor
    shift = step * round((centres + middles / math.cos(math.radians(tilt))) / step)
    first = min(max(start + shift, 0), most - 1) if start else 0
    return first, end if end == -1 else min(max(end + shift, first + 1), most)
