import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.scans.read.angle_text import MOST_BYTES, read_angles
from tests.scans.making import assert_reads_as, make, read, write_exchange

ANGLES = [-7.5, 0, 12.25, 90, 180.5]


def lines(pattern, head="", comma=False, end="\n"):
    cells = [f"{angle:g}".replace(".", "," if comma else ".") for angle in ANGLES]
    return head + "".join(pattern.format(a=a, i=i) + end for i, a in enumerate(cells))


@pytest.mark.parametrize(
    "text, units",
    [
        (lines("{a}"), None),
        (lines("  {a}\t", end="\r\n\r\n"), None),
        (lines("{a}", end="\r"), None),
        (lines("{a}", "\ufeff"), None),
        (lines("{a}", "# theta (deg)\n"), "degrees"),
        (lines("{a}  # frame {i}"), None),
        (lines("{a}", "Scan 421 of 3 May\n\nangle_rad\n"), "radians"),
        (lines("{a}°"), "degrees"),
        (lines("{a} deg").replace("-", "−"), "degrees"),
        (lines('"{a}"', '"Angle"\n'), None),
        (lines("{a},"), None),
        (lines("{a}", comma=True), None),
        (lines('"{a}"', comma=True), None),
        (lines("{i},{a}"), None),
        (lines("{i},{a}", ",theta\n"), None),
        (lines('{i},"{a}"', "frame,theta\n", comma=True), None),
        (lines("{i} {a}", comma=True), None),
        (lines("{i};{a}", "Bild;Winkel [°]\n", comma=True), "degrees"),
        (lines("img_{i}.tif\t{a}"), None),
        (lines("0.1,{a},200.{i}", "exposure,Rotation angle (degrees),current\n"), "degrees"),
        (lines("0.1 {a} 200.{i}", "# exposure omega current\n"), None),
        (lines("{a};;", "Run 7;;\n;;\nangle;;\n") + ";;\n", None),
        (lines("0.1,{a},7.{i}", "time,theta,ring\ns,rad,mA\n"), "radians"),
        (
            lines("10:00:0{i},Projection,{i},angle: {a},before: 9{i}", "time,kind,frame,counts\n"),
            None,
        ),
        (lines("Sun Feb 10 00:22:0{i} 2019  Projection:  {i}  angle: {a}  Monitor: 45{i}"), None),
        (lines("frame={i};theta (deg)={a}", comma=True), "degrees"),
        (lines("{i},{a}", "radiograph,position\n"), None),
        (lines("{i},{a}", "rotation step,value\n"), None),
        (lines("{i}.0,{a}", "angleIndex,angle,\n"), None),
        (lines("{a},{i}"), None),
        (lines("20,{a},21.{i}", "tilt angle,rotation angle,T (°C)\n"), None),
        (lines("{a}", "Tilt 20 deg\n"), None),
        (lines("{a},20", "theta,tilt (deg)\n"), None),
        (str(ANGLES), None),
        (" ".join(map(str, ANGLES)), None),
        (",".join(map(str, ANGLES)), None),
        ("[ -7.5 0. 12.25\n  90. 180.5 ]", None),
        ("[-7.5, 0, 12.25,\n 90, 180.5]", None),
        ("\n".join(f"{angle:.18e}" for angle in ANGLES), None),
    ],
)
def test_text_files_as_people_save_them(tmp_path, text, units):
    (tmp_path / "a.txt").write_bytes(text.encode())
    found = read_angles(tmp_path / "a.txt")
    assert (found.values.tolist(), found.units) == (ANGLES, units)


@pytest.mark.parametrize(
    "content, message",
    [
        (b"", "holds no angles"),
        (b"angles\n", "holds no angles"),
        (b"0\n10\n2O\n30\n", "line 3: '2O' is not an angle"),
        (b"theta\n(10)\n0\n10\n", r"line 2: '\(10\)' is not an angle"),
        (b"n,theta,t\n0,n/a,1\n1,5,1\n2,9,1\n", "line 2: 'n/a' is not an angle"),
        (b"0,0\n1,2\n2,4\n", "two columns or one number"),
        (b"0.5 1.5\n2.5 3.5\n4.5 5.5\n", "--angles-column"),
        (b"frame,file\n0,a_0.0.tif\n1,a_7.5.tif\n2,a_15.0.tif\n", r"1 \(frame\) runs from 0 to 2"),
        (b"0,a_0.0.tif\n1,a_7.5.tif\n2,a_15.0.tif\n", "--angles-column"),
        (b"0 a.tif 20.1\n1 b.tif 30.2\n2 c.tif 40.3\n", "--angles-column"),
        (b"frame,current\n0,200.1\n1,199.7\n2,199.2\n", "--angles-column"),
        (b"image id,name\n0,a\n90,b\n180,c\n", "--angles-column"),
        (b"frame\tangle (deg)\n0\t\n1\t\n2\t\n", "--angles-column"),
        (b"frame\n0\n1\n2\n", "--angles-column"),
        (b"frame,angle\n0,0d00m\n1,3d45m\n2,7d30m\n", "line 2: '0d00m' is not an angle"),
        (b"0 deg\n1 rad\n", "mixes degrees and radians"),
        ("0\n1\n".encode("utf-16"), "not UTF-8"),
        pytest.param(b"2\n" + b"1" * 600_000 + b"x\n" + b"2\n" * 95, "line 2", id="long number"),
        pytest.param(b"0," * 3_000_000, "too many", id="many cells"),
        pytest.param(b"0\n" * (MOST_BYTES // 2 + 1), "too large", id="huge"),
    ],
)
def test_doubtful_text_is_refused(tmp_path, content, message):
    (tmp_path / "a.txt").write_bytes(content)
    with pytest.raises(NearhitError, match=message):
        read_angles(tmp_path / "a.txt")


def test_a_column_can_be_named(tmp_path):
    (tmp_path / "a.txt").write_text("0,0\n1,2\n2,4\n")
    assert read_angles(tmp_path / "a.txt", 2).values.tolist() == [0, 2, 4]
    with pytest.raises(NearhitError, match="has 2 columns"):
        read_angles(tmp_path / "a.txt", 3)


def test_uneven_unsorted_angles_stay_with_their_frames(tmp_path, made):
    made.degrees = np.random.default_rng(0).uniform(-400, 400, 12)
    assert_reads_as(made, write_exchange(tmp_path / "scan.h5", made, units=None))


def test_radians_are_used_only_when_stated(tmp_path, made):
    degrees, made.degrees = made.degrees, np.deg2rad(made.degrees)
    for units in ("rad", "Radians", np.bytes_(b"radian")):
        np.testing.assert_allclose(read(write_exchange(tmp_path / "s.h5", made, units))[1], degrees)
    for units in (None, "steps"):
        path = write_exchange(tmp_path / "s.h5", made, units)
        with pytest.raises(NearhitError, match="--angle-units"):
            read(path)
        np.testing.assert_allclose(read(path, angle_units="radians")[1], degrees)


def test_missing_angles_say_what_to_pass(tmp_path, made):
    path = write_exchange(tmp_path / "scan.h5", made, without=("theta",))
    with pytest.raises(NearhitError, match=r"no angles.*--angles-file.*--angle-step"):
        read(path)
    assert_reads_as(made, path, angle_step=30.0)


def test_miscounted_angles_say_what_to_pass(tmp_path, made):
    made.degrees = np.arange(14) * 20.0
    path = write_exchange(tmp_path / "scan.h5", made)
    with pytest.raises(NearhitError, match=r"14 angles for 12 .*--skip-angles 0.*--skip-angles 2"):
        read(path, end_proj=5)
    np.testing.assert_allclose(read(path, skip_angles=0)[1], made.degrees[:12])
    np.testing.assert_allclose(read(path, skip_angles=2, start_proj=1)[1], made.degrees[3:])
    with pytest.raises(NearhitError, match="--skip-angles 3"):
        read(path, skip_angles=3)
    made.degrees = made.degrees[:9]
    with pytest.raises(NearhitError, match=r"9 angles for 12 .*--skip-angles 0 --end-proj 9"):
        read(write_exchange(path, made))
    np.testing.assert_allclose(read(path, skip_angles=0, end_proj=9)[1], made.degrees)


@pytest.mark.parametrize(
    "degrees, message",
    [(np.zeros(12), "every chosen angle .* is 0"), ([*range(11), np.nan], "projection 11 .* nan")],
)
def test_angles_that_were_never_recorded(tmp_path, made, degrees, message):
    made.degrees = degrees
    with pytest.raises(NearhitError, match=message):
        read(write_exchange(tmp_path / "scan.h5", made))


@pytest.mark.parametrize(
    "form, at, spoilt",
    [
        ("{angle}", 5, "15O.0"),
        ("{angle}", 5, "1 50.0"),
        ("{angle}", 5, "nan"),
        ("{angle}", 0, "O.0"),
        ("{angle} deg", 5, "2.6 rad"),
        ("{index},{angle},ok", 5, "5,,ok"),
        ("{index};{angle}", 11, "11;#REF!"),
    ],
)
def test_an_error_quotes_the_line_at_fault(tmp_path, exchange, made, form, at, spoilt):
    lines = [form.format(index=index, angle=angle) for index, angle in enumerate(made.degrees)]
    lines[at] = spoilt
    (tmp_path / "angles.txt").write_text("\n".join(lines))
    with pytest.raises(NearhitError, match=rf"line {at + 1}\b.*'{spoilt}'"):
        read(exchange, angles_file=tmp_path / "angles.txt")


def test_angles_of_another_scan_are_not_offered_for_skipping(tmp_path, made):
    made.degrees = np.arange(40) * 9.0
    with pytest.raises(NearhitError, match="40 angles for 12") as error:
        read(write_exchange(tmp_path / "scan.h5", made))
    assert "--skip-angles" not in str(error.value)


@pytest.mark.parametrize(
    "count, units, asked",
    [
        (96, None, True),
        (180, None, False),
        (361, None, False),
        (96, "deg", False),
    ],
)
def test_steps_of_one_may_count_the_frames(tmp_path, count, units, asked):
    made = make(count, 2, 4)
    made.degrees = np.arange(count) + 1.0
    path = write_exchange(tmp_path / "scan.h5", made, units)
    if asked:
        with pytest.raises(NearhitError, match=rf"count from 1 to {count}.*--angle-units degrees"):
            read(path)
    np.testing.assert_allclose(
        read(path, angle_units="degrees" if asked else None)[1], made.degrees
    )
