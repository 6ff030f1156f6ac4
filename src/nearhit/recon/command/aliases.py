"""Finding a job that the registry has lost, if its id is not the one that its command works out.

A job keeps its id through an upgrade, a move of its folder or a copy of its scan. Its receipts then
carry an `Alias`.
"""

from collections.abc import Iterable

import msgspec

from nearhit.cluster.handle import Cluster
from nearhit.recon.job.findings import Alias
from nearhit.recon.queue.capacity import solving_nodes
from nearhit.state.ledger import ALIAS, Ledger
from nearhit.state.saves.recall import Recall


def restore(cluster: Cluster, asked: str, lost: Iterable[str]) -> bool:
    """Record again one of the `lost` jobs that was last run as the job `asked`, if there is one."""
    for job in sorted(lost):
        disks = Recall(cluster, job, solving_nodes(cluster))
        for record in disks.later_runs(None)[:1]:
            stored = disks.finding(record.run, ALIAS)
            if stored and (alias := msgspec.msgpack.decode(stored, type=Alias)).job == asked:
                Ledger(cluster.registry, job).store_spec(alias.spec)
                disks.adopt(record.run, None)
                return True
    return False
