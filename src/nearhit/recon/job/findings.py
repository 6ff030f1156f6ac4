"""What is found out about the scan as a job begins, kept in the registry for every later epoch."""

from typing import Generic, TypeVar

import msgspec

from nearhit.cluster.registry.base import Registry
from nearhit.questions import Question
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.spec import JobSpec, Settled
from nearhit.state.ledger import ALIAS, finding_key
from nearhit.state.records import JobRecord

Value = TypeVar("Value")


class _Finding(Generic[Value]):
    """A durable value that the first writer sets."""

    def __init__(self, registry: Registry, key: str, kind: type[Value]) -> None:
        self._registry, self._key, self._kind = registry, key, kind
        self._known: Value | None = (
            None  # it never changes, so an outage of the registry can't hide it
        )

    def get(self) -> Value | None:
        if self._known is None and (stored := self._registry.get(self._key)):
            self._known = msgspec.msgpack.decode(stored.value, type=self._kind)
        return self._known

    def keep(self, value: Value) -> Value:
        """Store `value` unless there is one already. Returns the one that stands."""
        if self._registry.swap(self._key, 0, msgspec.msgpack.encode(value)):
            self._known = value
        return self.get() or value

    def renew(self, value: Value) -> None:
        """In place of any earlier one."""
        stored = self._registry.get(self._key)
        # Whoever gets in between is the last writer.
        self._registry.swap(
            self._key, stored.version if stored else 0, msgspec.msgpack.encode(value)
        )
        self._known = value


class Alias(msgspec.Struct, frozen=True):
    """What the receipt of every save says of its job, in case the registry is lost."""

    job: str
    """The id that the latest command worked out. After an upgrade or a move, the job's differs."""
    spec: bytes
    """As it is stored, but without the angles: every disk gets a copy at every save."""


class DeviceError(msgspec.Struct, frozen=True):
    """The latest error of a GPU."""

    epoch: int
    saved: int | None
    count: int
    """Of the epochs that such errors have ended since that iteration was saved."""
    text: str


class Findings:
    """The findings of one run of a job. `--restart` begins a new run, which has none."""

    def __init__(self, registry: Registry, run: str) -> None:
        self.settled = _Finding(registry, finding_key(run, "settled"), Settled)
        self.questions = _Finding(registry, finding_key(run, "questions"), list[Question])
        """Those with which the examination has stopped the run."""
        self.samples = _Finding(registry, finding_key(run, "samples"), bytes)
        """The pixels for the misfit, so that the end of the job need not read the scan."""
        self.lines = _Finding(registry, finding_key(run, "lines"), bytes)
        """The same for each view's residual. No save keeps a copy of these."""
        self.beam = _Finding(registry, finding_key(run, "beam"), str)
        """For the user, if the nodes have fitted a changing beam."""
        self.content = _Finding(registry, finding_key(run, "content"), bytes)
        """Of a large scan, the digest of the projections that the nodes read."""
        self.device_error = _Finding(registry, finding_key(run, "device"), DeviceError)
        self.alias = _Finding(registry, finding_key(run, ALIAS), Alias)


def prepared_job(registry: Registry, spec: JobSpec, record: JobRecord | None) -> PreparedJob:
    """As that run's nodes have settled it, or as it is expected if they have not yet."""
    settled = spec.settled or (record and Findings(registry, record.run).settled.get())
    return PreparedJob.of(spec, settled) if settled else PreparedJob.expected(spec)
