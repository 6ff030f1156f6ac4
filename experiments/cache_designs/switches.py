"""Clients with one part of the gated driver switched off, to show what that part gains.

    python -m benchmarks.cache.replay --ways none wrap wrap=experiments.cache_designs.switches:NAME

They run at commit fcef094. `unshared` won, and is now the product
(`journal/decisions/own-solver/cheap-calls.md`).
"""

from typing import Any

import nearhit
from nearhit.cache.client import Cache
from nearhit.cache.local.entry import StoreUsage
from nearhit.cache.solve import admission


class _NeverPrompt(StoreUsage):
    prompt = property(lambda self: False, lambda self, value: None)


def unshared(*place: Any, **options: Any) -> Cache:
    """Entries are published in the background only, and never sought while an own one is near."""
    cache = nearhit.connect(*place, **options)
    declare = cache.operator

    def operator(*arguments: Any, **declared: Any) -> Any:
        made = declare(*arguments, **declared)
        made._entries.usage.__class__ = _NeverPrompt
        return made

    cache.operator = operator
    return cache


def unaligned(*place: Any, **options: Any) -> Cache:
    """As `unshared`, and no result is renewed early. This lasts for the rest of the process."""
    admission._REFRESH_LOAD = 1.0
    return unshared(*place, **options)
