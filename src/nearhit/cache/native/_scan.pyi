from typing import Any

from nearhit.cache.local.entry import Entry

def nearest(
    parts: list[Any], probes: list[list[int]], keys: Any, radii: list[float], limit: int, /
) -> list[list[Entry]]:
    """For each key, its buckets' entries within its radius: nearest, then highest `order`, first.

    A bucket is `parts[name % len(parts)][name]`. Its `searched` is a tuple of entries, or a pair:
    a dictionary of entries by slot, and their heads.
    """

def distance(a: Any, b: Any, /) -> float:
    """The Euclidean distance between two float32 keys; NaN if their sizes differ."""
