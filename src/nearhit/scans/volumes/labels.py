"""Where a volume lies, by its parameters."""

from typing import Annotated

import msgspec

from nearhit.errors import NearhitError
from nearhit.scans.volumes.reading import Volume


class Labels(msgspec.Struct):
    """Those of a volume's parameters that say where it lies."""

    z_offset: int
    binning: Annotated[int, msgspec.Meta(ge=0, le=16)] = 0
    start_row: int = 0
    end_row: int = -1
    first_y: int = 0
    first_x: int = 0
    full_width: int | None = None
    solved_slices: tuple[int, int] | None = None
    detector_blur: float = 0.0

    @property
    def position(self) -> tuple[int | None, ...]:
        """Of the written voxels. Saved jobs are known by it."""
        rows, corner = (self.start_row, self.end_row), (self.first_y, self.first_x)
        return self.z_offset, self.binning, *rows, *corner, self.full_width


def labels_of(volume: Volume, name: str) -> Labels | None:
    """None if it has none, as another program's volume."""
    if "z_offset" not in volume.parameters:
        return None
    try:
        return msgspec.convert(volume.parameters, Labels)
    except msgspec.ValidationError as error:
        raise NearhitError(f"{name} has damaged parameters: {error}") from None


def what_differs(one: Labels, other: Labels) -> str:
    """What surely puts two volumes of one shape in different places. Empty if nothing does."""
    if one.binning != other.binning:
        return ""  # one file may have been binned beforehand
    corners = {(each.first_y, each.first_x) for each in (one, other)}
    if one.full_width == other.full_width and len(corners) > 1:
        return "regions"
    if (one.start_row, one.end_row) == (other.start_row, other.end_row):
        return "slices" * (one.z_offset != other.z_offset)
    if 0 <= one.end_row <= other.start_row or 0 <= other.end_row <= one.start_row:
        return "detector rows"
    moved = abs(one.start_row + one.end_row - other.start_row - other.end_row) / 2
    is_known = one.z_offset == other.z_offset and -1 not in (one.end_row, other.end_row)
    return "detector rows" * (is_known and moved >= 1 << one.binning)
