"""The native pass gives the sums that NumPy gives, for every kind of pixel."""

from itertools import product

import numpy as np
import pytest

from nearhit.checks.screening import sweep
from nearhit.checks.screening.line_sums import LineSums
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.scans.making import make, write_exchange


@pytest.mark.parametrize("shape", [(1, 2), (2, 40), (37, 5), (75, 131)])
@pytest.mark.parametrize(
    ("dtype", "normalised"),
    [*product(["u1", "u2", ">u2", "i2", "u4", "f4", ">f4", "f8"], [None]), ("f4", "attenuation")],
)
def test_the_sums_are_those_of_the_logarithms(tmp_path, monkeypatch, shape, dtype, normalised):
    monkeypatch.setattr(sweep, "_MOST_BYTES", 1)  # so that frames come in bands
    made = make(9, *shape)
    made.frames, made.flats, made.darks = (
        (each // 200).astype(dtype) for each in (made.frames, made.flats, made.darks)
    )
    odd = [0, np.nan, np.inf, -np.inf, -5] if "f" in dtype else [0, np.iinfo(dtype).max]
    made.frames[: len(odd), 0, 0] = odd
    usable = np.arange(made.frames[0].size).reshape(shape) % 17 != 3
    path = str(write_exchange(tmp_path / "scan.h5", made))
    with open_scan(ScanSource(path, normalised=normalised)) as scan, np.errstate(all="ignore"):
        sums = LineSums(scan, usable)
        logs = sums.logs(made.frames).astype("f8") - (0 if normalised else np.log(0.03))
        strips = list(sums.strips(scan.numbers))
        pictures = sums.pictures(scan.numbers, np.zeros(shape, bool))
    assert len(strips) >= 2
    for found, span, turned in strips:
        lines = logs.swapaxes(1, 2) if turned else logs
        np.testing.assert_allclose(found, lines[:, :, span].sum(axis=2), rtol=2e-6, atol=1e-5)
    around = sum(np.roll(logs, step, (1, 2)) for step in product((-1, 0, 1), repeat=2)) / 9
    np.testing.assert_allclose(pictures, [*map(sums.at_spots, around)], rtol=2e-6, atol=1e-5)


def test_a_repeated_frame_has_the_very_same_sums_in_any_batch(tmp_path):
    made = make(4, 40, 67)
    made.frames[3] = made.frames[2]
    with open_scan(ScanSource(str(write_exchange(tmp_path / "scan.h5", made)))) as scan:
        sums = LineSums(scan, np.ones((40, 67), bool))
        sums.visit(0, made.frames[:3])
        sums.visit(3, made.frames[3:])
        *others, repeated = sums.repeats(scan.numbers)
    assert repeated == 4 * 40 + 2 * 67 + 10 * 17
    assert max(others) < 3
