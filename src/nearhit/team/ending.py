"""What one worker knows about the end of its epoch."""

from enum import Enum

import msgspec


class Evidence(Enum):
    """How a worker came to its `Ending`, from the surest way to the weakest."""

    OWN = "it met the failure itself, or decided to end the epoch"
    SILENCE = "it stopped hearing a peer"
    CLOSED = "a peer closed its connection, which every worker does once the epoch has ended"


class Ending(msgspec.Struct, frozen=True):
    """The election weighs these against each other, to name the node that really failed."""

    reason: str
    blamed: str = ""
    """The node that `reason` holds at fault, if any."""
    evidence: Evidence = Evidence.OWN
    leave_out: bool = False
    """Whether later epochs should do without the blamed node, though its worker answers."""
    planned: tuple[str, ...] = ()
    """If nothing has failed, the nodes that are to join or leave."""
    also_left_out: tuple[str, ...] = ()
    """Further nodes to do without."""
