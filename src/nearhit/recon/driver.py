"""The `recon` command's side of a job: submit it or attach to it, watch it, collect its report."""

import shlex
import signal
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec

from nearhit.cluster import control, jobs
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import NodesFailed
from nearhit.cluster.member import Member
from nearhit.cluster.registry import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.recon import relay
from nearhit.recon.board import Board, Orders, Progress, Settings
from nearhit.recon.capacity import check_nodes
from nearhit.recon.job import make_job
from nearhit.recon.options import Options
from nearhit.recon.run_report import RunReport
from nearhit.recon.spec import JobSpec, read_spec
from nearhit.recon.synthetic import open_any
from nearhit.scans import volumes
from nearhit.scans.source import ScanSource
from nearhit.state.ledger import Ledger, list_jobs
from nearhit.state.saves import discard
from nearhit.wire.server import Server

_POLL = 0.01
_SLOWEST_POLL = 0.5
_CHECK_AFTER = 2.0
_CRASHES = 5
_SILENCE = 120.0
"""How long the command waits while no worker shows a sign of life."""

Watcher = Callable[[Progress], None]


class Suspended(NearhitError):
    """The job was told to stop, and has saved."""


def drive(
    ready: Callable[[], Cluster],
    source: ScanSource,
    options: Options,
    watcher: Watcher,
    began: float,
) -> RunReport:
    if options.report:
        _check_report(Path(options.report), [*source.files, *map(str, options.outputs)])
    with ExitStack() as stack:
        scan = stack.enter_context(open_any(source))
        job, spec = make_job(source, scan, options)
        cluster = ready()
        run = _Run(cluster, job, spec, options)
        report = run.finished_unseen()
        if report is None:
            nodes = [node for node in cluster.members() if node.up and not node.cache_only]
            if not nodes:
                raise NearhitError(f"the cluster {cluster.spec} has no node with a disk that is up")
            notices = run.check_rivals()
            for volume in run.unwritten():
                volumes.check(volume, source.files)
            check_nodes(cluster, job, spec, nodes[: options.nodes])
            server = Server(_facing(nodes), cluster.secret, partial(relay.serve, spec, scan))
            stack.enter_context(server)
            stopping = stack.enter_context(_on_sigterm(catch=not options.cluster))
            run.submit(Settings(options.save_every, options.nodes), server)
            for notice in notices:
                watcher(Progress(job, options.iterations, notice=notice))
            report = run.watch(watcher, stopping)
            report.notices += notices
        report.seconds = time.monotonic() - began
        if options.report:
            Path(options.report).write_bytes(msgspec.json.format(msgspec.json.encode(report)))
        run.clean_up()
    return report


class _Run:
    def __init__(self, cluster: Cluster, job: str, spec: JobSpec, options: Options) -> None:
        self._cluster, self._job, self._spec, self._options = cluster, job, spec, options
        self._ledger = Ledger(cluster.registry, job)
        self._board = Board(cluster.registry, job)

    def finished_unseen(self) -> RunReport | None:
        """The report of a run that finished while no command was attached to it."""
        record = self._ledger.read()
        if not record or record.status != "done" or self._options.restart:
            return None
        if self._board.collected.peek() or self._superseded():
            return None
        written = all(map(relay.is_published, self._spec.gathered))
        return self._board.report.peek() if written else None

    def check_rivals(self) -> list[str]:
        """A notice for each stopped job that has one of this job's outputs.

        One that is still running is an error: it would later replace this job's volume.
        """
        cluster, notices = self._cluster, []
        mine = {volume.path for volume in self._spec.gathered}
        for job, record in list_jobs(cluster.registry).items():
            if job == self._job or not record.needs_state:
                continue
            theirs = read_spec(Ledger(cluster.registry, job).spec()).gathered
            if shared := [volume.path for volume in theirs if volume.path in mine]:
                rival = f"job {job}, with another scan or other options,"
                ending = shlex.join(["nearhit", "jobs", "cancel", cluster.spec, job])
                if record.status == "running" and job in jobs.active(cluster):
                    raise NearhitError(
                        f"{rival} is still making {shared[0]}; "
                        f"choose another --out, or end it with `{ending}`"
                    )
                notices.append(
                    f"{rival} left {shared[0]} unfinished. This run does not use its state, "
                    f"which stays on disk until `{ending}`"
                )
        return notices

    def unwritten(self) -> list[volumes.VolumeSpec]:
        """The volumes, less any that the job published just before it was interrupted."""
        record = self._ledger.read()
        resumes = record and record.needs_state and not self._options.restart
        return [v for v in self._spec.gathered if not (resumes and relay.is_published(v))]

    def submit(self, settings: Settings, server: Server) -> None:
        if self._options.restart and self._ledger.read():
            cancel(self._cluster, self._job)
        for volume in self.unwritten():
            volumes.create(volume)
        self._orders = Orders(settings, server.address)
        self._board.orders.post(self._orders)
        self._board.collected.post(False)
        self._board.progress.post(Progress(self._job, self._spec.problem.iterations))
        superseded = self._superseded()
        self._ledger.create(msgspec.json.encode(self._spec))
        for volume in superseded:
            volumes.abandon(volume)
        jobs.activate(self._cluster, self._job)

    def _superseded(self) -> list[volumes.VolumeSpec]:
        """An earlier command's volumes, if this one labels or places them differently."""
        earlier = read_spec(self._ledger.spec()).gathered if self._ledger.read() else ()
        labels = [(volume.pixel_size, volume.parameters) for volume in self._spec.gathered]
        return [
            volume for volume in earlier if (volume.pixel_size, volume.parameters) not in labels
        ]

    def watch(self, watcher: Watcher, stopping: threading.Event) -> RunReport:
        began = seen_at = checked_at = time.monotonic()
        last = None
        while time.monotonic() - seen_at < _SILENCE:
            with suppress(RegistryUnavailable):
                if stopping.is_set() and not self._orders.suspend:
                    self._orders.suspend = True
                    self._board.orders.post(self._orders)
                record, progress = self._ledger.read(), self._board.progress.peek()
                if progress and progress != last:
                    last, seen_at = progress, time.monotonic()
                    watcher(progress)
                assert record
                if record.status == "done" and (report := self._board.report.peek()):
                    return report
                written = progress and progress.state == "finishing"
                if record.status == "failed" and not record.saved and not written:
                    cancel(self._cluster, self._job)  # there is nothing to keep
                if record.status in ("failed", "cancelled"):
                    raise NearhitError(record.message or f"job {self._job} was {record.status}")
                if progress and progress.state == "suspended":
                    raise Suspended(_stopped(progress))
                if time.monotonic() - max(seen_at, checked_at) > _CHECK_AFTER:
                    self._check_workers()
                    checked_at = time.monotonic()
            time.sleep(min(_POLL + (time.monotonic() - began) / 1000, _SLOWEST_POLL))
        raise NodesFailed(
            f"no worker of job {self._job} has been heard from for {_SILENCE:.0f} s; see the logs "
            "in the nodes' data folders. Running the command again resumes the job."
        )

    def _check_workers(self) -> None:
        cluster = self._cluster
        if self._job not in jobs.active(cluster):
            # A worker of the previous run can deactivate the job just as this one starts.
            jobs.activate(cluster, self._job)
        nodes = [node for node in cluster.members() if node.up and not node.cache_only]
        healths = control.for_each(nodes, lambda node: control.probe(node, cluster.secret))
        workers = [health and health.workers.get(self._job) for health in healths]
        if (first := next(iter(workers), None)) and all(
            w and w.crashes >= _CRASHES for w in workers
        ):
            raise NodesFailed(
                f"the workers keep ending with status {first.last_exit}; "
                f"see {first.log} on node {nodes[0].name}"
            )

    def clean_up(self) -> None:
        self._board.collected.post(True)
        jobs.deactivate(self._cluster, self._job)
        discard(self._cluster, self._job)


def cancel(cluster: Cluster, job: str) -> None:
    """End a job, and delete its saved state and its unfinished volumes."""
    spec = read_spec(Ledger(cluster.registry, job).spec())
    discard(cluster, job)
    jobs.deactivate(cluster, job)
    for volume in spec.gathered:
        volumes.abandon(volume)


def _stopped(progress: Progress) -> str:
    if progress.saved_iteration is None:
        return f"stopped with nothing saved ({progress.notice})"
    return (
        f"stopped with iteration {progress.saved_iteration} saved; run the command again to resume"
    )


def _check_report(path: Path, others: list[str]) -> None:
    if path.resolve() in [Path(other).resolve() for other in others]:
        raise NearhitError(f"--report {path} would replace the scan or the volume")
    try:
        existed = path.exists()
        path.open("ab").close()
        if not existed:
            path.unlink()
    except OSError as error:
        raise NearhitError(f"cannot write the report {path}: {error.strerror}") from None


def _facing(nodes: list[Member]) -> str:
    """This machine's address on the route to the nodes. No packet is sent."""
    family, _, _, _, address = socket.getaddrinfo(*nodes[-1].agent, type=socket.SOCK_DGRAM)[0]
    with socket.socket(family, socket.SOCK_DGRAM) as probe:
        probe.connect(address)
        return str(probe.getsockname()[0])


@contextmanager
def _on_sigterm(catch: bool) -> Iterator[threading.Event]:
    """A job whose nodes end with the command saves first. On a standing cluster it just goes on."""
    received = threading.Event()
    if not catch or threading.current_thread() is not threading.main_thread():
        yield received
        return
    before = signal.signal(signal.SIGTERM, lambda *_: received.set())
    try:
        yield received
    finally:
        signal.signal(signal.SIGTERM, before)
