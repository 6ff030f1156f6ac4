"""Turns host names into addresses in the background, since a name server may take seconds."""

import ipaddress
import queue
import socket
import threading
import time
from collections.abc import Iterable
from contextlib import suppress

from nearhit.cache.local.threads import try_to_start

_EAGER = 64  # in a larger cluster, only the hosts that a client turns out to need are resolved


class Addresses:
    """The addresses of host names, looked up in the background so that no deadline is missed."""

    def __init__(self) -> None:
        self._known: dict[str, str] = {}
        self._asked: dict[str, threading.Event] = {}
        self._names: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        self._resolving = False

    def expect(self, hosts: Iterable[str]) -> None:
        """Prepare for hosts that have joined or come back, perhaps at a new address."""
        names = []
        for host in set(hosts):
            try:
                self._known[host] = str(ipaddress.ip_address(host))
            except ValueError:
                self._known.pop(host, None)
                names.append(host)
        if names and not self._resolving:
            self._resolving = try_to_start(self._resolve)
        for name in names if len(names) <= _EAGER else ():
            self._ask(name)

    def of(self, host: str, deadline: float) -> str:
        if host not in self._known:
            self._ask(host).wait(max(deadline - time.monotonic(), 0))
        if (address := self._known.get(host)) is None:
            raise TimeoutError(f"{host} has no address yet")
        return address

    def close(self) -> None:
        self._names.put(None)

    def _ask(self, host: str) -> threading.Event:
        if (answered := self._asked.setdefault(host, new := threading.Event())) is new:
            self._names.put(host)
        return answered

    def _resolve(self) -> None:
        while (host := self._names.get()) is not None:
            with suppress(OSError, UnicodeError):
                self._known[host] = socket.gethostbyname(host)
            self._asked.pop(host).set()
