"""Bringing a job's record up to what the disks hold, after the registry has gone back.

Each disk keeps a receipt of the last save that was committed. It is written before any older save
is deleted, so the newest receipt names a save that still exists.
"""

from collections import Counter
from contextlib import suppress

from msgspec.structs import replace

from nearhit import waits
from nearhit.cluster.handle import Cluster, Member
from nearhit.parallel import parallel_map
from nearhit.state.disks import protocol
from nearhit.state.disks.holdings import holdings
from nearhit.state.disks.peers import CONNECT_SECONDS, FAN_OUT, Peers
from nearhit.state.disks.protocol import Holdings
from nearhit.state.disks.store import handoff_store
from nearhit.state.ledger import ALIAS, Ledger, job_of, may_delete
from nearhit.state.records import JobRecord, Receipt, Saved
from nearhit.state.saves.placement import disk_of
from nearhit.state.saves.receipts import newest, sealed
from nearhit.state.saves.upkeep import available


@waits.on(waits.PEER)
class Recall:
    """What those of the `members` that answer hold of a job, and the hand-off folder."""

    def __init__(self, cluster: Cluster, job: str, members: list[Member]) -> None:
        self._cluster, self._ledger = cluster, Ledger(cluster.registry, job)
        self._members = members
        peers = Peers(cluster.secret, f"{job}.0", None)

        def ask(member: Member) -> Holdings | None:
            with suppress(OSError):
                return peers.call(disk_of(member), protocol.Recall(), CONNECT_SECONDS).holdings
            return None

        answers = zip(members, parallel_map(ask, members, FAN_OUT), strict=True)
        self.by_node = {member.name: held for member, held in answers if held}
        self._held = list(self.by_node.values())
        if cluster.folder:
            with suppress(OSError):
                self._held.append(holdings(handoff_store(cluster.folder, job).data_dir, job))

    @property
    def other_jobs(self) -> set[str]:
        return {job for held in self._held for job in held.other_jobs}

    def missing_parts(self, parts: list[str]) -> list[str]:
        """Those of the `NODE:PATH`s whose node answered without them."""
        places = (part.partition(":") for part in parts)
        return [
            f"{node}:{path}"
            for node, _, path in places
            if (held := self.by_node.get(node)) and path not in held.parts
        ]

    def catch_up(self, record: JobRecord) -> JobRecord:
        """The record, with its own run's newest save, and the last epoch that wrote its parts.

        If it is the disks that are behind, they get the receipt of the record's save.
        """
        receipt = self._newest(record.run) or self._in_place_of_a_receipt(record)
        if receipt and record.set_aside and receipt.saved.epoch <= record.set_aside_epochs:
            receipt = None
        if receipt and record.needs_state and receipt.is_newer_than(record.saved):
            return self._ledger.adopt(record.run, receipt, self._last_epoch, record)
        if self._has_come_back(record):
            return self._ledger.take_back(record)
        disks_lag = receipt.saved != record.saved if receipt else len(record.saves) == 1
        if record.needs_state and record.saved and disks_lag:
            self._send_receipt(record, record.saved)
        wrote = max((held.part_runs.get(record.run, 0) for held in self._held), default=0)
        if record.needs_state and wrote > record.epoch:
            return self._ledger.skip_to_epoch(record.run, wrote)
        return record

    def later_runs(self, record: JobRecord | None) -> list[JobRecord]:
        """Saved runs that began after `record` was written, the latest first."""
        found = []
        for run in {run for held in self._held for run in held.receipts}:
            is_known = record and (run == record.run or may_delete(run, record))
            receipt = None if is_known else self._newest(run)
            if receipt and (not record or receipt.saved.epoch > record.epoch):
                found.append(JobRecord(run, receipt.saved.epoch, saved=receipt.saved))
        return sorted(found, key=lambda each: -each.epoch)

    def finding(self, run: str, name: str) -> bytes | None:
        """As one of the `later_runs` had stored it."""
        receipt = self._newest(run)
        return receipt.findings.get(name) if receipt else None

    def adopt(self, run: str, record: JobRecord | None) -> JobRecord:
        """Make one of the `later_runs` the job's, in place of `record`'s."""
        receipt = self._newest(run)
        assert receipt
        return self._ledger.adopt(run, receipt, self._last_epoch, record)

    def _has_come_back(self, record: JobRecord) -> bool:
        """Whether a save that was set aside is whole again, and further than the job has got."""
        if not (record.needs_state and (aside := record.set_aside)):
            return False
        if record.saved and record.saved.iteration >= aside.saved.iteration:
            return False
        return self._is_whole(record, aside.saved)

    def _is_whole(self, record: JobRecord, saved: Saved) -> bool:
        candidate = replace(record, saved=saved)
        return not available(self._cluster, job_of(record.run), candidate, self._members)

    def _send_receipt(self, record: JobRecord, saved: Saved) -> None:
        """The nodes stopped between a commit and its receipts, and the save is about to be shown.

        A save that isn't whole gets none, since it may be a restored registry's, and long gone.
        """
        cluster, run = self._cluster, record.run
        if self._is_whole(record, saved):
            receipt = sealed(cluster, run, Receipt(saved, record.saves, self._ledger.findings(run)))
            disks = [disk_of(member) for member in self._members if member.name in self.by_node]
            Peers(cluster.secret, run, None).broadcast(protocol.KeepReceipt(receipt), disks)

    def _in_place_of_a_receipt(self, record: JobRecord) -> Receipt | None:
        """If the record's save has gone, the furthest whole one.

        Releases up to 0.2.0 left no receipts, and a work folder from a backup gets only hints.
        """
        if not record.needs_state:
            return None

        last = record.saved
        found = [*self._hinted(record.run), *self._uncommitted(record)]
        later = [each for each in found if each.is_newer_than(last)]
        later = [each for each in later if not last or each.saved.iteration > last.iteration]
        if not later or (last and self._is_whole(record, last)):
            return None
        later.sort(key=lambda each: (each.saved.iteration, each.saved.epoch), reverse=True)
        return next((each for each in later if self._is_whole(record, each.saved)), None)

    def _hinted(self, run: str) -> list[Receipt]:
        """Another copy's saves are true states of this run, if it found the same in the scan."""
        stored = {each for held in self._held for each in held.hints.get(run, ())}
        findings = self._ledger.findings(run) if stored else {}
        known = [(name, value) for name, value in findings.items() if name != ALIAS]
        hints = filter(None, (newest(self._cluster, run, [each]) for each in stored))
        return [h for h in hints if all(h.findings.get(name) == value for name, value in known)]

    def _uncommitted(self, record: JobRecord) -> list[Receipt]:
        """A manifest is stored only once its tiles are on two disks, so it is a true state too.

        Its checksum was in the record, so two copies must agree instead.
        """
        if not record.saved:
            return []  # nor would the registry have the geometry that was solved
        copies = Counter(each for held in self._held for each in held.manifests.get(record.run, ()))
        return [self._receipt_for(saved, record) for saved, count in copies.items() if count > 1]

    def _receipt_for(self, saved: Saved, record: JobRecord) -> Receipt:
        nodes = self.by_node.items()
        holders = tuple(name for name, held in nodes if saved in held.manifests.get(record.run, ()))
        manifest = replace(saved.manifest, holders=holders).sealed()
        return Receipt(replace(saved, manifest=manifest), [*record.saves, saved.iteration], {})

    @property
    def _last_epoch(self) -> int:
        return max(held.epoch for held in self._held)

    def _newest(self, run: str) -> Receipt | None:
        stored = (each for held in self._held for each in held.receipts.get(run, ()))
        return newest(self._cluster, run, stored)
