"""Finding the lost peers of a mesh, and telling them from starved ones and from slow links.

A worker exchanges pulses only with its few neighbours, who are enough to notice that it is lost.
Every other link is watched by its sender, and only while it carries data.
"""

import random
import threading
from collections.abc import Callable, Sequence
from typing import Protocol

import numpy as np

from nearhit.clock import awake
from nearhit.team import tree
from nearhit.team.ending import Evidence
from nearhit.team.lane import Lane
from nearhit.team.links import Tag

PULSE = 1.0
SILENCE = 5.0
"""Seconds without a message after which a neighbour counts as lost."""
LONGEST_WITNESSED = 15.0
"""The same, for a peer that other workers still hear. TCP tries again at about 6 s and 13 s."""
LONGEST_BACK_OFF = 60.0
"""The same, for a peer that answers on a new connection, so that the link is not cut."""
LONGEST_STARVATION = 120.0
"""The same, for a peer whose agent says that it is running or waiting for a core."""
_JOINING = 2.0
"""Allowed for joining the epoch, on top of `SILENCE`."""
_LOOK = 0.25
_WITNESSES = 3

_PULSE, _QUESTION, _TESTIMONY = "pulse", "have you heard", "I have heard"


class _Mesh(Protocol):
    rank: int
    size: int
    names: Sequence[str]
    ended: threading.Event
    unreached: set[str]
    bulk: Lane
    control: Lane

    def end(self, reason: str, blamed: str, evidence: Evidence) -> None: ...


class Silence:
    """Sends a mesh's pulses, and ends it when a peer has been silent too long on the `awake` clock.

    `is_starved(peer, timeout)` asks the peer's agent whether it only lacks a core, and
    `is_serving(peer)` asks the peer itself on a new connection.
    """

    def __init__(
        self,
        mesh: _Mesh,
        is_starved: Callable[[int, float], bool],
        is_serving: Callable[[int], bool],
    ) -> None:
        self.worked_at = self._began = awake()
        """When any worker was last known to be working."""
        self._mesh, self._is_starved, self._is_serving = mesh, is_starved, is_serving
        self._watched = tree.neighbours(mesh.rank, mesh.size)
        self._excused = dict.fromkeys(self._watched, -SILENCE)
        """When each peer last showed life in another way. Its silence counts from then."""
        self._witnessed = dict.fromkeys(self._watched, -SILENCE)
        self._suspects: set[int] = set()
        mesh.control.on_message(_PULSE, self._take_pulse)
        mesh.control.on_message(_QUESTION, self._testify)
        mesh.control.on_message(_TESTIMONY, self._take_testimony)

    def start(self) -> None:
        self._began = awake()
        for task in (self._watch_neighbours, self._watch_links):
            threading.Thread(target=task, name="silence", daemon=True).start()

    def _heard(self, peer: int) -> float:
        inbox = self._mesh.control.inboxes.get(peer)
        return inbox.heard if inbox else self._began + _JOINING

    def _watch_neighbours(self) -> None:
        mesh, pulsed = self._mesh, -float("inf")
        while not mesh.ended.is_set():
            if awake() - pulsed > PULSE - _LOOK / 2:
                pulsed = awake()
                for peer in self._watched:
                    mesh.control.post(peer, (_PULSE, round(1000 * (pulsed - self.worked_at)), 0))
            since = awake() - SILENCE / 2
            for peer in {p for p in self._watched if self._heard(p) < since} - self._suspects:
                self._suspects.add(peer)
                threading.Thread(target=self._judge, args=(peer, since), daemon=True).start()
            mesh.ended.wait(_LOOK)

    def _take_pulse(self, peer: int, pulse: Tag, _: np.ndarray) -> None:
        self.worked_at = max(self.worked_at, awake() - pulse[1] / 1000)

    def _judge(self, peer: int, since: float) -> None:
        """Use the second half of a silence to ask for its cause, so that no verdict is late."""
        heard, ended = self._heard(peer), self._mesh.ended

        def left() -> float:
            return max(heard, self._excused[peer]) + SILENCE - awake()

        if heard < since:
            threading.Thread(target=self._inquire, args=(peer, heard), daemon=True).start()
        while heard < since and self._heard(peer) == heard and not ended.is_set():
            if self._is_starved(peer, max(left(), _LOOK)):
                self._excuse(peer, awake(), LONGEST_STARVATION)
                ended.wait(SILENCE / 2)
            inbox = self._mesh.control.inboxes.get(peer)
            if left() > 0 or (
                inbox and inbox.has_unread()
            ):  # then it is this worker that is behind
                ended.wait(_LOOK)
            elif self._heard(peer) == heard:
                self._give_up(peer, awake() - heard)
        self._suspects.discard(peer)

    def _inquire(self, peer: int, heard: float) -> None:
        """Find out whether it is only this connection that is silent."""
        mesh = self._mesh
        others = [rank for rank in tree.neighbours(peer, mesh.size) if rank != mesh.rank]
        # A short wait first: most silences end by themselves, and inquiries add to the load.
        while not mesh.ended.wait(SILENCE / 10) and self._heard(peer) == heard:
            for witness in random.sample(others, min(_WITNESSES, len(others))):
                mesh.control.post(witness, (_QUESTION, peer, 0))
            if self._is_serving(peer):
                self._excuse(peer, awake(), LONGEST_BACK_OFF)
                mesh.ended.wait(SILENCE / 5)

    def _testify(self, asker: int, question: Tag, _: np.ndarray) -> None:
        if inbox := self._mesh.control.inboxes.get(peer := question[1]):
            self._mesh.control.post(
                asker, (_TESTIMONY, peer, round(1000 * (awake() - inbox.heard)))
            )

    def _take_testimony(self, witness: int, testimony: Tag, _: np.ndarray) -> None:
        peer, when = testimony[1], awake() - testimony[2] / 1000
        if when > self._heard(peer) + SILENCE / 3:  # a lost peer's last pulses are a pulse apart
            self._witnessed[peer] = when
            self._excuse(peer, when, LONGEST_WITNESSED)

    def _excuse(self, peer: int, when: float, longest: float) -> None:
        latest = self._heard(peer) + longest - SILENCE
        self._excused[peer] = max(self._excused[peer], min(when, latest))

    def _give_up(self, peer: int, seconds: float) -> None:
        mesh, since = self._mesh, awake() - SILENCE / 2
        me, name = mesh.names[mesh.rank], mesh.names[peer]
        if awake() - self._witnessed[peer] < SILENCE:  # both ends are well, so it is the link
            self._blame_link(peer, seconds)
        elif peer not in mesh.control.inboxes:
            mesh.unreached.add(name)
            mesh.end(f"node {name} made no connection", name, Evidence.SILENCE)
        elif len(self._watched) > 1 and all(self._heard(each) < since for each in self._watched):
            mesh.end(f"node {me} was cut off for {seconds:.0f} s", me, Evidence.SILENCE)
        else:
            mesh.end(f"node {name} was silent for {seconds:.0f} s", name, Evidence.SILENCE)

    def _watch_links(self) -> None:
        """If the peer itself were lost, its neighbours would have ended the mesh long before."""
        mesh, served = self._mesh, -SILENCE
        while not mesh.ended.wait(PULSE):
            outboxes = list(mesh.bulk.outboxes.items())
            seconds, peer = max(((box.unanswered(), p) for p, box in outboxes), default=(0, 0))
            if seconds > LONGEST_WITNESSED - SILENCE and self._is_serving(peer):
                served = awake()
            longest = LONGEST_BACK_OFF if awake() - served < SILENCE else LONGEST_WITNESSED
            if seconds > longest and mesh.bulk.outboxes[peer].unanswered() > longest:
                self._blame_link(peer, seconds)

    def _blame_link(self, peer: int, seconds: float) -> None:
        mesh = self._mesh
        me, name = mesh.names[mesh.rank], mesh.names[peer]
        mesh.unreached.add(name)
        reason = f"the link between node {me} and node {name} was silent for {seconds:.0f} s"
        mesh.end(reason, name, Evidence.SILENCE)
