def meet(memory: memoryview, arrivals: int, goal: int, nanoseconds: int, /) -> bool:
    """Add `arrivals` to the counter at the start of `memory`, and wait for it to reach `goal`."""

def draw(memory: memoryview, /) -> int:
    """Add 1 to the counter at the start of `memory`, and return what it was."""
