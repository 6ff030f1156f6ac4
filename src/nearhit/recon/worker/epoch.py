"""What one worker does in one epoch: load or set up, iterate and save, write the volume."""

import os
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import partial
from operator import call
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import xxhash

from nearhit.backends.choice import backend_for, warm_up
from nearhit.backends.errors import DeviceFailed, DeviceUnfit
from nearhit.backends.host.backend import HostBackend
from nearhit.backends.host.hardware import Hardware
from nearhit.backends.host.zooming import Shadows
from nearhit.cache.local.codes import Damaged
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cluster.handle import Cluster
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.engine.budget import Budget
from nearhit.engine.iteration import Engine, Refill
from nearhit.engine.partition import Partition
from nearhit.engine.store import BandStore
from nearhit.engine.tally import Tally
from nearhit.errors import NearhitError
from nearhit.jobs.queue.admission import Queue
from nearhit.jobs.records import WAITING, JobRecords, Orders, Progress, Settings
from nearhit.jobs.regrouping import Changes
from nearhit.jobs.team import Team
from nearhit.jobs.worker import outside
from nearhit.jobs.worker.cache_claim import claiming
from nearhit.jobs.worker.idleness import Idleness
from nearhit.jobs.worker.outside import Outside, Party
from nearhit.jobs.worker.saved_rows import CONSTANT, START, SavedRows, has_start
from nearhit.jobs.worker.saving import Order, Saving
from nearhit.jobs.worker.standstill import Standstill
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.solver.exterior import Exterior
from nearhit.libc import keep_freed_arrays, return_freed_arrays
from nearhit.parallel import parallel_map
from nearhit.recon.job.early_frames import EarlyFrames
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.relay import Files
from nearhit.recon.job.spec import FORMAT, JobSpec
from nearhit.recon.queue.capacity import agree_on_budget, must_share_files, share_of, team_for
from nearhit.recon.start.coarse_solve import cast_shadows
from nearhit.recon.start.data_term import compute_data_term
from nearhit.recon.start.fresh_memory import touch_snapshot, touch_state
from nearhit.recon.start.initial_check import is_worse_than_zeros
from nearhit.recon.start.kept_start import KeptStart
from nearhit.recon.worker import device_errors, unrecorded
from nearhit.recon.worker.examination import Examination
from nearhit.recon.worker.file_stalls import FileStalls
from nearhit.recon.worker.finishing import Finishing
from nearhit.recon.worker.pace import Pace
from nearhit.recon.worker.previews import Previews
from nearhit.state.disks.store import PackStore
from nearhit.state.errors import DiskFailed, Fenced, SaveDelayed, StateLost, TransferFailed
from nearhit.state.ledger import Ledger
from nearhit.state.records import JobRecord, Manifest, copies_to_keep, counts_as_saved
from nearhit.state.saves.saver import Saver, is_linked
from nearhit.team.mesh import Mesh, MeshBroken

_BEAT = 0.2
_RECENT = 10
_SAMPLES = "samples"
_FORMAT = "format"
"""Among a manifest's findings: that of the job when its state was saved."""

RECOVERABLE = (
    MeshBroken,
    Damaged,
    DeviceFailed,
    Fenced,
    SaveDelayed,
    StateLost,
    RegistryUnavailable,
    ConnectionError,
    TimeoutError,
)
"""Failures that end the epoch but not the job. The next election finds out what is really lost."""


class Epoch:
    """One worker's work with one team, from the last save until the job or the team ends."""

    def __init__(
        self, cluster: Cluster, job: str, spec: JobSpec, record: JobRecord, team: Team, mesh: Mesh,
        changes: Changes, early: EarlyFrames | None = None,
    ) -> None:  # fmt: skip
        self._cluster, self._job, self._spec, self._changes = cluster, job, spec, changes
        self._record, self._team, self._mesh = record, team, mesh
        self._node = team.members[mesh.rank]
        self._hosts = [member.host for member in team.members]
        self._leads = mesh.rank == 0
        self._job_records = JobRecords(cluster.registry, job)
        self._orders = self._job_records.orders.peek() or Orders(Settings())
        self._ledger = Ledger(cluster.registry, job)
        self._files = Files(spec, self._job_records, cluster.secret, mesh, self._node, early)
        self._findings = Findings(cluster.registry, record.run)
        self._examination = Examination(cluster, job, spec, self._findings, team.members, mesh)
        self._progress = Progress(job, spec.problem.iterations, nodes=mesh.size, epoch=record.epoch)
        self._posting, self._started = threading.Lock(), False
        self._previews = Previews(cluster.registry, self._progress, mesh)
        self._stalls = FileStalls(spec, team.members, mesh, self._fail)
        files = self._files
        self._command = Party(
            "the recon command",
            lambda: bool(files.notice),
            files.reaches_a_command,
            files.command_unheard_for,
        )
        registry = Party("the registry", lambda: files.registry_is_down, files.reaches_the_registry)
        self._outside = Outside(mesh, [self._command, registry], self._node.life in team.left_out)

    def run(self) -> None:
        """Returns once the job is done or suspended. Raises if the epoch ends first."""
        began, self._mesh.on_failure = time.perf_counter(), self._fail
        if self._node.memory:
            return_freed_arrays()
        else:
            keep_freed_arrays()
        for task in (self._watch, self._beat) if self._leads else (self._watch,):
            threading.Thread(target=task, name=task.__name__.lstrip("_"), daemon=True).start()
        with ExitStack() as stack:
            stack.push(self._end_on_failure)
            if self._spec.out_on_nodes and unrecorded.has_finished(
                self._cluster, self._mesh, self._record, self._team
            ):
                return self._mesh.barrier()
            warm_up(self._orders.settings.device, self._mesh, self._hosts)
            self._spec = self._examination.run(self._files)
            self._work(time.perf_counter() - began)

    def _work(self, examining: float) -> None:
        mesh, problem = self._mesh, self._spec.solved
        with ExitStack() as stack:
            stack.push(self._end_on_failure)
            scratch = Path(self._node.data_dir) / "scratch" / self._job
            self._shed_small_nodes()
            budget = agree_on_budget(self._cluster, self._job, self._spec, self._team.members, mesh)
            share = share_of(self._spec, self._team.members, self._node)
            stack.enter_context(claiming(self._cluster, self._node, *share))
            is_short_of_disk = mesh.share(self._leads and self._is_short_of_disk(budget), bool)
            store = stack.enter_context(closing(BandStore(budget, scratch)))
            phases = {"examine": examining}
            self._shadows = (
                None if self._record.saved else self._cast_shadows(store, scratch, phases)
            )
            backend = self._new_backend(problem.geometry, store)
            self._backend = stack.enter_context(closing(backend))
            backend.timer.seconds.update(phases)
            if self._shadows:
                mesh.barrier()  # or a quick node's planes might reach the coarse solve's exchange
            saver = Saver(
                self._cluster, self._job, self._record.epoch, self._node, self._team.members,
                store.pager, budget.snapshot, self._orders.settings.copies,
            )  # fmt: skip
            stack.callback(saver.close)
            saver.shares_files = is_short_of_disk
            # Again, to unblock every thread before the callbacks above wait for them.
            stack.push(self._end_on_failure)
            self._engine = Engine(backend.suited(problem), self._spec.survey, backend, mesh)
            self._previews.show(backend)
            stack.callback(self._previews.hide)
            self._saving = Saving(
                saver,
                mesh,
                self._record.saves,
                problem.iterations,
                self._orders.settings.save_every,
                sum(array.nbytes for array in backend.arrays().values()),
                bool(self._spec.gathered),
                self._changes,
            )
            self._saving.starts_from_zero = not self._spec.initial
            stack.enter_context(touch_state(backend, self._engine))
            self._started = True
            self._kept_start: KeptStart | None = None
            self._discarded: Tally | None = None
            refills = self._load() if self._record.saved else self._read()
            saver.large_findings = {_FORMAT: b"%d" % FORMAT}
            if self._leads and self._spec.request.checks:
                saver.large_findings[_SAMPLES] = self._findings.samples.get() or b""
            if problem.direct:
                return self._finish()
            self._engine.sharpen(refills)
            del refills  # they hold a volume
            self._warm_start(stack)
            if tally := self._discarded:
                tally.initial_dropped |= self._engine.tally.initial_dropped
                self._engine.resume(tally.discarded, tally)
            stack.enter_context(touch_snapshot(backend, saver))
            if self._solve():
                self._finish()
            else:
                self._suspend()

    def _warm_start(self, stack: ExitStack) -> None:
        engine, backend = self._engine, self._backend
        if (initial := self._spec.initial) and not self._kept_start:
            read = stack.enter_context(self._files.initial(initial))
            engine.start_from(start := self._spec.start(initial.place, read))
            if not engine.iteration:
                if self._spec.request.checks and is_worse_than_zeros(engine, backend, start):
                    start.drop()
                    engine.start_from(start)
                    engine.tally.initial_dropped = True
                self._keep_start().take()
                self._saving.forget_data_term()
        if self._kept_start:
            engine.start_from(self._kept_start)

    def _keep_start(self) -> KeptStart:
        self._kept_start = KeptStart(self._backend, self._node.memory is not None)
        return self._kept_start

    def _is_short_of_disk(self, budget: Budget) -> bool:
        """Links never replace true copies. If the disk has filled since, the saves wait instead."""
        record, copies = self._record, copies_to_keep(self._orders.settings.copies, self._record)
        store = PackStore(Path(self._node.data_dir), record.run)
        if record.saved and not is_linked(record.saved, store):
            return False
        is_saved = bool(record.saved and record.saved.iteration)
        return must_share_files(self._spec, self._team.members, budget, copies, is_saved)

    def _cast_shadows(
        self, store: BandStore, scratch: Path, phases: dict[str, float]
    ) -> Shadows | None:
        """Collective. A region's coarse solve, whose shadows are kept in the region's `store`."""
        spec, mesh, budget, began = self._spec, self._mesh, store.budget, time.perf_counter()
        if not (spec.zoom and budget.coarse):
            return None
        angles = Partition.of(spec.zoom.fine, mesh.size).angles[mesh.rank]
        on_disk = any(each.window for each in (budget, budget.coarse))
        shadows = Shadows(Exterior(spec.problem.geometry, spec.zoom), angles, store, on_disk)
        with ExitStack() as stack:
            own = stack.enter_context(closing(BandStore(budget.coarse, scratch)))
            backend = stack.enter_context(closing(self._new_backend(spec.zoom.coarse, own)))
            stack.push(self._end_on_failure)
            self._progress.state = "reading"
            cast_shadows(backend, spec, self._files, shadows)
        phases["coarse"] = time.perf_counter() - began
        return shadows

    def _new_backend(self, geometry: Geometry, store: BandStore) -> HostBackend:
        """Collective."""
        members = self._team.members
        hardware = Hardware(
            [member.cores for member in members],
            one_host=len({member.host for member in members}) == 1,
            is_limited=self._node.memory is not None,
            sockets_only=bool(os.environ.get(SOCKETS_ONLY_VARIABLE)),
        )
        seed = xxhash.xxh3_64_intdigest(self._job.encode())
        device = self._mesh.share(self._orders.settings.device, str)  # a command may be changing it
        new_backend = backend_for(device, self._mesh, self._hosts)
        return new_backend(geometry, self._mesh, store, hardware, seed)

    def _shed_small_nodes(self) -> None:
        """The examination may have found that the job needs more than this team was chosen for."""
        team = self._team.members
        if len(team_for(self._spec, team, len(team))) < len(team):
            self._mesh.end("some nodes have too little memory for the geometry that was found")
            self._mesh.check()

    def _end_on_failure(self, _: object, error: BaseException | None, __: object) -> None:
        if error is not None:
            self._fail(error)

    def _fail(self, error: BaseException) -> None:
        node = self._node
        if isinstance(error, DeviceFailed):
            error = device_errors.note(self._findings, self._record, node.name, error)
        # If the team has had to take this node back, no other team can do the job.
        is_unfit = isinstance(error, DiskFailed | DeviceUnfit)
        leave_out = is_unfit and node.life not in self._team.left_out
        may_pass = isinstance(error, TransferFailed) and not self._gains_nothing()
        if not (leave_out or may_pass or isinstance(error, RECOVERABLE)):
            # Before the peers notice, so that they don't start another epoch.
            cause = str(error) if isinstance(error, NearhitError) else repr(error)
            cause = f"on node {node.name}, {cause}" if is_unfit else cause
            with suppress(*RECOVERABLE):
                self._files.tell_failure(cause, self._record.epoch)
            with suppress(*RECOVERABLE):
                self._ledger.set_status(self._record.epoch, "failed", cause, self._record.run)
        self._mesh.end(f"node {node.name}: {error}", node.name, leave_out=leave_out)

    def _gains_nothing(self) -> bool:
        """Whether this is the third failure without a new save, which the second has hurried."""
        has_saved = self._started and self._saving.saved != self._record.saves
        return self._team.failures_since_save > 1 and not has_saved

    def _rows(self, order: Order) -> SavedRows:
        arrays = dict(self._backend.arrays()) if Order.STATE in order else {}
        if Order.DATA in order:
            arrays[CONSTANT] = self._backend.data_term
            if self._kept_start:
                arrays[START] = self._kept_start.rows
        local = self._backend.local
        return SavedRows(arrays, local.rows, local.geometry.n, local.store.pager)

    def _read(self) -> list[Refill]:
        self._progress.state = "reading"
        repaired, refills = compute_data_term(
            self._backend, self._spec, self._files, self._findings, self._shadows
        )
        self._shadows = None
        self._engine.tally.repaired_pixels = int(self._mesh.allreduce(np.array([repaired]))[0])
        return refills

    def _load(self) -> list[Refill]:
        """A saved data term needs no refills."""
        backend, self._progress.state = self._backend, "loading"

        def rows_for(order: Order) -> SavedRows:
            manifest = self._saving.manifest
            assert manifest
            if has_start(manifest):
                self._keep_start()
            return self._rows(order if self._has_sound_state(manifest) else Order.DATA)

        load = partial(self._saving.load, self._record, rows_for, backend.cores)
        steps: list[Callable[[], Any]] = [backend.make_kernels, load]
        with backend.timer.timed("load"):
            _, manifest = parallel_map(call, steps, 2 if backend.store.budget.roomy else None)
        backend.note_load()
        # They stay in memory, so that the end needs no registry.
        if self._leads and not self._findings.samples.get() and manifest.findings.get(_SAMPLES):
            self._findings.samples.keep(manifest.findings[_SAMPLES])
        tally = msgspec.msgpack.decode(manifest.meta, type=Tally)
        if self._has_sound_state(manifest):
            self._engine.resume(manifest.iteration, tally)
        else:  # the engine learns of these iterations once it has its start again
            self._discarded = msgspec.structs.replace(tally, discarded=manifest.iteration)
        self._progress.iteration = manifest.iteration
        return []

    def _has_sound_state(self, manifest: Manifest) -> bool:
        return not self._spec.iterates_again or manifest.findings.get(_FORMAT) == b"%d" % FORMAT

    def _solve(self) -> bool:
        """True after the last iteration, and False if the job was told to stop before it."""
        engine, tally = self._engine, self._engine.tally
        self._progress.state, at_start = "solving", msgspec.msgpack.encode(tally)
        idleness = Idleness(self._node.cores)
        pace = Pace(self._mesh, self._backend, self._team, self._saving, self._is_shared)
        while not engine.is_done:
            self._progress.iterations = self._saving.iterations = last = engine.last_iteration
            agreed = engine.iterate(partial(self._vote, pace))
            iteration = engine.iteration
            self._saving.follow(self._orders.settings.save_every, int(agreed[3]))
            pace.judge(agreed[4:], tally.iteration_seconds[-1], last - iteration)
            self._progress.iteration, self._progress.hit_rate = iteration, engine.hit_rate
            if (order := Order(int(agreed[0]))) == Order.DATA:
                self._save(0, order, at_start)
            elif order:
                figures = engine.figures() if self._leads else None
                self._save(iteration, order, msgspec.msgpack.encode(figures))
            if agreed[1]:
                return False
            if agreed[2]:
                self._saving.wait_together()
        engine.stop()
        unused, whole = self._mesh.allreduce(np.array(idleness.seconds())).tolist()
        tally.idle = unused / whole
        return True

    def _vote(self, pace: Pace) -> list[float]:
        """What to save, whether to stop or to wait for saves, the copies, and who was slow."""
        told = self._leads and self._orders.suspend
        with self._backend.timer.timed("agree"):
            order = self._saving.decide(self._engine.iteration, told) if self._leads else Order.NONE
        # While an earlier save holds up the last one, the solve goes on.
        stop = told and not self._engine.is_done and (bool(order) or not self._saving.can_save)
        copies = self._leads * (self._orders.settings.copies or 0)
        return [order, stop, pace.wants_quiet, copies, *pace.measure()]

    def _is_shared(self) -> bool:
        """Whether another job may be running."""
        with suppress(RegistryUnavailable):
            return bool(Queue(self._cluster).holdings(but=self._job))
        return True

    def _save(self, iteration: int, order: Order, figures: bytes) -> None:
        with self._backend.timer.timed("stage"):
            tiles, pool = self._rows(order).tiles(), self._backend.local.pool
            self._saving.start(iteration, order, tiles, figures, pool)

    def _suspend(self) -> None:
        if self._leads:
            self._progress.state = "saving"
            self._saving.wait_until_idle()
            self._post("suspended")
        # The command now stops the nodes. Until then this epoch stays alive, so none follows it.
        while not self._mesh.ended.wait(_BEAT):
            if self._leads and not self._orders.suspend:
                return

    def _finish(self) -> None:
        self._progress.state = "writing"
        finishing = Finishing(
            self._cluster, self._job, self._record, self._team, self._mesh, self._backend,
            self._findings, self._saving, self._files, self._post,
        )  # fmt: skip
        finishing.run(self._spec, self._engine.figures())

    def _watch(self) -> None:
        standstill = Standstill(self._mesh, self._progress)
        while not self._mesh.ended.wait(outside.LOOK):
            standstill.look()
            self._outside.look()

    def _beat(self) -> None:
        while not self._mesh.ended.is_set():
            with suppress(RegistryUnavailable):
                self._orders = self._files.follow() or self._orders
                self._changes.note_wanted(self._team.members, self._orders.settings.nodes)
                self._post()
                if not self._files.registry_is_down:
                    self._previews.look()
                    self._look_for_drains()
            self._mesh.ended.wait(_BEAT)

    def _look_for_drains(self) -> None:
        """A team that waits for its command reaches no next iteration, so it lets them go now."""
        self._changes.note_roster(self._team.members, self._cluster.roster.refresh(_BEAT).members)
        is_saving = self._started and self._saving.was_busy_within(0)
        if (drain := self._changes.drain) and self._progress.notice == WAITING and not is_saving:
            self._mesh.end_with(drain.ending)

    def _post(self, state: str | None = None) -> None:
        progress = self._progress
        before = self._record.saves if counts_as_saved(self._record.saved) else []
        saved = self._saving.confirmed if self._started else before
        with self._posting:
            if progress.state not in ("finishing", "done"):  # a later save may miss the report
                progress.saved_iteration = saved[-1] if saved else None
            progress.state = state or progress.state
            progress.notice = self._stalls.notice or WAITING * self._outside.is_lacked(
                self._command
            )
            if self._started and not progress.notice:
                progress.notice = self._saving.notice
            if self._started and progress.state in ("solving", "saving"):
                iteration = max(self._engine.tally.iteration_seconds[-_RECENT:], default=0.0)
                progress.seconds_to_stop = 2 * (iteration + self._saving.patience)
            progress.beat += 1
            self._files.announce(progress)
