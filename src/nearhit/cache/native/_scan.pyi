from typing import Any

from nearhit.cache.local.entry import Entry

def nearest(
    buckets: list[Any], key: Any, radius: float, limit: int, effort: int = ..., /
) -> list[Entry]:
    """The entries within the radius of a float32 key: nearest, then highest `order`, first.

    A bucket is a tuple of entries, or a pair: a dictionary of entries by slot, and their heads.
    Once it has compared `effort` keys of such pairs whole, it looks only for equal ones.
    """
