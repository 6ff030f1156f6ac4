"""How a node is to be run."""

import re

import msgspec

from nearhit.errors import NearhitError

LOOPBACK = "127.0.0.1"
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")


class Programs(msgspec.Struct, frozen=True):
    """What an agent runs. They are given by name because they live in the layers above."""

    cache: str = "nearhit.cache.server.service:serve"  # called with a `CacheSetup`
    state: str = "nearhit.state.disks.service:StateService"  # see `Agent._open_state`
    worker: str = "nearhit.recon.worker.main:main"  # reads an `Assignment` from stdin
    caretaker: str = "nearhit.recon.agent.caretaker:start"  # called with cluster and `NodeOptions`
    drain: str = "nearhit.jobs.worker.drain:until_unneeded"  # see `Agent._drain`


class NodeOptions(msgspec.Struct, frozen=True, kw_only=True):
    """One node's name, resources and addresses, as its agent is given them."""

    name: str
    data_dir: str
    cores: int
    cache_memory: int
    memory: int | None = None
    cache_only: bool = False
    rack: str = ""
    listen: str = LOOPBACK
    advertise: str = LOOPBACK
    port: int = 0  # the first of four in a row; 0 takes any free ones
    programs: Programs = Programs()

    def __post_init__(self) -> None:
        if not _NAME.fullmatch(self.name):
            raise NearhitError(
                f"{self.name!r} cannot name a node: use up to 64 letters, digits, '.', '_' and '-'"
            )

    def port_of(self, service: str) -> int:
        return self.port and self.port + ("control", "state", "cache", "metrics").index(service)


class Plan(msgspec.Struct):
    """The nodes that a launcher is to start."""

    cluster: str
    nodes: list[NodeOptions]
    parent: int | None  # the process that the nodes must not outlive
    preload: bool = False  # import the worker once and fork it, at the price of larger agents
