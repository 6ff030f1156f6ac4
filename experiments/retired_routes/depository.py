"""The payloads that a job's clients on other nodes have left here, for want of room.

They are kept as a client keeps its own entries: in an arena that shares the node's memory with the
other tenants, under the same index and eviction policy. That needs NumPy, so this module is loaded
only when the first deposit arrives.

It runs at cd65829, in `nearhit.cache.server`.
"""

import time

from nearhit.cache.local.entry import Entry, spans
from nearhit.cache.local.own_entries import OwnEntries
from nearhit.cache.remote.transport import protocol
from nearhit.cache.server.quotas import Tenants

_IDLE = 60.0  # seconds without a request after which the job is taken to have gone


class Depository:
    """One job's deposits on this node. Nothing is verified here: the clients have the checksums."""

    def __init__(self, job: str, memory: int, tenants: Tenants) -> None:
        self._job, self._memory, self._tenants = job, memory, tenants
        self._entries = OwnEntries("", memory)
        self._used_at = time.monotonic()

    @property
    def idle(self) -> bool:
        return time.monotonic() - self._used_at > _IDLE

    def keep(self, name: int, payload: memoryview) -> bool:
        """False if the policy prefers what is here."""
        entries, arena = self._entries, self._entries.arena
        if old := self._find(name):
            entries.drop(old)
        entry = Entry(next(entries.ids), b"", b"", b"", len(payload), arena.holder, name)
        if not entries.admit([entry])[0]:
            return False
        arena.make_resident(entry.extents)
        for view in self._views(entry):
            view[:], payload = payload[: len(view)], payload[len(view) :]
        entries.shelve([entry])
        return True

    def recall(self, names: list[int]) -> tuple[list[bool], list[memoryview]]:
        """Which are here, and views of those."""
        found = list(map(self._find, names))
        here = [entry for entry in found if entry]
        self._entries.note_hits([[entry] for entry in here])
        return list(map(bool, found)), [view for entry in here for view in self._views(entry)]

    def report(self, budget: int, leaving: bool = False) -> None:
        """Take this job's share of the node's memory, or give it all back."""
        entries = self._entries
        counters = {"evicted": entries.evicted, "refused": entries.refused}
        report = protocol.Report(
            self._job, entries.arena.holder, self._memory, entries.used, False, leaving, counters
        )
        entries.resize(self._tenants.update(report, budget).size)
        if leaving:
            entries.close()

    def _find(self, name: int) -> Entry | None:
        self._used_at = time.monotonic()
        return next(iter(self._entries.index.items(name, 1)), None)

    def _views(self, entry: Entry) -> list[memoryview]:
        memory = self._entries.arena.memory
        return [memory[start : start + size] for start, size in spans(entry.extents, entry.size)]
