"""What a command does about the records that it has read. Nothing here reads or writes."""

from collections.abc import Sequence
from enum import Enum, auto

from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.state.records import JobRecord


class Step(Enum):
    BEGIN = auto()
    """A new run."""
    RESUME = auto()
    """The recorded run, which may be running."""
    REPORT = auto()
    """The recorded run finished while no command was attached to it."""


def next_step(record: JobRecord | None, restart: bool, is_collected: bool) -> Step:
    if record is None or restart:
        return Step.BEGIN
    if record.needs_state:
        return Step.RESUME
    return Step.REPORT if record.status == "done" and not is_collected else Step.BEGIN


def superseded(earlier: Sequence[VolumeSpec], wanted: Sequence[VolumeSpec]) -> list[VolumeSpec]:
    """Those of an earlier command's volumes that this one labels differently."""
    labels = [(volume.pixel_size, volume.parameters) for volume in wanted]
    return [volume for volume in earlier if (volume.pixel_size, volume.parameters) not in labels]
