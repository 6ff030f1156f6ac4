"""What a job's workers and its commands tell each other through the registry."""

import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Generic, TypeVar, cast

import msgspec

from nearhit.cluster.registry.base import Registry, RegistryUnavailable
from nearhit.state.ledger import Ledger, finding_key
from nearhit.state.records import JobRecord
from nearhit.wire import Address

Value = TypeVar("Value")
_WORKING = ("seats", "orders", "probes", "previews")
STUCK = "stuck"
"""The state in which the command gives up on a disk. The notice is then its error."""
WAITING = "waiting for the recon command: the nodes cannot see its files as they were submitted"
OWN_PROGRAM = "own program"
"""The state of a job that its user's program runs, and no worker."""
BEFORE_ITERATING = ("starting", "reading", "loading")
"""The states of an epoch that has made no iteration yet."""
AFTER_ITERATING = ("writing", "finishing", "done")
AWAITING_HOLDERS = "waiting for one of their nodes to return. If none can, pass --restart"


class Endpoint(msgspec.Struct, frozen=True):
    """Where one run of a node's worker listens."""

    address: Address
    incarnation: str


class Progress(msgspec.Struct):
    """How far a job has come. Its leader posts it, and `reconstruct` hands it to the caller."""

    id: str
    iterations: int
    state: str = "starting"
    iteration: int = 0
    saved_iteration: int | None = None
    hit_rate: float = 0.0
    nodes: int = 0
    epoch: int = 0
    notice: str = ""
    beat: int = 0
    """Rises while the leader lives."""
    seconds_to_stop: float = 0.0
    """How long the leader may need for a last save, if it is told to stop."""
    seconds_waited: float = 0.0
    """For a save that is out of reach. It rises, so the command knows that the workers live."""
    awaits_command: bool = False
    """Whether the workers can't go on without a command."""
    out_of_reach: str = ""
    """The parts of the last save for whose holders the job waits without end, in words."""
    discarded: int = 0
    """Of the `iterations`, those before the solve began again. They come on top of its length."""
    steered_to: int = 0
    """The last length that was asked of the running job, once its team has taken that in."""


Watcher = Callable[[Progress], None]


class Settings(msgspec.Struct, frozen=True):
    """How to run a job. The latest command sets them; they leave the result alone."""

    save_every: int | None = None
    nodes: int | None = None
    copies: int | None = None
    device: str = "cpu"


class Orders(msgspec.Struct):
    """What the latest command asks of the workers."""

    settings: Settings
    relays: tuple[Address, ...] = ()
    """Where commands serve the scan and take the volume, the latest first. Some may have ended."""
    suspend: bool = False
    has_scan: bool = True
    """False for `jobs collect`, which takes the volumes for as long as it answers."""
    runs_alone: bool = True
    """False if it took a collect to start the job. It then writes nothing without a command."""


_Dated = tuple[float, int]


class PostedValue(Generic[Value]):
    """One value that the last writer sets."""

    def __init__(self, registry: Registry, key: str, kind: type[Value], old_key: str = "") -> None:
        self._registry, self.key, self._kind, self._old_key = registry, key, kind, old_key

    def post(self, value: Value | None) -> None:
        self._registry.post(self.key, msgspec.json.encode(value))

    def peek(self) -> Value | None:
        posted = self._read()
        if posted is None and self._old_key:
            posted = self._registry.peek(self._old_key)
        value: Value | None = msgspec.json.decode(posted or b"null", type=self._kind | None)
        return value

    def _read(self) -> bytes | None:
        return self._registry.peek(self.key)


class DurableValue(PostedValue[Value]):
    """One that outlasts a power loss."""

    def post(self, value: Value | None) -> None:
        stored = self._registry.get(self.key)
        # Whoever gets in between is the last writer.
        self._registry.swap(self.key, stored.version if stored else 0, msgspec.json.encode(value))

    def _read(self) -> bytes | None:
        stored = self._registry.get(self.key)
        return stored.value if stored else None


class AskedLength:
    """The iterations that were asked of a run since it began.

    Each request has a date, and saves keep the latest, so a restored registry's doesn't count.
    """

    def __init__(self, registry: Registry, ledger: Ledger, run: str) -> None:
        self.key, self._latest = finding_key(run, "length"), (0.0, 0)
        self._ledger, self._run = ledger, run
        self._stored: DurableValue[Any] = DurableValue(registry, self.key, cast(Any, int | _Dated))

    def post(self, iterations: int) -> None:
        self._stored.post((max(time.time(), self._read()[0] + 1), iterations))

    def peek(self) -> int | None:
        return self._read()[1] or None

    def follow(self) -> int:
        """The latest that a leader knows of, or 0. It mends a registry that has gone back."""
        with suppress(RegistryUnavailable):
            self._latest = max(self._latest, stored := self._read())
            if stored < self._latest and self.is_unfinished:  # an end deletes the request
                self._stored.post(self._latest)
        return self._latest[1]

    @property
    def is_unfinished(self) -> bool:
        record = self._ledger.read()
        return bool(record and record.run == self._run and record.needs_state)

    @property
    def for_a_save(self) -> bytes:
        return msgspec.json.encode(self._latest)

    def take_from_a_save(self, kept: bytes) -> None:
        self._latest = max(self._latest, msgspec.json.decode(kept, type=_Dated))

    def _read(self) -> _Dated:
        stored = self._stored.peek() or 0
        return (0.0, stored) if isinstance(stored, int) else stored  # 0.6.0 stored no date


class JobRecords:
    """One job's posted values in the registry."""

    def __init__(self, registry: Registry, job: str) -> None:
        self.registry, self.job = registry, job
        self.ledger = Ledger(registry, job)
        self.hurried_ledger = Ledger(registry, job, patience=0)
        self.progress = PostedValue(registry, f"progress/{job}", Progress)
        self.orders = PostedValue(registry, f"orders/{job}", Orders)
        self.ended = PostedValue(registry, f"ended/{job}", float)
        """When a command first saw that the job had ended."""
        self.probe = PostedValue(registry, f"probes/{job}", bool)
        """Written only to find out whether the registry takes writes."""

    def report(self, record: JobRecord, kind: type[Value]) -> PostedValue[Value]:
        """That of the record's epoch, which a leader that was dropped can't replace."""
        key = f"reports/{self.job}/{record.run}.{record.epoch}"
        return DurableValue(self.registry, key, kind, self._shared_key("reports", record))

    def length(self, record: JobRecord) -> AskedLength:
        return AskedLength(self.registry, self.ledger, record.run)

    def priority(self, record: JobRecord) -> PostedValue[str]:
        return DurableValue(self.registry, finding_key(record.run, "priority"), str)

    def collected(self, record: JobRecord) -> PostedValue[bool]:
        """Whether a command has had the report, which stays for any other that is attached."""
        key = f"collected/{self.job}/{record.run}"
        return PostedValue(self.registry, key, bool, self._shared_key("collected", record))

    def _shared_key(self, kind: str, record: JobRecord) -> str:
        """A record that lists no ended runs may date from when all of a job's runs had one key."""
        return "" if record.ended else f"{kind}/{self.job}"

    def endpoint(self, node: str) -> PostedValue[Endpoint]:
        return PostedValue(self.registry, f"seats/{self.job}/{node}", Endpoint)

    def delete_report(self, run: str) -> None:
        """Once a later run has taken its place."""
        for kind in ("reports", "collected"):
            self.registry.delete(f"{kind}/{self.job}/{run}")

    def delete_working_records(self, run: str) -> None:
        """Those that only the workers of an unfinished job read."""
        self._delete(*_WORKING)
        self.registry.delete(finding_key(run, ""))

    def forget_processes(self) -> None:
        """Where its workers and commands listen."""
        self._delete("seats", "orders")

    def delete_all(self) -> None:
        self._delete(*_WORKING, "findings", "progress", "reports", "collected", "ended")

    def _delete(self, *kinds: str) -> None:
        for kind in kinds:
            self.registry.delete(f"{kind}/{self.job}")  # ids are of one length
