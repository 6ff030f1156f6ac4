"""The workers of one epoch, as the job's record names them."""

import msgspec
from msgspec.structs import replace

from nearhit.cluster.membership.member import Member
from nearhit.jobs.failures import Failures
from nearhit.jobs.records import Endpoint
from nearhit.state.records import JobRecord


class Recovery(msgspec.Struct, omit_defaults=True):
    """One new epoch, after a failure or a change of nodes."""

    iteration: int
    """The saved iteration from which the job went on, or 0 if there was none yet."""
    reason: str
    planned: bool = False
    """Whether nothing had failed, and nodes only came or went."""
    set_aside: int | None = None
    """The saved iteration that stayed out of reach, if an earlier release then started again."""


def gave_way(to: str) -> str:
    return f"the job gave way to job {to}"


class Team(msgspec.Struct):
    """An epoch's nodes and their workers, in order of rank, and the recoveries that led to it."""

    members: list[Member]
    endpoints: list[Endpoint] = msgspec.field(name="seats")  # as stored
    recoveries: list[Recovery]
    left_out: frozenset[str] = frozenset()
    """The lives of nodes that are slow or whose disk has failed. They serve only if needed."""
    key: str = ""
    """Where in the registry a large team is stored. The record, which every worker reads again and
    again, then lists no members and no endpoints."""
    failures: Failures = Failures()
    groups: int = 1
    """In how many the team exchanges its planes. The proposer decides, so that all agree."""
    is_guest: bool = False
    """Whether it runs in idle room, ahead of its turn, and so yields the cores to other jobs."""
    is_disbanded: bool = False
    """Whether it lost its members because the job's record went over to another save."""

    @classmethod
    def of(cls, record: JobRecord) -> "Team":
        if not (stored := record.team or record.former_team):
            return cls([], [], [])
        team = msgspec.msgpack.decode(stored, type=cls)
        return team if record.team else cls([], [], team.recoveries, is_disbanded=True)

    @property
    def is_drained(self) -> bool:
        """Whether the job waits for nodes, having let go more than it can do without."""
        is_empty = not (self.members or self.is_disbanded)
        return is_empty and bool(self.recoveries) and self.recoveries[-1].planned

    @property
    def failures_since_save(self) -> int:
        failures = (each for each in self.recoveries if not each.planned)
        return sum(each.iteration == self.recoveries[-1].iteration for each in failures)

    def suspended(self, to: str) -> "Team | None":
        """What is left of it while the job gives way `to` another. None if it has no members."""
        if not (self.members or self.key):
            return None
        recoveries = [*self.recoveries, Recovery(0, gave_way(to), planned=True)]
        return Team([], [], recoveries, self.left_out, failures=self.failures)

    def seats(self) -> dict[str, Endpoint]:
        return {node.name: seat for node, seat in zip(self.members, self.endpoints, strict=True)}

    def as_stored_in(self, record: JobRecord) -> bytes:
        """A save may have been committed since this team was chosen. It resumes from that one."""
        recoveries = list(self.recoveries)
        if len(recoveries) > len(Team.of(record).recoveries) and record.saved:
            recoveries[-1] = replace(recoveries[-1], iteration=record.saved.iteration)
        stored = replace(self, members=[], endpoints=[]) if self.key else self
        return msgspec.msgpack.encode(replace(stored, recoveries=recoveries))
