"""`Stages`, which programs for 0.5.0 import from here. `SplitOperator.apply` ignores it."""

from typing import NamedTuple


class Stages(NamedTuple):
    """The steps between which misses were once rounded."""

    make: object
    exchange: object
    operate: object
    damped: bool = False
