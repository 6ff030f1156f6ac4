"""Which candidates a geometry trial tries. Light to import."""

import math
from typing import Literal

import msgspec

from nearhit.errors import NearhitError

TrialType = Literal["try", "try_lamino"]

MOST_CANDIDATES = 2001
FINEST_STEP = 0.01


class TrialOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Named as on the command line. Axes are unbinned detector columns, and tilts degrees."""

    reconstruction_type: TrialType
    lamino_angle: float
    rotation_axis: float | None = None
    slices: int | None = None
    lamino_start_row: int = 0
    lamino_end_row: int = -1
    nsino: float = 0.5
    center_search_width: float | None = None
    center_search_step: float = 0.5
    lamino_search_width: float = 5.0
    lamino_search_step: float = 0.25

    @property
    def varies_axis(self) -> bool:
        return self.reconstruction_type == "try"

    def values(self, raw_width: int, bin_factor: int) -> list[float]:
        """The candidate axes or tilts, rounded to the hundredths that their labels show."""
        if self.varies_axis:
            middle = raw_width / 2 if self.rotation_axis is None else self.rotation_axis
            width = self.center_search_width
            width = min(50, raw_width / 4) if width is None else width
            axes = _around(middle, width, self.center_search_step * bin_factor, "--center")
            return [axis for axis in axes if 0 <= axis <= raw_width - 1]
        tilts = _around(
            self.lamino_angle, self.lamino_search_width, self.lamino_search_step, "--lamino"
        )
        return [tilt for tilt in tilts if abs(tilt) < 90]


def _around(middle: float, width: float, step: float, option: str) -> list[float]:
    if not (0 <= width < math.inf and FINEST_STEP <= step < math.inf):
        raise NearhitError(
            f"{option}-search-width must not be negative, "
            f"and {option}-search-step must be at least {FINEST_STEP}"
        )
    steps = math.floor(width / step + 1e-9)
    if 2 * steps + 1 > MOST_CANDIDATES:
        raise NearhitError(
            f"{option}-search-width and {option}-search-step give {2 * steps + 1} candidates; "
            f"the limit is {MOST_CANDIDATES}"
        )
    return sorted({round(middle + index * step, 2) + 0.0 for index in range(-steps, steps + 1)})
