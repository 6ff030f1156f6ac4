"""Dead pixels in the rows beside a band, which given or found shifts bring into it."""

import numpy as np
from msgspec.structs import replace

from nearhit.checks.screening.pixels import died_in_mid_scan, look_at_pixels
from nearhit.scans.corrections import Corrections
from nearhit.scans.listed_shifts import flip_signs
from nearhit.scans.scan import Scan
from nearhit.scans.told_pixels import as_blocks


def with_dead_beside_the_band(scan: Scan, corrections: Corrections, checks: bool) -> Corrections:
    """Screening has seen only the chosen rows.

    A dark block is asked about only where most views show the band. Further off it counts as dead
    unasked, since an opaque part that moves with the sample never enters the band from there.
    """
    factor, rows = scan.source.bin_factor, scan.projections.rows
    reach = corrections.spare_rows * factor
    if not reach or scan.source.holds_phase:
        return corrections
    down = int(np.median(corrections.followed or 0) * flip_signs(scan.layout.flips)[1]) * factor
    with np.errstate(all="ignore"):
        if checks and down:
            look_at_pixels(_widened(scan, max(-down, 0), max(down, 0)), True, False, died=False)
        wider = _widened(scan, reach, reach)
        pixels = look_at_pixels(wider, checks=False, small=False, died=False)
        dead = died_in_mid_scan(wider, not scan.is_large, pixels.frames)
    first = wider.projections.rows.start
    for top, bottom, left, right in pixels.dead:
        dead[top - first : bottom - first, left:right] = True
    dead[rows.start - first : rows.stop - first] = False
    if not dead.any():
        return corrections
    note = f"filled detector gaps: {dead.sum()} pixels beside the chosen rows measured nothing"
    blocks = corrections.dead + as_blocks(dead, first)
    return replace(corrections, dead=blocks, notes=(*corrections.notes, note))


def _widened(scan: Scan, before: int, after: int) -> Scan:
    rows, height = scan.projections.rows, scan.projections.stack.shape[1]
    start, end = max(rows.start - before, 0), min(rows.stop + after, height)
    return Scan(replace(scan.source, start_row=start, end_row=end), scan.layout)
