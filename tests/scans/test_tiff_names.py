"""What the names and headers of TIFF files say of their order, their holes and their darks."""

from datetime import datetime, timedelta

import numpy as np
import pytest
import tifffile

from nearhit.errors import NearhitError
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.scans.making import assert_reads_as, make, read, write_tiffs
from tests.scans.screened import corrections_of

STEPS = np.arange(24)


def folder(path, names, degrees=15.0 * STEPS, darks="dark_{}.tif", **options):
    made = make(len(names))
    made.degrees = np.array(degrees[: len(names)], float)
    write_tiffs(path, made.flats, "flat_{}.tif", **options)
    place, _, name = darks.rpartition("/")
    write_tiffs(path / place, made.darks, name, **options)
    for name, frame in zip(names, made.frames, strict=True):
        tifffile.imwrite(path / f"{name}.tif", frame, **options)
    np.savetxt(path / "angles.txt", made.degrees)
    return made


def times(form, start=datetime(2026, 1, 31, 23, 59, 40)):
    return [(start + timedelta(seconds=2 * int(n))).strftime(form) for n in STEPS]


@pytest.mark.parametrize(
    "names",
    [
        [f"p_{2 * n:04d}" for n in STEPS],
        [f"p_{3.75 * n:07.3f}" for n in STEPS],
        [f"p_{0.375 * n}" for n in STEPS],
        [f"p_{round(3.75 * n)}" for n in STEPS],
        [f"p_{n:03d}_{0.5 * n}" for n in STEPS],
        [f"scan7.{n}" for n in STEPS],
    ],
)
def test_a_hole_in_any_series_stops_even_steps(tmp_path, names):
    assert_reads_as(folder(tmp_path, names), tmp_path, angle_step=15.0)
    (tmp_path / f"{names[9]}.tif").unlink()
    with pytest.raises(NearhitError, match=r"a file is missing after"):
        read(tmp_path, angle_step=15.0)


@pytest.mark.parametrize("numbers", [(0, 1, 3), (1, 3), (0, 1, 2, 4, 5, 6), (0, 4, 8, 16)])
def test_a_hole_among_a_few_stacks(tmp_path, made, numbers):
    for number in numbers:
        tifffile.imwrite(tmp_path / f"tomo_{number}.tif", made.frames)
    write_tiffs(tmp_path, made.flats, "flat_{}.tif")
    with pytest.raises(NearhitError, match=r"a file is missing after"):
        read(tmp_path, angle_step=5.0)


@pytest.mark.parametrize(
    "names",
    [
        times("p_%d-%m-%Y_%H%M%S"),
        times("p_%Y%m%d_%H-%M-%S"),
        times("p_%m.%d.%Y_%H%M%S", datetime(2026, 12, 31, 23, 59, 40)),
        times("p_%H%M%S", datetime(2026, 1, 1, 13, 59, 40)),
        [f"p_{1_700_000_000 + 5 * n + 60 * (n > 9)}" for n in STEPS],
        [f"p_{n:04d}_{100 * n + 700 * (n > 9)}ms" for n in STEPS],
        [f"p_{3.75 * n:07.3f}".replace(".", "_") for n in STEPS],
        [f"p-{15.0 * n:05.1f}" for n in STEPS],
    ],
)
def test_sound_series_are_read_in_the_order_taken(tmp_path, names):
    made = folder(tmp_path, names)
    assert_reads_as(made, tmp_path, angle_step=15.0)
    assert_reads_as(made, tmp_path)


@pytest.mark.parametrize("degrees", [7.5 * STEPS - 180, -7.5 * STEPS - 7.5, 14.375 * STEPS])
def test_names_that_hold_the_angles_sort_as_numbers(tmp_path, degrees):
    assert_reads_as(folder(tmp_path, [f"p_{angle}" for angle in degrees], degrees), tmp_path)


@pytest.mark.parametrize("form", ["p_{:07.3f}", "p_{:03.0f}", "p_{:.0f}deg"])
def test_names_that_contradict_the_angles_order(tmp_path, form):
    degrees = 15.0 * STEPS[::-1]
    made = folder(tmp_path, [form.format(angle) for angle in degrees], degrees)
    for options in ({}, {"angle_step": -15.0}):
        with pytest.raises(NearhitError, match=r"in another order.*--skip-angles 0"):
            read(tmp_path, **options)
    found = read(tmp_path, skip_angles=0)[0]
    np.testing.assert_allclose(found, made.attenuation[::-1], atol=1e-5)


def test_a_counter_is_no_angle(tmp_path):
    made = folder(tmp_path, [f"p_{n:04d}" for n in STEPS], STEPS[::-1])
    assert_reads_as(made, tmp_path, angle_units="degrees")


def test_a_counter_that_starts_again(tmp_path):
    folder(tmp_path, [f"p_{(9990 + n) % 10_000:04d}" for n in STEPS])
    with pytest.raises(NearhitError, match=r"started again after p_9999\.tif"):
        read(tmp_path)


def test_a_lost_file_whose_angle_was_taken_out(tmp_path):
    kept = np.delete(np.arange(100), 40)
    assert_reads_as(folder(tmp_path, [f"p_{n:02d}" for n in kept], 3.6 * kept), tmp_path)


def test_two_scans_in_one_folder(tmp_path):
    made = folder(tmp_path, [f"sample{1 + n // 12}_{n % 12:04d}" for n in STEPS])
    with pytest.raises(NearhitError, match=r"starts again at sample2_0000\.tif.*--angles-file"):
        read(tmp_path, angle_step=30.0)
    assert_reads_as(made, tmp_path)
    write_tiffs(tmp_path, made.frames[:12], "sample1_{:04d}.tiff")
    with pytest.raises(NearhitError, match="not one numbered series"):
        read(tmp_path, angle_step=30.0)


@pytest.mark.parametrize(
    "darks",
    ["darkframes/{}.tif", "calibration/dark_{}.tif", "darks/Pos0/i{}.tif", "0.5s_darks/{}.tif"],
)
def test_darks_that_are_not_used_are_asked_about(tmp_path, darks):
    made = folder(tmp_path, [f"p_{n}" for n in STEPS], darks=darks)
    place = (tmp_path / darks).parent
    with pytest.raises(NearhitError, match=r"found no darks.*--dark-file-name"):
        corrections_of(tmp_path)
    assert_reads_as(made, tmp_path, dark_file_name=place)


def test_no_darks_are_noted(tmp_path):
    folder(tmp_path, [f"darkwood_{n}" for n in STEPS], darks=".hidden/{}.tif")
    (tmp_path / "darks").mkdir()
    (tmp_path / "darkwood.h5").touch()
    with open_scan(ScanSource(str(tmp_path))) as scan:
        assert scan.layout.notes == ("found no darks, so took them as zero",)


def tagged(code):
    return {"extratags": [(274, "H", 1, code, True)]}


@pytest.mark.parametrize("code, axes", [(1, ()), (2, (2,)), (3, (1, 2)), (4, (1,))])
def test_the_orientation_is_undone(tmp_path, code, axes):
    made = folder(tmp_path, [f"p_{n}" for n in STEPS], **tagged(code))
    assert_reads_as(made, tmp_path, flip="none")
    made.attenuation = np.flip(made.attenuation, axes)
    assert_reads_as(made, tmp_path)


@pytest.mark.parametrize("name, code", [("p_0", 6), ("p_7", 2), ("flat_2", 4), ("dark_*", 3)])
def test_mixed_or_turned_orientations(tmp_path, name, code):
    made = folder(tmp_path, [f"p_{n}" for n in STEPS])
    for file in tmp_path.glob(f"{name}.tif"):
        tifffile.imwrite(file, tifffile.imread(file), **tagged(code))
    with pytest.raises(NearhitError, match=r"(?i)orientation.*--flip"):
        read(tmp_path)
    assert_reads_as(made, tmp_path, flip="none")


@pytest.mark.parametrize("name", ["recon.tiff", "flat_chip.tiff", "dark_rock", "sample"])
def test_our_own_volume_in_the_scans_folder(tmp_path, name):
    made = folder(tmp_path / "tomo", [f"p_{n}" for n in STEPS])
    write_tiffs(tmp_path / name, np.ones((30, 4, 4), "f4"), "recon_{:05d}.tiff")
    (tmp_path / name / "parameters.json").touch()
    assert_reads_as(made, tmp_path)


@pytest.mark.parametrize("each", [1, 4])
def test_thumbnails_are_no_frames(tmp_path, each):
    made = folder(tmp_path, [f"p_{n}" for n in STEPS])
    for number, frames in enumerate(np.split(made.frames, 24 // each)):
        with tifffile.TiffWriter(tmp_path / f"q_{number}.tif") as file:
            for frame in frames:
                file.write(frame, metadata=None)
                file.write(frame[::2, ::2].astype("u1"), subfiletype=1, metadata=None)
    for file in tmp_path.glob("p_*"):
        file.unlink()
    assert_reads_as(made, tmp_path)


def test_a_split_stack_with_flats_as_planes(tmp_path, made):
    for name, frames in zip(("scan", "scan_1"), np.split(made.frames, [7]), strict=True):
        tifffile.imwrite(tmp_path / f"{name}.tif", frames)
    for name, frames in {"flats": made.flats, "darks": made.darks}.items():
        tifffile.imwrite(
            tmp_path / f"{name}.tif", frames, photometric="rgb", planarconfig="separate"
        )
    assert_reads_as(made, tmp_path, angle_step=30.0)


HALF_TURNS = pytest.mark.xfail(
    raises=pytest.fail.Exception,
    strict=True,
    reason="they have the names and counts of a full turn",
)


@pytest.mark.parametrize("step", [30.0, pytest.param(15.0, marks=HALF_TURNS)])
def test_two_scans_of_one_stack_each(tmp_path, made, step):
    write_tiffs(tmp_path, [made.frames, make(seed=1).frames], "sample{}.tif")
    write_tiffs(tmp_path, made.flats, "flat_{}.tif")
    with pytest.raises(NearhitError, match=r"starts again at sample1\.tif"):
        read(tmp_path, angle_step=step)


@pytest.mark.parametrize(
    "step, names",
    [
        (15.0, [f"p_{n:04d}_{1_799_300_049 + 0.5 * n + 7 * (n > 9):.3f}" for n in STEPS]),
        (15.0, [f"p_{n:04d}_{1.503 * n + 0.02 * (n % 3) + 2.2 * (n > 9):.3f}s" for n in STEPS]),
        (0.12, [f"p_{n:04d}_{0.12 * n:.1f}deg" for n in STEPS]),
        (1.5, [f"p_{1.5 * n:06.2f}".replace(".", "_") for n in STEPS]),
        (1.25, [f"p_{int(1.25 * n):03d}" for n in STEPS]),
    ],
)
def test_times_and_rounded_angles_in_names_make_no_hole(tmp_path, step, names):
    assert_reads_as(folder(tmp_path, names, step * STEPS), tmp_path, angle_step=step)
    (tmp_path / f"{names[12]}.tif").unlink()
    with pytest.raises(NearhitError, match=r"a file is missing after"):
        read(tmp_path, angle_step=step)


@pytest.mark.parametrize("numbers", [np.delete(np.arange(988, 1013), 5), 2 * STEPS + 75])
@pytest.mark.parametrize("form", ["scan7.{}", "run7p{}"])
def test_a_counter_after_a_digit_and_a_dot_is_no_fraction(tmp_path, form, numbers):
    assert_reads_as(folder(tmp_path, [form.format(n) for n in numbers]), tmp_path)


@pytest.mark.parametrize("form", ["p_%H%M%S", "p_%H-%M-%S", "p_%d-%m-%y_%H%M%S", "p_%H%M%S000"])
def test_times_of_day_that_pass_midnight_stop_the_run(tmp_path, form):
    folder(tmp_path / "night", times(form))
    for options in ({}, {"angle_step": 15.0}):
        with pytest.raises(NearhitError, match=r"pass midnight.*began with p_.*23-?59-?40"):
            read(tmp_path / "night", **options)
    noon = times(form, datetime(2026, 1, 31, 11, 59, 40))
    assert_reads_as(folder(tmp_path / "day", noon), tmp_path / "day")


def test_a_date_that_sorts_lets_times_pass_midnight(tmp_path):
    assert_reads_as(folder(tmp_path, times("p_%Y%m%d_%H%M%S")), tmp_path)


@pytest.mark.parametrize("heading", ["{},angle\n", ""])
@pytest.mark.parametrize("kind, form", [("file", "p_{}.tif"), ("file", "a/p_{}"), ("index", "{}")])
def test_a_table_in_another_order_than_its_frames_stops_the_run(tmp_path, heading, kind, form):
    made = folder(tmp_path, [f"p_{n}" for n in STEPS], 15.0 * STEPS + 0.5)
    rows = [f"{form.format(n)},{angle}\n" for n, angle in enumerate(made.degrees)]
    for wrong in (rows[::-1], sorted(rows)):
        (tmp_path / "angles.txt").write_text("".join([heading.format(kind), *wrong]))
        with pytest.raises(NearhitError, match="is for an earlier frame"):
            read(tmp_path, angles_column=2)
        read(tmp_path, angles_column=2, skip_angles=0)
    (tmp_path / "angles.txt").write_text("".join([heading.format(kind), *rows]))
    assert_reads_as(made, tmp_path)


@pytest.mark.parametrize(
    "name, line",
    [
        ("my rock {0}", "my rock {0}.tif,{1}"),
        ("my rock {0}", "my rock {0}.tif {1}"),
        ("rock (b) {2}", '"D:\\beam time\\rock (b) {2}.tif",{1}'),
        ("p_{2}", "p_{2}.edf,{1}"),
        ("p_{2:05d}", "P_{2}.TIFF,{1}"),
        ("{2}", "{2}.tiff,{1}"),
        ("2026_{2}", "2026_{2},{1}"),
        ("p_{0}", "raw{0:03d}.edf,{1}"),
        ("rock_{2:04d}", "/data/rock_07/rock_{2:04d}.tif,{1}"),
        ("rock_{0:04d}", "rock_2,rock_{0:04d},{1}"),
    ],
)
def test_a_table_names_its_files_in_any_spelling(tmp_path, name, line):
    degrees = 15.0 * STEPS + 0.5
    made = folder(tmp_path, [name.format(n, 0, 7 * n) for n in STEPS], degrees)
    rows = [line.format(n, angle, 7 * n) + "\n" for n, angle in enumerate(degrees)]
    (tmp_path / "angles.txt").write_text("".join(rows))
    assert_reads_as(made, tmp_path)
    (tmp_path / "angles.txt").write_text("".join(rows[::-1]))
    with pytest.raises(NearhitError, match="is for an earlier frame"):
        read(tmp_path)


@pytest.mark.parametrize("heading", [",frame,angle", "index,image number,angle", "n,file,angle"])
def test_a_row_index_does_not_vouch_for_the_frames_order(tmp_path, heading):
    made = folder(tmp_path, [f"p_{n}" for n in STEPS], 15.0 * STEPS + 0.5)

    def write(order):
        rows = [f"{row},{n},{made.degrees[n]}" for row, n in enumerate(order)]
        (tmp_path / "angles.txt").write_text("\n".join([heading, *rows]))

    write(STEPS)
    assert_reads_as(made, tmp_path)
    write(STEPS[::-1])
    with pytest.raises(NearhitError, match="is for an earlier frame"):
        read(tmp_path)


@pytest.mark.parametrize(
    "heading, line",
    [("frame,step,angle", "{0},{2},{1}"), ("file,frames left,angle", "p_{0}.tif,{2},{1}")],
)
def test_a_column_that_counts_down_beside_the_frames_is_no_fault(tmp_path, heading, line):
    made = folder(tmp_path, [f"p_{n}" for n in STEPS], 15.0 * STEPS + 0.5)
    rows = [line.format(n, angle, 23 - n) for n, angle in enumerate(made.degrees)]
    (tmp_path / "angles.txt").write_text("\n".join([heading, *rows]))
    assert_reads_as(made, tmp_path)


@pytest.mark.parametrize("form", ["p_%I%M%S", "p_%Y%m%d_%I-%M-%S", "p_%Y%m%d%I%M%S"])
@pytest.mark.parametrize("start", [(0, 59, 40), (12, 59, 40)])
def test_a_twelve_hour_clock_that_passes_one_stops_the_run(tmp_path, form, start):
    folder(tmp_path, times(form, datetime(2026, 1, 31, *start)))
    with pytest.raises(NearhitError, match=r"12-hour clock.*began with p_.*12-?59-?40"):
        read(tmp_path)


def test_a_twelve_hour_clock_that_passes_midnight_and_one(tmp_path):
    start = datetime(2026, 1, 30, 23, 50)
    names = [f"p_{start + timedelta(minutes=4 * int(n)):%Y%m%d_%I%M%S}" for n in STEPS]
    folder(tmp_path, names)
    with pytest.raises(NearhitError, match="12-hour clock"):
        read(tmp_path)


@pytest.mark.parametrize("names", [times("p_%Y%m%d_%H%M%S"), [f"p_{2 * n:04d}" for n in STEPS]])
def test_a_number_that_falls_while_another_rises_is_asked_about(tmp_path, names):
    made = folder(tmp_path, [f"{name}_left{23 - n}" for n, name in enumerate(names)])
    for options in ({}, {"angle_step": 15.0}):
        with pytest.raises(NearhitError, match=r"one number rises.*another falls.*--skip-angles 0"):
            read(tmp_path, **options)
    np.testing.assert_allclose(read(tmp_path, skip_angles=0)[0], made.attenuation[::-1], atol=1e-5)


@pytest.mark.parametrize("radians", [False, True])
def test_falling_angles_before_the_counter_settle_the_order(tmp_path, radians):
    degrees = 15.0 * STEPS[::-1]
    names = [f"p_{angle:05.1f}_{n:04d}" for n, angle in enumerate(degrees)]
    made = folder(tmp_path, names, degrees)
    if radians:
        np.savetxt(tmp_path / "angles.txt", np.radians(degrees), header="angle (rad)")
    assert_reads_as(made, tmp_path)
    made.degrees -= degrees[0]
    assert_reads_as(made, tmp_path, angle_step=-15.0)


@pytest.mark.parametrize(
    ("dark", "flat"),
    [
        ("di000000.tif", "io000000.tif"),
        ("scan_0000.tif", "scan_0001.tif"),
        ("scan_0026.tif", "scan_0027.tif"),
        ("scan_0000.tif", "scan_0010.tif"),
        ("di/a_0.tif", "io/a_0.tif"),
    ],
)
@pytest.mark.parametrize("below", ["", "frames/"])
def test_files_that_options_name_are_no_projections(tmp_path, dark, flat, below):
    made = make(24)
    names = [name for n in range(2, 28) if (name := f"scan_{n:04d}.tif") not in (dark, flat)]
    frames = dict(zip(names, made.frames, strict=False))
    frames |= {dark: made.darks.mean(axis=0), flat: made.flats.mean(axis=0)}
    for name, frame in frames.items():
        (path := tmp_path / "scan" / below / name).parent.mkdir(parents=True, exist_ok=True)
        tifffile.imwrite(path, frame.astype("u2"))
    (tmp_path / "link").symlink_to(tmp_path / "scan" / below)
    named = {"dark_file_name": tmp_path / "link" / dark, "flat_file_name": tmp_path / "link" / flat}
    assert_reads_as(made, tmp_path / "scan", angle_step=15.0, **named)


def test_a_named_folder_of_flats_is_no_rival_for_the_projections(tmp_path, made):
    write_tiffs(tmp_path / "rock", made.frames, "a_{}.tif")
    named = {
        "flat_file_name": write_tiffs(tmp_path / "io", made.flats, "a_{}.tif"),
        "dark_file_name": write_tiffs(tmp_path / "di", made.darks, "a_{}.tif"),
    }
    assert_reads_as(made, tmp_path, angle_step=30.0, **named)
