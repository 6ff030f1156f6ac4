from typing import Any

def probes(
    scopes: list[bytes], keys: Any, radii: list[float], spread: float | None, /
) -> list[list[int]]:
    """For each key, the bucket that it belongs in, then others where its matches may be."""
