"""Saving a generation on two or more disks, committing it, and reading it back.

    every node   packs = saver.stage_all(iteration, tiles, pool)  the solver waits for this alone
    every node   tiles = saver.secure_all(packs)                  in the background
    the leader   saver.commit(iteration, all_tiles, meta)         now the iteration is saved

A node with many tiles stages them in several packs. A commit may carry
tiles over from the previous one. What it doesn't list, and is older than it, is deleted.
After a save that fails, the leader calls `clear_away`.
"""

import random
import threading
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import Executor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from nearhit import waits
from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.parallel import parallel_map
from nearhit.state.disks import protocol
from nearhit.state.disks.peers import FAN_OUT, STALL_SECONDS, Peers, cause
from nearhit.state.disks.protocol import Disk
from nearhit.state.disks.store import PackStore, SealedReceipt, handoff_store, is_pack_of
from nearhit.state.errors import Fenced, FewerCopies, RecordChanged, SaveDelayed, StateLost
from nearhit.state.ledger import Ledger, job_of
from nearhit.state.offload.pager import Pager
from nearhit.state.packs import BLOCK_SIZE
from nearhit.state.records import (
    LEAST_COPIES,
    JobRecord,
    Manifest,
    PackContents,
    Receipt,
    Saved,
    SavedArray,
    Tile,
    by_pack,
    copies_to_keep,
    counts_as_saved,
)
from nearhit.state.saves.copies import Copies, lost
from nearhit.state.saves.departed import DepartedNodes
from nearhit.state.saves.disk_rates import SLOW, rates_known_to
from nearhit.state.saves.loading import Loading
from nearhit.state.saves.own_disk import OwnDisk
from nearhit.state.saves.placement import Placement, disk_of, disk_states, live_disks
from nearhit.state.saves.receipts import sealed
from nearhit.state.saves.staging import Buffer, Snapshots, Staged, as_array
from nearhit.state.saves.upkeep import all_have_room
from nearhit.state.steps import Step, reached

LEAST_SPREAD_PACK = 32 << 20
MOST_PACKS = 4
"""Of one node in one save. Each has its own connections, since one doesn't fill a link."""
_MOST_PIECES, _LEAST_PIECE_BYTES = 16, 256 << 10
"""After a save has found no place, the next ones come in small packs, for the room that is left."""
_READERS = 10
"""Two for each holder of a node's rows, since it is links and disks that they wait for."""
_READERS_A_CORE = 2
_BUDGET_A_READER = 20 * 4 * BLOCK_SIZE
"""A reader of offloaded arrays holds its block, and the pages of those that it fills and writes.
Beyond one core's, the readers take at most a twentieth of the arrays' memory."""
_PROMPT_SECONDS = 0.25
_LOOK_SECONDS = 5.0
_SETTLING_SECONDS = 1.0


@waits.on(waits.PEER)
class Saver:
    """One node's part in the saves of one epoch.

    Tiles are staged in memory if they fit in `snapshot_memory`, and otherwise on this node's disk.
    Without `copies`, it keeps as many as the job's last save has.
    Unless it `has_own_disk`, the process can't write that of `me`, and sends every copy away.
    """

    def __init__(
        self,
        cluster: Cluster,
        job: str,
        epoch: int,
        me: Member,
        team: list[Member],
        pager: Pager | None = None,
        snapshot_memory: int = 0,
        copies: int | None = None,
        has_own_disk: bool = True,
    ) -> None:
        self._has_own_disk, self._home = has_own_disk, me if has_own_disk else None
        self._cluster = cluster
        self._ledger = Ledger(cluster.registry, job)
        record = self._ledger.read()
        if record is None or record.epoch != epoch:
            raise Fenced(f"Job {job} is not in epoch {epoch}")
        self._run = record.run
        self._epoch = epoch
        self.record = record
        """The job's, as the epoch began."""
        self._saved, self._saves = record.saved, record.saves
        self._findings: dict[str, bytes] | None = None
        self._committed: Manifest | None = None
        """That of this epoch's last commit."""
        self._in_doubt: tuple[Saved, Manifest] | None = None
        """A save whose commit failed, but may yet take effect."""
        self._is_unanswered = False
        """Whether the last commit waited for the registry in vain."""
        self.on_late_commit: Callable[[Manifest], None] = lambda _: None
        """Is told if it has."""
        self._pieces = 1
        self.large_findings: dict[str, bytes] = {}
        """For each manifest."""
        self._me = disk_of(me)
        self._store = PackStore(Path(me.data_dir), record.run)
        self._peers = Peers(cluster.secret, record.run, epoch)
        self._own_disk = OwnDisk(self._peers.check_open)
        self._pager = pager
        self._snapshots = Snapshots(snapshot_memory)
        self.team = team
        self._team = {member.name for member in team}
        self._avoided: set[str] = set()
        self.copies = copies_to_keep(copies, record)
        self.shares_files = False
        """Whether a pack's copies on this machine are to be one file, for lack of room."""
        self._placement = Placement(map(disk_of, team), self.copies)
        self._departed = DepartedNodes(cluster, record.run)
        self._failures: Counter[str] = Counter()
        self._rates = rates_known_to(me.data_dir, record.run)
        self._waits: list[str] = []
        self._committing = threading.Lock()  # keeps collection away from a running repair
        self._repair_failed = False
        self.has_surplus = False
        """Whether saving everything anew would free copies, and the disks have the room for it."""
        self._counted_on: list[Disk] = []
        """Those of the last commit. That is tried once for the same disks."""
        self._lack = ""
        """Why the last save was committed with fewer copies than it should have."""
        self._looking: threading.Thread | None = None
        self._refresh_placement()

    @property
    def can_save(self) -> bool:
        """Whether there are two disks. While there is one, it looks for another now and then.

        The solver asks in every iteration, so it doesn't wait for a registry that is silent.
        """
        if len(self._placement.disks) < 2 and not (self._looking and self._looking.is_alive()):
            look = partial(self._refresh_placement, max_age=_LOOK_SECONDS)
            self._looking = threading.Thread(target=look, name="disks", daemon=True)
            self._looking.start()
            self._looking.join(_PROMPT_SECONDS)
        return len(self._placement.disks) > 1

    @property
    def shortage(self) -> str:
        """Why saves get fewer copies than were asked for, in words for the user."""
        if self.shares_files and not self.has_saved:
            return (
                "the disk has no room for second copies, so nothing counts as saved. The nodes "
                "share the files of the state, and can resume from them unless one is damaged"
            )
        if not LEAST_COPIES <= (made := self._placement.copies) < self.copies:
            return self._lack
        return (
            f"only {made} nodes with a disk are up, so saves have {made} copies, not {self.copies}"
        )

    @property
    def has_saved(self) -> bool:
        return counts_as_saved(self._saved)

    @property
    def waiting_for(self) -> str | None:
        """What the save in flight is waiting for, in words for the user."""
        return next(iter(self._waits[:1]), None)

    def limit_snapshots(self, size: int) -> None:
        """From the next save on."""
        self._snapshots.resize(size)

    @property
    def slow_disks(self) -> list[str]:
        """The nodes whose disks this one's packs have lately gone round."""
        return self._rates.lately_slow

    def go_round(self, nodes: Collection[str]) -> None:
        """Other nodes have found the disks of these slow."""
        for node in set(nodes).difference(self.slow_disks):
            self._rates.go_round(node)

    def reserve_snapshots(self) -> np.ndarray:
        """The memory in which tiles will be staged, for the caller to touch before any save."""
        return as_array(self._snapshots.reserve())

    def stage_all(
        self, iteration: int, tiles: Mapping[str, Buffer], pool: Executor | None
    ) -> list[Staged]:
        """Deal the tiles out into packs that can travel side by side, if there are enough."""
        size = sum(as_array(tile).nbytes for tile in tiles.values())
        on_this_link = sum(node.host == self._me.host for node in self.team)
        most = max(MOST_PACKS // max(on_this_link, 1), 2) if self._placement.spans_hosts else 1
        pieces = min(self._pieces, size // _LEAST_PIECE_BYTES)
        count = min(max(min(most, size // LEAST_SPREAD_PACK), pieces, 1), max(len(tiles), 1))
        packs: list[Staged] = []
        self._rates.begin_save()
        try:
            for first in range(count):
                packs.append(self.stage(iteration, dict([*tiles.items()][first::count]), pool))
        except BaseException:
            for staged in packs:
                staged.release()
            raise
        return packs

    def secure_all(self, packs: list[Staged]) -> list[Tile]:
        """Secure the packs side by side. They are released whatever happens."""
        try:
            secured = parallel_map(
                lambda n: self.secure(packs[n], n), range(len(packs)), MOST_PACKS
            )
        finally:
            for staged in packs:
                staged.release()
        return [tile for tiles in secured for tile in tiles]

    def stage(self, iteration: int, tiles: Mapping[str, Buffer], pool: Executor | None) -> Staged:
        """Copy the tiles into one pack, after which the caller may change them.

        If memory has no room, and this node's disk has none or is slow, they go straight to others.
        """
        staged = Staged(self._store, self._epoch, iteration, tiles, self._pager)
        try:
            try:
                is_slow = self._me.node in self.slow_disks and self._can_do_without(self._me, ())
                staged.fill(self._snapshots, pool, self._has_own_disk and not is_slow)
            except OSError as error:
                staged.release()
                staged = Staged(self._store, self._epoch, iteration, tiles, self._pager)
                self._place(staged, 0, {self._me.node: cause(error)} if self._has_own_disk else {})
        except BaseException:
            staged.release()
            raise
        self._reached("save.staged", iteration)
        return staged

    def secure(self, staged: Staged, number: int = 0) -> list[Tile]:
        """Return once enough disks hold this `number` of a node's packs, and release its tiles.

        After `SaveDelayed`, call again or call `staged.release()`.
        """
        if not staged.holders:
            self._place(staged, number, {})
        self._reached("save.secured", staged.iteration, pack=staged.pack, holders=staged.holders)
        return [replace(tile, holders=staged.holders).sealed() for tile in staged.tiles]

    def commit(
        self, iteration: int, tiles: list[Tile], meta: bytes, arrays: Sequence[SavedArray] = ()
    ) -> Manifest:
        """Make the `tiles` of these `arrays` and `meta` the job's last save, and delete the former.

        Tiles that are carried over from an earlier save may have rotted, so they are verified.
        """
        if any(tile != tile.sealed() for tile in tiles):
            raise SaveDelayed("a list of tiles was damaged on its way")
        if repeated := [name for name, n in Counter(t.name for t in tiles).items() if n > 1]:
            raise ValueError(f"A save can't have two tiles named {repeated[0]}")
        manifest = Manifest(
            iteration,
            self._epoch,
            list(tiles),
            meta,
            findings=self.large_findings,
            arrays=[*arrays],
        )
        carried = [tile for tile in tiles if not is_pack_of(tile.pack, self._epoch, iteration)]
        if carried and (damaged := self._copies(refresh=True).damaged(by_pack(carried))):
            with self._committing, self._waiting("second copies"), suppress(FewerCopies):
                self._copies().ensure(damaged, verify=True)
        with self._committing:
            self._reached("commit.started", iteration)
            self._is_unanswered = False
            try:
                self._settle()
                stored = self._store_manifest(manifest)
                self._reached("commit.manifest_stored", iteration)
                packs = by_pack([*tiles, stored])
                while not (listed := self._swap(manifest, stored, packs)):
                    self._peers.silent.clear()
            except RegistryUnavailable as error:
                self._is_unanswered = True
                raise SaveDelayed(f"the registry doesn't answer: {error}") from None
            self._reached("commit.swapped", iteration)
            with self._waiting("the nodes' disks to delete older saves"):
                self._collect(iteration, packs, listed)
            self._reached("commit.collected", iteration)
            before, self._counted_on = self._counted_on, self._placement.disks
            may_renew = self._lose_surplus(manifest, listed, by_pack(carried))
            self.has_surplus = may_renew and before != self._counted_on
        return manifest

    def _swap(self, manifest: Manifest, stored: Tile, packs: list[PackContents]) -> Copies | None:
        """Count the copies, and then make it the last save. None if they must be counted again."""
        saved = Saved(manifest.iteration, self._epoch, stored, self.copies, False)
        self._in_doubt = saved, manifest  # since an election may finish a commit
        with self._waiting("the registry"):
            self._learn_findings()
            version = (self._ledger.read() or self.record).version
        listed, lack = self._copies(refresh=True, links=self.shares_files), ""
        try:
            with self._waiting("second copies"):
                listed.ensure(packs, verify=False)
        except FewerCopies as error:
            lack = str(error)
        if self.shares_files and self._any_is_linked({contents.pack for contents in packs}):
            self._in_doubt = (saved := replace(saved, is_linked=True)), manifest
        self._reached("commit.copies_checked", manifest.iteration)
        self._peers.check_open()
        try:
            with self._waiting("the registry"):
                self._saves = self._ledger.commit(self._run, saved, version).saves
        except RecordChanged:
            return None
        self._saved, self._committed, self._lack, self._in_doubt = saved, manifest, lack, None
        return listed

    @property
    def is_in_doubt(self) -> bool:
        """Whether a failed save still takes up room, for lack of the registry's word on it."""
        return self._in_doubt is not None

    def _settle(self) -> None:
        """Have the registry rule out the commit that is in doubt, or say that it took effect."""
        if self._in_doubt:
            saved, manifest = self._in_doubt
            ledger = Ledger(self._cluster.registry, job_of(self._run), _SETTLING_SECONDS)
            with self._waiting("the registry"):
                record = ledger.give_up(saved.manifest.pack)
            if (record.run, record.epoch) != (self._run, self._epoch):
                raise Fenced(f"Job {job_of(self._run)} is no longer in epoch {self._epoch}")
            self._in_doubt = None
            if record.saved and record.saved.manifest.pack == saved.manifest.pack:
                self._saved, self._committed, self._saves = record.saved, manifest, record.saves
                self.on_late_commit(manifest)

    def clear_failed(self, iterations: Collection[int], last: Manifest | None) -> None:
        """Delete the saves of these `iterations`, which are never tried again, and the one that
        `is_in_doubt` if the registry rules it out. Others may be under way."""

        def has_failed(pack: str) -> bool:
            return pack in doubted or any(is_pack_of(pack, self._epoch, n) for n in iterations)

        self._ledger.read()  # so that no commit waits here for a silent one
        with self._committing:
            doubted = {c.pack for c in _all_packs(*self._in_doubt)} if self._in_doubt else set()
            before = max([*iterations, self._in_doubt[0].iteration if self._in_doubt else 0]) + 1
            self._settle()
            self._peers.silent.clear()
            packs = self._packs_of(last) if self._saved else []
            self._collect(before, packs, self._copies(refresh=True), only=has_failed)

    def clear_away(self, before: int, last: Manifest | None, and_surplus: bool = True) -> None:
        """Leader, while no save is under way: delete all that the `last` save can do without.

        That is what earlier epochs have left, and this one's saves `before` that iteration.
        Surplus copies take longer, since the others are read through.
        """
        waiting = self._waiting("the nodes' disks to delete failed saves")
        failures = suppress(RegistryUnavailable, OSError, SaveDelayed, StateLost)
        with self._committing, waiting, failures:
            self._peers.check_open()
            if not self._is_unanswered:
                with suppress(RegistryUnavailable):
                    self._settle()
            packs, doubted = self._packs_of(last) if self._saved else [], self._in_doubt
            listed = self._copies(refresh=not doubted)
            self._collect(before, packs + (_all_packs(*doubted) if doubted else []), listed)
            if and_surplus:
                self._shed(packs, listed)

    def read_manifest(self, record: JobRecord) -> bytes:
        """As it is stored, for one node to pass to the others' `open_saved`."""
        return Loading(self._copies, self._team, self._me.host).stored_manifest(_last_save(record))

    def open_saved(self, record: JobRecord, stored: bytes = b"") -> Manifest:
        """The manifest is read from a disk unless `stored` is an intact copy."""
        manifest = self._copies().manifest(_last_save(record), stored)
        self._reached("recover.manifest_read", manifest.iteration)
        return manifest

    def load(self, manifest: Manifest, into: Mapping[str, Buffer], cores: int = 1) -> None:
        """Fill the buffers with the verified tiles of those names, from all holders at once."""
        tiles = {tile.name: tile for tile in manifest.tiles}
        targets = {name: as_array(buffer) for name, buffer in into.items()}
        for name, array in targets.items():
            if name not in tiles or tiles[name].size != array.nbytes:
                raise NearhitError(
                    f"The save of iteration {manifest.iteration} has no tile {name} of "
                    f"{array.nbytes} bytes"
                )
        readers = _READERS_A_CORE * cores
        if self._snapshots.limit >= _READERS * BLOCK_SIZE:  # that memory is not in use yet
            readers = max(readers, _READERS)
        if (pager := self._pager) and any(map(pager.is_offloaded, targets.values())):
            readers = min(readers, _READERS_A_CORE + (pager.budget or 0) // _BUDGET_A_READER)
        loading = Loading(self._copies, self._team, self._me.host)
        if missing := loading.run([tiles[name] for name in targets], targets, self._pager, readers):
            raise lost(manifest.iteration, missing)
        self._reached("recover.loaded", manifest.iteration)

    def repair(self, manifest: Manifest, verify: bool = True) -> None:
        """Restore the missing copies of the last save, and with `verify` the damaged ones.

        Commits wait meanwhile, so the reading of slow disks is left to `scrub`. If a commit got in
        first, only the tiles that it kept are looked at.
        Earlier epochs' unfinished saves are deleted, since no room is planned for them.
        """
        with self._committing, self._waiting("second copies of the last save"):
            self._reached("repair.started", manifest.iteration)
            self._repair_failed = True
            packs = self._packs_of(manifest)
            with suppress(SaveDelayed, StateLost):  # first what is missing, which is more urgent
                self._copies(refresh=True).ensure(packs, verify=False)
            self._collect(0, packs)
            listed, slow = self._copies(), set(self.slow_disks)
            waiting = [c for c in packs if slow & {disk.node for disk in listed.holders(c.pack)}]
            for some, reads in ([c for c in packs if c not in waiting], verify), (waiting, False):
                with suppress(FewerCopies):  # the guard says so, and keeps trying
                    listed.ensure(some, verify=reads)
            self._repair_failed = False
            self.has_surplus = self._lose_surplus(manifest, self._copies(), packs)
            self._reached("repair.finished", manifest.iteration)

    def restore(self, manifest: Manifest) -> None:
        """Like `repair`, but it takes the disks' word for what they hold, and so is quick."""
        with self._committing, self._waiting("second copies of the last save"):
            packs = self._packs_of(manifest)
            (listed := self._copies(refresh=True)).ensure(packs, verify=self._repair_failed)
            self._repair_failed, self._lack = False, ""
            self._lose_surplus(manifest, listed, packs)

    def scrub(self, manifest: Manifest) -> None:
        """Read every copy of the last save, and mend any damage. Commits wait only for that."""
        if damaged := self._copies(refresh=True).damaged(self._packs_of(manifest)):
            with self._committing, self._waiting("second copies of the last save"):
                self._repair_failed, before = True, self._repair_failed
                kept = {contents.pack for contents in self._packs_of(manifest)}
                self._copies().ensure([c for c in damaged if c.pack in kept], verify=True)
                self._repair_failed = before

    def disks_up(self) -> set[tuple[str, str, bool]]:
        return disk_states(self._cluster.members())

    @property
    def should_save_anew(self) -> bool:
        """Whether no tile of the save that was loaded may be carried over.

        Links to one file never become two copies.
        """
        return not self.shares_files and is_linked(self._saved, self._store)

    def avoid(self, lives: Collection[str]) -> None:
        """From now on these nodes take others' second copies only if no other disk can."""
        if not self._avoided.issuperset(lives):
            self._avoided.update(lives)
            self._refresh_placement()

    def follow_the_nodes(self) -> None:
        """For a process that outlives its node, or that folder of it. No agent would serve or
        delete packs there. And a draining node can't leave while it gets each save."""
        members = self._refresh_placement()
        staying = [disk for disk in self._placement.disks if not disk.draining]
        if members and (disks := staying if len(staying) > 1 else self._placement.disks):
            homes = map(disk_of, filter(self._is_home, members))
            home = next((disk for disk in homes if disk in disks), None)
            self._has_own_disk = False
            self._me = home or (self._me if self._me in disks else random.choice(disks))
            self._has_own_disk = bool(home)

    def _is_home(self, node: Member) -> bool:
        """Whether that node serves the folder that this process writes."""
        home = self._home
        return home is not None and (node.host, node.data_dir) == (home.host, home.data_dir)

    def keep_copies(self, copies: int) -> None:
        """From now on. It doesn't wait for the registry, so the solver may call it."""
        if copies != self.copies:
            self.copies, self._placement = copies, self._placement.with_copies(copies)

    def close(self) -> None:
        """Cancel whatever is in flight, which then raises `SaveDelayed`."""
        self._peers.close()

    def reopen(self) -> None:
        """After `close`, once what it cancelled has ended."""
        self._own_disk.settle()
        self._peers.reopen()

    def _place(self, staged: Staged, number: int, problems: dict[str, str]) -> None:
        """Put the pack on enough disks that have no known `problems`, and release it."""
        holders: list[Disk] = []
        self._write(staged, number, holders, problems, goes_round=not self.shares_files)
        if not self._placement.enough(holders):
            self._refresh_placement()
            problems = {node: why for node, why in problems.items() if node not in self.slow_disks}
            self._write(staged, number, holders, problems, goes_round=False)
        if self._rates.is_slow(self._me.node, staged.size) and self._can_do_without(self._me, ()):
            self._rates.go_round(self._me.node)  # next time, since it was staged there
        self._peers.check_open()
        if not self._placement.counts(holders):
            self._rates.forget()  # a slow disk is better than none
            self._pieces = _MOST_PIECES if len(self._placement.disks) > self.copies else 1
            raise SaveDelayed(self._placement.shortfall(problems))
        staged.holders = tuple(disk.node for disk in holders)
        staged.release()

    def _can_do_without(self, disk: Disk, nor: Collection[str]) -> bool:
        unusable = {disk.node, *nor}
        return self._placement.enough([d for d in self._placement.disks if d.node not in unusable])

    def _write(
        self,
        staged: Staged,
        number: int,
        holders: list[Disk],
        problems: dict[str, str],
        goes_round: bool,
    ) -> None:
        """Write here and to partners at once, then to other disks in place of any that fails.

        If it `goes_round` slow disks, they count as failed wherever others can stand in.
        """

        def write(disk: Disk) -> None:
            def advancing(rate: float, left: int) -> None:
                self._rates.note(disk.node, rate)
                is_slow = goes_round and self._rates.is_slow(disk.node, left)
                if is_slow and self._can_do_without(disk, [*problems]):
                    self._rates.go_round(disk.node)
                    raise OSError(SLOW)

            try:
                with self._waiting(f"the disk of {disk.node}"):
                    if disk.id == self._me.id and self._has_own_disk:
                        self._own_disk.keep(staged, advancing)
                    elif not (self._me in holders and self._link(staged, disk)):
                        with self._peers.session(disk) as session:
                            contents = staged.contents(self._peers.check_open)
                            done = session.put(staged.pack, staged.size, contents, advancing)
                        if done.is_draining and not disk.draining:
                            self._refresh_placement()
            except OSError as error:
                self._peers.check_open()  # or it is no fault of that disk
                problems[disk.node] = cause(error)
                self._failures[disk.node] += 1
            else:
                holders.append(disk)

        def plan() -> list[Disk]:
            has_tried_here = self._me.node in {*problems, *(disk.node for disk in holders)}
            own = [] if has_tried_here else [self._me]
            planned = holders + own
            return own + self._placement.choose(self._me, planned, problems, self._failures, number)

        while not self._placement.enough(holders):
            if not ((chosen := plan()) and self._placement.counts(holders + chosen)):
                break
            parallel_map(write, chosen, None if self.shares_files else FAN_OUT)
        holders.sort(key=lambda disk: disk.id != self._me.id)

    def _link(self, staged: Staged, disk: Disk) -> bool:
        """Whether that disk now shares this node's durable file. Another device can't."""
        if self.shares_files and disk.host == self._me.host:
            with suppress(OSError):
                link = protocol.Link(staged.pack, str(self._store.data_dir))
                return bool(self._peers.call(disk, link, STALL_SECONDS))
        return False

    def _any_is_linked(self, packs: Collection[str]) -> bool:
        """A team that shares files has one machine, so the leader sees all of its folders."""
        return any(PackStore(Path(node.data_dir), self._run).has_links(packs) for node in self.team)

    def _store_manifest(self, manifest: Manifest) -> Tile:
        encoded = msgspec.json.encode(manifest)
        staged = Staged(self._store, self._epoch, manifest.iteration, {"manifest": encoded})
        staged.fill(Snapshots(len(encoded)), None)
        return self.secure(staged)[0]

    def _learn_findings(self) -> dict[str, bytes]:
        known = self._findings or {}
        self._findings = known | self._ledger.findings(self._run, only_alias=bool(known))
        return self._findings

    def _receipt(self) -> SealedReceipt | None:
        if not self._saved:
            return None
        findings = self._learn_findings() if self._findings is None else self._findings
        return sealed(self._cluster, self._run, Receipt(self._saved, self._saves, findings))

    def _collect(
        self,
        before: int,
        packs: list[PackContents],
        listed: Copies | None = None,
        only: Callable[[str], bool] | None = None,
    ) -> None:
        """Send the last save's receipt, and have all but its `packs` deleted that is from an
        earlier epoch or from `before` that iteration, or `only` some of that.

        The save stands whatever happens here. What is left goes the next time.
        """
        keep, spared = frozenset(contents.pack for contents in packs), self.record.set_aside_epochs
        saved = self._saved
        settled = saved.iteration if saved and saved.epoch == self._epoch else 0

        def collect(store: PackStore) -> None:
            """It may run late, so it passes by the iterations that may yet be saved."""
            store.collect(self._epoch, settled, lambda pack: pack in keep, receipt, spared)

        with suppress(OSError, Fenced, SaveDelayed, RegistryUnavailable):
            receipt, unneeded = self._receipt(), (listed or self._copies()).other_packs(keep)
            if only:
                unneeded = {id_: [*filter(only, held)] for id_, held in unneeded.items()}
            order = protocol.Collect(before, unneeded, receipt, spared)
            self._peers.broadcast(order, self._placement.disks)
            self._departed.collect(self._present, collect)
            if self._cluster.folder:
                collect(handoff_store(self._cluster.folder, self._run))

    @property
    def _present(self) -> set[str]:
        return {disk.node for disk in self._placement.disks}

    def _lose_surplus(self, manifest: Manifest, listed: Copies, packs: list[PackContents]) -> bool:
        """Nodes that depart or return leave these `packs` of the last save with further copies.

        Those are deleted, unless the disks have the room to save everything anew, which also evens
        out their loads. True if that is left to do.
        """
        with suppress(RegistryUnavailable, SaveDelayed):
            copies, departed = self._placement.copies, self._departed.packs(self._present)
            packs = [c for c in packs if c.pack in departed or len(listed.holders(c.pack)) > copies]
            if not packs or (self._saved and self._saved.is_linked):
                return False
            size = copies * sum(tile.size for tile in manifest.tiles)
            if all_have_room(self._cluster, size // min(len(self.team), len(self._present) or 1)):
                return not any(disk.draining for disk in self._placement.disks)
            self._shed(packs, listed)
        return False

    def _shed(self, packs: list[PackContents], listed: Copies) -> None:
        """Delete the surplus copies of these packs of the last save. Links take no room."""
        if not (self._saved and self._saved.is_linked):
            departed = self._departed.packs(self._present)
            if left := [contents for contents in packs if contents.pack in departed]:
                self._departed.shed(self._present, listed.with_enough_intact(left))
            listed.shed(packs)

    def _packs_of(self, manifest: Manifest | None) -> list[PackContents]:
        saved = self._saved
        if saved is None:
            raise ValueError("The job has no save")
        manifest = self._committed or manifest
        if not manifest or (saved.epoch, saved.iteration) != (manifest.epoch, manifest.iteration):
            manifest = self._copies().manifest(saved)
        return _all_packs(saved, manifest)

    def _copies(self, refresh: bool = False, links: bool | None = None) -> Copies:
        """Unless told otherwise, new copies are `links` if those of the last save are."""
        if links is None:
            links = bool(self._saved and self._saved.is_linked)
        if refresh:
            self._refresh_placement()
        local = self._store if self._has_own_disk else None
        folder = self._cluster.folder
        return Copies(self._peers, self._placement, folder, local, self.slow_disks, links)

    def _refresh_placement(self, max_age: float = 0.0) -> list[Member]:
        """Not part of an ordinary `secure`, so a save's load on the registry is the leader's."""
        with suppress(RegistryUnavailable):
            members = self._cluster.members(max_age)
            avoided = {member.name for member in members if member.life in self._avoided}
            self._placement = Placement(live_disks(members), self.copies, avoided)
            self._me = next((d for d in self._placement.disks if d.node == self._me.node), self._me)
            if any(node.name == self._me.node and not self._is_home(node) for node in members):
                self._has_own_disk = False
            return members
        return []

    @contextmanager
    def _waiting(self, what: str) -> Iterator[None]:
        self._waits.append(what)
        try:
            yield
        finally:
            self._waits.remove(what)

    def _reached(self, step: Step, iteration: int, **details: object) -> None:
        reached(step, run=self._run, epoch=self._epoch, iteration=iteration, **details)


def is_linked(saved: Saved | None, store: PackStore) -> bool:
    """Whether its copies are links to one file. `store` shows that if its release didn't say."""
    if saved and saved.is_linked is None:
        return store.has_links(store.packs())
    return bool(saved and saved.is_linked)


def _all_packs(saved: Saved, manifest: Manifest) -> list[PackContents]:
    return by_pack([*manifest.tiles, saved.manifest])


def _last_save(record: JobRecord) -> Saved:
    if record.saved is None:
        raise ValueError("The job has no save")
    return record.saved
