"""A user's solver on `nearhit.open_state`, in the place of the `recon` command."""

import sys

import numpy as np

import nearhit

SHAPE = 16, 1 << 14
ARRAY_BYTES = 8 * SHAPE[0] * SHAPE[1]
DATA = np.arange(SHAPE[0] * SHAPE[1]).reshape(SHAPE)


def step(x):
    return (x * 31 + DATA) % 1_000_003


def result(iterations):
    x = np.zeros_like(DATA)
    for _ in range(iterations):
        x = step(x)
    return x


def main(cluster, iterations, out):
    with nearhit.open_state(cluster, job="solve", geometry=SHAPE) as state:
        x, data = state.array("x", SHAPE, "i8"), state.array("data", SHAPE, "i8", save="once")
        if not (start := state.resume()):
            data[:] = DATA
        assert np.array_equal(data, DATA)
        for iteration in range(start, int(iterations)):
            x[:] = step(x)
            state.save(iteration + 1)
        assert state.wait() == int(iterations)
        with open(out, "wb") as file:
            np.save(file, x)
        state.finish()


if __name__ == "__main__":
    main(*sys.argv[1:])
