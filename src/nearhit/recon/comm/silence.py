"""Finding the lost peers of a mesh, and telling them from starved ones and from slow links."""

import random
import select
import threading
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Protocol

from nearhit.clock import awake
from nearhit.recon.comm.ending import Evidence
from nearhit.wire.connection import Connection

PULSE = 1.0
SILENCE = 5.0
"""Seconds without a frame after which a peer counts as lost."""
LONGEST_WITNESSED = 15.0
"""The same, for a peer that other workers still hear. TCP tries again at about 6 s and 13 s."""
LONGEST_BACK_OFF = 60.0
"""The same, for a peer that answers on a new connection, so that the link is not cut."""
LONGEST_STARVATION = 120.0
"""The same, for a peer whose agent says that it is running or waiting for a core."""
_LOOK = 0.25
_WITNESSES = 3
_SECONDS_PER_PEER = 0.1
"""Allowed for connecting, on top of `SILENCE`."""

_Tag = tuple[str, int, int]
_PULSE, _QUESTION, _TESTIMONY = "pulse", "have you heard", "I have heard"


class _Mesh(Protocol):
    rank: int
    names: Sequence[str]
    peers: list[int]
    ended: threading.Event
    unreached: set[str]

    def post(self, peer: int, tag: _Tag) -> object: ...
    def on(self, kind: str, handler: Callable[[int, _Tag], None]) -> None: ...
    def end(self, reason: str, blamed: str, evidence: Evidence) -> None: ...


class Silence:
    """Sends a mesh's pulses, and ends it when a peer has been silent too long on the `awake` clock.

    `is_starved(peer, timeout)` asks the peer's agent whether it only lacks a core, and
    `is_serving(peer)` asks the peer itself on a new connection.
    """

    def __init__(
        self,
        mesh: _Mesh,
        links: Mapping[int, Connection],
        is_starved: Callable[[int, float], bool],
        is_serving: Callable[[int], bool],
    ) -> None:
        self._mesh, self._links = mesh, links
        self._is_starved, self._is_serving = is_starved, is_serving
        self._heard = dict.fromkeys(mesh.peers, awake() + _SECONDS_PER_PEER * len(mesh.names))
        self._excused = dict.fromkeys(mesh.peers, -SILENCE)
        """When each peer last showed life in another way. Its silence counts from then."""
        self._witnessed = dict.fromkeys(mesh.peers, -SILENCE)
        self._watched = mesh.peers
        self._suspects: set[int] = set()
        self.worked_at = awake()
        """When any worker was last known to be working."""
        mesh.on(_PULSE, self._take_pulse)
        mesh.on(_QUESTION, self._testify)
        mesh.on(_TESTIMONY, self._take_testimony)
        for task in (self._pulse, self._watch):
            threading.Thread(target=task, daemon=True).start()

    def trust_links_to(self, alongside: Collection[int]) -> None:
        """Of the ranks on this machine, whose links can't be cut, watch only the two neighbours.

        Pulses between all of 64 workers would take several cores.
        """
        rank = self._mesh.rank
        self._watched = [p for p in self._mesh.peers if p not in alongside or abs(p - rank) == 1]

    def heard(self, peer: int) -> None:
        self._heard[peer] = awake()

    def connected(self, peer: int) -> None:
        now = self._heard[peer] = awake()
        for absent in self._absent():  # it may be waiting its turn
            self._heard[absent] = max(self._heard[absent], now)

    def _pulse(self) -> None:
        while not self._mesh.ended.wait(PULSE):
            for peer in self._watched:
                if peer in self._links:
                    self._mesh.post(peer, (_PULSE, round(1000 * (awake() - self.worked_at)), 0))

    def _take_pulse(self, _: int, pulse: _Tag) -> None:
        self.worked_at = max(self.worked_at, awake() - pulse[1] / 1000)

    def _absent(self) -> list[int]:
        return [peer for peer in self._mesh.peers if peer not in self._links]

    def _watch(self) -> None:
        while not self._mesh.ended.wait(_LOOK):
            since = awake() - SILENCE / 2
            judged = [peer for peer in self._watched if peer in self._links] + self._absent()[:1]
            for peer in {peer for peer in judged if self._heard[peer] < since} - self._suspects:
                self._suspects.add(peer)
                threading.Thread(target=self._judge, args=(peer, since), daemon=True).start()

    def _judge(self, peer: int, since: float) -> None:
        """Use the second half of a silence to ask for its cause, so that no verdict is late."""
        heard, ended = self._heard[peer], self._mesh.ended

        def left() -> float:
            return max(heard, self._excused[peer]) + SILENCE - awake()

        if heard < since and peer in self._links:
            threading.Thread(target=self._inquire, args=(peer, heard), daemon=True).start()
        while heard < since and self._heard[peer] == heard and not ended.is_set():
            if self._is_starved(peer, max(left(), _LOOK)):
                self._excuse(peer, awake(), LONGEST_STARVATION)
                ended.wait(SILENCE / 2)
            if left() > 0 or self._has_unread(peer):
                ended.wait(_LOOK)
            elif self._heard[peer] == heard:
                self._give_up(peer, awake() - heard)
        self._suspects.discard(peer)

    def _inquire(self, peer: int, heard: float) -> None:
        """Find out whether it is only this connection that is silent."""
        mesh = self._mesh
        # A short wait first: most silences end by themselves, and inquiries add to the load.
        while not mesh.ended.wait(SILENCE / 10) and self._heard[peer] == heard:
            since = awake() - SILENCE / 2
            lively = [p for p in mesh.peers if p in self._links and self._heard[p] > since]
            for witness in random.sample(lively, min(_WITNESSES, len(lively))):
                mesh.post(witness, (_QUESTION, peer, 0))
            if self._is_serving(peer):
                self._excuse(peer, awake(), LONGEST_BACK_OFF)
                mesh.ended.wait(SILENCE / 5)

    def _testify(self, asker: int, question: _Tag) -> None:
        if (peer := question[1]) in self._links:
            milliseconds = round(1000 * (awake() - self._heard[peer]))
            self._mesh.post(asker, (_TESTIMONY, peer, milliseconds))

    def _take_testimony(self, _: int, testimony: _Tag) -> None:
        peer, when = testimony[1], awake() - testimony[2] / 1000
        if when > self._heard[peer] + SILENCE / 3:  # a lost peer's last frames are a pulse apart
            self._witnessed[peer] = when
            self._excuse(peer, when, LONGEST_WITNESSED)

    def _excuse(self, peer: int, when: float, longest: float) -> None:
        latest = self._heard[peer] + longest - SILENCE
        self._excused[peer] = max(self._excused[peer], min(when, latest))

    def _has_unread(self, peer: int) -> bool:
        """Whether the peer has spoken, and it is this worker's reader that is behind."""
        arrived = select.poll()
        if (link := self._links.get(peer)) and (descriptor := link.fileno()) >= 0:
            arrived.register(descriptor, select.POLLIN)
        return bool(arrived.poll(0))

    def _give_up(self, peer: int, seconds: float) -> None:
        mesh = self._mesh
        if peer in self._links:
            if awake() - self._witnessed[peer] < SILENCE:  # both ends are well, so it is the link
                mesh.unreached.add(mesh.names[peer])
            mesh.end(
                f"node {mesh.names[peer]} was silent for {seconds:.0f} s",
                mesh.names[peer],
                Evidence.SILENCE,
            )
        else:
            mesh.unreached.add(mesh.names[peer])
            mesh.end(f"no connection from {mesh.names[peer]}", mesh.names[peer], Evidence.SILENCE)
