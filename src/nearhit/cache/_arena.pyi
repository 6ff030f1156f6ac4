from typing import Any

from nearhit.cache.entry import Entry

PIECE: int
HUGE_PAGE: int
GOOD: int
CORRUPT: int
LATE: int

def write(
    arena: memoryview, resident: bytearray, entries: list[Entry], payloads: list[Any], /
) -> list[bytes]:
    """Copy each payload to its entry's extents. Returns each entry's checksums, one a piece."""

def read(
    arena: memoryview,
    sets: list[list[Any]],
    weights: list[Any],
    outs: list[Any],
    deadline: float,
    allowance: float,
    bypass_caches: bool,
    /,
) -> bytes:
    """Verify each set and blend it into its output. Returns GOOD, CORRUPT or LATE for each.

    A set holds entries that are in the arena or carry their payload, tuples of an entry and a
    copy of its payload, or tuples of an entry, the other arena that it is in, and True.
    Its weights are a list, or None to copy a single entry bit for bit.
    """

def prefault(arena: memoryview, resident: bytearray, start: int, stop: int, /) -> None: ...
def map_aligned(space: Any, file: int, protection: int, /) -> int:
    """Map `file` over all but one huge page of `space`. Returns the aligned offset it starts at."""
