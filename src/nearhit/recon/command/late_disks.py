"""A waiting command's search for a further save, in runs that the registry has lost."""

from collections.abc import Callable

from msgspec.structs import replace

from nearhit.cluster.handle import Cluster
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.jobs.queue.room import solving_nodes
from nearhit.recon.command import aliases
from nearhit.recon.command.same_request import Asked
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue import lost_runs
from nearhit.state.ledger import Ledger
from nearhit.state.records import JobRecord
from nearhit.state.saves.recall import Recall


class LateDisks:
    """Asks the nodes that come while a command waits. `disks` are those that it asked at first."""

    def __init__(
        self, cluster: Cluster, job: str, disks: Recall, asked: Asked,
        tell: Callable[[str], None],
    ) -> None:  # fmt: skip
        self._cluster, self._job, self._ledger = cluster, job, Ledger(cluster.registry, job)
        self._asked, self._tell = asked, tell
        self._lives = {n.life for n in cluster.roster.view.in_order if n.name in disks.by_node}
        self.runs = disks.runs
        """All those of the job that some disk has held."""
        self._untried, self._refused = disks.runs, set[str]()

    def ask_all_again(self) -> None:
        self._lives = set()

    def go_over(self, record: JobRecord) -> bool:
        """Have the job take another run's further save. False if none has come."""
        if new := [node for node in solving_nodes(self._cluster) if node.life not in self._lives]:
            late = Recall(self._cluster, self._job, new)
            self._lives.update(node.life for node in new if node.name in late.by_node)
            self.runs |= late.runs
            self._untried |= late.runs
        if has_come := bool(self._untried - {record.run, *record.ended}):
            lost_runs.go_over(self._cluster, self._job, self._review)
        self._untried = set()
        return has_come

    def _review(self, disks: Recall, lost: JobRecord) -> JobSpec | None:
        try:
            return None if lost.run in self._refused else self._resuming(disks, lost)
        except RegistryUnavailable:
            raise
        except NearhitError as refusal:
            self._refused.add(lost.run)
            self._tell(f"a save of iteration {disks.furthest(lost.run)} is not used: {refusal}")
            return None

    def _resuming(self, disks: Recall, lost: JobRecord) -> JobSpec | None:
        """A sound run never gives way to one that may be wrong."""
        if not aliases.restore_spec(self._cluster, self._asked, disks, lost):
            return None
        disks.restore_findings(lost.run)
        spec = self._asked.resuming(self._job, replace(lost, status="interrupted"))
        if not spec or not spec.is_converted:
            return spec
        if not spec.is_known_sound:
            raise NearhitError(spec.doubt or "an earlier release's iterations must be done again")
        Findings(self._cluster.registry, lost.run).alias.renew(aliases.alias_of(self._asked, spec))
        return spec
