"""What a mosaic's run reports. Light to import."""

import msgspec

Point = tuple[float, float, float]
"""Along z, y and x, in the mosaic's voxels."""


class PlacedTile(msgspec.Struct, frozen=True):
    name: str
    scan: str
    volume: str
    shape: tuple[int, int, int]
    corner: Point
    """Where its first voxel lies."""
    correction: Point
    """How far that is from where the motors put it."""


class Overlap(msgspec.Struct, frozen=True):
    tiles: tuple[str, str]
    correlation: float
    misfit: float | None
    """The pixels between what it shows and the tiles' places. None if it was not used."""


class MosaicReport(msgspec.Struct, frozen=True):
    job: str
    volume: str
    shape: tuple[int, int, int]
    motor_axes: str
    tiles: list[PlacedTile]
    overlaps: list[Overlap]
    notices: list[str]
    seconds: dict[str, float]
    """Of `solve`, `place` and `blend`."""
