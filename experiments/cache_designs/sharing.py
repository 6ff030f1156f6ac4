"""Other ways to share results between the clients of a solve.

    python -m benchmarks.cache.replay --clients 24 --nodes 24 --jobs 6 --sockets --ways none \
        private-wrap wrap wrap=experiments.cache_designs.sharing:{searching,unbudgeted}
"""

from typing import Any

import nearhit
from nearhit.cache.client import Cache
from nearhit.cache.remote import publisher
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.peers import Call


def unbudgeted(*place: Any, **options: Any) -> Cache:
    """Keys travel ahead as often as their share of a core allows, whether or not that pays."""
    cache = nearhit.connect(*place, **options)
    cache._context.store._remote.publisher.budget.record(saved=1e9)
    return cache


def searching(*place: Any, **options: Any) -> Cache:
    """No key travels ahead. Each result is published at once, and each local miss searches."""
    cache = unbudgeted(*place, **options)
    remote = cache._context.store._remote
    remote._news.find = lambda lookups, _: [[]] * len(lookups.scopes)
    find = remote.find

    def publish(entries: list) -> None:
        for entry in entries:
            (shard,) = remote.placement.ring.owners([entry.bucket])
            sealed = publisher.sealed(entry, remote.publisher._own_entries)
            shard.post(Call(shard, protocol.Publish(options["job"], [sealed], [])))

    def always(lookups: Any, limit: int, deadline: float, usage: Any, frugal: bool) -> list:
        usage.searches.record(saved=1.0)
        return find(lookups, limit, deadline, usage, frugal)

    remote.publisher.add, remote.find = publish, always
    return cache
