from typing import Any

def run(
    memory: Any,
    extents: bytes | None,
    sources: list[Any],
    weights: list[float] | None,
    start: int,
    stop: int,
    /,
) -> bool:
    """Blend the sources' bytes from `start` to `stop` into `memory`.

    A source is (anything, memory, extents). Extents of None stand for all the memory, and weights
    of None for a copy bit for bit. A pass that would go out of bounds is not made, and gives False.
    """
