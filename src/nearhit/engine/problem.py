"""What the engine is asked to solve."""

import msgspec

from nearhit.lamino.geometry import Geometry


class Problem(msgspec.Struct, frozen=True):
    """The parameters that affect the result."""

    geometry: Geometry
    tv_weights: tuple[float, ...]
    iterations: int
    """0 for a filtered backprojection."""
    nonnegative: bool
    tolerance: float | None
    """None for the exact solve."""
    cache_must_pay: bool = False
    """Whether the solve does without hits where they cost more than they save. See `payoff`."""
    settles: bool = False
    """Whether the solve ends before its `iterations` if the volume has settled. See `settling`."""

    @property
    def direct(self) -> bool:
        return not self.iterations
