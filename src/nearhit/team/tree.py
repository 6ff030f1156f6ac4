"""Which ranks talk to each other about the team as a whole. None has more than eleven partners."""

FAN_OUT = 8


def parent(rank: int) -> int:
    return (rank - 1) // FAN_OUT


def children(rank: int, size: int, fan_out: int = 0) -> range:
    fan_out = fan_out or FAN_OUT
    return range(rank * fan_out + 1, min((rank + 1) * fan_out + 1, size))


def neighbours(rank: int, size: int) -> list[int]:
    """Those in the tree, and the next rank each way, so that a leaf too has more than one."""
    near = {*children(rank, size), (rank - 1) % size, (rank + 1) % size, parent(rank)}
    return sorted(near - {rank, -1})
