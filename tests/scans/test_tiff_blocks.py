"""Odd names of sound TIFF scans pass with `--angle-step`, and those of spoilt ones still don't."""

import pytest
import tifffile

from nearhit.errors import NearhitError
from tests.scans.making import assert_reads_as, make, read, write_tiffs

SOUND = {
    "blocks": lambda at: f"{at // 6:02d}_{at % 6:03d}",
    "degrees and minutes": lambda at: f"{at // 2:03d}_{at % 2 * 30:02d}",
    "temperature": lambda at: f"{at:04d}_{20 + at / 10 + (at > 9) / 5:.1f}C",
    "seconds with a pause": lambda at: f"{at:04d}_{at / 2 + (at > 17) * 30:.1f}s",
}
LIKE_REPEATS = pytest.mark.xfail(
    strict=True, raises=NearhitError, reason="several exposures at each angle have such names"
)
SPOILT = {
    "two exposures at each angle": lambda at: f"{at // 2:04d}_{at % 2}",
    "six exposures at each angle": lambda at: f"{at // 6:04d}_{at % 6}",
    "a lost file": lambda at: SOUND["blocks"](at + (at > 14)),
    "a lost block": lambda at: SOUND["blocks"](at + 6 * (at > 11)),
    "a lost file in each block": lambda at: f"{at // 6:02d}_{at % 6 + (at % 6 > 3):03d}",
    "three scans": lambda at: f"{at // 12}_{at % 12:03d}",
    "a lost angle": lambda at: f"{at:04d}_{0.5 + 10 * (at + (at > 9)):.1f}",
}


def write(folder, name):
    made = make(36)
    write_tiffs(folder, made.flats, "flat_{}.tif")
    write_tiffs(folder, made.darks, "dark_{}.tif")
    for at, frame in enumerate(made.frames):
        tifffile.imwrite(folder / f"p_{name(at)}.tif", frame)
    return made


@pytest.mark.parametrize(
    "names",
    [
        pytest.param("blocks", marks=LIKE_REPEATS),
        pytest.param("degrees and minutes", marks=LIKE_REPEATS),
        "temperature",
        "seconds with a pause",
    ],
)
def test_a_sound_scan_is_read(tmp_path, names):
    assert_reads_as(write(tmp_path, SOUND[names]), tmp_path, angle_step=10.0)


@pytest.mark.parametrize("names", SPOILT)
def test_a_spoilt_scan_is_refused(tmp_path, names):
    write(tmp_path, SPOILT[names])
    with pytest.raises(NearhitError, match=r"starts again|is missing"):
        read(tmp_path, angle_step=10.0)
