"""How much of what an offloaded job reads should come from cache-only nodes, and not its disks.

That depends on the disks, the links and the cores that are free to work them. So the job tries each
share for an iteration, keeps the fastest, and now and then tries its neighbours again.

It runs at a86eac3, in `nearhit.recon.solve.entries`.
"""

import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from statistics import fmean

import numpy as np

from nearhit.cache.remote.deposits import Deposits
from nearhit.cluster.handle import Cluster
from nearhit.recon.solve.normal import Normal
from nearhit.recon.solve.workspace import Workspace

SHARES = (0.0, 0.5, 1.0)
_BETWEEN_TRIALS = 8  # iterations; twice as many after each trial that changes nothing
_MOST_BETWEEN = 64
_ADVANTAGE = 1.03  # that a larger share needs, since it takes others' memory and links
_FIXED = 0.25  # of the time to compute all planes, the part that is spent however few are missed
_STILL_FILLING, _LONGEST_FILLING = 1.1, 3  # a growth, and iterations; these are not timed
_COMPUTING = ("forward", "planes")


class ShareTrials:
    """Chooses each iteration's share from the times of earlier ones. It reads no clock."""

    def __init__(self) -> None:
        self._level = self._filling = 0
        self._times = [deque[tuple[float, float]](maxlen=3) for _ in SHARES]
        self._missed = deque[float](maxlen=_BETWEEN_TRIALS)
        self._trials = deque(reversed(range(len(SHARES))))
        self._since_trial = self._rounds = 0
        self._kept, self._interval = -1, _BETWEEN_TRIALS

    def next_share(self) -> float:
        self._level = self._trials[0] if self._trials else self._best()
        return SHARES[self._level]

    def record(self, computing: float, rest: float, missed: float, growth: float) -> None:
        """An iteration's seconds, and how many planes it computed, as a share of one solve's.

        `growth` is the factor by which the number of copies rose.
        """
        self._missed.append(missed)
        if growth > _STILL_FILLING and self._filling < _LONGEST_FILLING:
            self._filling += 1
            return
        self._filling = 0
        self._times[self._level].append((computing / (_FIXED + missed), rest))
        if self._trials:
            self._trials.popleft()
            return
        self._since_trial += 1
        if self._level != self._kept:  # a passing disturbance may be why, so look back first
            self._rounds, self._since_trial = int(self._kept < self._level), 0
            self._kept, self._interval = self._level, _BETWEEN_TRIALS
        if self._since_trial >= self._interval:
            self._interval = min(2 * self._interval, _MOST_BETWEEN)
            beside = [n for n in (self._level + 1, self._level - 1) if 0 <= n < len(SHARES)]
            self._trials.append(beside[self._rounds % len(beside)])
            self._since_trial, self._rounds = 0, self._rounds + 1

    def _best(self) -> int:
        """By the best of each share's last three times, as a save can slow any iteration."""
        weight = _FIXED + fmean(self._missed)
        seconds = [min(weight * each + rest for each, rest in times) for times in self._times]
        return min(range(len(SHARES)), key=lambda n: seconds[n] * _ADVANTAGE**n)


class BorrowedMemory:
    """One epoch's use of cache-only nodes, if it is offloaded. All workers choose alike."""

    def __init__(self, cluster: Cluster, job: str, workspace: Workspace) -> None:
        mesh, self._workspace = workspace.mesh, workspace
        self._trials: ShareTrials | None = None
        self._deposits = None
        if workspace.budget.window:
            self._deposits = Deposits(cluster, job, mesh.rank, mesh.size)
            workspace.pager.copies.lender = self._deposits

    @contextmanager
    def iteration(self, normal: Normal) -> Iterator[None]:
        """Collective. Brackets an iteration."""
        workspace, trials = self._workspace, self._trials
        if self._deposits is None:
            yield
            return
        workspace.pager.copies.set_share(trials.next_share() if trials else 0.0)
        began, before, computed = time.perf_counter(), self._computing(), normal.computed
        held = self._deposits.count
        yield
        computing = self._computing() - before
        rest = time.perf_counter() - began - computing
        mine = np.array([self._deposits.available, computing, rest, held, self._deposits.count])
        with workspace.timer.timed("agree"):
            available, computing, rest, held, now = workspace.mesh.allreduce(mine).tolist()
        if trials:
            trials.record(computing, rest, normal.computed - computed, now / max(held, 1))
        self._trials = (trials or ShareTrials()) if available else None

    def close(self) -> None:
        if self._deposits:
            self._deposits.close()

    def _computing(self) -> float:
        return sum(self._workspace.timer.seconds.get(phase, 0.0) for phase in _COMPUTING)
