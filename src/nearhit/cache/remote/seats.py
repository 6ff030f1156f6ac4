"""The provisional quotas of a node, which the kernel counts while the node's cache process can't.

A seat is a name in the abstract socket namespace. Nothing listens there, and the name is free again
however its holder ends.
"""

import errno
import socket
from contextlib import suppress

from nearhit.cache.keys.scope import digest
from nearhit.cache.remote.transport.protocol import PROVISIONAL_CLIENTS
from nearhit.cluster.handle import Member


class Seat:
    """One client's right to a provisional quota."""

    def __init__(self) -> None:
        self._socket: socket.socket | None = None

    def take(self, home: Member) -> bool:
        """False if other clients have them all. True where they can't be counted."""
        node = digest(home.name, home.life, home.data_dir).hex()
        with suppress(OSError):
            self._socket = held = socket.socket(socket.AF_UNIX)
            return any(_bind(held, f"\0nearhit-{node}-{i}") for i in range(PROVISIONAL_CLIENTS))
        return True

    def leave(self) -> None:
        if self._socket:
            self._socket.close()


def _bind(held: socket.socket, name: str) -> bool:
    try:
        held.bind(name)
    except OSError as error:
        if error.errno == errno.EADDRINUSE:
            return False
        raise
    return True
