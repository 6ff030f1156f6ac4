"""What a reader found in a scan's files, before the user's ranges are applied."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from nearhit.scans.frames import Frames
from nearhit.scans.source import AngleUnits

NO_DARKS = "none"
"""As `--dark-path`: take the darks as zero."""
ZERO_DARKS = "found no darks, so took them as zero"


@dataclass(frozen=True)
class AngleList:
    """Angles as they were stored. `units` is None if nothing says what they are.

    For a text file, `lines` holds each angle's line with its number, and `heading` the line above.
    """

    values: np.ndarray
    units: AngleUnits | None
    origin: str
    lines: Sequence[tuple[int, str]] = ()
    heading: tuple[int, str] | None = None
    path: str | None = None
    fill: float | None = None
    """What an entry holds if it was never written."""
    negated: bool = False
    doubt: str = ""
    """Words in the file that may name units other than degrees."""
    numbers: Sequence[int] = ()
    """The frame that a table's own counter gives each angle to."""


@dataclass(frozen=True)
class Quantity:
    """One value, or one for each projection, as stored."""

    values: np.ndarray
    unit: float | None
    """In micrometres, radians or keV. None if the file names no known unit."""
    origin: str
    fault: str = ""
    """Why it can't be read. That stops only a run that needs it."""
    may_turn: bool = False
    """Whether a translation may ride on the rotation stage."""


@dataclass(frozen=True)
class Instrument:
    """What the files declare of it."""

    translations: tuple[Quantity, ...] = ()
    """The sample's place along each axis of its stage."""
    energy: Quantity | None = None
    distance: Quantity | None = None
    """From the sample to the detector."""
    rotations: tuple[Quantity, ...] = ()
    """Of the sample and the detector, about other axes than the upright one."""
    source_distance: Quantity | None = None
    """From the sample to the source, with either sign."""


@dataclass(frozen=True)
class FrameNumbers:
    """The camera's own number for each frame of the projections' stack."""

    values: np.ndarray
    pauses: Sequence[int] = ()
    """The frames after which the scan paused for flats or darks, in order."""
    fault: str = ""
    """Why they can't be read. That stops only a scan whose angles they would have to confirm."""


@dataclass(frozen=True)
class Mask:
    """`marks` is True for bad pixels, in whole frames as they are stored."""

    marks: np.ndarray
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
    flips: tuple[bool, bool] = (False, False)
    """Whether frames are stored with their rows reversed, and whether with their columns."""
    invalid: Sequence[int] = ()
    """The frames of the projections' stack that are marked as spoilt."""
    missing_file: str | None = None
    """The first hole in a numbered series of files."""
    frame_numbers: FrameNumbers | None = None
    instrument: Instrument = Instrument()
    read_mask: Callable[[], Mask | None] | None = None
    """Reads the file's own mask, which may fail. Only a job that uses it calls this."""
    notes: tuple[str, ...] = ()
    """For the user: what the files declared that changed how they are read."""
