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


def run_to_adopt(
    record: JobRecord | None,
    own_whole: JobRecord | None,
    later: Sequence[JobRecord],
    later_whole: Sequence[JobRecord],
) -> str | None:
    """Which of the `later` runs, which only the disks know, takes the recorded one's place.

    A run is whole if all of its save is in reach. `own_whole` is the recorded run, if it is.
    """
    if own_whole and later_whole and _iteration(own_whole) >= _iteration(later_whole[0]):
        return None  # a lost registry's epochs prove no order
    # Rather than begin again in silence, the job waits for the missing nodes and names them.
    has_a_save = record and record.needs_state and record.saved
    chosen = later_whole if has_a_save else later_whole or later
    return chosen[0].run if chosen else None


def superseded(earlier: Sequence[VolumeSpec], wanted: Sequence[VolumeSpec]) -> list[VolumeSpec]:
    """Those of an earlier command's volumes that this one labels differently."""
    labels = [(volume.pixel_size, volume.parameters) for volume in wanted]
    return [volume for volume in earlier if (volume.pixel_size, volume.parameters) not in labels]


def _iteration(record: JobRecord) -> int:
    return record.saved.iteration if record.saved else -1
