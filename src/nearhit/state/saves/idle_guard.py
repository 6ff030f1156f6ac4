"""Keeping the copies of every save that no leader looks after.

Its job may be queued, waiting, stopped, failed or unknown to the registry, or have set it aside.
"""

import logging
from collections.abc import Callable
from pathlib import Path

from nearhit.clock import awake
from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError
from nearhit.state.disks.peers import Peers
from nearhit.state.disks.protocol import Disk
from nearhit.state.disks.store import PackStore, runs_in
from nearhit.state.ledger import job_of
from nearhit.state.records import JobRecord, PackContents, Saved
from nearhit.state.saves.copies import Copies
from nearhit.state.saves.guard import pause_after_scrub
from nearhit.state.saves.held import HeldRun
from nearhit.state.saves.placement import Placement, disk_states, live_disks
from nearhit.state.saves.receipts import opened

_RETRY_SECONDS = 10.0
_SCRUB_SECONDS = 30.0  # at least, since every holder then asks the registry
_RECOUNT_SECONDS = 300.0
"""Files can also vanish from a node that stays up, which only asking the disks shows."""
_ELECTION_SECONDS = 3.0, 60.0
"""After a disk has come or gone, an active job has a leader again between these times, or waits."""
_TURN_SECONDS = 0.5
_log = logging.getLogger(__name__)


class IdleGuard:
    """One node's share of restoring second copies. `is_led` says if a leader guards a last save.

    A save is looked after by the first disk that holds its manifest. So no election is needed,
    and a node works only on runs that are on its own disk. If the manifest is out of reach, each
    pack is looked after by its first holder. A node that drains also moves its own packs.

    One that `scrubs` reads the copies through and mends damaged ones. That is slow, so it works
    beside one that restores those that are missing.
    """

    def __init__(
        self,
        cluster: Cluster,
        name: str,
        data_dir: Path,
        is_led: Callable[[JobRecord], bool] = lambda _: False,
        scrubs: bool = False,
    ) -> None:
        self._is_led, self._scrubs = is_led, scrubs
        self._cluster, self._name, self._data_dir = cluster, name, data_dir
        self._disks: set[tuple[str, str, bool]] = set()
        self._changed_at = 0.0
        self._due: dict[tuple[str, bool], float] = {}
        """By run, and whether its job is active."""
        self._unfinished: set[Saved] = set()
        """Saves that stay this node's to restore, though their manifest may have reached others."""

    def look(self, now: float) -> None:
        """Calls neither the registry nor a peer unless a disk has come or gone, or a run is due."""
        view = self._cluster.roster.view
        runs = [(run, job_of(run) in view.jobs) for run in runs_in(self._data_dir)]
        self._due = {key: self._due[key] for key in runs if key in self._due}
        if not runs:
            return
        before, self._disks = self._disks, disk_states(view.in_order)
        if has_changed := self._disks != before and not self._scrubs:
            self._changed_at = now
        for key in runs:
            run, is_active = key
            first = now + (_SCRUB_SECONDS if self._scrubs else is_active * _ELECTION_SECONDS[0])
            due = self._due.setdefault(key, first)
            self._due[key] = min(due, first) if has_changed else due
            if now >= self._due[key]:
                began, age = awake(), now - self._changed_at
                try:
                    pause = self._guard(run, is_active, live_disks(view.in_order), age)
                except (OSError, NearhitError) as error:
                    pause = _RETRY_SECONDS
                    if age < _RETRY_SECONDS:
                        _log.warning("a save of %s lacks copies: %s", run, error)
                if self._scrubs:
                    pause = max(pause_after_scrub(awake() - began), _SCRUB_SECONDS)
                self._due[key] = now + pause

    def _guard(self, run: str, is_active: bool, disks: list[Disk], age: float) -> float:
        """The `disks` have been these for `age` seconds. Returns how long the run can be left."""
        if self._scrubs and is_active and not self._holds_a_manifest(run):
            return _RECOUNT_SECONDS  # or every node of a running job would ask the registry
        held, pause = HeldRun(self._cluster, self._data_dir, run), _RECOUNT_SECONDS
        if held.has_ended and not is_active:  # such as a job that has finished without its command
            held.store.discard()
        drains = any(disk.draining for disk in disks if disk.node == self._name)
        turn = _TURN_SECONDS * sum(disk.node <= self._name for disk in disks)
        for saved in held.saves:
            record, has_manifest = held.record, saved.manifest.pack in held.store.packs()
            if is_active and record and saved == record.saved and self._is_led(record):
                if drains or age < _ELECTION_SECONDS[1]:
                    pause = min(pause, _RETRY_SECONDS)
            elif has_manifest or (not self._scrubs and (drains or age >= turn)):
                self._restore(held, run, saved, disks, drains)
            else:  # a search for the manifest may call every disk, so the nodes take turns
                pause = min(pause, turn - age)
        return pause

    def _holds_a_manifest(self, run: str) -> bool:
        store = PackStore(self._data_dir, run)
        receipts = opened(self._cluster, run, store.receipts())
        return any(each.saved.manifest.pack in store.packs() for each in receipts)

    def _restore(
        self, held: HeldRun, run: str, saved: Saved, disks: list[Disk], drains: bool
    ) -> None:
        cluster, placement = self._cluster, Placement(disks, held.copies_wanted(saved))
        peers = Peers(cluster.secret, run, held.epoch)  # a new epoch fences this work
        copies = Copies(peers, placement, cluster.folder, held.store, links=bool(saved.is_linked))
        packs = self._own_share(held, saved, copies, drains)
        packs = [contents for contents in packs if not copies.missing([contents])]
        if packs := copies.damaged(packs) if self._scrubs and packs else packs:
            try:
                copies.ensure(packs, verify=self._scrubs)
            finally:  # some may have been copied in any case
                held.pass_on_receipt(saved, placement.disks)
        self._unfinished.discard(saved)

    def _own_share(
        self, held: HeldRun, saved: Saved, copies: Copies, drains: bool
    ) -> list[PackContents]:
        here, packs = set(held.store.packs()), held.packs_of(saved, copies)

        def is_first(pack: str) -> bool:
            return pack in here and [d.node for d in copies.holders(pack)[:1]] == [self._name]

        manifest = saved.manifest.pack
        if packs.get(manifest) and (saved in self._unfinished or is_first(manifest)):
            self._unfinished.add(saved)
            return [*filter(None, packs.values())]
        return [
            contents or held.as_it_lies(pack, self._name)
            for pack, contents in packs.items()
            if (drains and pack in here) or (not contents and is_first(pack))
        ]
