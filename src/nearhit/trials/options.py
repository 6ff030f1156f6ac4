"""Which candidates a geometry trial tries. Light to import."""

import math
from typing import NamedTuple

import msgspec

from nearhit.errors import NearhitError
from nearhit.recon.job.modes import TrialType
from nearhit.recon.job.options import MOST_ROLL, check_roll
from nearhit.scans.slab import Slices

MOST_CANDIDATES = 2001
FINEST_STEP = 0.01


class Varied(NamedTuple):
    """What a kind of trial varies: the option, the folder's suffix and its slices' names."""

    option: str
    folder: str
    file: str


_VARIED = {
    "try": Varied("--rotation-axis", "try_center", "axis_{:07.2f}.tiff"),
    "try_lamino": Varied("--lamino-angle", "try_lamino", "tilt_{:05.2f}.tiff"),
    "try_roll": Varied("--rotation-axis-roll", "try_roll", "roll_{:05.2f}.tiff"),
}


class TrialOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Named as on the command line. Axes are unbinned detector columns, and angles degrees."""

    reconstruction_type: TrialType
    lamino_angle: float
    rotation_axis: float | None = None
    slices: Slices | None = None
    lamino_start_row: int = 0
    lamino_end_row: int = -1
    nsino: float = 0.5
    center_search_width: float | None = None
    center_search_step: float = 0.5
    lamino_search_width: float = 5.0
    lamino_search_step: float = 0.25
    rotation_axis_roll: float | None = None
    roll_search_width: float = 5.0
    roll_search_step: float = 0.25

    @property
    def varied(self) -> Varied:
        return _VARIED[self.reconstruction_type]

    @property
    def varies_axis(self) -> bool:
        return self.reconstruction_type == "try"

    def values(self, raw_width: int, bin_factor: int) -> list[float]:
        """The candidates, rounded to the hundredths that their labels show."""
        roll = self.rotation_axis_roll or 0.0
        check_roll(roll)
        if self.reconstruction_type == "try_roll":
            rolls = _around(roll, self.roll_search_width, self.roll_search_step, "--roll")
            return [each for each in rolls if abs(each) <= MOST_ROLL]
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
