from typing import Any

def cells(
    grid: bytes, axes: bytes, spread: float, scope: int, key: Any, radius: float, /
) -> list[int]:
    """The name of the key's cell, then those of neighbours that may hold a key within `radius`."""
