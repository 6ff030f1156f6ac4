"""A queue on a registry without nodes or workers."""

from types import SimpleNamespace

import msgspec

from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster, Member
from nearhit.jobs.queue import admission, line, placing, room
from nearhit.jobs.queue.admission import Queue, Ticket
from nearhit.state.ledger import Ledger
from tests.jobs.mixing import Spec

GB = 1 << 30


class Desk:
    """Two nodes of 10 GB, and a clock that stands still."""

    def __init__(self, folder, monkeypatch):
        self.cluster, self.now = Cluster.open(folder, create=True), 0.0
        self.nodes = [Member(name=n, host=n, memory=10 * GB, machine_memory=64 * GB) for n in "ab"]
        monkeypatch.setattr(room, "solving_nodes", lambda _: self.nodes)
        monkeypatch.setattr(room, "free_space", lambda *_: [])
        for module in admission, placing:
            monkeypatch.setattr(module, "time", SimpleNamespace(time=lambda: self.now))
        self.queue = Queue(self.cluster)

    def submit(self, job, gb, priority=None, nodes=2, out=None):
        Ledger(self.cluster.registry, job).create(msgspec.json.encode(Spec(9, int(gb * GB))))
        self.queue.advance(Ticket(job, (out or job,), None, nodes, priority=priority))

    def end(self, job, after=0.0):
        self.now += after
        Ledger(self.cluster.registry, job).set_status(None, "done")
        self.queue.advance(ended=job)

    def suspend(self):
        """As the workers would. Returns the jobs."""
        due = [t.job for t in self.queue.tickets() if t.reservation and t.gives_way_to]
        for job in due:
            self.queue.suspend(job)
        return due

    def running(self):
        admitted = [ticket.job for ticket in self.queue.tickets() if ticket.reservation]
        assert jobs.active(self.cluster) == sorted(admitted)
        return admitted

    def waiting(self):
        return [ticket.job for ticket in line.waiting(self.queue.tickets())]
