"""What an `Election` is told, and what it asks for in return."""

from collections.abc import Sequence, Set
from dataclasses import dataclass
from enum import Enum

from nearhit.cluster.membership.member import Member
from nearhit.jobs.records import Endpoint
from nearhit.jobs.regrouping import Offer
from nearhit.jobs.team import Team
from nearhit.state.records import JobRecord
from nearhit.team.ending import Ending


class State(Enum):
    """What a probe has found out about a worker."""

    FREE = "it can join an epoch"
    SERVING = "it is still in an epoch"
    STARVED = "it doesn't answer yet, but its agent sees it running or waiting for a core"
    GONE = "it has certainly ended, or has not started"
    SILENT = "nothing is known"


class LastResort(Enum):
    """What a job does if its last save stays out of reach."""

    WAIT = "it waits for as long as it takes"
    STOP = "it stops, and keeps its state"


@dataclass(frozen=True)
class Worker:
    """The result of probing one node's worker."""

    node: Member
    state: State
    endpoint: Endpoint | None = None
    unreached: Set[str] = frozenset()
    """The nodes with which it could not connect in its last epoch."""
    ending: Ending | None = None
    """If it was in the epoch that is to be replaced."""
    is_paused: bool = False
    """Whether it has not started because a signal has stopped it."""


# Events


@dataclass(frozen=True)
class RegistryRead:
    """Answers `ReadRegistry`."""

    record: JobRecord | None
    beat: tuple[int, int] | None
    """The leader's epoch and its count of beats."""
    candidates: list[str]
    """The nodes that could serve, as last heard."""
    date: float = 0.0
    """The wall clock, for what must outlast this worker."""
    wanted: int | None = None
    """The size of team that the user has asked for, as last heard."""


@dataclass(frozen=True)
class Probed:
    """Answers `ProbeTeam` and `ProbeAll`."""

    workers: list[Worker]
    wanted: int | None = None
    """The size of team that the user has asked for."""
    beat: tuple[int, int] | None = None
    """The leader's, read after the probes."""
    lost: Sequence[Worker] = ()
    """The team's workers on nodes that have been found dead, if they were asked for."""


@dataclass(frozen=True)
class SaveChecked:
    """Answers `CheckSave` with what is out of reach."""

    missing: list[str]
    last_resort: LastResort = LastResort.STOP


Event = RegistryRead | Probed | SaveChecked | None
"""None follows an instruction that has no result, or for which the registry didn't answer."""


# Instructions


@dataclass(frozen=True)
class ReadRegistry:
    """Wait `after` seconds or for an invitation, and read the record, the beat and the roster."""

    after: float


@dataclass(frozen=True)
class ProbeTeam:
    """Probe these workers of the current epoch, and try again any link that this one blames."""

    epoch: int
    workers: list[tuple[Member, Endpoint]]


@dataclass(frozen=True)
class ProbeAll:
    """Probe the present worker of every node that could serve."""

    epoch: int
    with_lost: bool = False
    """Whether to try the team's workers on nodes that have been found dead too."""


@dataclass(frozen=True)
class CheckSave:
    """Find out whether these nodes can reach all of the last save."""

    record: JobRecord
    reachable: list[Member]


@dataclass(frozen=True)
class Propose:
    """Try to raise the epoch. With `futile`, then stop the job for that reason."""

    record: JobRecord
    team: Team
    futile: str = ""


@dataclass(frozen=True)
class MakeOffer:
    """Tell the leader of nodes that could join. It ends its epoch at a save, if that pays."""

    leader: Endpoint
    offer: Offer


@dataclass(frozen=True)
class ReportLoss:
    """Tell the user that saved tiles or needed nodes are away. If it is `final`, stop the job."""

    record: JobRecord
    text: str
    final: bool
    waited: float = 0.0
    out_of_reach: str = ""
    """The tiles, in words, if the job waits for their holders without end."""


@dataclass(frozen=True)
class Join:
    """The election is over, and this worker is in the team."""

    record: JobRecord
    team: Team


@dataclass(frozen=True)
class Leave:
    """The job has ended."""


Instruction = (
    ReadRegistry
    | ProbeTeam
    | ProbeAll
    | CheckSave
    | Propose
    | MakeOffer
    | ReportLoss
    | Join
    | Leave
)
