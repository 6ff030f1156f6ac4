"""The arenas of a node's clients: how the node's memory is shared, and what is served from them."""

import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from nearhit.cache.local.arena import HUGE_PAGE, is_open_here, view_arena
from nearhit.cache.local.entry import EXTENT, spans
from nearhit.cache.remote.protocol import Report

_LINGER = 600.0  # seconds for which the arena of a client that has left is still served
_MOST_LEFT = 128  # such arenas; each takes a mapping and a huge page, however little it holds


def fair_level(total: float, demands: Sequence[float]) -> float:
    """The largest equal share, where those who want less leave the rest to the others."""
    waiting = len(demands)
    for demand in sorted(demands):
        if demand * waiting >= total:
            return total / waiting
        total -= demand
        waiting -= 1
    return float("inf")


@dataclass
class _Tenant:
    report: Report
    memory: memoryview
    left_at: float | None = None


class Tenants:
    """The arenas that a cache process has mapped, with each client's latest report."""

    def __init__(self) -> None:
        self.counters: Counter[str] = Counter()  # of all clients there have been
        self._arenas: dict[int, _Tenant] = {}

    def __len__(self) -> int:
        return len(self._arenas)

    def update(self, report: Report, budget: int) -> int:
        """Take a client's report and return its quota: jobs share alike, then a job's clients."""
        tenant = self._arenas.get(report.holder.arena)
        if tenant is not None:
            self.counters.subtract(tenant.report.counters)
            tenant.report = report
        elif (memory := view_arena(report.holder)) is not None:
            tenant = self._arenas[report.holder.arena] = _Tenant(report, memory)
        else:
            return report.wanted  # it is on another machine, so it uses none of this one's memory
        self.counters.update(report.counters)
        if report.leaving:
            tenant.left_at = time.monotonic()
        self._make_room(budget)
        wishes: dict[str, list[int]] = defaultdict(list)
        for other in self._arenas.values():
            if other.left_at is None:
                wishes[other.report.job].append(other.report.wanted)
        share = fair_level(budget, [sum(wanted) for wanted in wishes.values()])
        return int(min(report.wanted, fair_level(share, wishes[report.job])))

    def sweep(self, budget: int) -> None:
        """Notice the clients that ended without a word."""
        for tenant in self._arenas.values():
            if tenant.left_at is None and not is_open_here(tenant.report.holder):
                tenant.left_at = time.monotonic()
        self._make_room(budget)

    def payload(self, job: str, arena: int, extents: bytes, size: int) -> list[memoryview] | None:
        """Views of the arena. They may change at any time; the reader verifies its own copy."""
        tenant = self._arenas.get(arena)
        if tenant is None or tenant.report.job != job or len(extents) % EXTENT.size:
            return None
        views = [tenant.memory[start : start + length] for start, length in spans(extents, size)]
        return views if sum(map(len, views)) == size else None

    def bytes_by_job(self) -> dict[str, int]:
        used: Counter[str] = Counter()
        for tenant in self._arenas.values():
            used[tenant.report.job] += tenant.report.used
        return used

    def _make_room(self, budget: int) -> None:
        """Keep arenas left behind only while those in use could double before the next report."""
        left = []
        for arena, tenant in self._arenas.items():
            if tenant.left_at is None:
                budget -= min(2 * tenant.report.used, tenant.report.wanted)
            else:
                left.append((tenant.left_at, arena))
        places = _MOST_LEFT
        for left_at, arena in sorted(left, reverse=True):
            report = self._arenas[arena].report
            size = max(report.used, min(HUGE_PAGE, report.wanted))
            recent = places and time.monotonic() - left_at < _LINGER
            if report.published and size <= budget and recent:
                budget -= size
                places -= 1
            else:
                del self._arenas[arena]
