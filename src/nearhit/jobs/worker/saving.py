"""When a job saves, and the background work that takes a save from staged to committed.

The leader decides and tells the others with each iteration's sums. One save runs at a time.
"""

import logging
import math
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from contextlib import contextmanager, suppress
from enum import IntFlag
from functools import partial

import msgspec
import numpy as np

from nearhit import waits
from nearhit.clock import awake
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.jobs.regrouping import Changes, Regrouping, named
from nearhit.jobs.team import Team
from nearhit.jobs.worker.save_schedule import LONGEST_GAP, Schedule
from nearhit.state.arrays import Saves
from nearhit.state.errors import Fenced, SaveDelayed, StateLost
from nearhit.state.node_arrays import NodeArrays, Part
from nearhit.state.packs import most_parity_bytes
from nearhit.state.records import JobRecord, Manifest, Tile, array_of
from nearhit.state.saves import tiling
from nearhit.state.saves.guard import LOOK_SECONDS, CopyGuard, pause_after_scrub
from nearhit.state.saves.saver import Saver, Staged
from nearhit.team.ending import Ending
from nearhit.team.mesh import PATIENCE, Mesh, MeshBroken

log = logging.getLogger(__name__)

LEAST = 2
"""The saves that a job aims at, however short it is."""
NOTICE_STEPS = 2
"""The iterations in which a solver that owes something can clear its debts."""
_WAIT_BEFORE_WRITING = 2.0
"""The most seconds that a finished solve spends on those, since its end deletes them."""
_RETRY_GAP = 2.0
_SLOWEST_DISK = 20e6
"""Bytes a second. The solve stops waiting for a first save that runs slower than this."""
_READ_RATE = 1e9
"""Bytes a second. The first scrub pauses as if one had just ended, since the copies are fresh."""
_ONE_DISK = "only one node has a disk, so nothing counts as saved"
_SAVED, _WHY, _BECAUSE = "saved", "why not saved", "not saved because"
_GO = "save now"


class Order(IntFlag):
    """What the leader tells every node to save after an iteration."""

    NONE = 0
    STATE = 1
    """The arrays that are always saved."""
    DATA = 2
    """Those that are saved once. Alone, it is a save of iteration 0, which has no state yet."""
    EVERYTHING = STATE | DATA
    REGROUP = 4
    """The team then waits for the save, and ends the epoch."""
    STANDBY = 8
    """The save is staged, but travels only if the job's end takes long or comes to need it."""
    NOTICE = 16
    """Nothing more is saved now, but the state is to be ready for a save in `NOTICE_STEPS`."""


class _Secured(msgspec.Struct, array_like=True):
    """A worker's tiles of one save, and the nodes whose slow disks it goes round."""

    tiles: list[Tile]
    slow_disks: list[str]


_SAVES = {Order.STATE: Saves.ALWAYS, Order.DATA: Saves.ONCE}


@waits.on(waits.PEER)
class Saving:
    """One worker's saves in one epoch. The leader's also decides when, and commits them."""

    def __init__(
        self,
        saver: Saver,
        mesh: Mesh,
        saved: list[int],
        iterations: int,
        every: int | None,
        arrays: NodeArrays,
        gathers_volume: bool = True,
        changes: Changes | None = None,
    ) -> None:
        self._saver, self._mesh, self._arrays = saver, mesh, arrays
        state_bytes = self._bytes_of(Order.STATE)
        self.iterations, self._every = iterations, every
        self.starts_from_zero = True
        """If not, the job must have a save before it writes, since it may replace its start."""
        self.saved = list(saved)
        self._tried = max(saved, default=0)
        """The iteration of the last save that was begun."""
        self._furthest_tried = 0
        self._failed: tuple[int, ...] = ()
        """Leader: the iterations whose saves have failed since the last commit."""
        self._clears_later = False
        self.seconds: list[float] = []
        self._delay = "" if saver.can_save else _ONE_DISK
        self._slow_disks: set[str] = set()
        """Leader: the nodes whose disks the last save went round."""
        self._lasting: list[Tile] | None = None
        """Leader: the tiles that the next save carries over. None if it must write them."""
        self.manifest: Manifest | None = None
        """Of the save that is loaded, and on the leader of each later one."""
        self._idle = threading.Event()
        self._idle.set()
        self._stands_by = False
        """Leader: whether a staged save has yet to be sent on its way."""
        self._patience_at_the_end = 0.0
        self._began = awake()
        self.patience = 10 + state_bytes / _SLOWEST_DISK
        """Seconds after which a save is overdue."""
        machines = len({node.host for node in saver.team})
        self._schedule = Schedule(state_bytes, machines, gathers_volume, self._began)
        team = Team.of(saver.record)
        self._left_out, self._failures = team.left_out, team.failures
        self._is_stuck = team.failures_since_save > 1
        """Whether the last epoch gained nothing, and this one has yet to."""
        self._follows_a_failure = any(not each.planned for each in team.recoveries[-1:])
        """Until this epoch has saved its state."""
        periods = [recovery.iteration // every for recovery in team.recoveries[-2:] if every]
        self._every_suffices = len(set(periods)) > 1
        """Whether the last epoch reached a save that the user asked for. Then none is added."""
        self._changes = changes or Changes()
        self._regrouping: Regrouping | None = None
        self._regroups_from = -math.inf
        self._postponed, self._ready_at = Order.NONE, 0
        """Leader: a save that waits for the solver's debts, and the last iteration announced."""
        saver.avoid(self._left_out)
        mesh.on_end(saver.close)
        self._guard = CopyGuard(saver)
        self._ended = -math.inf
        self._retry_after: float | None = None
        """Leader: seconds from a failed save to the next try. They double until one commits."""
        mesh.control.on_message(_WHY, self._find_delay)
        mesh.control.on_message(
            _BECAUSE, lambda _, __, text: self._note_delay(bytes(text).decode())
        )
        this = weakref.proxy(self)  # a cycle would keep the arrays until the collector runs
        saver.on_late_commit = lambda late: this._note_commit(late, late.iteration, late.tiles)
        if mesh.rank == 0 and not saver.record.saved and saver.record.epoch > 1:
            self._in_background(partial(saver.clear_away, 0, None))

    @property
    def notice(self) -> str:
        """What the user should know about the saves, if anything."""
        if self._regrouping and (self._idle.is_set() or self.was_busy_within(0)):
            return ""  # it cancels other work, which is no cause for alarm
        problem = self._delay or self._guard.problem or self._saver.shortage
        if self._slow_disks and not problem:
            return f"saves go round the slow disk of {named(sorted(self._slow_disks))}"
        return problem

    @property
    def can_save(self) -> bool:
        return self._saver.can_save

    @property
    def confirmed(self) -> list[int]:
        """The iterations that the user is told are saved."""
        return self.saved if self._saver.has_saved else []

    def follow(self, every: int | None, copies: int) -> None:
        """The latest command's settings. Every rank needs the `copies`, which 0 leaves alone."""
        self._every = every
        if copies:
            self._saver.keep_copies(copies)

    def open(self, record: JobRecord) -> Manifest:
        """Collective. The last save's manifest. There follow its loads, and then `take_over`."""
        mesh = self._mesh
        with self._cancelled_by_the_mesh():
            stored = b"" if mesh.rank else self._saver.read_manifest(record)
            stored = mesh.share(stored, bytes, ("manifest", 0, 0))
            self.manifest = self._saver.open_saved(record, stored)
        return self.manifest

    def resume(self, record: JobRecord, cores: int) -> Manifest:
        """Collective. Fill the saved arrays from the last save: `open`, `load` and `take_over`."""
        manifest = self.open(record)
        self.load(self.parts(Order.EVERYTHING if manifest.iteration else Order.DATA), cores)
        self.take_over(is_whole=True)
        return manifest

    def parts(self, order: Order) -> list[Part]:
        """This node's, of what such a save writes."""
        return self._arrays.saved(*(_SAVES[each] for each in order if each in _SAVES))

    def _bytes_of(self, order: Order) -> int:
        return sum(part.values.nbytes for part in self.parts(order))

    def disk_bytes(self, order: Order) -> int:
        """About what all copies of this node's part of such a save take."""
        size = self._bytes_of(order)
        return self._saver.copies * (size + most_parity_bytes(size))

    def load(self, parts: list[Part], cores: int) -> None:
        """Fill these parts from that save, or raise `StateLost`."""
        manifest = self.manifest
        assert manifest

        def load(tiles: tiling.Tiles) -> None:
            self._saver.load(manifest, tiles, cores)

        with self._cancelled_by_the_mesh():
            tiling.fill(parts, manifest, load, self._arrays.pager)

    def load_unless_lost(self, name: str, cores: int, can_remake: Callable[[], bool]) -> bool:
        """Collective. False if some of that array is lost, and the leader `can_remake` it."""
        loss = ""
        try:
            self.load([part for part in self.parts(Order.DATA) if part.array.name == name], cores)
        except StateLost as error:
            loss = str(error)
        mesh = self._mesh
        loss = next(filter(None, mesh.gather(loss, str)), "")
        loss, is_final = mesh.share((loss, bool(loss) and not can_remake()), tuple[str, bool])
        if is_final:
            raise StateLost(loss)
        if loss:
            log.warning("making %s again. %s", name, loss)
        return not loss

    def take_over(self, is_whole: bool) -> None:
        """Collective. Go on from the save that was loaded. The leader restores its copies.

        Unless it `is_whole`, the next save holds everything.
        """
        manifest = self.manifest
        assert manifest
        slow_disks = self._mesh.gather(self._saver.slow_disks, list[str], ("loaded", 0, 0))
        if self._mesh.rank:
            return
        self._note_slow_disks(slow_disks)
        self._keep(manifest)
        lasting = [part.array for part in self.parts(Order.DATA)]
        if is_whole and tiling.as_saved(manifest, lasting) == [*map(tiling.described, lasting)]:
            tiles = self._lasting_of(manifest.tiles)
            self._lasting = None if self._saver.should_save_anew else tiles
        if self._saver.can_save:
            verify = self._follows_a_failure
            self._in_background(lambda: self._saver.repair(manifest, verify))

    def _note_slow_disks(self, found: list[list[str]]) -> None:
        """Leader: those that each worker goes round. The copies that it restores do so too."""
        self._slow_disks = {node for nodes in found for node in nodes}
        self._saver.go_round(self._slow_disks)

    def _lasting_of(self, tiles: list[Tile]) -> list[Tile]:
        names = {part.array.name for part in self.parts(Order.DATA)}
        return [tile for tile in tiles if array_of(tile) in names]

    @property
    def _needed(self) -> Order:
        """What a save of the present iteration must write."""
        return Order.EVERYTHING if self._lasting is None else Order.STATE

    def save_lasting_anew(self) -> None:
        """The arrays that are saved once have changed, so the next save holds everything."""
        self._lasting = None

    def regroup(
        self,
        without: str,
        reason: str,
        rate: float = math.inf,
        pace: float = math.inf,
        others: tuple[str, ...] = (),
    ) -> None:
        """Leader, from any thread: go on without this node and any `others`, from the next save.

        The team stops for that save, since whatever it did meanwhile would be lost. But if the
        node's tiles would take longer, at its `rate` in bytes a second, than doing again all since
        the last save, it goes back to that one. An iteration without the node takes at most `pace`
        seconds. A node that the team has had to take back stays.
        """
        lives = tuple(node.life for node in self._saver.team if node.name in (without, *others))
        if not any(life in self._left_out for life in lives):
            ending = Ending(reason, without, leave_out=True, also_left_out=others)
            self._regrouping = Regrouping(ending, lives, rate)
            self._schedule.best_pace = min(self._schedule.best_pace, pace)

    def announces(self, iteration: int) -> bool:
        """Leader: whether the user has asked for the save of which this iteration gives notice."""
        return bool(self.can_save and self._every and not (iteration + NOTICE_STEPS) % self._every)

    def when_clear(self, order: Order, iteration: int, owes: bool) -> Order:
        """Leader: what becomes of that decision. A state that `owes` debts is given notice first.

        A save holds no debts. After the last iteration none would be repaid anyway.
        """
        postponed, self._postponed = self._postponed, Order.NONE
        if iteration >= self.iterations:
            return order
        order |= postponed if self.can_save else Order.NONE
        if owes and Order.STATE in order:
            self._postponed, order = order, Order.NONE
        if self.announces(iteration) or (self._postponed and iteration >= self._ready_at):
            self._ready_at = iteration + NOTICE_STEPS
            order |= Order.NOTICE
        return order

    def decide(self, iteration: int, urgent: bool) -> Order:
        """The leader's choice after `iteration`."""
        self._schedule.note_iteration(awake(), self._ended if self._idle.is_set() else math.inf)
        if not self._saver.can_save:
            self._delay = _ONE_DISK
            return Order.NONE
        last = iteration == self.iterations
        if not (last or urgent) and (regrouping := self._due_regrouping(iteration)):
            redo = self._schedule.seconds_to_redo(iteration, max(self.saved, default=None))
            if redo < self._bytes_of(self._needed) / regrouping.rate:
                self._mesh.end_with(regrouping.ending)
            return Order.REGROUP | self._needed
        if self._guard.lost and self._is_idle() and awake() - self._began > _RETRY_GAP:
            self._lasting = None  # the nodes still have everything in memory
            return Order.EVERYTHING
        needs_its_start = last and not (self.saved or self.starts_from_zero)
        if urgent or needs_its_start or (self._every and iteration % self._every == 0):
            due = self.wait()
        elif not last and self._expects_a_failure(iteration):
            due = True
        elif self._every:
            missed = self._tried < iteration - iteration % self._every
            due = self._is_idle() and (missed or self._is_time_to_retry())
            if not (due or last or self.saved or self._retry_after) and self._idle.is_set():
                return Order.DATA
        elif last:
            is_quick = self._schedule.duration < _WAIT_BEFORE_WRITING
            due = is_quick and len(self.saved) < LEAST and self.wait(_WAIT_BEFORE_WRITING)
            due &= len(self.saved) < LEAST
            if not due and self._should_stand_by():
                return Order.STANDBY | self._needed
        elif not self._is_idle() or (self._delay and awake() - self._began < _RETRY_GAP):
            due = False
        else:
            gap, owed = awake() - self._began, len(self.saved) < LEAST
            due = self._schedule.is_due(iteration, self.iterations, gap, owed)
            if not due and not self.saved:
                return Order.DATA
            due |= self._lasting is None
            due |= self._is_time_to_retry()
        if not due:
            return Order.NONE
        may_renew = self._retry_after is None and not (last or urgent)
        return Order.EVERYTHING if may_renew and self._should_move_lasting() else self._needed

    def _should_move_lasting(self) -> bool:
        """Each commit reads all copies of it, and so would wait for a slow disk that has one."""
        holders = {node for tile in self._lasting or () for node in tile.holders}
        return self._saver.has_surplus or bool(holders & self._slow_disks)

    def _should_stand_by(self) -> bool:
        return self._schedule.is_due_at_the_end(awake() - self._began) and self._is_idle()

    def _due_regrouping(self, iteration: int) -> Regrouping | None:
        if not self._regrouping and awake() >= self._regroups_from:
            left, schedule = self.iterations - iteration, self._schedule
            self._regrouping = self._changes.due(left, schedule.pace, schedule.duration)
        return self._regrouping

    def _expects_a_failure(self, iteration: int) -> bool:
        """So soon that a save is due, whatever the schedule."""
        if self._every_suffices or self._retry_after is not None:
            return False
        if self._is_stuck:
            return self.wait()  # for the repair of the save that was loaded
        gap, left = awake() - self._began, self.iterations - iteration
        interval = self._failures.interval(time.time())
        is_due = self._schedule.is_due_between_failures(gap, left, interval)
        if self._follows_a_failure and not self._every:
            is_due |= self._schedule.is_due_after_a_failure(gap, left)
        return is_due and self._idle.is_set()

    def _is_time_to_retry(self) -> bool:
        return self._retry_after is not None and awake() - self._ended >= self._retry_after

    def was_busy_within(self, seconds: float) -> bool:
        """Whether a save has kept this node busy within that time, and is not overdue."""
        if self._idle.is_set():
            return awake() - self._ended < seconds
        return self._stands_by or awake() < self._began + self.patience

    def owes_a_save(self) -> bool:
        """Whether the running save must be waited for before the volumes get their names."""
        return bool(self._every) or not (self.saved or self.starts_from_zero)

    def wait(self, seconds: float = math.inf) -> bool:
        """Wait for the running save, unless it has been much slower than saves should be."""
        self.stop_standing_by()
        until = min(self._began + self.patience, awake() + seconds)
        while awake() < until and not self._idle.wait(LOOK_SECONDS):
            self._mesh.check()
        return self._is_idle()

    def stop_standing_by(self) -> None:
        """Leader: the job needs the save that it has only staged, if there is one."""
        if self._stands_by:
            self._began, self._stands_by = awake(), False

    def wait_together(self) -> None:
        """Collective. The whole team waits as the leader does."""
        self._mesh.share(self._mesh.rank == 0 and self.wait(), bool)

    def _is_idle(self) -> bool:
        """Tells the user what an overdue save is waiting for."""
        if self._idle.is_set():
            return True
        if awake() >= self._began + self.patience:
            self._find_delay()
        return False

    def _find_delay(self, *_: object) -> None:
        """Follow the wait down the tree, to a node that tells the leader what it is waiting for."""
        control = self._mesh.control
        if below := control.awaited(_SAVED):
            control.post(below[0], (_WHY, 0, 0))
        elif (cause := self._saver.waiting_for) and self._mesh.rank:
            control.post(0, (_BECAUSE, 0, 0), np.frombuffer(cause.encode(), np.uint8))
        elif self._mesh.rank == 0:
            self._note_delay(cause or "the registry")

    def _note_delay(self, cause: str) -> None:
        if not self._idle.is_set():
            self._delay = f"saves are delayed, waiting for {cause}"

    def start(
        self,
        iteration: int,
        order: Order,
        meta: bytes,
        pool: Executor,
    ) -> None:
        """Every rank calls this on the leader's order. Then its arrays may change again."""
        if Order.REGROUP in order:
            self._clear_the_way()
        self._patience_at_the_end = self._schedule.seconds_of_long_writing(awake() - self._began)
        self._began, self._tried = awake(), iteration
        self._furthest_tried = max(self._furthest_tried, iteration)
        self._stands_by = Order.STANDBY in order and self._mesh.rank == 0
        self._schedule.note_save(self._bytes_of(order) / max(self._bytes_of(Order.STATE), 1))
        pause = 2 * self._retry_after if self._retry_after else _RETRY_GAP
        self._retry_after = min(pause, LONGEST_GAP)
        staged: list[list[Staged]] | str
        try:
            staged = self._stage(iteration, order, pool)
        except (OSError, SaveDelayed) as error:
            staged = self._blame(error)
        self._in_background(lambda: self._complete_or_clear(iteration, order, staged, meta))
        if Order.REGROUP in order:
            self._end_after_saving(iteration)

    def _stage(self, iteration: int, order: Order, pool: Executor) -> list[list[Staged]]:
        """What lasts has packs of its own, or it would keep this state on disk to the end."""
        groups: list[list[Staged]] = []
        try:
            for kind in (Order.DATA, Order.STATE):
                if tiles := tiling.tiles_of(self.parts(order & kind)):
                    groups.append(self._saver.stage_all(iteration, tiles, pool))
        except BaseException:
            _release(groups)
            raise
        return groups

    def _secure(self, groups: list[list[Staged]]) -> _Secured:
        try:
            tiles = [tile for packs in groups for tile in self._saver.secure_all(packs)]
        finally:
            _release(groups)
        return _Secured(tiles, self._saver.slow_disks)

    def _clear_the_way(self) -> None:
        """Collective. A save that is running would wait for the slow node as a partner too."""
        lives = self._mesh.share(self._regrouping and self._regrouping.avoided, list[str])
        is_cut_short = not self._idle.is_set()
        self._saver.close()
        self.wait_until_idle()
        self._saver.reopen()
        self._mesh.check()
        self._saver.avoid(lives)
        if self._mesh.rank == 0 and is_cut_short:  # before its commit, or before its collection
            self._clear_away(and_surplus=False)
        self._mesh.share(None, None)

    def _clear_away(self, and_surplus: bool = True) -> None:
        """Leader, while no save is under way."""
        self._saver.clear_away(self._furthest_tried + 1, self.manifest, and_surplus)

    def make_room(self) -> None:
        """Collective. Leave only the last save on the disks, once a running one has ended."""
        if self._mesh.rank == 0 and self.wait():
            self._clear_away()
        self._mesh.share(None, None)

    def _end_after_saving(self, iteration: int) -> None:
        """Collective. If the save fails, the team goes on as it is."""
        self.wait_until_idle()
        regrouping, self._regrouping = self._regrouping, None
        if regrouping and iteration in self.saved:
            self._mesh.end_with(regrouping.ending)
        self._regroups_from = awake() + (self._retry_after or 0)
        self._mesh.share(None, None)

    def wait_until_idle(self) -> None:
        """The user hears what an overdue save waits for, and in the end the epoch is given up."""
        mesh, deadline = self._mesh, awake() + self.patience + PATIENCE
        while not self._idle.wait(LOOK_SECONDS):
            if mesh.rank == 0 and not self._is_idle() and awake() > deadline:
                mesh.end(f"the team waited {PATIENCE:.0f} s for a save: {self._delay}")
            mesh.check()
        self._mesh.check()

    def _stand_by(self, iteration: int) -> None:
        """Collective, in the background. The epoch of a job that finishes first just ends."""
        until = awake() + self._patience_at_the_end
        while self._stands_by and not self._mesh.ended.wait(LOOK_SECONDS):
            if awake() >= until or self._changes.drain:
                self.stop_standing_by()
        self._mesh.check()
        self._mesh.share(None, None, (_GO, iteration, 0))

    def _complete_or_clear(
        self, iteration: int, order: Order, staged: list[list[Staged]] | str, meta: bytes
    ) -> None:
        try:
            self._complete(iteration, order, staged, meta)
        except (OSError, SaveDelayed, RegistryUnavailable, StateLost):
            if self._mesh.rank == 0:
                self._clear_away()
                if 0 < iteration != self.iterations:  # only those two are ever tried again
                    self._failed = (*self._failed, iteration)
                if not self._clears_later:
                    self._clears_later = True
                    threading.Thread(target=self._clear_later, name="failed", daemon=True).start()
            raise

    def _clear_later(self) -> None:
        """What a silent registry or an absent disk has kept of failed saves. It would take the
        next save's room, and hold up that disk's drain."""
        cleared = None
        with self._ending_the_epoch():
            while not self._mesh.ended.wait(LOOK_SECONDS):
                with suppress(OSError, SaveDelayed, RegistryUnavailable, StateLost):
                    disks = (failed := self._failed) and self._saver.disks_up()
                    if self._saver.is_in_doubt or (disks and disks != cleared):
                        self._saver.clear_failed(failed, self.manifest)
                        cleared = disks

    def _complete(
        self, iteration: int, order: Order, staged: list[list[Staged]] | str, meta: bytes
    ) -> None:
        mine: _Secured | str
        if Order.STANDBY in order:
            self._stand_by(iteration)
        try:
            mine = staged if isinstance(staged, str) else self._secure(staged)
        except (OSError, SaveDelayed) as error:
            mine = self._blame(error)
        parts = self._mesh.gather(mine, _Secured | str, (_SAVED, iteration, 0))
        if self._mesh.rank:
            return
        if failures := [part for part in parts if isinstance(part, str)]:
            raise SaveDelayed(failures[0])
        if (carried := [] if Order.DATA in order else self._lasting) is None:
            raise SaveDelayed("the data term must be saved again")
        tiles = [*carried, *(tile for part in parts for tile in part.tiles)]
        self._note_slow_disks([part.slow_disks for part in parts])
        arrays = [tiling.described(part.array) for part in self.parts(order | Order.DATA)]
        self._note_commit(self._saver.commit(iteration, tiles, meta, arrays), iteration, tiles)
        self.seconds.append(awake() - self._began)
        self._delay, self._retry_after, self._is_stuck = "", None, False
        self._follows_a_failure &= Order.STATE not in order
        if written := sum(tile.size for tile in parts[0].tiles):
            self._schedule.duration = self.seconds[-1] * self._bytes_of(Order.STATE) / written
        self.patience = max(4 * self._schedule.duration, 5.0)

    def _note_commit(self, manifest: Manifest, iteration: int, tiles: list[Tile]) -> None:
        self._keep(manifest)
        self._lasting = self._lasting_of(tiles)
        self.saved.append(iteration)
        self._failed = tuple(later for later in self._failed if later > iteration)

    def _keep(self, manifest: Manifest) -> None:
        """Leader: this is the last save. From the first one on, a thread guards its copies."""
        first, self.manifest = not self._guard.has_save, manifest
        self._guard.follow(manifest)
        if first:
            threading.Thread(target=self._guard_copies, name="copies", daemon=True).start()
            threading.Thread(target=self._scrub_copies, name="scrub", daemon=True).start()

    def _guard_copies(self) -> None:
        with self._ending_the_epoch():
            while not self._mesh.ended.wait(LOOK_SECONDS):
                self._guard.look(awake())

    def _scrub_copies(self) -> None:
        with self._ending_the_epoch():
            pause = pause_after_scrub(self._bytes_of(Order.DATA) * self._saver.copies / _READ_RATE)
            while not self._mesh.ended.wait(pause):
                pause = self._guard.scrub()

    @contextmanager
    def _ending_the_epoch(self) -> Iterator[None]:
        """For background work, whose failure nobody else would see."""
        try:
            yield
        except (Fenced, MeshBroken) as error:
            self._mesh.end(str(error))
        except Exception as error:
            log.exception("saving failed")
            self._mesh.end(
                self._blame(f"saving failed: {error!r}"), self._mesh.names[self._mesh.rank]
            )

    @contextmanager
    def _cancelled_by_the_mesh(self) -> Iterator[None]:
        """The mesh's end closes the saver. What that interrupts must not fail the job."""
        try:
            yield
        except SaveDelayed:
            self._mesh.check()
            raise

    def _blame(self, error: object) -> str:
        return f"node {self._mesh.names[self._mesh.rank]}: {error}"

    def _in_background(self, task: Callable[[], None]) -> None:
        def run() -> None:
            with self._ending_the_epoch():
                try:
                    task()
                except (OSError, SaveDelayed, RegistryUnavailable) as error:
                    self._delay = f"saves are delayed: {error}"
                except StateLost as error:
                    self._lasting = None  # the nodes still have them, for the next save
                    self._delay = f"saves are delayed: {error}"
            self._ended = awake()
            self._idle.set()

        self._idle.clear()
        threading.Thread(target=run, daemon=True).start()


def _release(groups: list[list[Staged]]) -> None:
    for packs in groups:
        for staged in packs:
            staged.release()
