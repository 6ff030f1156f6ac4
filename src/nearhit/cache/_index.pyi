from typing import Any

from nearhit.cache.entry import Entry

MAX_LIMIT: int

class Index:
    def __len__(self) -> int: ...
    def add(self, id: int, bucket: int, key: bytes, entry: Entry, /) -> bool:
        """False if the id is already there."""

    def pop(self, id: int, /) -> Entry | None: ...
    def pop_oldest(self) -> Entry | None: ...
    def find(
        self, probes: list[list[int]], keys: Any, radii: list[float], limit: int, /
    ) -> list[list[Entry]]:
        """For each key, its buckets' entries within its radius: nearest, then newest, first."""

    def items(self, bucket: int | None, most: int, /) -> list[Entry]:
        """Up to `most` entries of one bucket, or of all."""

def distance(a: Any, b: Any, /) -> float:
    """The Euclidean distance between two float32 keys; NaN if their sizes differ."""
