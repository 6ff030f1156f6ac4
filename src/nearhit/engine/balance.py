"""Deciding when a team shares its rows and planes anew, and how. It reads no clock.

See journal/decisions/iteration/shares-by-speed.md.

Half of a machine's slowness lasts, and half is gone by the next iteration. So new shares are judged
only by iterations that came after they were drawn up.
"""

from collections import deque
from typing import NamedTuple

import numpy as np

from nearhit.engine.partition import Partition

_HALF_LIFE = 10
"""Iterations, after which a measurement counts half."""
_REMEMBERED, _JUDGED, _LEAST_JUDGED = 40, 12, 2
_HORIZON = 30
"""The most iterations for which shares are expected to stay good."""
_TRUST = (1.0, 0.5, 0.0)
"""Powers of the speeds. Where links set the pace, the shares had better stay closer to even."""
_GROWING_WAIT = 0.5
"""Of the time spent waiting for links: the part that grows with the largest share's bytes."""
_NEIGHBOURHOODS = (0, 8, 4)
"""Ranks among which rows move, with 0 for all. Across a large team, nearly every row would."""
_LEAST_GAIN = 0.05  # of an iteration
_COLD_ITERATIONS, _COLD_SECONDS = 3.0, 0.2
"""What a move costs beside its bytes: fresh memory, and entries that begin afresh."""
_PATIENCE = 0.25
"""The share of a move's whole cost that the old shares must have lost."""
_MARGIN = 1.5
_RELIEF = 0.75
MOVING_RATE = 0.4
"""Of a link's rate in the iterations: what a move reaches, over two connections."""
_LEAST_TRANSIT = 1e-3  # seconds, since the kernel counts them in ticks


class Work(NamedTuple):
    """What each node did in one iteration."""

    stepping: np.ndarray
    """Its seconds on its rows."""
    convolving: np.ndarray
    """Its seconds on planes."""
    planes: np.ndarray
    """How many those were."""
    transit: np.ndarray
    """The seconds for which its link carried messages."""
    sent: np.ndarray
    """The bytes that it sent."""


class Freight(NamedTuple):
    """What it takes to move things."""

    row_bytes: int
    plane_bytes: int


class _Counts(NamedTuple):
    rows: np.ndarray
    planes: np.ndarray


class _Iteration(NamedTuple):
    """A model of an iteration's time: the last node's rows, the last one's planes, the links."""

    slowness: np.ndarray
    row_seconds: float
    plane_seconds: float
    links: float
    """If the largest share were one row."""

    def seconds(self, counts: _Counts, held: _Counts) -> float:
        rows, planes = ((self.slowness * each).max() for each in counts)
        largest = _GROWING_WAIT * counts.rows.max() + (1 - _GROWING_WAIT) * held.rows.max()
        return float(rows * self.row_seconds + planes * self.plane_seconds + largest * self.links)


class Balance:
    """The leader's view of one epoch. No share may exceed `growth` times an even one."""

    def __init__(self, partition: Partition, growth: float, freight: Freight) -> None:
        self._growth, self._freight = growth, freight
        self._rates = deque[np.ndarray](maxlen=_JUDGED)
        """Of each node's link in the last iterations, in bytes a second."""
        self._history = deque[_Iteration](maxlen=_REMEMBERED)
        self._gains = deque[float](maxlen=_REMEMBERED)
        """The share of each iteration since the last move that the candidate would have saved."""
        self._speeds = np.ones(len(partition.rows))
        self._adopt(partition)

    def note(self, seconds: float, work: Work) -> None:
        held = self._held
        row_seconds = float(np.median(work.stepping / held.rows))
        if not row_seconds > 0:
            return
        worked = work.planes > 0
        each = np.median(work.convolving[worked] / work.planes[worked]) if worked.any() else 0.0
        usual = row_seconds * held.rows + each * work.planes
        slowness = ((work.stepping + work.convolving) / usual).clip(1e-3)
        now = _Iteration(slowness, row_seconds, each * work.planes.sum() / held.planes.sum(), 0.0)
        rest = max(seconds - now.seconds(held, held), 0)
        on_links = min(rest, float(np.median(work.transit)))
        handling = (rest - on_links) / (slowness * held.rows).max()  # of messages, by the cores
        now = now._replace(row_seconds=row_seconds + handling, links=on_links / held.rows.max())
        if self._history:
            self._gains.append(1 - now.seconds(self._candidate, held) / now.seconds(held, held))
        self._history.append(now)
        self._age += 1
        self._rates.append(work.sent.clip(1) / work.transit.clip(_LEAST_TRANSIT))
        self._draw_up()

    def is_due(self, left: int) -> bool:
        """Whether a move would repay within the iterations `left`."""
        if len(self._gains) < _LEAST_JUDGED or self._gain < _LEAST_GAIN:
            return False
        return self._best_move(left) is not None

    def would_relieve(self, rank: int, left: int) -> bool:
        """Whether a move is in prospect that takes a good part of this node's work from it."""
        best = self._best_move(left, is_patient=False)
        return bool(best and best.rows[rank] <= _RELIEF * self._held.rows[rank])

    def decide(self, left: int) -> Partition | None:
        """The shares from now on, if moving still repays. The caller must move."""
        if not (best := self._best_move(left)):
            return None
        self._adopt(self._partition.with_counts(*best))
        return self._partition

    def _best_move(self, left: int, is_patient: bool = True) -> _Counts | None:
        now, lost = self._seconds(self._held), sum(self._gains) * self._usual
        hoped, best, most = now - self._seconds(self._candidate), None, 0.0
        for together in _NEIGHBOURHOODS if hoped > 0 and self._gain > 0 else ():
            rows = self._partition.rows_for(self._speeds, self._growth, together)
            counts = self._candidate._replace(rows=rows)
            gain = self._gain * (now - self._seconds(counts)) / hoped
            cost = self._cold + self._transfer_seconds(counts)
            net = self._saved(gain, left) - _MARGIN * cost
            if net > most and (not is_patient or lost >= _PATIENCE * cost):
                best, most = counts, net
        return best

    def _adopt(self, partition: Partition) -> None:
        self._partition, self._age = partition, 0
        self._gains.clear()
        self._candidate = self._held = _Counts(partition.row_counts, partition.plane_counts)

    def _draw_up(self) -> None:
        """An unsteady node gets less than its mean speed would earn it, since it is often last."""
        slowness = np.array([each.slowness for each in self._history])
        weights = 0.5 ** (np.arange(len(slowness))[::-1] / _HALF_LIFE)
        mean = np.average(slowness, 0, weights)
        speeds = 1 / (mean + np.sqrt(np.average((slowness - mean) ** 2, 0, weights)))
        partition, growth = self._partition, self._growth
        options = [
            (_Counts(partition.rows_for(each, growth), partition.planes_for(each, growth)), each)
            for each in (speeds**power for power in _TRUST)
        ]
        self._candidate, self._speeds = min(options, key=lambda option: self._seconds(option[0]))

    @property
    def _recent(self) -> list[_Iteration]:
        return [*self._history][-_JUDGED:]

    def _seconds(self, counts: _Counts) -> float:
        return sum(each.seconds(counts, self._held) for each in self._recent)

    @property
    def _gain(self) -> float:
        """Only as far as it still holds."""
        return (
            float(min(np.mean([*self._gains][-_JUDGED:]), np.median([*self._gains][-3:])))
            if self._gains
            else 0
        )

    @property
    def _usual(self) -> float:
        return float(np.median([each.seconds(self._held, self._held) for each in self._recent]))

    @property
    def _cold(self) -> float:
        return _COLD_ITERATIONS * self._usual + _COLD_SECONDS

    def _saved(self, gain: float, left: int) -> float:
        """Speeds that have lasted beyond the horizon may last as long again."""
        return gain * self._usual * min(left, max(_HORIZON, self._age))

    def _transfer_seconds(self, counts: _Counts) -> float:
        freight, rates = self._freight, MOVING_RATE * np.median(self._rates, 0)
        between = np.minimum(rates[:-1], rates[1:])
        crossing = np.abs(np.cumsum(counts.rows - self._held.rows)[:-1])
        rows = np.minimum(crossing, self._held.rows.max()) * freight.row_bytes / between
        planes = np.abs(counts.planes - self._held.planes) * freight.plane_bytes / rates
        return float(rows.max() + planes.max())
