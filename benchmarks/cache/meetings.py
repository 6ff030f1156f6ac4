"""The barrier that keeps a benchmark's clients in lockstep, and gathers their figures.

Clients meet in groups, whose hosts meet in turn, so that no machine answers a thousand others.
"""

import random
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import msgspec

from nearhit.cluster.handle import Cluster
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.wire import Address, WireError
from nearhit.wire.connection import Connection
from nearhit.wire.server import Server

PATIENCE = 600.0
_LONGEST_PAUSE = 4.0


def post(cluster: Cluster, name: str, address: Address) -> None:
    cluster.registry.post(f"benchmark/{name}", msgspec.msgpack.encode(address))


def posted(cluster: Cluster, name: str) -> Address:
    """Waits for it, asking less and less often."""
    deadline, pause = time.monotonic() + PATIENCE, 0.1
    while time.monotonic() < deadline:
        with suppress(RegistryUnavailable):
            if address := cluster.registry.peek(f"benchmark/{name}"):
                return msgspec.msgpack.decode(address, type=Address)
        time.sleep(random.uniform(0, pause := min(2 * pause, _LONGEST_PAUSE)))
    raise TimeoutError(f"the host of {name} has not started")


def reach(cluster: Cluster, name: str) -> Connection:
    """A first packet may take longer than a server waits for a handshake, so this tries again."""
    address = posted(cluster, name)
    for _ in range(3):
        with suppress(WireError):
            return Connection.open(address, cluster.secret, PATIENCE / 20)
        time.sleep(random.uniform(0, _LONGEST_PAUSE))
    return Connection.open(address, cluster.secret, PATIENCE / 20)


class Seat:
    """One rank's link to the meetings of this name."""

    def __init__(self, cluster: Cluster, name: str, rank: int) -> None:
        self._link, self._rank, self._round = reach(cluster, name), rank, 0
        self._link.settimeout(PATIENCE)

    def meet(self, figures: Any) -> tuple[float, list[Any]]:
        """When all were released, and for rank 0 everyone's figures."""
        self._round += 1
        self._link.send((self._round, self._rank, figures))
        return self._link.receive(tuple[float, list[Any]])[0]


@contextmanager
def hosting(
    cluster: Cluster,
    name: str,
    address: Address,
    ranks: Iterable[int],
    patience: float,
    above: Seat | None = None,
) -> Iterator[None]:
    """With a seat `above`, each meeting also waits for the other groups'."""
    meetings = _Meetings(ranks, patience, above)
    with Server(address[0], cluster.secret, meetings.serve, address[1]) as server:
        post(cluster, name, server.address)
        yield
        with meetings.lock:  # the last release must reach everyone
            pass


class _Meetings:
    """A barrier that goes on without clients that have died or keep the others waiting."""

    def __init__(self, ranks: Iterable[int], patience: float, above: Seat | None) -> None:
        self.lock = threading.Lock()
        self._expected = set(ranks)
        self._patience = patience
        self._above = above
        self._arrived: dict[int, tuple[Connection, Any]] = {}
        self._round = 1
        self._timer: threading.Timer | None = None

    def serve(self, link: Connection) -> None:
        rank = None
        try:
            while True:
                (number, rank, figures), _ = link.receive(tuple[int, int, Any])
                self._arrive(link, number, rank, figures)
        finally:
            with self.lock:
                self._expected.discard(rank)
                if self._arrived and self._expected <= self._arrived.keys():
                    self._release()

    def _arrive(self, link: Connection, number: int, rank: int, figures: Any) -> None:
        with self.lock:
            if number < self._round:
                link.send((0.0, []))
                return
            self._expected.add(rank)
            self._arrived[rank] = link, figures
            if self._expected <= self._arrived.keys():
                self._release()
            elif self._timer is None and 2 * len(self._arrived) >= len(self._expected):
                self._timer = threading.Timer(self._patience, self._give_up, [number])
                self._timer.daemon = True
                self._timer.start()

    def _give_up(self, number: int) -> None:
        with self.lock:
            if number == self._round:
                self._expected &= self._arrived.keys()
                self._release()

    def _release(self) -> None:
        now, gathered = time.time(), [figures for _, figures in self._arrived.values()]
        if self._above:
            with suppress(WireError):  # without rank 0, the group runs to its end alone
                now, groups = self._above.meet(gathered)
                gathered = [figures for group in groups for figures in group]
        for rank, (link, _) in self._arrived.items():
            with suppress(WireError):
                link.send((now, gathered if rank == 0 else []))
        if self._timer is not None:
            self._timer.cancel()
        self._arrived, self._timer = {}, None
        self._round += 1
