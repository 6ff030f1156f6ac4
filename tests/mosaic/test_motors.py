"""Reading where the motors stood for each tile."""

from pathlib import Path

import h5py
import numpy as np
import pytest

from benchmarks.mosaic import MOTORS
from nearhit import NearhitError
from nearhit.mosaic.motors import motor_positions

SCANS = [Path("/data/a/tile 1.h5"), Path("/data/a/tile2.h5")]
PIXELS = [[-100.5, 0], [50, 25]]


def from_table(tmp_path, text, unit=None):
    (table := tmp_path / "places.csv").write_bytes(text.encode())
    return motor_positions(SCANS, table, None, unit, 2.0)


@pytest.mark.parametrize(
    "text",
    [
        "tile 1,-100.5,0\ntile2,50,25",
        '"tile 1.h5"  -100.5  0\n# a remark\n\ntile2.h5  50  25\nother  1  1\n',
        "\ufeffName;X;Y\r\ntile2;50;25\r\ntile 1;−100,5;0\r\n;;\r\n",
        "y (mm)\tfile\tx (mm)\n0\ta\\tile 1.h5\t-0.201\n0.05\ta\\tile2.h5\t0.1\n",
        ",scan,x_um,y_um,remark\n0,tile 1,-201,0,\n1,tile2,100,50,good\n",
        "x_pos,y_pos,file\n-100.5,0,/beamline/tile 1.h5\n50,25,D:\\raw\\tile2.h5\n",
        "# file,y (mm),x (mm)\n# measured on Monday\ntile 1,0,-0.201\ntile2,0.05,0.1\n",
        '# file  y [um]  x [um]\n"tile 1" 0 -201\ntile2 50 100\n',
        "# y and x were checked\ntile 1,-100.5,0\ntile2,50,25",
        'file x (mm) y (mm)\n"tile 1" -0.201 0\ntile2 0.1 0.05\n',
        'Run 7\nn,file,x,y,note\n1,tile 1,-100.5,0,"two\nlines"\n2,tile2,50,25,\n',
        "file,x,x_error,y,z,rot_z (deg)\ntile 1,-100.5,1,0,3,0\ntile2,50,1,25,9,90\n",
        "file;x (mm);y (mm)\ntile 1;-0,201;0\ntile2;0,100;0,050\n",
        "# file,y,x\nfile,x,y\ntile 1,-100.5,0\ntile2,50,25",
    ],
)
def test_a_table_reads_as_people_save_it(tmp_path, text):
    assert from_table(tmp_path, text) == pytest.approx(np.array(PIXELS))


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("", "no line for tile 1.h5"),
        ("tile 1,0,0", "no line for tile2.h5"),
        ("tile 1,0,0\ntile2,1", "has the line 'tile2,1'"),
        ("tile 1,0,0,0\ntile2,1,1,1", "Headings may name"),
        ("tile 1,0,0\ntile2,nan,1", "must be two numbers"),
        ("tile 1,0,0\ntile2,1,1\ntile2,2,2", "two positions for tile2"),
        ("name,x (yd),y (yd)\ntile 1,0,0\ntile2,1,1", "'yd' is no length"),
        ("file,x_mm,y_mm,tile_x,tile_y\ntile 1,0,0,0,0\ntile2,1,0,1,0", "'x_mm' and 'tile_x'"),
        ("file,x,y,z\ntile 1,0,7,0\ntile2,0,7,80", "'z' changes more .* 'x' and 'y'"),
        ('file,x,y\ntile 1,0,0\ntile2,"1,500",0', "'1,500' .* thousands or decimals"),
        ("file,x,y\ntile 1,0,0\ntile2,1,500,7", "has the line 'tile2,1,500,7'"),
        pytest.param(f"tile 1,0,0\ntile2,1,{'1' * 200_000}", "no table", id="a huge cell"),
    ],
)
def test_a_bad_table_is_refused_with_its_cause(tmp_path, text, cause):
    with pytest.raises(NearhitError, match=cause):
        from_table(tmp_path, text)


def numbered(tmp_path, text):
    (table := tmp_path / "places.csv").write_text(text)
    return motor_positions([Path("/data/0.h5"), Path("/data/1.h5")], table, None, None, 2.0)


@pytest.mark.parametrize(("index", "suffix"), [("", ".h5"), ("", ""), ("n", ".h5")])
def test_the_rows_numbers_are_not_the_names_of_numbered_tiles(tmp_path, index, suffix):
    text = f"{index},file,x,y\n0,1{suffix},50,25\n1,0{suffix},-100.5,0"
    assert numbered(tmp_path, text) == pytest.approx(np.array(PIXELS))
    with pytest.raises(NearhitError, match=r"no line for 0\.h5"):
        numbered(tmp_path, text.replace("1,0", "1,7"))


def test_two_columns_that_name_the_tiles_differently_are_refused(tmp_path):
    with pytest.raises(NearhitError, match="'n' and 'scan'"):
        numbered(tmp_path, "n,scan,x,y\n0,1,50,25\n1,0,-100.5,0")


def test_a_mapping_takes_the_given_unit():
    given = {"tile 1": (-201, 0), SCANS[1]: np.array([100, 50])}
    assert motor_positions(SCANS, given, None, "um", 2.0) == pytest.approx(np.array(PIXELS))


def files(tmp_path, motors, units=None):
    for number in range(2):
        with h5py.File(tmp_path / f"{number}.h5", "w") as file:
            for place, values in motors.items():
                file[place] = values[number]
                file[place].attrs.update({"units": units} if units else {})
    return [tmp_path / "0.h5", tmp_path / "1.h5"]


def test_the_two_motors_that_moved_are_taken_from_nxtomo(tmp_path):
    lists = {"x": ([-0.201] * 3, [0.1] * 3), "y": (7, 7), "z": (0, 0.05)}
    scans = files(tmp_path, {f"entry/sample/{a}_translation": lists[a] for a in lists}, "mm")
    assert motor_positions(scans, None, None, None, 2.0) == pytest.approx(np.array(PIXELS))
    with pytest.raises(NearhitError, match="pass --pixel-size"):
        motor_positions(scans, None, None, None, None)


def test_other_motors_must_be_named(tmp_path):
    scans = files(tmp_path, {f"{MOTORS}/{axis}": (0, 60) for axis in "xyz"} | {"m/a": (-100.5, 50)})
    with pytest.raises(NearhitError, match="x, y, z all moved"):
        motor_positions(scans, None, None, None, None)
    found = motor_positions(scans, None, f"/m/a, {MOTORS}/z", None, None)
    assert found.tolist() == [[-100.5, 0], [50, 60]]
    with pytest.raises(NearhitError, match="no number at /m/b"):
        motor_positions(scans, None, "/m/a,/m/b", None, None)


@pytest.mark.parametrize(
    ("motors", "cause"), [({"a": (0, 1)}, "--positions"), ({f"{MOTORS}/x": (0, 0.3)}, "-unit")]
)
def test_motors_that_say_nothing_are_refused(tmp_path, motors, cause):
    with pytest.raises(NearhitError, match=cause):
        motor_positions(files(tmp_path, motors), None, None, None, None)


@pytest.mark.parametrize(("axis", "expected"), [("x", [60, 0]), ("y", [0, 60]), ("z", [0, 60])])
def test_a_lone_motor_keeps_its_place_among_the_axes(tmp_path, axis, expected):
    scans = files(tmp_path, {f"{MOTORS}/{each}": (0, 60 * (each == axis)) for each in "xyz"})
    assert motor_positions(scans, None, None, None, None).tolist() == [[0, 0], expected]
