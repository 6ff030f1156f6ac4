"""Odd names of sound TIFF scans pass with `--angle-step`, and those of spoilt ones still don't."""

import numpy as np
import pytest
import tifffile

from nearhit.errors import NearhitError
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.scans.making import read, write_tiffs
from tests.scans.screened import scan_with

SOUND = {
    "blocks": lambda at: f"{at // 6:02d}_{at % 6:03d}",
    "degrees and minutes": lambda at: f"{at // 2:03d}_{at % 2 * 30:02d}",
    "temperature": lambda at: f"{at:04d}_{20 + at / 10 + (at > 9) / 5:.1f}C",
    "seconds with a pause": lambda at: f"{at:04d}_{at / 2 + (at > 17) * 30:.1f}s",
}
SPOILT = {
    "two exposures at each angle": lambda at: f"{at // 2:04d}_{at % 2}",
    "six exposures at each angle": lambda at: f"{at // 6:04d}_{at % 6}",
    "a lost file": lambda at: SOUND["blocks"](at + (at > 14)),
    "a lost block": lambda at: SOUND["blocks"](at + 6 * (at > 11)),
    "a lost file in each block": lambda at: f"{at // 6:02d}_{at % 6 + (at % 6 > 3):03d}",
    "three scans": lambda at: f"{at // 12}_{at % 12:03d}",
    "four whole turns": lambda at: f"{at // 9}_{at % 9:03d}",
    "back and forth": lambda at: f"{at // 12}_{at % 12:03d}",
    "a lost angle": lambda at: f"{at:04d}_{0.5 + 10 * (at + (at > 9)):.1f}",
}


SHOWN = {
    "two exposures at each angle": np.arange(36) // 2,
    "six exposures at each angle": np.arange(36) // 6,
    "three scans": np.arange(36) % 12,
    "back and forth": 12 + np.r_[:12, 12:0:-1, :12],
    "four whole turns": np.arange(36) % 9 * 10,
}


def write(folder, name, views=slice(36)):
    made = scan_with()
    write_tiffs(folder, made.flats, "flat_{}.tif")
    write_tiffs(folder, made.darks, "dark_{}.tif")
    noise = np.random.default_rng(0).integers(0, 50, made.frames[views].shape, "u2")
    for at, frame in enumerate(frames := made.frames[views] + noise):
        tifffile.imwrite(folder / f"p_{name(at)}.tif", frame)
    return frames


@pytest.mark.parametrize("names", SOUND)
def test_a_sound_scan_is_read(tmp_path, names):
    frames = write(tmp_path, SOUND[names])
    with open_scan(ScanSource(str(tmp_path), angle_step=10.0)) as scan:
        np.testing.assert_array_equal(scan.read_raw(0, len(scan.angles)), frames)
        np.testing.assert_allclose(np.degrees(scan.angles), 10 * np.arange(36))


@pytest.mark.parametrize("names", SPOILT)
def test_a_spoilt_scan_is_refused(tmp_path, names):
    write(tmp_path, SPOILT[names], SHOWN.get(names, slice(36)))
    with pytest.raises(NearhitError, match=r"starts again|is missing"):
        read(tmp_path, angle_step=10.0)
