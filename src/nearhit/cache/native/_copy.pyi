from typing import Any

def run(
    tasks: list[Any], seeds: list[int], start: int, stop: int, until: float, bypass_caches: bool, /
) -> list[tuple[bytes, float]]:
    """Do each task's bytes from `start` to `stop`. Returns its checksums and when it was done.

    A task is (memory, extents, sources, weights), and a source is (anything, memory, extents).
    Extents of None stand for all the memory, and weights of None for a copy bit for bit. There is
    a seed for each source. A task that would go out of bounds has no checksums, and one that was
    not begun by the time `until` has an infinite time.
    """
