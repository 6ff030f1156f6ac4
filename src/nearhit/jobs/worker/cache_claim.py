"""A node's cache shares its memory with its jobs, and gives way: its results can be made again."""

import select
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from nearhit.cache.remote.transport import protocol
from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership.member import Member
from nearhit.wire import Address, WireError
from nearhit.wire.connection import Connection

_LOOK = 1.0


@contextmanager
def claiming(cluster: Cluster, node: Member, size: int, whole: int) -> Iterator[None]:
    """Keep `size` of the node's `whole` memory from its cache, even if that starts again.

    The job doesn't wait for the cache process, which may be paused or dead.
    """
    ended = threading.Event()

    def hold(address: Address) -> None:
        with suppress(WireError, OSError), Connection.open(address, cluster.secret) as link:
            link.send(protocol.Claim(size, whole))
            link.receive(protocol.Done)
            closing = select.poll()
            closing.register(link, select.POLLIN)
            while not (closing.poll(1000 * _LOOK) or ended.is_set()):
                pass

    def keep() -> None:
        while not ended.is_set():
            if address := cluster.roster.view.members.get(node.name, node).cache or node.cache:
                hold(address)
            ended.wait(_LOOK)

    threading.Thread(target=keep, name="cache claim", daemon=True).start()
    try:
        yield
    finally:
        ended.set()
