"""Which slices of the volume are solved."""

import math

from nearhit.errors import NearhitError
from nearhit.scans.source import selected_range


def choose_slab(
    default_slices: int, bin_factor: int, slices: int | None, start_row: int, end_row: int
) -> tuple[int, int]:
    """The slab's thickness `nz` and its `z_offset`, such that Z = iz - nz//2 + z_offset.

    `start_row` and `end_row` count unbinned slices of the volume of default thickness, which is
    `default_slices` after binning. `slices` counts slices of the output, around the centre.
    """
    if (start_row, end_row) == (0, -1):
        return default_slices if slices is None else slices, 0
    if slices is not None:
        raise NearhitError("pass either --slices or --lamino-start-row and --lamino-end-row")
    chosen = selected_range(
        start_row, end_row, default_slices * bin_factor, "--lamino-{}-row", "slices of the volume"
    )
    first = chosen.start // bin_factor
    thickness = math.ceil(chosen.stop / bin_factor) - first
    return thickness, first + thickness // 2 - default_slices // 2
