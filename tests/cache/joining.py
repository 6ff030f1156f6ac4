"""A cache cluster that nodes join."""

import contextlib

from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cache.store import EntryStore
from nearhit.cluster.launch import local
from tests.cache.remote_rig import MB


@contextlib.contextmanager
def joining(folder, monkeypatch, nodes, **options):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(local.private(folder, nodes, cache_memory=64 * MB, **options))

        def join(node, job="job", memory=None):
            store = EntryStore(cluster, job, f"node{node}", memory)
            stack.callback(store.close)
            return store

        yield cluster, join
