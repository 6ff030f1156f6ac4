"""Moving aside the jobs that hold room in the queue without using it."""

from nearhit.clock import awake
from nearhit.cluster.handle import Cluster
from nearhit.jobs.queue.admission import Queue
from nearhit.jobs.records import JobRecords, Progress

SILENCE = 120.0
"""How long a job may show no sign of life while another waits."""
_FOR_HOLDERS = 30.0
"""The same for one whose save is out of reach, since it may wait without end."""


class StuckJobs:
    """Follows the running jobs' progress. Call `send_back` regularly while some job waits."""

    def __init__(self, cluster: Cluster) -> None:
        self._registry, self._queue = cluster.registry, Queue(cluster)
        self._signs: dict[str, tuple[Progress | None, float]] = {}

    def send_back(self) -> None:
        now = awake()
        running = [ticket.job for ticket in self._queue.advance() if ticket.reservation]
        self._signs = {job: self._signs.get(job, (None, now)) for job in running}
        for job, (last, since) in list(self._signs.items()):
            progress = JobRecords(self._registry, job).progress.peek()
            only_waits = progress and (progress.awaits_command or progress.seconds_waited)
            is_away = progress and progress.out_of_reach
            if progress and progress != last and not only_waits:
                self._signs[job] = progress, now
            elif now - since > (_FOR_HOLDERS if is_away else SILENCE):
                self._queue.send_back(job)
                del self._signs[job]
