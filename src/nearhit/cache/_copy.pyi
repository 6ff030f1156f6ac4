from typing import Any

def run(
    tasks: list[tuple[int, int, int, list[Any]]], bypass_caches: bool, /
) -> list[tuple[bytes, float]]:
    """Do each task, and return its sources' checksums, joined, and the time when it was done.

    A task is (action, start, size, [target, *sources]), and acts on `size` bytes from `start`. The
    target is (memory, extents) and a source is (memory, extents, seed, weight); extents of None
    stand for all the memory. A task that would go out of bounds is skipped and has no checksums.
    """
