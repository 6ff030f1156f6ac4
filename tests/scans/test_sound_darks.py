"""Darks that do no harm, and should not stop the run."""

import numpy as np

from tests.scans.making import Made, write_exchange
from tests.scans.screened import DEGREES, TRUTH, corrections_of

LINES = np.tile(TRUTH, (4, 2)) + 1
FRAME = LINES.shape[1:]


def scan(dose, pattern, hardening, read_noise):
    rng = np.random.default_rng(0)
    gain = pattern * rng.normal(size=FRAME)
    offset = rng.normal(400, 2, FRAME)
    lights = (
        (1 + gain * (1 + hardening * LINES)) * np.exp(-LINES),
        np.ones((10, 1, 1)) + gain,
        np.zeros((10, *FRAME)),
    )
    counts = (rng.normal(rng.poisson(dose * light) + offset, read_noise) for light in lights)
    return Made(*(each.astype("u2") for each in counts), DEGREES, None)


def test_the_offset_may_settle_by_a_few_counts(tmp_path):
    made = scan(1000, 0.01, 0, 2)
    made.darks[:4] -= np.array([20, 7, 3, 1], "u2")[:, None, None]
    dropped = corrections_of(write_exchange(tmp_path / "s.h5", made)).dropped("dark")
    assert {0, 1} <= set(dropped) <= {0, 1, 2, 3}
