"""Keeping on two disks the last save of a job that has no workers: queued, stopped or failed."""

import logging
from pathlib import Path

from nearhit.clock import awake
from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError
from nearhit.state.disks.peers import Peers
from nearhit.state.disks.protocol import Disk
from nearhit.state.disks.store import PackStore, runs_in
from nearhit.state.ledger import Ledger, job_of, may_delete
from nearhit.state.records import by_pack
from nearhit.state.saves.copies import Copies
from nearhit.state.saves.guard import pause_after_scrub
from nearhit.state.saves.placement import Placement, disk_states, live_disks
from nearhit.state.saves.receipts import newest

_RETRY_SECONDS = 10.0
_SCRUB_SECONDS = 30.0  # at least, since every holder then asks the registry
_RECOUNT_SECONDS = 300.0
"""Files can also vanish from a node that stays up, which only asking the disks shows."""
_log = logging.getLogger(__name__)


class IdleGuard:
    """One node's share of restoring the second copies of jobs that have no leader to do it.

    A save is looked after by the first disk that holds its manifest. So no election is needed,
    and a node works only on runs that are on its own disk.

    One that `scrubs` reads the copies through and mends damaged ones. That is slow, so it works
    beside one that restores those that are missing.
    """

    def __init__(self, cluster: Cluster, name: str, data_dir: Path, scrubs: bool = False) -> None:
        self._scrubs = scrubs
        self._cluster, self._name, self._data_dir = cluster, name, data_dir
        self._disks: set[tuple[str, str, bool]] = set()
        self._due: dict[str, float] = {}
        self._unfinished: set[str] = set()
        """Runs that stay this node's to restore, though their manifest may have reached others."""

    def look(self, now: float) -> None:
        """Calls neither the registry nor a peer unless a disk has come or gone, or a run is due."""
        view = self._cluster.roster.view
        idle = [run for run in runs_in(self._data_dir) if job_of(run) not in view.jobs]
        first = now + self._scrubs * _SCRUB_SECONDS
        self._due = {run: self._due.get(run, first) for run in idle}
        self._unfinished.intersection_update(idle)
        if not idle:
            return
        before, self._disks = self._disks, disk_states(view.in_order)
        for run in idle:
            if (self._disks != before and not self._scrubs) or now >= self._due[run]:
                began = awake()
                try:
                    self._restore(run, live_disks(view.in_order))
                    self._due[run] = now + self._pause(_RECOUNT_SECONDS, began)
                except (OSError, NearhitError) as error:
                    if self._disks != before:
                        _log.warning("the last save of %s is not on two disks: %s", run, error)
                    self._due[run] = now + self._pause(_RETRY_SECONDS, began)

    def _pause(self, usual: float, began: float) -> float:
        return max(pause_after_scrub(awake() - began), _SCRUB_SECONDS) if self._scrubs else usual

    def _restore(self, run: str, disks: list[Disk]) -> None:
        cluster, store = self._cluster, PackStore(self._data_dir, run)
        record = Ledger(cluster.registry, job_of(run)).read()
        if may_delete(run, record):  # such as a job that has just finished without its command
            store.discard()
            return
        saved, epoch = (record.saved, record.epoch) if record and record.run == run else (None, 0)
        receipt = newest(cluster, run, store.receipts())
        if receipt and receipt.is_newer_than(saved):  # the registry has gone back
            saved, epoch = receipt.saved, max(epoch, receipt.saved.epoch, store.last_epoch())
        if not saved or (pack := saved.manifest.pack) not in store.packs():
            return
        peers = Peers(cluster.secret, run, epoch)  # a new epoch fences this work
        copies = Copies(peers, Placement(disks, saved.copies), cluster.folder, store)
        if run in self._unfinished or [d.node for d in copies.holders(pack)[:1]] == [self._name]:
            self._unfinished.add(run)
            tiles = copies.manifest(saved).tiles
            packs = by_pack([*tiles, saved.manifest])
            if packs := copies.damaged(packs) if self._scrubs else packs:
                copies.ensure(packs, verify=self._scrubs)
            self._unfinished.remove(run)
