"""A limit on the bytes that one node has on their way to all other machines together.

TCP lets each connection have ten packets or more under way. A machine of a large team has a
thousand connections that all begin at once, and they overflow its link's queue. Lost packets then
stall the team for many seconds, and its nodes pass for silent.
See journal/decisions/cluster/a-thousand-nodes.md.
"""

import threading
import time
from typing import Protocol

MACHINE_BYTES = 16 << 20
"""For all nodes of a machine. That fills 10 Gbit/s while a round trip takes up to 13 ms."""
GRANT_BYTES = 256 << 10
"""The most that a connection is given at a time. It is no less than an encrypted record."""
_LOOK_SECONDS = 0.002


class Sender(Protocol):
    def outstanding(self) -> int:
        """The bytes that it has been given, and that the peer's machine has yet to acknowledge."""

    def grant(self, size: int) -> None:
        """It may now send what it has asked for."""


class Window:
    """Senders take turns in `size` bytes. No event tells of acknowledgements, so it polls."""

    def __init__(self, size: int) -> None:
        self._size, self._used = max(size, GRANT_BYTES), 0
        self._senders: set[Sender] = set()
        self._waiting: dict[Sender, int] = {}  # oldest first
        self._changed, self._is_closed = threading.Condition(), False
        self._thread = threading.Thread(target=self._run, name="window", daemon=True)

    def ask(self, sender: Sender, size: int) -> bool:
        """Whether it may send so many bytes at once. Otherwise it is granted them later."""
        with self._changed:
            if not self._waiting and self._used + size > self._size:
                self._count()
            if not self._waiting and self._take(sender, size):
                return True
            self._waiting[sender] = size
            self._changed.notify()
            if not self._thread.ident:
                self._thread.start()
            return False

    def close(self) -> None:
        with self._changed:
            self._is_closed = True
            self._changed.notify()

    def _take(self, sender: Sender, size: int) -> bool:
        if fits := self._used + size <= self._size:
            self._used += size
            self._senders.add(sender)
        return fits

    def _count(self) -> None:
        counts = {sender: sender.outstanding() for sender in self._senders}
        self._used, self._senders = sum(counts.values()), {s for s in counts if counts[s]}

    def _run(self) -> None:
        while True:
            time.sleep(_LOOK_SECONDS)
            with self._changed:
                self._changed.wait_for(lambda: self._waiting or self._is_closed)
                if self._is_closed:
                    return
                self._count()
                for sender, size in list(self._waiting.items()):
                    if not self._take(sender, size):
                        break
                    del self._waiting[sender]
                    sender.grant(size)
