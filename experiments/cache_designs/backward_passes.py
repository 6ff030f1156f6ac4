"""Whether a 4 MB hit gains by reading its input and its result from the end.

    python -m experiments.cache_designs.backward_passes

The caller has just written the input's end, and will read the result's start first, so both might
be in the core's own cache. Both directions go in the same blocks.
See journal/decisions/own-solver/a-hits-roofline.md.
"""

import time

import numpy as np
from scipy.linalg.blas import saxpy
from threadpoolctl import threadpool_limits

from nearhit.cache.keys.key import Sketch

CHUNKS, BLOCKS, ROUNDS = 30, 16, 40


def main() -> None:
    threadpool_limits(1)
    xs, ys = np.random.default_rng(0).standard_normal((2, CHUNKS + 1, 1 << 20), "f4")
    sketch, seconds = Sketch(1), {1: [], -1: []}
    for direction in [1, -1] * ROUNDS:
        for x, y in zip(xs[1:], ys[1:], strict=True):
            marks = [time.thread_time()]
            saxpy(xs[0], x, a=5e-4)
            marks.append(time.thread_time())
            for read, array in (sketch.of, x), (sketch.digest, y):
                for block in array.reshape(BLOCKS, -1)[::direction]:
                    read(block)
                marks.append(time.thread_time())
            np.vdot(ys[0], y)
            seconds[direction].append(np.diff([*marks, time.thread_time()]))
    for direction, each in seconds.items():
        print(direction, "ms to write, key, verify, read:", (1e3 * np.median(each, 0)).round(3))


if __name__ == "__main__":
    main()
