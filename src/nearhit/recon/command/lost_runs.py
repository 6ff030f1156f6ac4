"""Runs of a job that only the disks know, since the registry was lost or restored."""

from collections.abc import Callable

from nearhit.cluster.handle import Cluster
from nearhit.recon.command import aliases, decisions
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue.capacity import solving_nodes
from nearhit.state.ledger import Ledger
from nearhit.state.records import JobRecord
from nearhit.state.saves.recall import Recall
from nearhit.state.saves.upkeep import available


def choose(
    cluster: Cluster, job: str, disks: Recall, record: JobRecord | None
) -> tuple[str | None, JobRecord | None]:
    """The lost run that is to replace the recorded one, if any, and the record as it now is."""

    def is_whole(run: JobRecord) -> bool:
        return not available(cluster, job, run, solving_nodes(cluster))

    later = disks.later_runs(record)
    whole = list(filter(is_whole, later))
    now = record and disks.catch_up(record)
    own = now if whole and now and now.needs_state and is_whole(now) else None
    if own and own.saved:  # a sound run must not give way to one that may then be refused
        whole = [each for each in whole if aliases.is_reviewed(disks, each.run)]
    return decisions.run_to_adopt(now, own, later, whole), now


class LateDisks:
    """Asks the nodes that come while a command waits. `disks` are those that it asked at first."""

    def __init__(self, cluster: Cluster, job: str, disks: Recall) -> None:
        self._cluster, self._job = cluster, job
        self._asked = {n.life for n in cluster.roster.view.in_order if n.name in disks.by_node}
        self.runs = disks.runs
        """All those of the job that some disk has held."""

    def go_over(self, spec: JobSpec, iteration: int, prepare: Callable[[str], None]) -> str | None:
        """Have the running job take another run's save beyond that iteration, if one has come.

        A run that solves anything else than `spec` is left to a new command, which reviews it.
        """
        cluster, job, nodes = self._cluster, self._job, solving_nodes(self._cluster)
        if not (new := [node for node in nodes if node.life not in self._asked]):
            return None
        late, record = Recall(cluster, job, new), Ledger(cluster.registry, job).read()
        self._asked.update(node.life for node in new if node.name in late.by_node)
        self.runs |= late.runs
        if not (record and late.runs - {record.run, *record.ended}):
            return None
        run, record = choose(cluster, job, disks := Recall(cluster, job, nodes), record)
        if not (run and disks.furthest(run) > iteration and aliases.solves(disks, run, spec)):
            return None
        prepare(run)
        self.runs |= disks.runs
        return run if disks.adopt(run, record, goes_on=True).run == run else None
