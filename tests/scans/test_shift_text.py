"""Files of shifts, as people and programs save them."""

import numpy as np
import pytest

from nearhit import NearhitError
from nearhit.scans.read.shift_text import read_shifts, shifts_text

SHIFTS = [[0.5, -1.25], [-2, 3], [1.5, 0.75], [0, -0.5]]


def lines(form, heading="", order=range(4)):
    return heading + "".join(form.format(*SHIFTS[at], n=at + 1) + "\n" for at in order)


SAVED = {
    "our own": shifts_text(np.array(SHIFTS)),
    "numpy": lines("{:.18e} {:.18e}"),
    "windows": "\ufeff" + lines("{},{}\r", "dx,dy\r\n") + ",\r\n",
    "decimal commas": lines("{};{}").replace(".", ","),
    "decimal commas and spaces": lines("{}  {}").replace(".", ","),
    "title and comments": lines("{}\t{} # ok", "Stage log of scan 12\n\n"),
    "rows first": lines("{1} {0}", "# rows (px) columns (px)\n"),
    "pandas": lines("{n},{0},{1}", ",0,1\n"),
    "a line of units": lines("{1},{0}", "y,x\npx,px\n"),
    "another column's units": lines("{1},{0},7.5", "y,x,height\npx,px,mm\n"),
    "a comment below the headings": lines("{1} {0}", "# rows columns\n# in pixels\n"),
    "headings divided otherwise": lines("{1}\t{0}", "# dy dx\n"),
    "matlab": lines("{1} {0}", "% dy dx\n"),
    "R": lines('"{n}" {1} {0}', '"dy" "dx"\n'),
    "headings of two words": lines("{1} {0}", "y shift x shift\n"),
    "joined words": lines("{1},{0}", "X-ray scan, 0.65 um\nyshift,xshift\n"),
    "our own, with its volumes": shifts_text(np.array(SHIFTS)) + '# nearhit: for ["y_mm.h5"]\n',
    "falling angles": "view,angle,x,y\n"
    + "".join(f"{n},{90 - n},{x},{y}\n" for n, (x, y) in enumerate(SHIFTS)),
    "interlaced angles": "angle,x,y\n"
    + "".join(f"{n},{x},{y}\n" for n, (x, y) in zip([0, 2, 1, 3], SHIFTS, strict=True)),
    "sorted by another column": lines("{n},{0},{1}", "view,x,y\n", [1, 3, 0, 2]),
    "more columns": lines('p{n}.tif,7.5,"{0}","{1}"', "file,angle,shift_x,shiftY\n"),
}


@pytest.mark.parametrize("form", SAVED)
def test_a_saved_file_reads_like_a_clean_one(tmp_path, form):
    (path := tmp_path / "shifts.txt").write_text(SAVED[form], encoding="utf-8")
    assert read_shifts(path).tolist() == SHIFTS


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("", "holds no shifts"),
        (lines("{}"), "each line needs"),
        (lines("{} {}") + "3\n" + lines("{} {}") * 2, "line 5"),
        (lines("{} {}") + "nan 1\n", "line 5"),
        (lines("{} {} 0.1"), "3 columns"),
        (lines("{},{}", "x (um),y (um)\n"), "in pixels"),
        (lines("{},{}", "# x_mm y_mm\n"), "in pixels"),
        (lines("{},{}", "x,y\nmm,mm\n"), "in pixels"),
        (lines("{},{}", "# all values are in microns\nx,y\n"), "in pixels"),
        (lines("{} {}", "sy sx\n"), "which shift is which"),
        (lines("{} {}", "# sy sx (pixel size 0.65 um)\n"), "which shift is which"),
        (lines("{} {}", "# b a, taken at 20 keV\n"), "which shift is which"),
        (lines("{} {}", "# axial lateral, 10 iterations\n"), "which shift is which"),
        (lines("{} {}", "# align_b align_a\n"), "which shift is which"),
        (lines("{} {}", "# second motor, first motor\n"), "which shift is which"),
        (lines("{} {}", "# tomopy sy, sx\n"), "which shift is which"),
        (lines("{} {}", "# samy, samx (from encoder)\n"), "which shift is which"),
        (lines("{} {}", "# tomopy v1.14: sy, sx\n"), "which shift is which"),
        (lines("{} {}", "# tz tx from the stage's encoders\n"), "which shift is which"),
        (lines("{} {}", "# Zeilen Spalten (in Pixeln)\n"), "which shift is which"),
        (lines("{} {}", "# Zeilen, Spalten (20 keV)\n"), "which shift is which"),
        (lines("{} {}", "# registration output: i, j\n"), "which shift is which"),
        (lines("{} {}", "# alignment result: di dj\n"), "which shift is which"),
        (lines("{} {}", "# cross-correlation: Zeile, Spalte\n"), "which shift is which"),
        (lines("{} {}", "# axis 0, axis 1\n"), "which shift is which"),
        (lines("{} {}", "# tomopy output: axis0 axis1\n"), "which shift is which"),
        (lines("{} {}", "# registration output (i, j)\n"), "which shift is which"),
        (lines("{} {}", "# alignment result = Zeile, Spalte\n"), "which shift is which"),
        (lines("{} {}", "# di, dj from registration\n"), "which shift is which"),
        (lines("{} {}", "Axial lateral\n"), "which shift is which"),
        (lines("{} {}", "# order: yx\n"), "which shift is which"),
        (lines("{} {}", "# x (0.25 px), y (0.25 px)\n"), "in pixels"),
        (lines("{},{}", "x [1/4 px],y [1/4 px]\n"), "in pixels"),
        (lines("{},{}", "z,x\n"), "which shift is which"),
        (lines("{n},{0},{1}", ",a,b\n"), "which shift is which"),
        (lines("{} {}", "# rows come first here\n"), "which shift is which"),
        (lines("{} {}", "# y x\n# x y\n"), "other headings"),
        (lines("{n} {0} {1}", order=[3, 2, 1, 0]), "3 columns"),
        (lines("p{n}.tif,{0},{1}", "file,x,y\n", [0, 2, 1, 3]), "goes back"),
    ],
)
def test_a_bad_file_is_refused_with_its_fault(tmp_path, text, words):
    (path := tmp_path / "shifts.txt").write_text(text)
    with pytest.raises(NearhitError, match=words):
        read_shifts(path)


@pytest.mark.parametrize("headings", ["", "x,y\n"])
@pytest.mark.parametrize(
    "title",
    [
        "/data/cm1234/rock_20keV_50mm.h5", "rock_20keV_50mm.h5", "Operator: M. Smith",
        "pixel size (um): 0.65", "pixel size 0.65 um/px", "found in three steps",
        "Measured shifts", "Stage log", "stage log", "shifts in 0.65 um pixels",
        "in units of 650nm px", "units: 1 px", "searched in steps of 0.1 px", "binning: 1",
        "Created by: J. Doe",
        "Rock sample", "no binning", "shifts (20 keV)", "shifts (200 views)",
        "tomopy align_seq, 10 iterations", "tomopy align_joint", "Sandstone core (20 keV)",
        "aligned with tomopy, second attempt", "made with tomopy v1.14", "phase correlation",
        "battery cathode - 3 May 2024", "skimage phase_cross_correlation, upsampled 100 times",
    ],
)  # fmt: skip
def test_a_harmless_title_stops_nothing(tmp_path, title, headings):
    (path := tmp_path / "shifts.txt").write_text(lines("{},{}", f"# {title}\n{headings}"))
    assert read_shifts(path).tolist() == SHIFTS


@pytest.mark.parametrize("headings", ["x,y", "x,y,angle", "x,y,angle,score"])
@pytest.mark.parametrize(
    "title",
    [
        "all shifts are in um", "all shifts in um", "shifts in um", "Shifts in microns",
        "units: 1 um", "in units of 10 nm", "pixel size 0.65 um, shifts in um", "x/mm,y/mm",
        "in units of 0.1 px", "shifts in 1/16 pixel", "unit = 2 pixels", "in 100ths of a pixel",
        "shifts [1e-3 mm]", "offsets / 10 nm", "binning 2", "in 4 binned px", "in Å",
    ],
)  # fmt: skip
def test_a_titles_units_count_however_many_words_it_has(tmp_path, title, headings):
    form = "{},{}" + ",0.9" * (headings.count(",") - 1)
    (path := tmp_path / "shifts.txt").write_text(lines(form, f"# {title}\n{headings}\n"))
    with pytest.raises(NearhitError, match="has the heading"):
        read_shifts(path)
