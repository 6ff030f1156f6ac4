"""The cluster that a `recon` command runs on: a standing one, its launcher's ranks, or its own."""

import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from pathlib import Path

from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local, ranks
from nearhit.cluster.launch.tasks import Ranks
from nearhit.cluster.resources import default_nodes
from nearhit.errors import NearhitError
from nearhit.recon.job.options import Options
from nearhit.state.ledger import list_jobs


@contextmanager
def cluster_for(options: Options, place: Ranks) -> Iterator[Callable[[], Cluster] | None]:
    """Gives a function that waits for the cluster, so that the caller can work while it starts.

    Gives None on a rank that only lends its machine to rank 0's job.
    """
    if standing := options.cluster:
        yield lambda: Cluster.open(standing)
        return
    out = Path(options.out).expanduser().absolute()
    if not out.parent.is_dir():
        raise NearhitError(f"cannot write {out}: the folder {out.parent} does not exist")
    folder = Path(options.work_dir or f"{out}.work").expanduser()
    if local.is_standing(folder):
        raise NearhitError(
            f"{folder} holds a standing cluster; name it with --cluster, or pass another --work-dir"
        )
    limits = options.memory, options.cache_memory
    joining = partial(ranks.cluster_of_ranks, folder, place, *limits, interface=options.interface)
    if place.rank:
        with joining():
            yield None
        return
    nodes = options.nodes or default_nodes()
    empty = False
    try:
        with ExitStack() as stack:
            if place.size > 1:
                cluster, _ = stack.enter_context(joining())
            else:
                ready = _starting_alone(stack, partial(local.starting, folder, nodes, *limits))
            try:
                yield (lambda: cluster) if place.size > 1 else ready
            finally:
                records = list_jobs(Cluster.open(folder).registry).values()
                empty = not any(record.needs_state for record in records)
    except local.NodesFailed:
        empty = False  # the message points to the logs
        raise
    finally:
        if empty:
            local.remove(folder)


def _starting_alone(
    stack: ExitStack, starting: Callable[[], AbstractContextManager[Callable[[], Cluster]]]
) -> Callable[[], Cluster]:
    """As among ranks, SIGUSR1 counts as SIGTERM, and the nodes inherit ignoring it."""
    is_main = threading.current_thread() is threading.main_thread()
    if not is_main or signal.getsignal(signal.SIGUSR1) is not signal.SIG_DFL:
        return stack.enter_context(starting())
    stack.callback(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, signal.SIG_IGN))
    ready = stack.enter_context(starting())
    signal.signal(signal.SIGUSR1, lambda *_: signal.raise_signal(signal.SIGTERM))
    return ready
