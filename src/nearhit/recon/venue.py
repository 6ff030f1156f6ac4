"""The cluster that a `recon` command runs on: a standing one, its launcher's ranks, or its own."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from nearhit.cluster import launch, ranks
from nearhit.cluster.handle import Cluster
from nearhit.cluster.resources import machine_cores
from nearhit.errors import NearhitError
from nearhit.recon.options import Options
from nearhit.state.ledger import list_jobs

_CORES_PER_NODE = 4
_MOST_NODES = 8


@contextmanager
def cluster_for(options: Options) -> Iterator[Cluster | None]:
    """The cluster, or None on a rank that only lends its machine to rank 0's job."""
    place = ranks.detect()
    if options.cluster:
        yield None if place and place.rank else Cluster.open(options.cluster)
        return
    out = Path(options.out).expanduser().absolute()
    if not out.parent.is_dir():
        raise NearhitError(f"cannot write {out}: the folder {out.parent} does not exist")
    folder = Path(options.work_dir or f"{out}.work").expanduser()
    limits = options.memory, options.cache_memory
    if place:
        with ranks.cluster_of_ranks(folder, place, *limits) as (cluster, rank):
            yield None if rank else cluster
        return
    nodes = options.nodes or min(max(machine_cores() // _CORES_PER_NODE, 2), _MOST_NODES)
    empty = False
    try:
        with launch.private(folder, nodes, *limits) as cluster:
            try:
                yield cluster
            finally:
                empty = not any(job.needs_state for job in list_jobs(cluster.registry).values())
    finally:
        if empty:
            launch.remove(folder)
