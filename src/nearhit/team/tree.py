"""Which ranks talk to each other about the team as a whole.

A branch is a range of ranks, so few of the tree's messages leave a machine that has several nodes.
The first of every 8 ranks speaks for those, the first of every 64 for 8 such ranks, and so on.
"""

FAN_OUT = 8


def parent(rank: int) -> int:
    """Of any rank but the first."""
    span = FAN_OUT
    while rank and rank % span == 0:
        span *= FAN_OUT
    return rank - rank % span


def children(rank: int, size: int) -> list[int]:
    found, step = list[int](), 1
    while step < size and rank % (step * FAN_OUT) == 0:
        found += range(rank + step, min(rank + step * FAN_OUT, size), step)
        step *= FAN_OUT
    return found


def neighbours(rank: int, size: int) -> list[int]:
    """Those in the tree, and the next rank each way, so that a leaf too has more than one."""
    near = {*children(rank, size), (rank - 1) % size, (rank + 1) % size, parent(rank)}
    return sorted(near - {rank})
