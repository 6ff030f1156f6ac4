"""What screening decided about a scan. Light to import, and small enough to send to every node."""

from collections.abc import Iterable
from itertools import groupby
from typing import Literal

import msgspec

Kind = Literal["projection", "flat", "dark"]
Block = tuple[int, int, int, int]
"""The start and the stop of some rows and then of some columns, in frames as they are stored."""
ShiftTable = tuple[tuple[float, float], ...]
"""For each projection that is used, the unbinned columns and rows by which its image has moved,
once the frames' flips are undone."""

_MOST_RUNS = 12


class LeftOut(msgspec.Struct, frozen=True):
    """A frame that is not used. `index` counts the scan's frames of its kind, from 0."""

    kind: Kind
    index: int
    reason: str


class Spots(msgspec.Struct, frozen=True):
    """Which bright spots of several pixels are filled in the projections."""

    floor: float
    """Those above this transmission."""
    noise: float
    """That of the open beam, above which they must stand out."""


class Levelling(msgspec.Struct, frozen=True):
    """How phase becomes line integrals: it loses the plane that fits its `air`, or else itself."""

    sign: int
    """That of matter's phase."""
    is_strict: bool
    """Whether a view that can't be unwrapped is an error."""
    air: tuple[Block, ...] = ()
    level: float = 0.0
    """What is then added, if no air shows the true level."""


class Corrections(msgspec.Struct, frozen=True):
    """The changes that make a scan usable. A clean scan has none."""

    left_out: tuple[LeftOut, ...] = ()
    beam: tuple[float, ...] = ()
    """For each projection that is used, its open beam over the mean flat's. Empty if all are 1."""
    gap_values: tuple[float, ...] = ()
    """Raw values with which the detector marks pixels that measured nothing."""
    notes: tuple[str, ...] = ()
    """For the user: why `beam` and `gap_values` are set, and what the files declared."""
    dark_light: float = 0.0
    """The light that reached every dark, as a share of flat less dark."""
    dead: tuple[Block, ...] = ()
    """Pixels that measured nothing in the projections, whatever they hold."""
    shifts: ShiftTable = ()
    """Those that the user or the files gave. Empty for a stage that is taken as steady."""
    phase_length: float = 0.0
    """That of Paganin's filter in unbinned pixels, or 0 without phase retrieval."""
    level_views: tuple[int, ...] = ()
    """If the nodes are to fit a wide sample's beam: some used projections whose beam is known."""
    followed: tuple[int, ...] = ()
    """If a band of rows follows the image: by how many binned rows of each of the `shifts`."""
    room_to_align: int = 0
    """By how many more binned rows the shifts that the nodes find may move that band."""
    photon: float = 0.0
    """If the logarithm's bias is removed: the transmission of one photon in a prepared pixel."""
    flat_bias: float = 0.0
    """With `photon`: what the mean flat's noise adds to every attenuation."""
    spots: Spots | None = None
    spotted_references: bool = False
    """Whether bright spots are also taken out of a lone flat or dark, and of many in one pixel."""
    masked: bool = False
    """Whether the pixels that the options or the file's own mask name are dead too."""
    levelling: Levelling | None = None

    @property
    def is_relative(self) -> bool:
        """Whether the views have lost their true level."""
        return bool(self.levelling and not self.levelling.air)

    @property
    def has_gaps(self) -> bool:
        return bool(self.gap_values or self.dead or self.masked)

    @property
    def spare_rows(self) -> int:
        """The binned rows that prepared frames keep on each side of a band, for its shifts."""
        return max(map(abs, self.followed), default=0) + self.room_to_align

    def dropped(self, kind: Kind) -> list[int]:
        return [frame.index for frame in self.left_out if frame.kind == kind]

    def describe(self) -> list[str]:
        """A line for each thing that was corrected."""
        groups: dict[tuple[str, str], list[int]] = {}
        for frame in self.left_out:
            groups.setdefault((frame.kind, frame.reason), []).append(frame.index)
        lines = [
            f"left out {numbered(kind, indices)}: {reason}"
            for (kind, reason), indices in groups.items()
        ]
        return [*lines, *self.notes]


def numbered(kind: str, indices: Iterable[int]) -> str:
    """Such as `flats 0 to 3, 7`."""
    ordered = sorted(indices)
    runs = [
        [index for _, index in run]
        for _, run in groupby(enumerate(ordered), lambda pair: pair[1] - pair[0])
    ]
    parts = [f"{run[0]} to {run[-1]}" if len(run) > 1 else str(run[0]) for run in runs]
    more = f", … ({len(ordered)} in all)" if len(parts) > _MOST_RUNS else ""
    return f"{kind}{'s' * (len(ordered) > 1)} {', '.join(parts[:_MOST_RUNS])}{more}"
