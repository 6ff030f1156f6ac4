from typing import Any

from nearhit.cache.entry import Entry

def nearest(
    buckets: list[Any], keys: Any, row: int, width: int, radius: float, limit: int, /
) -> list[Entry]:
    """The entries within `radius` of `keys[row]`: nearest, then highest `order`, first.

    A bucket is a tuple of entries, or a pair: a dictionary of entries by slot, and their heads.
    """

def distance(a: Any, b: Any, /) -> float:
    """The Euclidean distance between two float32 keys; NaN if their sizes differ."""
