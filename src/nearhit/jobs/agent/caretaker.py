"""What a node's agent does for jobs that neither a worker nor a command looks after."""

import logging
import threading
import time
from collections.abc import Callable
from pathlib import Path

from nearhit.clock import awake
from nearhit.cluster.cluster_folder import marked_standing
from nearhit.cluster.handle import Cluster
from nearhit.cluster.options import NodeOptions
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.jobs.queue import queue_record
from nearhit.jobs.records import JobRecords
from nearhit.state.ledger import job_of
from nearhit.state.records import JobRecord
from nearhit.state.saves.idle_guard import IdleGuard

_COPIES_SECONDS = 0.5
_GATHERING_SECONDS = 30.0
"""A launcher's ranks join one by one. Until then, the copies of the late ones only seem lost."""
_QUEUE_SECONDS = 2.0
_AFTER_FAILURE_SECONDS = 30.0
_log = logging.getLogger(__name__)


def start(cluster: Cluster, options: NodeOptions) -> None:
    def is_led(record: JobRecord) -> bool:
        """A leader guards the last save once it has loaded it."""
        progress = JobRecords(cluster.registry, job_of(record.run)).progress.peek()
        if not (progress and record.status == "running" and progress.epoch == record.epoch):
            return False
        return progress.state not in ("starting", "reading", "waiting")

    guard = IdleGuard(cluster, options.name, Path(options.data_dir), is_led)
    is_private = cluster.folder and not marked_standing(cluster.folder)
    delay = _GATHERING_SECONDS if is_private else 0.0
    repeat("idle copies", lambda: guard.look(awake()), _COPIES_SECONDS, delay)
    scrubber = IdleGuard(cluster, options.name, Path(options.data_dir), is_led, scrubs=True)
    repeat("idle copies' bits", lambda: scrubber.look(awake()), _COPIES_SECONDS)
    repeat("queue", _QueueKeeper(cluster, options.name).look, _QUEUE_SECONDS)


class _QueueKeeper:
    """Keeps the queue moving, if this is the first node with a disk that is up."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self._cluster, self._name = cluster, name
        self._record = queue_record.open_record(cluster.registry)
        self._send_back: Callable[[], None] | None = None
        self._inactive: set[str] = set()

    def look(self) -> None:
        view = self._cluster.roster.view
        first = next((node.name for node in view.in_order if node.up and not node.cache_only), None)
        admitted = queue_record.admitted(self._record) if first == self._name else {}
        # A command can end after its job got room, and before it told the nodes.
        before, self._inactive = self._inactive, admitted.keys() - view.jobs
        if all(admitted.values()) and not before & self._inactive:
            self._send_back = None
            return
        if self._send_back is None:
            from nearhit.jobs.agent.stuck_jobs import StuckJobs  # large, and seldom needed

            self._send_back = StuckJobs(self._cluster).send_back
        self._send_back()


def repeat(name: str, task: Callable[[], None], seconds: float, delay: float = 0.0) -> None:
    def loop() -> None:
        time.sleep(delay)
        while True:
            time.sleep(seconds)
            try:
                task()
            except RegistryUnavailable:
                continue
            except Exception:
                _log.exception("looking after the %s failed", name)
                time.sleep(_AFTER_FAILURE_SECONDS)

    threading.Thread(target=loop, name=name, daemon=True).start()
