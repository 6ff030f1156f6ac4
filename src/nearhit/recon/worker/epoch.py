"""What one worker does in one epoch of a reconstruction: prepare or load, solve, and deliver."""

import os
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, closing, suppress
from functools import partial
from operator import call
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import xxhash

from nearhit import touched_memory
from nearhit.backends.choice import backend_for, warm_up
from nearhit.backends.errors import DeviceFailed, DeviceUnfit
from nearhit.backends.host.arrays import DATA_TERM, START
from nearhit.backends.host.backend import HostBackend
from nearhit.backends.host.hardware import Hardware
from nearhit.backends.host.node_planes import Kernels
from nearhit.backends.host.zooming import Shadows
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.engine.budget import Budget
from nearhit.engine.error_limits import step_of_lags
from nearhit.engine.form import Form
from nearhit.engine.iteration import Engine, Refill
from nearhit.engine.partition import Partition
from nearhit.engine.store import BandStore
from nearhit.engine.tally import Tally
from nearhit.jobs.kinds import Seat
from nearhit.jobs.queue.admission import Queue
from nearhit.jobs.queue.attendance import is_attended
from nearhit.jobs.records import JobRecords
from nearhit.jobs.worker.cache_claim import claiming
from nearhit.jobs.worker.epoch import RECOVERABLE, BaseEpoch
from nearhit.jobs.worker.file_stalls import FileStalls
from nearhit.jobs.worker.idleness import Idleness
from nearhit.jobs.worker.saving import Order
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.solver.exterior import Exterior
from nearhit.libc import keep_freed_arrays, return_freed_arrays
from nearhit.parallel import parallel_map
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.held_frames import HeldFrames
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.relay import Files
from nearhit.recon.job.spec import FORMAT, JobSpec
from nearhit.recon.queue.capacity import (
    Room,
    agree_on_room,
    form_of,
    has_slow_links,
    must_share_files,
    share_of,
    team_for,
)
from nearhit.recon.start.coarse_solve import cast_shadows
from nearhit.recon.start.data_term import compute_data_term
from nearhit.recon.start.fresh_memory import touch_snapshot, touch_state
from nearhit.recon.start.initial_check import is_worse_than_zeros
from nearhit.recon.start.inputs import Inputs
from nearhit.recon.start.kept_start import KeptStart
from nearhit.recon.upgrade.formats import is_of_another_release
from nearhit.recon.worker import device_errors, kept_parts
from nearhit.recon.worker.examination import Examination
from nearhit.recon.worker.finishing import Finishing
from nearhit.recon.worker.output_room import make_room
from nearhit.recon.worker.pace import Pace, leave_out_a_slow_link
from nearhit.recon.worker.previews import Previews
from nearhit.recon.worker.sharing import Sharing, first_growth
from nearhit.state.disks.store import PackStore
from nearhit.state.records import Manifest, copies_to_keep
from nearhit.state.saves import tiling
from nearhit.state.saves.saver import is_linked

_SAMPLES = "samples"
_KEPT_OF_DISCARDED = "change", "iteration_seconds", "repaired_pixels", "shortening"
"""The hits of iterations that are done again say nothing of the volume."""
_FORMAT = "format"
"""Among a manifest's findings: that of the job when its state was saved."""


class Epoch(BaseEpoch):
    recoverable = (*RECOVERABLE, DeviceFailed)
    unfit = (*BaseEpoch.unfit, DeviceUnfit)

    def __init__(self, seat: Seat, spec: JobSpec) -> None:
        cluster, job, record, team, mesh, _, held = seat
        self._held = held if isinstance(held, HeldFrames) else HeldFrames()
        job_records, node = JobRecords(cluster.registry, job), team.members[mesh.rank]
        self._files = Files(spec, job_records, cluster.secret, mesh, node)
        self._inputs = Inputs(spec, self._files.commands, mesh, team.members, self._held)
        super().__init__(seat, spec.problem.iterations, self._files)
        self._spec, self._hosts = spec, [member.host for member in team.members]
        self._scratch = Path(node.data_dir) / "scratch" / job
        self._findings = Findings(cluster.registry, record.run)
        self._examination = Examination(cluster, job, spec, self._findings, team.members, mesh)
        self._previews = Previews(cluster.registry, self._progress, mesh)
        self._pace: Pace | None = None
        volume = None if spec.out_on_nodes else spec.volumes[0].path
        self._stalls = FileStalls(spec.source.path, volume, team.members, mesh, self._fail)

    def _run(self) -> None:
        began = time.perf_counter()
        if self._node.memory:
            return_freed_arrays()
        else:
            keep_freed_arrays()
        if self._spec.out_on_nodes and kept_parts.has_finished(
            self._cluster, self._mesh, self._record, self._team
        ):
            return self._mesh.barrier()
        leave_out_a_slow_link(self._mesh, self._team, self._spec.problem, self._is_shared)
        self._device = self._mesh.share(self._orders.settings.device, str)  # it may be changing
        self._has_slow_links = self._mesh.share(has_slow_links(self._team.members), bool)
        warm_up(self._device, self._mesh, self._hosts)
        self._examine()
        self._work(time.perf_counter() - began)

    def _examine(self) -> None:
        """It leaves the links idle, so kernels that cross them are made beside it."""
        ahead: list[Future[Kernels | None]] = []
        with ThreadPoolExecutor(1, "kernels") as beside, ExitStack() as stack:
            stack.push(self._end_on_failure)
            self._prepared = self._examination.run(
                self._inputs, lambda: ahead.append(beside.submit(self._make_expected_kernels))
            )
            self._kernels = ahead[0].result() if ahead else None

    def _make_expected_kernels(self) -> Kernels | None:
        """Collective. They serve unless the axis that is found changes the grid."""
        expected, members = PreparedJob.expected(self._spec), self._team.members
        if expected.zoom or expected.problem.direct or any(node.memory for node in members):
            return None
        if not self._has_slow_links or self._device != "cpu":
            return None  # on one machine they would only take the examination's cores
        with ExitStack() as stack:
            stack.push(self._end_on_failure)
            room = self._agree_on_room(expected)
            growth = first_growth(expected.geometry, members, room)
            if not (budget := room.budget_at(growth)).roomy:
                return None
            store = stack.enter_context(closing(BandStore(budget, self._scratch)))
            backend = self._new_backend(room, expected.geometry, store, growth)
            stack.enter_context(closing(backend))
            stack.push(self._end_on_failure)  # before the backend waits for its threads
            step = step_of_lags(expected.problem, self._spec.survey, backend.lipschitz)
            backend.planes.lag_step = 0.0 if backend.form is Form.EXACT else step
            backend.make_kernels()
            self._mesh.barrier()
            return backend.planes.made_kernels()

    def _agree_on_room(self, prepared: PreparedJob) -> Room:
        """Collective. The leader chooses the kind of solve, which the room's budgets then carry."""
        members, mesh, copies = self._team.members, self._mesh, self._copies
        often = mesh.share(bool(self._orders.settings.save_every), bool)
        form = mesh.share(form_of(prepared, members, self._device), Form)
        return agree_on_room(self._cluster, self._job, prepared, members, mesh, copies, often, form)

    def _work(self, examining: float) -> None:
        mesh, problem = self._mesh, self._prepared.problem
        with ExitStack() as stack:
            stack.push(self._end_on_failure)
            self._shed_small_nodes()
            self._room = self._agree_on_room(self._prepared)
            growth = first_growth(problem.geometry, self._team.members, self._room)
            budget = self._room.budget_at(growth)
            stack.callback(touched_memory.release)
            if not budget.roomy:
                touched_memory.release()
            share = share_of(self._room.needs, self._team.members, self._node)
            stack.enter_context(claiming(self._cluster, self._node, *share))
            is_short_of_disk = mesh.share(self._leads and self._is_short_of_disk(budget), bool)
            store = stack.enter_context(closing(BandStore(budget, self._scratch)))
            phases = {"examine": examining}
            self._shadows = None if self._record.saved else self._cast_shadows(store, phases)
            backend = self._new_backend(self._room, problem.geometry, store, growth)
            self._backend = stack.enter_context(closing(backend))
            if self._kernels and backend.steps_on_host and budget.roomy:
                backend.planes.adopt_kernels(self._kernels)
            backend.timer.seconds.update(phases)
            if self._shadows or self._kernels:
                mesh.barrier()  # or a quick node's planes might reach the earlier exchange
            self._kernels = None
            stack.push(self._end_on_failure)  # before the backend waits for its threads
            self._engine = Engine(problem, self._spec.survey, backend, mesh)
            gathers = bool(self._spec.gathered)
            saver = self._begin_saving(stack, backend.local.arrays, budget.snapshot, gathers)
            self._saver, saver.shares_files = saver, is_short_of_disk
            self._previews.show(backend)
            stack.callback(self._previews.hide)
            self._saving.starts_from_zero = not self._spec.initial
            stack.enter_context(touch_state(backend, self._engine))
            self._kept_start: KeptStart | None = None
            self._discarded: Tally | None = None
            refills = self._load() if self._record.saved else self._read()
            saver.large_findings[_FORMAT] = b"%d" % FORMAT
            if self._leads and self._spec.request.checks:
                saver.large_findings[_SAMPLES] = self._findings.samples.get() or b""
            if problem.direct:
                self._note_solved(self._engine)
                return self._finish()
            self._engine.sharpen(refills)
            del refills  # they hold a volume
            self._warm_start(stack)
            if tally := self._discarded:
                tally.initial_dropped |= self._engine.tally.initial_dropped
                self._engine.resume(tally.discarded, tally)
            stack.enter_context(touch_snapshot(backend, saver))
            touched_memory.release()
            if self._solve():
                self._finish()
            else:
                self._suspend()

    def _warm_start(self, stack: ExitStack) -> None:
        engine, backend = self._engine, self._backend
        if (initial := self._spec.initial) and not self._kept_start:
            read = stack.enter_context(self._inputs.initial(initial))
            start = self._prepared.start(initial.place, read)
            if engine.tally.initial_dropped:
                start.drop()
            engine.start_from(start)
            if not engine.iteration:
                if self._spec.request.checks and is_worse_than_zeros(engine, backend, start):
                    start.drop()
                    engine.start_from(start)
                    engine.tally.initial_dropped = True
                self._keep_start().take()
                self._saving.save_lasting_anew()
        if self._kept_start:
            engine.start_from(self._kept_start)

    def _keep_start(self) -> KeptStart:
        self._kept_start = KeptStart(self._backend, self._node.memory is not None)
        return self._kept_start

    @property
    def _copies(self) -> int:
        return copies_to_keep(self._orders.settings.copies, self._record)

    def _is_short_of_disk(self, budget: Budget) -> bool:
        """Links never replace true copies. If the disk has filled since, the saves wait instead."""
        record, copies = self._record, self._copies
        store = PackStore(Path(self._node.data_dir), record.run)
        if record.saved and not is_linked(record.saved, store):
            return False
        is_saved = bool(record.saved and record.saved.iteration)
        return must_share_files(self._prepared, self._team.members, budget, copies, is_saved)

    def _cast_shadows(self, store: BandStore, phases: dict[str, float]) -> Shadows | None:
        """Collective. A region's coarse solve, whose shadows are kept in the region's `store`."""
        prepared, mesh, budget = self._prepared, self._mesh, store.budget
        began = time.perf_counter()
        if not (prepared.zoom and budget.coarse):
            return None
        angles = Partition.of(prepared.zoom.fine, mesh.size).angles[mesh.rank]
        on_disk = any(each.window for each in (budget, budget.coarse))
        shadows = Shadows(Exterior(prepared.geometry, prepared.zoom), angles, store, on_disk)
        with ExitStack() as stack:
            own = stack.enter_context(closing(BandStore(budget.coarse, self._scratch)))
            backend = self._new_backend(self._room, prepared.zoom.coarse, own)
            stack.enter_context(closing(backend))
            stack.push(self._end_on_failure)
            self._progress.state = "reading"
            cast_shadows(backend, prepared, self._inputs, shadows)
        phases["coarse"] = time.perf_counter() - began
        return shadows

    def _new_backend(
        self, room: Room, geometry: Geometry, store: BandStore, growth: float = 1
    ) -> HostBackend:
        """Collective."""
        limit = self._node.memory
        hardware = Hardware(
            [each.cores for each in self._team.members],
            one_host=len(set(self._hosts)) == 1,
            is_limited=limit is not None,
            may_map_team=(limit or 0) >= room.needs.sharing_memory,
            sockets_only=bool(os.environ.get(SOCKETS_ONLY_VARIABLE)),
            has_fast_links=not self._has_slow_links,
            growth=growth,
        )
        seed = xxhash.xxh3_64_intdigest(self._job.encode())
        new_backend = backend_for(self._device, self._mesh, self._hosts)
        return new_backend(geometry, self._mesh, store, hardware, seed)

    def _shed_small_nodes(self) -> None:
        """The examination may have found that the job needs more than this team was chosen for."""
        team = self._team.members
        if len(team_for(self._prepared, team, len(team))) < len(team):
            self._mesh.end("some nodes have too little memory for the geometry that was found")
            self._mesh.check()

    def _fail(self, error: BaseException) -> None:
        if isinstance(error, DeviceFailed):
            error = device_errors.note(self._findings, self._record, self._node.name, error)
        super()._fail(error)

    def _notes(self) -> bytes:
        return msgspec.msgpack.encode(self._engine.figures())

    def _timed(self, phase: str) -> AbstractContextManager[object]:
        return self._backend.timer.timed(phase)

    def _on_iteration(self) -> None:
        self._progress.hit_rate = self._engine.hit_rate

    def _on_beat(self) -> None:
        self._previews.look()

    def _notice(self) -> str:
        pace = self._pace if self._progress.state == "solving" else None
        return self._stalls.notice or (pace.notice if pace else "")

    def _release_inputs(self) -> None:
        self._held.drop()

    def _owes(self) -> bool:
        return self._engine.owes

    def _clear_debts(self) -> None:
        self._engine.clear_debts()

    def _before_saving(self) -> None:
        self._backend.arrays()  # which fetches them from a GPU, and makes postponed steps

    def _read(self) -> list[Refill]:
        self._progress.state = "reading"
        repaired, refills = compute_data_term(
            self._backend, self._prepared, self._inputs, self._findings, self._shadows
        )
        self._shadows = None
        self._engine.tally.repaired_pixels = int(self._mesh.allreduce(np.array([repaired]))[0])
        return refills

    def _load(self) -> list[Refill]:
        """A saved data term needs no refills."""
        backend, saving, self._progress.state = self._backend, self._saving, "loading"
        with backend.timer.timed("load"):
            manifest = saving.open(self._record)
        is_whole = self._load_lasting(manifest)
        self._held.drop()
        if self._prepared.problem.direct:  # it was parked, and its data term is its volume
            saving.take_over(is_whole)
            self._engine.tally = msgspec.msgpack.decode(manifest.meta, type=Tally)
            return []
        # Another release may make another data term, which the saved state does not solve.
        is_foreign = not is_whole and is_of_another_release(self._spec)
        is_sound = self._has_sound_state(manifest) and not is_foreign
        state = saving.parts(Order.STATE if is_sound and manifest.iteration else Order.NONE)
        steps: list[Callable[[], Any]] = [
            backend.make_kernels,
            partial(saving.load, state, backend.cores),
        ]
        with backend.timer.timed("load"):
            parallel_map(call, steps, 2 if backend.store.budget.roomy else None)
            saving.take_over(is_whole)
        backend.note_load()
        # They stay in memory, so that the end needs no registry.
        if self._leads and not self._findings.samples.get() and manifest.findings.get(_SAMPLES):
            self._findings.samples.keep(manifest.findings[_SAMPLES])
        tally = msgspec.msgpack.decode(manifest.meta, type=Tally)
        if is_sound:
            self._engine.resume(manifest.iteration, tally)
        else:  # the engine learns of these iterations once it has its start again
            kept = {name: getattr(tally, name) for name in _KEPT_OF_DISCARDED}
            self._discarded = Tally(discarded=manifest.iteration, **kept)
        self._progress.iteration = manifest.iteration
        return []

    def _load_lasting(self, manifest: Manifest) -> bool:
        """The data term and a warm start's volume. False if the save has lost some of either.

        The data term is then made again from the scan, before the state takes up the memory.
        """
        backend = self._backend

        def can_remake() -> bool:
            return not self._prepared.zoom and is_attended(self._cluster, self._job)

        def load(name: str) -> bool:
            with backend.timer.timed("load"):
                return self._saving.load_unless_lost(name, backend.cores, can_remake)

        if not (is_whole := load(DATA_TERM)):
            self._engine.sharpen(self._read())
            self._progress.state = "loading"
        if START in tiling.names_in(manifest):  # earlier releases saved none
            self._keep_start()
            if not load(START):  # so it is read from its file
                backend.local.arrays.stop_saving(START)
                self._kept_start, is_whole = None, False
        return is_whole

    def _has_sound_state(self, manifest: Manifest) -> bool:
        saved_in = int(manifest.findings.get(_FORMAT, b"0"))
        return not self._spec.iterates_again or saved_in >= self._spec.sound_format

    def _solve(self) -> bool:
        """True after the last iteration, and False if the job was told to stop before it."""
        engine, idleness = self._engine, Idleness(self._node.cores)
        sharing = Sharing(
            self._mesh, engine, self._backend, self._room, self._saver, self._previews
        )
        pace = Pace(self._mesh, self._backend, self._team, self._saving, self._is_shared, sharing)
        self._pace = pace
        if not self._iterate(engine, self._backend.local.pool, pace):
            return False
        engine.stop()
        unused, whole = self._mesh.allreduce(np.array(idleness.seconds())).tolist()
        engine.tally.idle = unused / whole
        return True

    def _is_shared(self) -> bool:
        """Whether another job may be running."""
        with suppress(RegistryUnavailable):
            return bool(Queue(self._cluster).holdings(but=self._job))
        return True

    def _finish(self) -> None:
        self._progress.state = "writing"
        make_room(self._spec, self._team.members, self._mesh, self._saving)
        finishing = Finishing(
            self._cluster, self._job, self._record, self._team, self._mesh, self._backend,
            self._findings, self._saving, self._files, self._post,
            partial(self._park_if_unattended, self._backend.local.pool),
        )  # fmt: skip
        finishing.run(self._prepared, self._engine.figures())
