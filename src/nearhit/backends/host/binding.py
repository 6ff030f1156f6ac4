"""Keeping a worker's threads on cores of their own.

An iteration wakes every thread about ten times. In a virtual machine the scheduler often wakes two
on one core, and the others then wait for them.
"""

from collections.abc import Collection, Sequence

_LEAST_VOXELS = 1 << 22  # a smaller job leaves cores idle, which other work should be free to find


def own_cores(shares: Sequence[int], rank: int, allowed: Collection[int], voxels: int) -> list[int]:
    """A worker's cores, if a large job's workers on one machine share out just those `allowed`."""
    if voxels < _LEAST_VOXELS or sum(shares) != len(allowed):
        return []
    return sorted(allowed)[sum(shares[:rank]) :][: shares[rank]]
