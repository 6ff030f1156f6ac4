"""What a node tells the cluster about itself."""

import msgspec

from nearhit.cluster.options import LOOPBACK
from nearhit.wire import Address


class Pids(msgspec.Struct, frozen=True, gc=False):
    """The process ids of a node, on its own machine."""

    agent: int = 0
    cache: int | None = None
    workers: tuple[int, ...] = ()  # known only to the agent: see `control.probe`


class Member(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    """One node, as the roster lists it."""

    name: str
    host: str = ""  # the same for nodes that share a machine, and so its disks and memory
    rack: str = ""  # the same for nodes that are likely to fail together; empty if not known
    up: bool = True
    draining: bool = False  # told to stop: it still serves its disk, but takes no more work
    cache_only: bool = False
    agent: Address = ("", 0)  # serves this node's saved state
    control: Address = ("", 0)  # answers pings and wake-ups
    cache: Address | None = None  # None while the cache process does not answer
    metrics: Address | None = None  # Prometheus, over HTTP
    data_dir: str = ""
    disk: str = ""  # made with the data folder, so a wiped disk has a new one
    cores: int = 1  # this node's share of its machine
    memory: int | None = None  # the limit for the node's processes together
    cache_memory: int = 0
    machine_memory: int = 0  # of its whole machine or container; 0 if it did not say
    pids: Pids = Pids()
    life: str = ""  # new whenever the node starts or returns; a verdict names the life it ends
    cluster: str = ""  # the folder or URL that it serves, as its own machine names that
    protocol: int = 1  # the `handshake.VERSION` of its release

    @property
    def encrypts(self) -> bool:
        """Whether calls to it can come from another address, and so be encrypted."""
        return self.agent[0] not in ("", LOOPBACK, "::1", "localhost")

    def rank_order(self) -> tuple[str, int, str]:
        """What a new team is sorted by."""
        return self.host, len(self.name), self.name
