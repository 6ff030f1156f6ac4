"""What the cache costs when it can't help. The limit is 1.03 times the time without it.

    python -m benchmarks.reuse.no_harm

A computation takes 2 ms. The ratio is of the whole loop's time to the time inside computations,
both from the same run, so that a change in the machine's speed cancels. Answers are spot-checked.
The control is the same loop with no cache, and nothing is taken off for it.
"""

import logging
import sys
import time

import numpy as np

import nearhit
from nearhit.cache.split.group import Alone

LIMIT = 1.03
COMPUTE_SECONDS = 0.002
ITERATIONS = 80


class Doubling:
    """A linear operator that takes a fixed time, and adds it up."""

    seconds = 0.0

    def __call__(self, x: np.ndarray, out: np.ndarray | None = None) -> np.ndarray:
        started = time.perf_counter()
        y = np.multiply(x, 2, out=out)
        while time.perf_counter() < started + COMPUTE_SECONDS:
            pass
        self.seconds += time.perf_counter() - started
        return y


def inputs(size: int, near: bool) -> np.ndarray:
    """Unrelated inputs, or ones within the tolerance that jump about too much to be reused."""
    noise = np.random.default_rng(0).standard_normal((7, size), np.float32)
    return 1 + 0.03 * noise if near else noise


def wrapped(
    size: int, locations: int, near: bool, told: bool, solver: str | None = "plain-fista"
) -> tuple[float, dict]:
    xs, function = inputs(size, near), Doubling()
    iterations = max(ITERATIONS, 2000 // locations)
    with nearhit.connect(
        None, job="no-harm", geometry={}, tolerance=0.1, iterations=iterations if told else None
    ) as cache:
        transform = cache.operator("f", linear=True, solver=solver, detail=1.0).wrap(function)
        started = time.perf_counter()
        for i in range(iterations):
            for location in range(locations):
                x = xs[(i + location) % len(xs)]
                assert abs(transform(x, location=location)[-1] - 2 * x[-1]) <= 0.5 * near
            cache.next_iteration()
        return (time.perf_counter() - started) / function.seconds, cache.stats()


def control(size: int, locations: int, near: bool, told: bool) -> tuple[float, dict]:
    xs, function = inputs(size, near), Doubling()
    started = time.perf_counter()
    for i in range(max(ITERATIONS, 2000 // locations)):
        for location in range(locations):
            x = xs[(i + location) % len(xs)]
            assert function(x)[-1] == 2 * x[-1]
    return (time.perf_counter() - started) / function.seconds, {"lookups": 0, "bypassed": 0}


def fixed_step(size: int, locations: int, near: bool, told: bool) -> tuple[float, dict]:
    """A symmetric operator in a fixed-step solver, whose blends take further passes."""
    return wrapped(size, locations, near, told, "fixed-step")


def split(size: int, locations: int, near: bool, told: bool) -> tuple[float, dict]:
    function, out = Doubling(), np.ones((locations, size // 512, 1, 512), np.float32)
    volumes = inputs(size * locations, near).reshape(-1, size // 512, locations, 512)
    identity = np.eye(locations, dtype=np.float32)[:, None]

    def compute(missed: np.ndarray) -> None:
        for p in missed:
            function(volume[:, p], out[p, :, 0])

    with nearhit.connect(
        None, job="no-harm", geometry={}, tolerance=0.1, iterations=ITERATIONS if told else None
    ) as cache:
        shape = out.shape[1:]
        operator = cache.split_operator(
            "f",
            Alone(),
            locations=locations,
            rows=(0, shape[0]),
            shape=shape,
            norm=2,
            solver="plain-fista",
            detail=1.0,
        )
        started = time.perf_counter()
        for i in range(ITERATIONS):
            volume = volumes[i % len(volumes)]
            operator.apply(operator.keys(volume, identity), out, compute)
            assert abs(out[0, -1, 0, -1] - 2 * volume[-1, 0, -1]) <= 0.5 * near
            cache.next_iteration()
        return (time.perf_counter() - started) / function.seconds, cache.stats()


def main() -> None:
    logging.getLogger("nearhit").setLevel(logging.ERROR)
    worst = 0.0
    for run, kilobytes, locations in [
        (control, 512, 32),
        (wrapped, 64, 32),
        (wrapped, 512, 32),
        (wrapped, 4096, 32),
        (wrapped, 512, 1),
        (fixed_step, 512, 32),
        (fixed_step, 4096, 32),
        (split, 512, 32),
        (split, 2048, 32),
    ]:
        for near, told in [(False, False), (True, False), (True, True)]:
            ratio, stats = run(kilobytes * 256, locations, near, told)
            worst = max(worst, ratio)
            print(
                f"{run.__name__:10}{kilobytes:5} KB x {locations:2}  {'near' if near else 'far ':5}"
                f"length {'known  ' if told else 'unknown'}  {ratio:.3f}x  "
                f"lookups {stats['lookups']:4}  bypassed {stats['bypassed']:4}"
            )
    print(f"worst {worst:.3f}x, limit {LIMIT}x")
    sys.exit(worst > LIMIT)


if __name__ == "__main__":
    main()
