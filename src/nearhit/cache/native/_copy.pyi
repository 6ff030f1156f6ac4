from typing import Any

def run(
    memory: Any,
    extents: bytes | None,
    sources: list[Any],
    seeds: list[int],
    weights: list[float] | None,
    start: int,
    stop: int,
    bypass_caches: bool,
    /,
) -> bytes:
    """Blend the sources' bytes from `start` to `stop` into `memory`. Returns their checksums.

    A source is (anything, memory, extents), and has a seed. Extents of None stand for all the
    memory, and weights of None for a copy bit for bit. A pass that would go out of bounds is not
    made, and has no checksums.
    """
