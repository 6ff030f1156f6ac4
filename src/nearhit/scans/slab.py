"""Which slices of the volume are written."""

import math
from typing import Literal

from nearhit.errors import NearhitError
from nearhit.scans.source import selected_range

Slices = int | Literal["all"]
"""The value of `--slices`."""


def parse_slices(text: str | None) -> Slices | None:
    if text is None:
        return None
    try:
        return "all" if text == "all" else int(text)
    except ValueError:
        raise NearhitError(f"--slices takes a whole number or `all`, not {text!r}") from None


def choose_slab(
    default_slices: int, bin_factor: int, slices: Slices | None, start_row: int, end_row: int
) -> tuple[int, int]:
    """The slab's thickness `nz` and its `z_offset`, such that Z = iz - nz//2 + z_offset.

    `start_row` and `end_row` count unbinned slices of the volume of default thickness, which is
    `default_slices` after binning. `slices` counts slices of the output, around the centre
    or between those rows.
    """
    if (start_row, end_row) == (0, -1):
        return slices if isinstance(slices, int) else default_slices, 0
    chosen = selected_range(
        start_row, end_row, default_slices * bin_factor, "--lamino-{}-row", "slices of the volume"
    )
    first = chosen.start // bin_factor
    thickness = math.ceil(chosen.stop / bin_factor) - first
    if isinstance(slices, int) and slices != thickness:
        raise NearhitError(
            f"--lamino-start-row and --lamino-end-row hold {thickness} slices, not --slices "
            f"{slices}. Pass --slices {thickness} if the sample lies within them, or --slices all "
            "to crop the whole depth to them"
        )
    return thickness, first + thickness // 2 - default_slices // 2
