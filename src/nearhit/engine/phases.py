"""Where a worker's time goes."""

import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager


class PhaseTimer:
    """Adds up the seconds of named phases, which may lie inside one another."""

    def __init__(self) -> None:
        self.seconds: defaultdict[str, float] = defaultdict(float)
        self.current: str | None = None
        """The innermost phase that is running."""

    @contextmanager
    def timed(self, phase: str) -> Iterator[None]:
        """Count the block's time, less that of the phases inside it."""
        began, counted = time.perf_counter(), sum(self.seconds.values())
        outer, self.current = self.current, phase
        try:
            yield
        finally:
            self.current = outer
        inner = sum(self.seconds.values()) - counted
        self.seconds[phase] += time.perf_counter() - began - inner
