"""What a job's workers and its `recon` command tell each other through the registry."""

from typing import Generic, TypeVar

import msgspec

from nearhit.cluster.registry.base import Registry
from nearhit.recon.job.run_report import RunReport
from nearhit.state.ledger import Ledger
from nearhit.wire import Address

Value = TypeVar("Value")
STUCK = "stuck"
"""The state in which the command gives up on a disk. The notice is then its error."""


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


class Settings(msgspec.Struct, frozen=True):
    """How to run a job. The latest `recon` command sets them; they leave the result alone."""

    save_every: int | None = None
    nodes: int | None = None


class Orders(msgspec.Struct):
    """What the latest `recon` command asks of the workers."""

    settings: Settings
    relays: tuple[Address, ...] = ()
    """Where commands serve the scan and take the volume, the latest first. Some may have ended."""
    suspend: bool = False


class PostedValue(Generic[Value]):
    """One value that the last writer sets."""

    def __init__(self, registry: Registry, key: str, kind: type[Value]) -> None:
        self._registry, self._key, self._kind = registry, key, kind

    def post(self, value: Value | None) -> None:
        self._registry.post(self._key, msgspec.json.encode(value))

    def peek(self) -> Value | None:
        posted = self._registry.peek(self._key) or b"null"
        value: Value | None = msgspec.json.decode(posted, type=self._kind | None)
        return value


class JobRecords:
    """One job's posted values in the registry."""

    def __init__(self, registry: Registry, job: str) -> None:
        self._registry, self.job = registry, job
        self.ledger = Ledger(registry, job)
        self.progress = PostedValue(registry, f"progress/{job}", Progress)
        self.orders = PostedValue(registry, f"orders/{job}", Orders)
        self.report = PostedValue(registry, f"reports/{job}", RunReport)
        self.collected = PostedValue(registry, f"collected/{job}", bool)
        """Whether a command has had the report, which stays for any other that is attached."""
        self.ended = PostedValue(registry, f"ended/{job}", float)
        """When a command first saw that the job had ended."""
        self.probe = PostedValue(registry, f"probes/{job}", bool)
        """Written only to find out whether the registry takes writes."""

    def endpoint(self, node: str) -> PostedValue[Endpoint]:
        return PostedValue(self._registry, f"seats/{self.job}/{node}", Endpoint)

    def delete_working_records(self) -> None:
        """Those that only the workers of an unfinished job read."""
        self._delete("seats", "orders", "probes", "findings", "previews")

    def delete_all(self) -> None:
        self.delete_working_records()
        self._delete("progress", "reports", "collected", "ended")

    def _delete(self, *kinds: str) -> None:
        for kind in kinds:
            self._registry.delete(f"{kind}/{self.job}")  # ids are of one length
