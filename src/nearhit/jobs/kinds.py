"""What the runtime asks of a job. Each kind of job is a subclass of `Job`."""

from abc import ABC, abstractmethod
from importlib import import_module
from typing import TYPE_CHECKING, NamedTuple, Protocol, Self

import msgspec

from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.registry.base import Registry
from nearhit.errors import NearhitError
from nearhit.jobs.regrouping import Changes
from nearhit.jobs.team import Team
from nearhit.state.ledger import Ledger
from nearhit.state.records import JobRecord
from nearhit.state.saves.recall import Recall

if TYPE_CHECKING:  # it imports NumPy, which `jobs list` does without
    from nearhit.team.mesh import Mesh

DEFAULT_KIND = "nearhit.recon.worker.kind:Reconstruction"
"""That of a stored job which names none."""


class UnknownKind(NearhitError):
    """This machine lacks the code of a job's kind, or that code can't read the job."""


class Needs(Protocol):
    """The bytes of memory that a job takes on each node of some team."""

    @property
    def least_memory(self) -> int:
        """With less, the job can't run."""

    @property
    def iterating_memory(self) -> int:
        """With less, its iterations use the disk."""

    @property
    def memory(self) -> int:
        """With less, it waits for other jobs to end."""

    @property
    def useful_memory(self) -> int:
        """It has no use for more."""


class Sizing(Protocol):
    """What a job takes of its nodes. `disks` counts all the cluster's, since saves need two."""

    @property
    def leeway(self) -> int:
        """The bytes by which the job may exceed a node's memory rather than be refused."""

    def needs(self, nodes: int, cores: int, encrypts: bool, disks: int) -> Needs: ...

    def disk(self, team: list[Member], disks: int, memory: int, copies: int) -> int:
        """The bytes on each node's disk, given that `memory` and so many `copies` of each save."""


class Seat(NamedTuple):
    """One worker's place in one epoch."""

    cluster: Cluster
    job: str
    record: JobRecord
    team: Team
    mesh: "Mesh"
    changes: Changes
    head_start: object = None
    """What this worker made ready while it stood by, if the job has a use for it."""


class Job(ABC):
    """A stored job. It is a JSON object, whose `kind` names its class as `module:name`."""

    iterations: int
    most_nodes: int
    most_iterations: int = 0
    """The longest that it may be made as it runs, or 0 if its length is fixed."""
    closing_iterations: int = 1
    """The most that it still makes once it is told to end."""
    outputs: tuple[str, ...] = ()
    """The paths that it writes, for the user."""
    home: str = ""
    """The cluster's folder in which it was submitted, if a copy of that must be told from it."""
    remade: tuple[str, ...] = ()
    """The arrays that it makes again if its save loses them, provided that a command attends."""

    @classmethod
    @abstractmethod
    def load(cls, stored: bytes) -> Self: ...

    @abstractmethod
    def sizing(self, registry: Registry, record: JobRecord | None) -> Sizing:
        """As far as that run has found it out."""

    @abstractmethod
    def run_epoch(self, seat: Seat) -> None:
        """Returns once the job is done or suspended. Raises if the epoch ends first."""

    def hold(self, registry: Registry, job: str) -> bool:
        """Whether workers must not run the job as it was read. It is then stopped in its record,
        unless a command has replaced it meanwhile."""
        return False

    def spoilt_process(self) -> str:
        """After an epoch: why this worker needs a new process, or nothing."""
        return ""

    def abandon(self, cluster: Cluster, run: str) -> None:
        """Delete a run's unfinished outputs."""
        return None

    def note_if_finished(
        self, cluster: Cluster, record: JobRecord, disks: Recall | None = None
    ) -> JobRecord:
        """Record an end that a restored registry has lost, if the run's outputs show it.

        `disks` are those of nodes that have left the record's epoch.
        """
        return record

    def has_finished_on(self, disks: Recall, record: JobRecord) -> bool:
        """Whether the disks hold all the outputs of that run, which a team must not replace."""
        return False

    def adopt_lost_run(self, cluster: Cluster, job: str) -> None:
        """Go over to a run that only the disks know, if it solves the same and is further on."""
        return None


class _Named(msgspec.Struct):
    kind: str = DEFAULT_KIND


def kind_of(stored: bytes) -> str:
    return msgspec.json.decode(stored, type=_Named).kind


def load_job(ledger: Ledger, record: JobRecord | None = None) -> Job:
    """That of `record`'s run, or else of the present one."""
    return parse_job(ledger.spec(record))


def parse_job(stored: bytes) -> Job:
    module, _, name = (kind := kind_of(stored)).partition(":")
    try:
        found = getattr(import_module(module), name)
    except (ImportError, AttributeError) as error:
        raise UnknownKind(f"this machine can't load jobs of the kind {kind}: {error}") from None
    if not (isinstance(found, type) and issubclass(found, Job)):
        raise UnknownKind(f"{kind} is no kind of job")
    try:
        return found.load(stored)
    except msgspec.DecodeError as error:
        raise UnknownKind(f"the job's specification can't be read: {error}") from None
