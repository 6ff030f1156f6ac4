"""Lists of angles that could be taken for other numbers, or paired with other frames."""

import h5py
import numpy as np
import pytest

from nearhit.errors import NearhitError
from tests.scans.making import make, read, write_exchange


def from_table(tmp_path, degrees, heading, line, **options):
    scan = write_exchange(tmp_path / "scan.h5", make(len(degrees), 2, 4), without=("theta",))
    text = heading + "".join(line(index, angle) + "\n" for index, angle in enumerate(degrees))
    (tmp_path / "angles.txt").write_text(text)
    return read(scan, angles_file=tmp_path / "angles.txt", **options)[1]


@pytest.mark.parametrize(
    "heading, scale, span",
    [
        ("angle (mrad)", 17.453, 360),
        ("angle (mrad)", 17.453, 50),
        ("theta_mrad", 17.453, 50),
        ("angle (µrad)", 17_453, 360),
        ("angle [mdeg]", 1000, 180),
        ("angle (0.01 deg)", 100, 180),
        ("angle (gon)", 400 / 360, 360),
        ("", 1000, 360),
    ],
)
@pytest.mark.parametrize("counted", [False, True])
def test_other_units_are_not_degrees(tmp_path, heading, scale, span, counted):
    with pytest.raises(NearhitError, match=r"--angle-units|--angles-column"):
        from_table(
            tmp_path,
            np.arange(48) * span / 48,
            "frame," * counted + heading + "\n",
            lambda n, angle: f"{n}," * counted + f"{angle * scale:.3f}",
        )


@pytest.mark.parametrize(
    "heading, line",
    [
        ("phi,time_s\n", lambda n, a: f"{a:.3f},{1.02 * a:.3f}"),
        ("phi,monitor\n", lambda n, a: f"{a:g},{942_322 - 7 * n}"),
        ("phi,monitor\n", lambda n, a: f"{a:g},{942_322 - n % 5}"),
        ("phi,tilt (deg)\n", lambda n, a: f"{a:.1f},{20 + n % 3 / 100}"),
        ("phi,Temperature (degrees C)\n", lambda n, a: f"{a:.1f},{20 + n / 7}"),
        ("rad hard chip\n", lambda n, a: f"{a:.1f}"),
        ("angle (readback)\n", lambda n, a: f"{a:.1f}"),
        ("Winkel (Grad)\n", lambda n, a: f"{a:.1f}"),
    ],
)
def test_tables_with_other_numbers_beside_the_angles(tmp_path, heading, line):
    degrees = np.arange(360.0)
    np.testing.assert_allclose(from_table(tmp_path, degrees, heading, line), degrees)


def test_bullets_are_no_signs(tmp_path):
    degrees = np.arange(48) * 7.5
    np.testing.assert_allclose(from_table(tmp_path, degrees, "", lambda n, a: f"- {a}"), degrees)


@pytest.mark.parametrize("heading", ["", "Bild position\n"])
def test_a_counter_that_happens_to_make_a_turn(tmp_path, heading):
    degrees = np.arange(360) / 2
    found = from_table(tmp_path, degrees, heading, lambda n, a: f"{n} {a}")
    np.testing.assert_allclose(found, degrees)


@pytest.mark.parametrize(
    "heading, line, message",
    [
        ("motor,time_s\n", lambda n, a: f"{a:.3f},{1.002 * a:.3f}", "--angles-column"),
        ("", lambda n, a: f"{a:.3f},{1.02 * a:.3f}", "--angles-column"),
        ("motor,monitor\n", lambda n, a: f"{a:g},{942_322 - n % 5}", "--angles-column"),
        ("", lambda n, a: f"+ {a}" if a < 180 else f"- {360 - a}", "line 181: a space"),
        ("", lambda n, a: f"- {360 - a}", "line 1: a space"),
        ("phi\tI\n", lambda n, a: f"{a or '#DIV/0!'}\t{n % 7}", "line 2: '#DIV/0!' is not"),
        ("Sample at 20 or more degrees\n", lambda n, a: f"{np.radians(a)}", "--angle-units"),
    ],
)
def test_tables_that_leave_doubt(tmp_path, heading, line, message):
    with pytest.raises(NearhitError, match=message):
        from_table(tmp_path, np.arange(360.0), heading, line)


def keyed(path, keys, degrees):
    with h5py.File(path, "w") as file:
        frames = make(len(keys), 2, 4).frames
        file.create_group("entry/instrument/detector").update({"data": frames, "image_key": keys})
        file["entry/sample/rotation_angle"] = degrees
    return path


def test_skipping_in_a_list_with_flats_amid(tmp_path):
    keys = np.array([1] * 6 + [0] * 10 + [1] * 6 + [0] * 10)
    each = np.r_[np.zeros(6), np.arange(10) * 18, np.full(6, 162), np.arange(10, 20) * 18]
    for degrees, skipped in ((np.r_[each, 360], 6), (np.r_[-18, each[keys == 0]], 1)):
        found = read(keyed(tmp_path / "s.nx", keys, degrees), skip_angles=skipped)[1]
        np.testing.assert_allclose(found, np.arange(20) * 18)
    with pytest.raises(NearhitError, match="angles for only 18 projections"):
        read(keyed(tmp_path / "s.nx", keys, each[:-2]), skip_angles=6)


def test_invalid_frames_amid_the_projections(tmp_path):
    keys = [1] + [0] * 10 + [3] + [0] * 10
    path = keyed(tmp_path / "s.nx", keys, np.arange(23) * 15.0)
    with pytest.raises(NearhitError, match=r"frame 11 .* invalid, so --angle-step"):
        read(path, angle_step=15.0)
    np.testing.assert_allclose(read(path, angle_step=15.0, end_proj=10)[1], np.arange(10) * 15)
    with pytest.raises(NearhitError, match="cannot tell whether the 23 angles"):
        read(path, skip_angles=1)


@pytest.mark.parametrize(
    "heading, line",
    [
        ("Position, Grad\n", lambda n, a: f"{a:.1f}".replace(".", ",")),
        ("Sample: chip, scan date: Monday\n", lambda n, a: f"{a:.1f}".replace(".", ",")),
        ("index,theta,phi\n", lambda n, a: f"{n},{a},{20 + n % 3 / 1000}"),
        ("index,lamino_rot [rad]\n", lambda n, a: f"{n},{np.radians(a)}"),
    ],
)
def test_titles_and_other_axes_leave_no_doubt(tmp_path, heading, line):
    degrees = np.arange(180) * 1.5
    np.testing.assert_allclose(from_table(tmp_path, degrees, heading, line), degrees)
