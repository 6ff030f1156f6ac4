"""Stripes: the sets of buckets that the index keeps together, on one shard.

Numbered locations are cut into blocks of 256, and each block is dealt round 8 stripes. So a job
uses one shard for every 32 of its locations, whatever the size of the cluster. A client with a
range of locations needs few shards, and yet busy neighbours are on different ones.

A bucket's name is the first 8 bytes of its scope, and the last 3 of those name its stripe.
"""

from collections.abc import Hashable
from numbers import Integral
from typing import Any

import xxhash

_BLOCK, _STRIPES = 256, 8
_START, _END = 5, 8  # of the stripe's bytes in a scope
_WORD = (1 << 64) - 1


def striped(name: bytes, job: bytes, location: Hashable) -> bytes:
    """The scope that has the digest `name`. A tuple goes by its last number."""
    parts = location if isinstance(location, tuple) else (location,)
    if numbers := [int(part) for part in parts if isinstance(part, Integral)]:
        stripe = job + repr((numbers[:-1], numbers[-1] // _BLOCK, numbers[-1] % _STRIPES)).encode()
    else:
        stripe = name
    return beside(xxhash.xxh3_64_digest(stripe), name)


def beside(scope: bytes, name: bytes) -> bytes:
    """The scope that has the digest `name`, in the stripe of another `scope`."""
    return name[:_START] + scope[_START:_END] + name[_START:]


def position_of(bucket: int) -> int:
    """Where the bucket's stripe lies on the ring of shards."""
    return scramble(bucket >> 8 * _START)


def scramble(values: Any) -> Any:
    """Spread 64-bit numbers evenly: one, or an array of them."""
    values = (values ^ (values >> 31)) * 0x9FB21C651E98DF25 & _WORD
    return (values ^ (values >> 29)) * 0xD1342543DE82EF95 & _WORD
