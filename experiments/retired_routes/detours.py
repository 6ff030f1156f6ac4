"""Long messages to the next rank each way, by way of other nodes where the pair's link is slow.

One connection between two machines can be several times slower than all of a machine's together.
A message on a detour is cut into equal parts. One goes straight, and each of the others through a
different node. That nearly doubles its bytes, so it is used only where it has proved faster.

It runs at a86eac3, in `nearhit.recon.comm`.
"""

import time
from concurrent.futures import Executor
from contextlib import suppress

import numpy as np

from nearhit.parallel import parallel_map
from nearhit.recon.comm.mesh import Mesh, Tag
from nearhit.recon.partition import split

_RELAYS = 7
_LEAST_BYTES = 1 << 20  # a shorter message's parts would cost more in calls than they save
_SAMPLE_BYTES = 4 << 20
_TRIALS = 2
_CLEARLY = 1.25
_FAST = 0.5  # of the time with every pair on a detour; with fewer on one, each takes less


def slow_pairs(straight: np.ndarray, around: np.ndarray) -> set[int]:
    """Given each pair's seconds when all go straight, and when all take detours."""
    if straight.max() <= _CLEARLY * around.max():
        return set()
    return set(np.flatnonzero(straight > _FAST * around.max()).tolist())


class Detours:
    """One worker's routes to its two neighbours. It relays for other pairs on `relaying`."""

    def __init__(self, mesh: Mesh, relaying: Executor) -> None:
        self._mesh = mesh
        self._neighbours = [peer for peer in mesh.peers if abs(peer - mesh.rank) == 1]
        self.slow: set[int] = set()
        """The pairs that take detours, each by its lower rank. The same on every node."""

        def begin(source: int, tag: Tag) -> None:
            with suppress(RuntimeError):  # it is shut down once the epoch has ended
                relaying.submit(self._relay, source, *tag[1:])

        mesh.on("relay", begin)

    def choose(self, size: int) -> None:
        """Collective. Time both ways for messages of `size` bytes, and keep the faster."""
        if size < _LEAST_BYTES or self._mesh.size < 4:
            return
        sample, seconds = np.zeros(min(size, _SAMPLE_BYTES), np.uint8), []
        for pairs in 0, self._mesh.size:
            self.slow = set(range(pairs))
            seconds.append(np.min([self._time(sample) for _ in range(_TRIALS)], 0))
        self.slow = slow_pairs(*seconds)

    def post(self, peer: int, call: int, message: np.ndarray) -> None:
        """Send in the background. `call` is from `Mesh.next_call`."""
        mesh, data = self._mesh, message.reshape(-1).view(np.uint8)
        relays = self._relays(mesh.rank, peer)
        first, *others = split(len(data), 1 + len(relays))
        for relay, part in zip(relays, others, strict=True):
            mesh.post(relay, ("relay", call, peer))
            mesh.post(relay, ("to relay", call, peer), data[part])
        mesh.post(peer, ("neighbour", call, mesh.rank), data[first])

    def receive(self, peer: int, call: int) -> np.ndarray:
        """The bytes of a neighbour's message."""
        senders = [peer, *self._relays(peer, self._mesh.rank)]
        parts = [self._mesh.receive(sender, ("neighbour", call, peer)) for sender in senders]
        return np.concatenate(parts) if len(parts) > 1 else parts[0]

    def _relays(self, source: int, target: int) -> list[int]:
        """Evenly spaced, so that every node relays about as much."""
        pair, size = min(source, target), self._mesh.size
        if pair not in self.slow:
            return []
        count = min(_RELAYS, size - 2)
        places = ((2 * i + (source > target)) * (size - 2) // (2 * count) for i in range(count))
        return [(pair + 2 + place) % size for place in places]

    def _relay(self, source: int, call: int, target: int) -> None:
        part = self._mesh.receive(source, ("to relay", call, target))
        self._mesh.post(target, ("neighbour", call, source), part)

    def _time(self, sample: np.ndarray) -> np.ndarray:
        """Collective. Each pair's seconds to swap the sample, as the mean of its two ends'."""
        mesh, seconds = self._mesh, np.zeros(self._mesh.size - 1)

        def wait(peer: int) -> None:
            self.receive(peer, call)
            seconds[min(peer, mesh.rank)] = (time.perf_counter() - began) / 2

        mesh.barrier()
        call, began = mesh.next_call(), time.perf_counter()
        for peer in self._neighbours:
            self.post(peer, call, sample)
        parallel_map(wait, self._neighbours, 2)
        return mesh.allreduce(seconds)
