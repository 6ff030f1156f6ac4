"""What a solve has done so far."""

import msgspec


class Tally(msgspec.Struct):
    """The figures that build up over iterations. They are saved with the state."""

    lookups: int = 0
    hits_local: int = 0
    hits_remote: int = 0
    near_misses: int = 0
    """Misses that travelled as a difference from a stored entry. They are not hits."""
    late_answers: int = 0
    """Misses whose answer an earlier release applied an iteration late on some rows."""
    late: int = 0
    bypassed: int = 0
    change: list[float] = []
    """For each iteration, the size of its step relative to the volume (first TV weight).

    Under `--iterations auto` it is that of all weights together.
    """
    iteration_seconds: list[float] = []
    hits: list[str] = []
    """For each iteration, one character for each plane: 1 for a hit (first TV weight)."""
    audits: list[tuple[int, float]] = []
    """Pairs of an iteration and a relative error that an audit measured in it."""
    idle: float | None = None
    """The share of the nodes' core time that was unused during the last epoch's iterations."""
    repaired_pixels: int = 0
    shortening: float | None = None
    """The factor on the estimated step, if the solve had to measure the operator's norm."""
    discarded: int = 0
    """The iterations before the solve started again, as it does for that.

    They come on top of those asked for, and are numbered too.
    """
    initial_dropped: bool = False
    """Whether it began from zeros, since they fit the scan better than its initial volume."""
    length: int | None = None
    """The iterations to make, if they are no longer the problem's."""
    plans_errors: bool = False
    """Whether it has made errors that are planned to fade by its end, as any cached solve does."""
    left_cache: bool = False
    """Whether an earlier release made some iterations exactly, since the cache did not pay."""

    @property
    def hit_rate(self) -> float:
        return (self.hits_local + self.hits_remote) / max(self.lookups + self.bypassed, 1)

    @property
    def near_miss_rate(self) -> float:
        return self.near_misses / max(self.lookups + self.bypassed, 1)
