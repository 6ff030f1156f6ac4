"""Pairs of arrays that differ in the ways that a weak checksum misses."""

import numpy as np

SIDE = 64


def moved_marks(random, dtype="i8", ground=0):
    """Two marks, a multiple of 8 columns apart, that both move down by a row."""
    pair = np.full((2, SIDE, SIDE), ground, dtype)
    rows, columns = 2 * random.choice(SIDE // 2, 2, replace=False), 8 * random.integers(8, size=2)
    pair[0, rows, columns] = pair[1, rows + 1, columns] = ground + 1
    return pair


def flipped_signs(random):
    return np.where(moved_marks(random, "?"), -1.0, 1.0)


def constants(random):
    return np.ones((2, SIDE, SIDE)) * 2.0 ** random.choice(20, (2, 1, 1), replace=False)


def permuted_rows(random):
    mask = moved_marks(random)[0]
    while np.array_equal(other := random.permutation(mask), mask):
        pass
    return np.stack([mask, other])


PAIRS = {
    "sparse": moved_marks,
    "boolean": lambda random: moved_marks(random, "?"),
    "on a level ground": lambda random: moved_marks(random, ground=4),
    "constant": constants,
    "permuted": permuted_rows,
    "sign-flipped": flipped_signs,
}


def pairs(kind, count=2000):
    return (PAIRS[kind](np.random.default_rng(seed)) for seed in range(count))
