"""The cluster that a `recon` command runs on: a standing one, its launcher's ranks, or its own."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from nearhit.cluster.cluster_folder import marked_standing
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local, ranks
from nearhit.cluster.launch.stop_signal import Interrupted, StopSignal
from nearhit.cluster.launch.tasks import Ranks
from nearhit.cluster.resources import default_nodes
from nearhit.errors import NearhitError
from nearhit.recon.job.options import Options
from nearhit.state.ledger import list_jobs


@contextmanager
def cluster_for(
    options: Options, place: Ranks, stop: StopSignal
) -> Iterator[Callable[[], Cluster] | None]:
    """Gives a function that waits for the cluster, so that the caller can work while it starts.

    Gives None on a rank that only lends its machine to rank 0's job. If the block ends with
    `Interrupted`, what earlier commands have saved is handed off before the nodes end.
    """
    if standing := options.cluster:
        yield lambda: Cluster.open(standing)
        return
    out = Path(options.out).expanduser().absolute()
    if not out.parent.is_dir():
        raise NearhitError(f"cannot write {out}: the folder {out.parent} does not exist")
    folder = Path(options.work_dir or f"{out}.work").expanduser()
    # Only rank 0 opens the folder yet, since it may still be removing that of an earlier job.
    if marked_standing(folder) if place.rank else local.is_standing(folder):
        raise NearhitError(
            f"{folder} holds a standing cluster; name it with --cluster, or pass another --work-dir"
        )
    limits = options.memory, options.cache_memory
    joining = partial(
        ranks.cluster_of_ranks, folder, place, *limits, interface=options.interface, stop=stop
    )
    if place.rank:
        with joining(deputise=_stop_jobs):
            yield None
        return
    nodes = options.nodes or default_nodes()
    empty = False
    try:
        with ExitStack() as stack:
            if place.size > 1:
                cluster, _ = stack.enter_context(joining())
            else:
                ready = stack.enter_context(local.starting(folder, nodes, *limits))
            try:
                yield (lambda: cluster) if place.size > 1 else ready
            except Interrupted:
                _stop_jobs(Cluster.open(folder))
                raise NearhitError("stopped before the job began") from None
            finally:
                records = list_jobs(Cluster.open(folder).registry).values()
                empty = not any(record.needs_state for record in records)
    except local.NodesFailed:
        empty = False  # the message points to the logs
        raise
    finally:
        if empty:
            local.remove(folder)


def _stop_jobs(cluster: Cluster) -> None:
    from nearhit.recon.command.stopping import stop_all  # it would delay the start of the nodes

    if stopped := stop_all(cluster):
        raise stopped from None
