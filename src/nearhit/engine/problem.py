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
    """Whether the solve goes on exactly once the cache proves slower. See `payoff`."""

    @property
    def direct(self) -> bool:
        return not self.iterations
