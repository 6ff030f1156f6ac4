"""What one worker does in one epoch of any job: iterate and save in lockstep, and end in order."""

import math
import threading
import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from contextlib import AbstractContextManager, ExitStack, nullcontext, suppress
from functools import partial
from typing import Protocol

import numpy as np

from nearhit.cache.local.codes import Damaged
from nearhit.clock import awake
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.jobs.kinds import Seat
from nearhit.jobs.queue.admission import Queue
from nearhit.jobs.records import BEFORE_ITERATING, WAITING, JobRecords, Orders, Progress, Settings
from nearhit.jobs.regrouping import Regrouping
from nearhit.jobs.team import gave_way
from nearhit.jobs.worker import outside
from nearhit.jobs.worker.link import Link
from nearhit.jobs.worker.outside import Outside, Party
from nearhit.jobs.worker.saving import Order, Saving
from nearhit.jobs.worker.standstill import Standstill
from nearhit.state.errors import DiskFailed, Fenced, SaveDelayed, StateLost, TransferFailed
from nearhit.state.ledger import Ledger
from nearhit.state.node_arrays import NodeArrays
from nearhit.state.records import counts_as_saved
from nearhit.state.saves.saver import Saver
from nearhit.team.ending import Ending
from nearhit.team.mesh import MeshBroken

_BEAT = 0.2
_BEATS_TO_A_LOOK = 2
_RECENT = 10
_LENGTH = "length"
PARK_AFTER = 60.0
"""Seconds for which a solved job keeps its nodes while it lacks a command."""
_PARKING_SECONDS = 5.0
_PARK_AGAIN_SECONDS = 10.0
_PARK_NOW = "park now"

RECOVERABLE = (
    MeshBroken,
    Damaged,
    Fenced,
    SaveDelayed,
    StateLost,
    RegistryUnavailable,
    ConnectionError,
    TimeoutError,
)
"""Failures that end the epoch but not the job. The next election finds out what is really lost."""


class Solver(Protocol):
    """One node's side of a solve. All nodes iterate together."""

    @property
    def iteration(self) -> int: ...

    @property
    def last_iteration(self) -> int:
        """It may grow."""

    @property
    def length(self) -> int:
        """The iterations up to that one which count."""

    def set_length(self, iterations: int) -> None:
        """Collective, between two steps. It may have to make more, and makes at least one."""

    def iterate(self, vote: Callable[[], Sequence[float]]) -> np.ndarray:
        """Take a step and count it. Then call `vote`, and return its sum over the nodes."""


class Pace:
    """A watch for slow nodes, whose figures join each iteration's sum. This one finds none."""

    wants_quiet = False
    """Leader: whether the next iteration should wait for the running save."""

    def measure(self) -> np.ndarray:
        return np.zeros(0)

    def judge(self, total: np.ndarray, seconds: float, left: int) -> None:
        """Take in that sum, for an iteration of these `seconds` after which `left` are to come."""


class BaseEpoch(ABC):
    """One worker's work with one team, from the last save until the job or the team ends.

    A kind of job writes `_run`, which allocates its declared arrays and calls, in turn:
    `_begin_saving`; `_saving.resume` if the record has a save; `_iterate`; and `_suspend` or
    `_link.conclude`.
    """

    recoverable: tuple[type[BaseException], ...] = RECOVERABLE
    unfit: tuple[type[BaseException], ...] = (DiskFailed,)
    """Failures after which the job goes on without this node."""

    def __init__(self, seat: Seat, iterations: int, link: Link | None = None) -> None:
        cluster, job, record, team, mesh, self._changes, _ = seat
        self._cluster, self._job, self._record = cluster, job, record
        self._team, self._mesh = team, mesh
        self._node, self._leads = team.members[mesh.rank], mesh.rank == 0
        self._job_records = JobRecords(cluster.registry, job)
        self._orders = self._job_records.orders.peek() or Orders(Settings())
        self._asked_length = self._job_records.length(record)
        self._length = self._leads and self._asked_length.follow()
        self._ledger = Ledger(cluster.registry, job)
        self._link = link = link or Link(self._job_records, cluster.secret, mesh)
        self._progress = Progress(job, iterations, nodes=mesh.size, epoch=record.epoch)
        self._posting, self._started = threading.Lock(), False
        self._recent_seconds = deque([0.0], _RECENT)
        self._command = Party(
            "the recon command",
            lambda: bool(link.notice),
            link.reaches_a_command,
            link.command_unheard_for,
        )
        registry = Party("the registry", lambda: link.registry_is_down, link.reaches_the_registry)
        self._outside = Outside(mesh, [self._command, registry], self._node.life in team.left_out)
        self._is_solved, self._hurried_at = False, -math.inf
        mesh.control.on_message(_PARK_NOW, self._park_now)

    def run(self) -> None:
        """Returns once the job is done or suspended. Raises if the epoch ends first."""
        self._mesh.on_failure = self._fail
        for task in (self._watch, self._beat) if self._leads else (self._watch,):
            threading.Thread(target=task, name=task.__name__.lstrip("_"), daemon=True).start()
        with ExitStack() as stack:
            stack.push(self._end_on_failure)
            self._run()

    @abstractmethod
    def _run(self) -> None: ...

    def _before_saving(self) -> None:
        """Bring the arrays that are always saved up to date."""
        return None

    def _owes(self) -> bool:
        """Whether the state has errors that later steps repay, by means that no save holds."""
        return False

    def _clear_debts(self) -> None:
        """Collective. Owe nothing after `NOTICE_STEPS` more iterations."""
        return None

    def _notes(self) -> bytes:
        """What the leader keeps in a save's manifest."""
        return b""

    def _timed(self, phase: str) -> AbstractContextManager[object]:
        return nullcontext()

    def _on_iteration(self) -> None:
        return None

    def _release_inputs(self) -> None:
        """After each iteration, once no later epoch would begin from the job's inputs."""
        return None

    def _on_beat(self) -> None:
        """The leader's, on a thread of its own, while the registry answers."""
        return None

    def _notice(self) -> str:
        """What the user should know before all else."""
        return ""

    def _begin_saving(
        self, stack: ExitStack, arrays: NodeArrays, snapshot: int, gathers: bool = False
    ) -> Saver:
        """`snapshot` bytes may hold a save while it travels. A job that `gathers` its state into
        one output may save at its end, in case the writing fails."""
        settings = self._orders.settings
        saver = Saver(
            self._cluster, self._job, self._record.epoch, self._node, self._team.members,
            arrays.pager, snapshot, settings.copies,
        )  # fmt: skip
        self._saved_findings = saver.large_findings
        stack.callback(saver.close)
        # Again, to unblock every thread before the stack's callbacks wait for them.
        stack.push(self._end_on_failure)
        self._saving = Saving(
            saver, self._mesh, self._record.saves, self._progress.iterations,
            settings.save_every, arrays, gathers, self._changes,
        )  # fmt: skip
        self._started = True
        return saver

    def _iterate(self, solver: Solver, pool: Executor, pace: Pace | None = None) -> bool:
        """True after the last iteration, and False if the job was told to stop before it."""
        self._solver, pace = solver, pace or Pace()
        if self._leads:
            manifest = self._saving.manifest
            if manifest and (kept := manifest.findings.get(_LENGTH)):
                self._asked_length.take_from_a_save(kept)
            self._follow_the_length()
        self._steer(self._mesh.share(self._length or 0, int))
        if self._mesh.share(self._saving.announces(solver.iteration), bool):
            self._clear_debts()
        at_start = self._notes()
        self._progress.state = "solving"
        while solver.iteration < solver.last_iteration:
            began = time.perf_counter()
            agreed = solver.iterate(partial(self._vote, pace))
            self._recent_seconds.append(seconds := time.perf_counter() - began)
            self._steer(int(agreed[5]))
            self._progress.iteration = iteration = solver.iteration
            self._saving.follow(self._orders.settings.save_every, int(agreed[3]))
            pace.judge(agreed[6:], seconds, solver.last_iteration - iteration)
            if not agreed[4]:
                self._release_inputs()
            self._on_iteration()
            if Order.NOTICE in (order := Order(int(agreed[0]))):
                self._clear_debts()
            if (order := order & ~Order.NOTICE) == Order.DATA:
                self._save(0, order, at_start, pool)
            elif order:
                self._save(iteration, order, self._notes() if self._leads else b"", pool)
            if agreed[1]:
                return False
            if agreed[2]:
                self._saving.wait_together()
        self._note_solved(solver)
        return True

    def _note_solved(self, solver: Solver) -> None:
        """From now on the job may be parked. One without iterations calls this itself."""
        self._solver, self._is_solved = solver, True
        self._link.await_commands_for(PARK_AFTER)

    def _follow_the_length(self) -> None:
        self._length = self._asked_length.follow()
        if self._started:
            self._saved_findings[_LENGTH] = self._asked_length.for_a_save

    def _steer(self, length: int) -> None:
        """Collective. A request counts once, so the solver may also choose its own end."""
        solver, progress = self._solver, self._progress
        if length and length != progress.steered_to:
            solver.set_length(length)
        progress.iterations = self._saving.iterations = solver.last_iteration
        progress.discarded, progress.steered_to = solver.last_iteration - solver.length, length

    def _park_if_unattended(self, pool: Executor) -> None:
        """Collective, after `CommandGone`. Save the solved state, and give up the nodes.

        The agents then end the workers. This returns if the job stays, or a command has come.
        Whatever stands in the way, it is tried again.
        """
        mesh, saving = self._mesh, self._saving
        if not mesh.allreduce(np.array([self._link.has_awaited_commands()], np.int64))[0]:
            return
        last, order, is_queued = (
            self._solver.iteration,
            Order.NONE,
            self._leads and self._is_queued(),
        )
        must_save = self._leads and (is_queued or self._changes.drain) and saving.can_save
        if must_save and saving.wait() and last not in saving.saved:
            order = saving.decide(last, True) if last else Order.DATA
        if order := Order(mesh.share(int(order), int)):
            self._save(last, order, self._notes() if self._leads else b"", pool)
            saving.wait_until_idle()
        may_ever_park = mesh.share(is_queued is not False, bool)
        again = min(PARK_AFTER, _PARK_AGAIN_SECONDS)
        self._link.await_commands_for(again if may_ever_park else math.inf)
        if is_queued and last in saving.confirmed and not self._link.reaches_a_command():
            with suppress(RegistryUnavailable):
                Queue(self._cluster).park(self._job)
                mesh.ended.wait(_PARKING_SECONDS)

    def _is_queued(self) -> bool | None:
        """A private cluster's job is not, since its nodes end with its command. None if unknown."""
        with suppress(RegistryUnavailable):
            return bool(Queue(self._cluster).ticket(self._job))
        return None

    def _vote(self, pace: Pace) -> list[float]:
        """What to save, whether to stop or to wait for saves, the copies, whether a first save is
        still to come, the length that was asked for, and who was slow."""
        iteration, told = self._solver.iteration, self._leads and self._orders.suspend
        with self._timed("agree"):
            order = Order.NONE
            if self._leads:
                order = self._saving.decide(iteration, told)
                order = self._saving.when_clear(order, iteration, self._owes())
        # While an earlier save holds up the last one, the solve goes on.
        is_last = iteration >= self._solver.last_iteration
        stop = told and not is_last and (Order.STATE in order or not self._saving.can_save)
        copies = self._leads * (self._orders.settings.copies or 0)
        is_unsaved = self._leads and self._saving.can_save and not self._saving.saved
        length = self._length or 0
        return [order, stop, pace.wants_quiet, copies, is_unsaved, length, *pace.measure()]

    def _save(self, iteration: int, order: Order, notes: bytes, pool: Executor) -> None:
        with self._timed("stage"):
            if Order.STATE in order:
                self._before_saving()
            self._saving.start(iteration, order, notes, pool)

    def _suspend(self) -> None:
        if self._leads:
            self._progress.state = "saving"
            self._saving.wait_until_idle()
            self._post("suspended")
        # The command now stops the nodes. Until then this epoch stays alive, so none follows it.
        while not self._mesh.ended.wait(_BEAT):
            if self._leads and not self._orders.suspend:
                return

    def _end_on_failure(self, _: object, error: BaseException | None, __: object) -> None:
        if error is not None:
            self._fail(error)

    def _fail(self, error: BaseException) -> None:
        node = self._node
        # If the team has had to take this node back, no other team can do the job.
        is_unfit = isinstance(error, self.unfit)
        leave_out = is_unfit and node.life not in self._team.left_out
        may_pass = isinstance(error, TransferFailed) and not self._gains_nothing()
        if not (leave_out or may_pass or isinstance(error, self.recoverable)):
            # Before the peers notice, so that they don't start another epoch.
            cause = str(error) if isinstance(error, NearhitError) else repr(error)
            cause = f"on node {node.name}, {cause}" if is_unfit else cause
            with suppress(*RECOVERABLE):
                self._link.tell_failure(cause, self._record.epoch)
            with suppress(*RECOVERABLE):
                self._ledger.set_status(self._record.epoch, "failed", cause, self._record.run)
        self._mesh.end(f"node {node.name}: {error}", node.name, leave_out=leave_out)

    def _gains_nothing(self) -> bool:
        """Whether this is the third failure without a new save, which the second has hurried."""
        has_saved = self._started and self._saving.saved != self._record.saves
        return self._team.failures_since_save > 1 and not has_saved

    def _watch(self) -> None:
        standstill = Standstill(self._mesh, self._progress)
        while not self._mesh.ended.wait(outside.LOOK):
            standstill.look()
            self._outside.look()

    def _beat(self) -> None:
        while not self._mesh.ended.is_set():
            with suppress(RegistryUnavailable):
                self._orders = self._link.follow() or self._orders
                if self._started and self._orders.suspend:
                    self._saving.stop_standing_by()
                self._changes.note_wanted(self._team.members, self._orders.settings.nodes)
                self._post()
                if not self._link.registry_is_down:
                    self._on_beat()
                    self._look_for_drains()
                    if not self._progress.beat % _BEATS_TO_A_LOOK:
                        self._follow_the_length()
                        self._look_for_urgent_jobs()
            self._mesh.ended.wait(_BEAT)

    def _look_for_drains(self) -> None:
        """A team that waits for its command reaches no next iteration, so it lets them go now.

        One that has solved its job saves that first.
        """
        self._changes.note_roster(self._team.members, self._cluster.roster.refresh(_BEAT).members)
        if not ((drain := self._changes.drain) and self._progress.awaits_command):
            return
        if self._is_solved and self._solver.iteration not in self._saving.saved:
            if awake() - self._hurried_at > _PARK_AGAIN_SECONDS:
                self._hurried_at = awake()
                self._park_now()
        elif not (self._started and self._saving.was_busy_within(0)):
            self._mesh.end_with(drain.ending)

    def _park_now(self, *_: object) -> None:
        """Stop waiting for a command, here and further down the tree."""
        self._link.await_commands_for(0.0)
        for child in self._mesh.children:
            self._mesh.control.post(child, (_PARK_NOW, 0, 0))

    def _look_for_urgent_jobs(self) -> None:
        """A team gives way at a save, or at once in its set-up unless it has waited long.

        A guest whose turn has come also ends its epoch, to get its share of the cores back.
        """
        ticket, suspension = Queue(self._cluster).ticket(self._job), None
        if ticket and ticket.gives_way_to:
            suspension = Ending(gave_way(ticket.gives_way_to), planned=tuple(self._mesh.names))
            if self._progress.state in BEFORE_ITERATING and not ticket.is_at_the_top:
                self._mesh.end_with(suspension)
        elif ticket and self._team.is_guest and not ticket.is_guest:
            suspension = Ending("the job is no longer a guest", planned=tuple(self._mesh.names))
        self._changes.suspension = Regrouping(suspension) if suspension else None

    def _post(self, state: str | None = None) -> None:
        progress = self._progress
        before = self._record.saves if counts_as_saved(self._record.saved) else []
        saved = self._saving.confirmed if self._started else before
        with self._posting:
            if progress.state not in ("finishing", "done"):  # a later save may miss the report
                progress.saved_iteration = saved[-1] if saved else None
            progress.state = state or progress.state
            notice = self._notice()
            progress.awaits_command = not notice and self._outside.is_lacked(self._command)
            progress.notice = WAITING if progress.awaits_command else notice
            if self._started and not progress.notice:
                progress.notice = self._saving.notice
            if self._started and progress.state in ("solving", "saving"):
                iteration = max(self._recent_seconds.copy())
                progress.seconds_to_stop = 2 * (iteration + self._saving.patience)
            progress.beat += 1
            self._link.announce(progress)
