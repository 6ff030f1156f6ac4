"""Positions on the ring of shards. Clients and cache processes must agree on them."""

from typing import Any

_WORD = (1 << 64) - 1


def position_of(values: Any) -> Any:
    """Spread 64-bit numbers evenly: one, or an array of them."""
    values = (values ^ (values >> 31)) * 0x9FB21C651E98DF25 & _WORD
    return (values ^ (values >> 29)) * 0xD1342543DE82EF95 & _WORD
