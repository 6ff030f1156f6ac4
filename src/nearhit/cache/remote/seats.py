"""The sixteenths of a node's memory, which the kernel counts while the node's cache process can't.

Each client holds the seats that its quota covers, so a new one finds a seat only if there is room.
A seat is a name in the abstract socket namespace. Nothing listens there, and the name is free again
however its holder ends.
"""

import errno
import socket
import threading

from nearhit.cache.keys.scope import digest
from nearhit.cache.remote.transport.protocol import PROVISIONAL_CLIENTS, provisional_quota
from nearhit.cluster.handle import Member


class Seats:
    """One client's seats. Thread-safe."""

    def __init__(self, home: Member) -> None:
        self.size = provisional_quota(home.cache_memory)  # the bytes of each
        self._node = digest(home.name, home.life, home.data_dir).hex()
        self._held: dict[int, socket.socket] = {}
        self._lock = threading.Lock()
        self._closed = False

    def cover(self, quota: int) -> bool:
        """Take or leave seats. False if too few are free; True where they can't be counted."""
        with self._lock:
            wanted = 0 if self._closed else -(-quota // max(self.size, 1))
            while len(self._held) > wanted:
                self._held.popitem()[1].close()
            for number in range(PROVISIONAL_CLIENTS):
                try:
                    if len(self._held) < wanted and number not in self._held:
                        self._held[number] = _bound(f"\0nearhit-{self._node}-{number}")
                except OSError as error:
                    if error.errno != errno.EADDRINUSE:
                        return True
            return len(self._held) == wanted

    def close(self) -> None:
        self._closed = True
        self.cover(0)


def _bound(name: str) -> socket.socket:
    held = socket.socket(socket.AF_UNIX)
    try:
        held.bind(name)
    except OSError:
        held.close()
        raise
    return held
