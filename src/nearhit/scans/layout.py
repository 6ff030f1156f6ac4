"""What a reader found in a scan's files, before the user's ranges are applied."""

from dataclasses import dataclass

import numpy as np

from nearhit.scans.frames import Frames
from nearhit.scans.source import AngleUnits


@dataclass(frozen=True)
class AngleList:
    """Angles as they were stored. `units` is None if nothing says what they are."""

    values: np.ndarray
    units: AngleUnits | None
    origin: str


@dataclass(frozen=True)
class Layout:
    """The parts of a scan. `pixel_size` is in micrometres."""

    format: str
    projections: Frames
    flats: Frames | None = None
    darks: Frames | None = None
    angles: AngleList | None = None
    pixel_size: float | None = None
