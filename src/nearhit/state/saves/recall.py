"""Bringing a job's record up to what the disks hold, after the registry has gone back.

Each disk keeps a receipt of the last save that was committed. It is written before any older save
is deleted, so the newest receipt names a save that still exists.

A job that goes on while some disks are away can leave several saves. The furthest whole one wins.
"""

from collections import Counter
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from nearhit import waits
from nearhit.cluster.handle import Cluster, Member
from nearhit.errors import NearhitError
from nearhit.parallel import parallel_map
from nearhit.state.disks import protocol
from nearhit.state.disks.holdings import holdings
from nearhit.state.disks.peers import CONNECT_SECONDS, FAN_OUT, Peers
from nearhit.state.disks.protocol import Holdings
from nearhit.state.disks.store import handoff_store
from nearhit.state.errors import Fenced, SaveDelayed
from nearhit.state.ledger import ALIAS, FOLLOWS, Ledger, job_of
from nearhit.state.records import JobRecord, Receipt, Saved, by_pack
from nearhit.state.saves.copies import Copies
from nearhit.state.saves.placement import Placement, disk_of
from nearhit.state.saves.receipts import opened, sealed
from nearhit.state.saves.upkeep import available, is_on_two_disks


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

    def locate(self, part: str) -> str:
        """A `NODE:PATH` as it is now, since that node's data folder may have been moved."""
        node, _, path = part.partition(":")
        there = held.parts if (held := self.by_node.get(node)) else []
        return next(
            (f"{node}:{each}" for each in there if Path(each).name == Path(path).name), part
        )

    def missing_parts(self, parts: list[str]) -> list[str]:
        """Those of the `NODE:PATH`s whose node answered without them."""
        places = (part.partition(":") for part in parts)
        return [
            f"{node}:{path}"
            for node, _, path in places
            if (held := self.by_node.get(node)) and path not in held.parts
        ]

    def furthest(self, run: str) -> int:
        """The highest iteration that a receipt names, or -1."""
        return max((each.saved.iteration for each in self._receipts(run)), default=-1)

    def catch_up(self, record: JobRecord) -> JobRecord:
        """The record, with its run's furthest whole save, and the last epoch that wrote its parts.

        If it is the disks that are behind, they get the receipt of the record's save.
        """
        if not record.needs_state:
            return record
        receipts = self._receipts(record.run) or self._in_place_of_receipts(record)
        if best := self._best(record, receipts):
            if record.lags_behind(best):
                return self._adopt(record.run, best, record)
            return self._ledger.take_back(record, best, self._last_epoch)
        passed_over = [each.saved.epoch for each in receipts if record.may_go_over_to(each)]
        if (epoch := max(passed_over, default=-1)) >= record.epoch:
            # The disks keep that save by its epoch, and would fence the record's.
            return self._ledger.skip_to_epoch(record.run, max(epoch, self._last_epoch) + 1)
        known = [each.saved for each in receipts]
        if record.saved and (record.saved not in known if known else len(record.saves) == 1):
            self._send_receipt(record, record.saved)
        wrote = max((held.part_runs.get(record.run, 0) for held in self._held), default=0)
        if wrote > record.epoch:
            return self._ledger.skip_to_epoch(record.run, wrote)
        return record

    def finish_commit(self, record: JobRecord) -> JobRecord:
        """Take the save that the last team was committing. All of that team must have stopped.

        It may have been committed, and the registry restored from just before.
        """
        if not (last := record.saved):
            return record
        found = [
            _like(each, last, self._ledger.findings(record.run))
            for each in self._uncommitted(record)
            if each.saved.epoch >= record.epoch and each.saved.iteration > last.iteration
            if is_on_two_disks(self._cluster, record.run, each.saved, self._members)
        ]
        if not found or self._ledger.read() != record:
            return record
        receipt = max(found, key=lambda each: each.saved.iteration)
        if receipt.saved.epoch > record.epoch:
            return self._ledger.adopt(record.run, receipt, self._last_epoch, record)
        self._send_receipt(record, last)  # which syncs the folders, with the new packs' names
        with suppress(Fenced, SaveDelayed):  # another worker was quicker
            return self._ledger.commit(record.run, receipt.saved, record.version)
        return record

    @property
    def runs(self) -> set[str]:
        return {run for held in self._held for run in held.receipts}

    def furthest_unexplained(self, run: str) -> int:
        """The iteration that a run has saved, unless its receipts say what it solves. Else 0."""
        stored = [saved.iteration for held in self._held for saved in held.manifests.get(run, ())]
        hints = (each for held in self._held for each in held.hints.get(run, ()))
        receipts = self._receipts(run) + opened(self._cluster, run, hints)
        if any(ALIAS in each.findings for each in receipts):
            return 0
        return max(0, self.furthest(run), *stored)

    def later_runs(self, record: JobRecord | None) -> list[JobRecord]:
        """Saved runs that the registry has lost, the latest first."""
        return [
            run for run in self.unended_runs(record) if not record or self._was_lost(run, record)
        ]

    def unended_runs(self, record: JobRecord | None) -> list[JobRecord]:
        """The saved runs beside `record`'s that are not known to have ended, the latest first."""
        found = []
        for run in self.runs - {record.run} if record else self.runs:
            receipt = self._newest(run)
            if receipt and not (self.is_followed(run) or self._ledger.has_ended(run, record)):
                saved = receipt.saved
                found.append(JobRecord(run, saved.epoch, saved=saved, has_own_spec=True))
        return sorted(found, key=lambda each: -each.epoch)

    def is_followed(self, run: str) -> bool:
        """Whether another run's receipt shows that this one has ended."""
        return any(self._follows(other, run) for other in self.runs - {run})

    def _follows(self, later: str, earlier: str) -> bool:
        return earlier.encode() in (self.finding(later, FOLLOWS) or b"").split()

    def is_whole(self, run: JobRecord) -> bool:
        """Whether all of its save is in reach."""
        return not available(self._cluster, job_of(run.run), run, self._members)

    def _was_lost(self, run: JobRecord, record: JobRecord) -> bool:
        """It began after `record` was written, or is ahead of a run that began without it."""
        saved = run.saved
        assert saved
        if self._follows(run.run, record.run):
            return True
        # The epochs of a run that a restart gave up unseen may be the later.
        if record.is_restarted and not self._has_ended_since(record):
            return False
        if saved.epoch > record.epoch:
            return True
        is_after_a_cancel = bool(record.ended) and not record.follows_a_finish
        is_forgotten = saved.epoch <= self._ledger.forgotten_epoch()
        if is_after_a_cancel or is_forgotten or not record.needs_state:
            return False  # the user may have given it up
        is_ahead = saved.iteration > (record.saved.iteration if record.saved else 0)
        return is_ahead and self.is_whole(run)

    def _has_ended_since(self, record: JobRecord) -> bool:
        """Whether the save of its unfinished run is on none of the cluster's disks."""
        if not (record.needs_state and record.saved) or self._receipts(record.run):
            return False
        return all(n.cache_only or n.name in self.by_node for n in self._cluster.members())

    def finding(self, run: str, name: str) -> bytes | None:
        """As one of the `later_runs` had stored it."""
        receipt = self._newest(run)
        return receipt.findings.get(name) if receipt else None

    def restore_findings(self, run: str) -> None:
        """So that one of the `later_runs` can be judged before it is adopted."""
        if receipt := self._newest(run):
            self._ledger.restore_findings(run, receipt)

    def restore_copies(self, lost: JobRecord) -> None:
        """Give the save of one of the `later_runs` those that it lacks, if the disks can."""
        saved = lost.saved
        assert saved
        peers = Peers(self._cluster.secret, lost.run, max(saved.epoch, self._last_epoch))
        placement = Placement(map(disk_of, self._members), saved.copies)
        copies = Copies(peers, placement, self._cluster.folder, links=bool(saved.is_linked))
        with suppress(OSError, NearhitError):
            copies.ensure(by_pack([*copies.manifest(saved).tiles, saved.manifest]), verify=False)

    def adopt(self, run: str, record: JobRecord | None, goes_on: bool = False) -> JobRecord:
        """Make one of the `later_runs` the job's, in place of `record`'s."""
        receipt = self._newest(run)
        assert receipt
        return self._adopt(run, receipt, record, goes_on)

    def _adopt(
        self, run: str, receipt: Receipt, record: JobRecord | None, goes_on: bool = False
    ) -> JobRecord:
        """The registry may have gone back past one more commit, whose receipts were never sent."""
        last = JobRecord(run, saved=receipt.saved, saves=receipt.saves)
        later = [each for each in self._uncommitted(last) if each.is_newer_than(last.saved)]
        later = [each for each in later if each.saved.iteration > receipt.saved.iteration]
        if (found := self._furthest_whole(last, later)) and self._ledger.read() == record:
            receipt = _like(found, receipt.saved, receipt.findings)
        return self._ledger.adopt(run, receipt, self._last_epoch, record, goes_on)

    def _best(self, record: JobRecord, receipts: list[Receipt]) -> Receipt | None:
        """The save to go over to, if any. If none is whole, the job is to wait for the newest."""
        aside = [record.set_aside] if record.set_aside else []
        newer = [each for each in receipts if record.lags_behind(each)]
        left = [r for r in receipts + aside if record.may_go_over_to(r) and r not in newer]
        if not (rivals := newer + [each for each in left if self._agrees(record.run, each)]):
            return None
        own = [Receipt(record.saved, record.saves, {})] if record.saved else []
        if whole := self._furthest_whole(record, rivals + own):
            return None if whole in own else whole
        reached = record.saved.iteration if record.saved else 0
        return next((each for each in newer if each.saved.iteration >= reached), None)

    def _agrees(self, run: str, receipt: Receipt) -> bool:
        """A run that began again has examined the scan anew, and may solve another geometry."""
        found = self._ledger.findings(run).items()
        return all(name == ALIAS or receipt.findings.get(name, own) == own for name, own in found)

    def _furthest_whole(self, record: JobRecord, receipts: list[Receipt]) -> Receipt | None:
        ranked = sorted(receipts, key=lambda r: (r.saved.iteration, r.saved.epoch), reverse=True)
        return next((each for each in ranked if self._is_whole(record, each.saved)), None)

    def _is_whole(self, record: JobRecord, saved: Saved) -> bool:
        return self.is_whole(replace(record, saved=saved))

    def _send_receipt(self, record: JobRecord, saved: Saved) -> None:
        """The nodes stopped between a commit and its receipts, and the save is about to be shown.

        A save that isn't whole gets none, since it may be a restored registry's, and long gone.
        """
        cluster, run = self._cluster, record.run
        if self._is_whole(record, saved):
            receipt = sealed(cluster, run, Receipt(saved, record.saves, self._ledger.findings(run)))
            disks = [disk_of(member) for member in self._members if member.name in self.by_node]
            Peers(cluster.secret, run, None).broadcast(protocol.KeepReceipt(receipt), disks)

    def _in_place_of_receipts(self, record: JobRecord) -> list[Receipt]:
        """If the record's save has gone, the furthest whole one.

        Releases up to 0.2.0 left no receipts, and a work folder from a backup gets only hints.
        """
        last = record.saved
        found = [*self._hinted(record.run), *self._uncommitted(record)]
        later = [each for each in found if each.is_newer_than(last)]
        later = [each for each in later if not last or each.saved.iteration > last.iteration]
        if not later or (last and self._is_whole(record, last)):
            return []
        return [*filter(None, [self._furthest_whole(record, later)])]

    def _hinted(self, run: str) -> list[Receipt]:
        """Another copy's saves are true states of this run, if it found the same in the scan."""
        stored = {each for held in self._held for each in held.hints.get(run, ())}
        findings = self._ledger.findings(run) if stored else {}
        known = [(name, value) for name, value in findings.items() if name != ALIAS]
        hints = opened(self._cluster, run, stored)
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
        return max((held.epoch for held in self._held), default=0)

    def _newest(self, run: str) -> Receipt | None:
        return next(iter(self._receipts(run)), None)

    def _receipts(self, run: str) -> list[Receipt]:
        stored = (each for held in self._held for each in held.receipts.get(run, ()))
        return opened(self._cluster, run, stored)


def _like(found: Receipt, before: Saved, findings: dict[str, bytes]) -> Receipt:
    """A manifest doesn't say how its save is kept, so the one before does."""
    saved = replace(found.saved, copies=before.copies, is_linked=before.is_linked)
    return Receipt(saved, found.saves, findings)
