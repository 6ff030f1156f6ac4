"""A declared translation is undone, refuted by the frames, or stops the run by name."""

import h5py
import numpy as np
import pytest
from scipy import ndimage

from nearhit import NearhitError
from nearhit.checks.screening.lost_frames import not_between_steps
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from nearhit.scans.translations import moves_between
from nearhit.stages.shifts import moved
from tests.lamino.pillars import pillar_views
from tests.scans.staged import PAGANIN, VIEWS, corrections_of, made, nxtomo

ANGLES = np.radians(np.arange(VIEWS) * 3.75)
MOVES = np.random.default_rng(5).uniform(-6, 6, (VIEWS, 2))


def showing(path, attenuation):
    counts = np.random.default_rng(1).poisson(40_000 * np.exp(-attenuation))
    with h5py.File(path, "a") as file:
        data = file["entry/instrument/detector/data"]
        data[0], data[1:3], data[3:] = 100, 40_100, counts + 100
    return path


def moved_scan(folder, **more):
    x, y = 2 * made(1.5)[1].T
    return nxtomo(folder, x_translation=x, y_translation=y, **more)


@pytest.mark.parametrize("ways", [(1, 0), (0, 1), (1, 1)])
def test_a_pillars_moves_are_undone(tmp_path, ways):
    x, y = 2 * (MOVES * ways).T
    views = pillar_views(ANGLES, MOVES * ways, 64, contrast=0.1)
    scan = showing(nxtomo(tmp_path, x_translation=x, y_translation=y), views)
    np.testing.assert_allclose(corrections_of(scan).shifts, MOVES * ways, atol=1e-3)


def test_a_fixed_pattern_does_not_hide_a_faint_samples_moves(tmp_path):
    pattern = ndimage.gaussian_filter(np.random.default_rng(3).normal(0, 0.1, (64, 96)), 1)
    views = pillar_views(ANGLES, MOVES * (1, 0), 64, contrast=0.2, radius=0) + 0.2 + pattern
    scan = showing(nxtomo(tmp_path, x_translation=2 * MOVES[:, 0]), views)
    np.testing.assert_allclose(corrections_of(scan).shifts, MOVES * (1, 0), atol=1e-3)


@pytest.mark.parametrize("field", ["y_translation", "z_translation"])
@pytest.mark.parametrize("errors", ["rounding", 0.1, 0.6])
def test_a_helix_with_inexact_readings_stops_the_run(tmp_path, field, errors):
    rise = np.linspace(0, 20, VIEWS)
    readings = rise.round() if errors == "rounding" else rise + errors * MOVES[:, 0] / 3.5
    with h5py.File(scan := nxtomo(tmp_path, 0, **{field: readings}), "a") as file:
        data = file["entry/instrument/detector/data"]
        dark, flat = data[0].astype("f4"), data[1:3].mean(axis=0)
        risen = moved((data[3:] - dark) / (flat - dark), np.c_[0 * rise, rise / 2 - 5])
        data[3:] = dark + risen * (flat - dark)
    with pytest.raises(NearhitError, match=f"{field}.*--shifts-file"):
        corrections_of(scan)


def test_a_field_in_units_a_thousand_times_too_large_stops_the_run(tmp_path):
    with pytest.raises(NearhitError, match=r"x_translation.*0\.00\d+ times as far"):
        corrections_of(moved_scan(tmp_path, units="mm"))


@pytest.mark.parametrize("part", ["sample", "instrument/detector"])
@pytest.mark.parametrize("home", ["{}/transformations", "stage"])
def test_a_translation_among_the_transformations_is_undone(tmp_path, part, home):
    with h5py.File(scan := moved_scan(tmp_path), "a") as file:
        file.create_group(group := f"/entry/{home.format(part)}")
        file.move("entry/sample/x_translation", f"{group}/slide")
        file.copy("entry/sample/y_translation", f"{group}/lift")
        file[f"{group}/lift"].attrs["depends_on"] = "slide"
        file[f"entry/{part}/depends_on"] = f"{group}/lift"
    np.testing.assert_allclose(corrections_of(scan).shifts, made(1.5)[1], atol=1e-3)


@pytest.mark.parametrize(
    ("name", "size", "options"),
    [
        ("x_magnified_pixel_size", 2, {}),
        ("real_x_pixel_size", 2, {}),
        ("x_pixel_size", [2] * (3 + VIEWS), {}),
        ("x_pixel_size", 2, {"data_path": "/entry/data/data"}),
    ],
)
def test_the_pixel_size_at_the_sample_is_found(tmp_path, name, size, options):
    scan = moved_scan(tmp_path, pixel_size=None if name == "x_pixel_size" else 80)
    with h5py.File(scan, "a") as file:
        detector = file["entry/instrument/detector"]
        detector[name] = size
        detector[name].attrs["units"] = "um"
        for linked in "data", "image_key":
            file[f"entry/data/{linked}"] = detector[linked]
    np.testing.assert_allclose(corrections_of(scan, **options).shifts, made(1.5)[1], atol=1e-3)


@pytest.mark.parametrize(
    ("name", "remedy"),
    [
        ("sample/x_translation", {"checks": False}),
        ("sample/transformations", {"checks": False}),
        ("sample/transformations/slide", {"checks": False}),
        ("sample/depends_on", {"checks": False}),
        ("sample/x_pixel_size", {"pixel_size": 2.0}),
        ("instrument/detector/sequence_number", {"skip_angles": 0}),
        ("control/data", {"beam": "steady"}),
    ],
)
def test_a_broken_link_stops_the_run_by_name(tmp_path, name, remedy):
    with h5py.File(scan := nxtomo(tmp_path, 0), "a") as file:
        file[f"entry/{name}"] = h5py.ExternalLink("motors.h5", "/x")
    with pytest.raises(NearhitError, match=rf"{name} links to /x in motors\.h5"):
        corrections_of(scan)
    assert not corrections_of(scan, **remedy).shifts


@pytest.mark.parametrize("name", ["beam/incident_energy", "instrument/detector/distance"])
@pytest.mark.parametrize("loops", [False, True])
def test_an_unreadable_field_stops_only_a_run_that_needs_it(tmp_path, name, loops):
    with h5py.File(scan := nxtomo(tmp_path, 0), "a") as file:
        del file[path := f"/entry/{name}"]
        if loops:
            file[path] = h5py.SoftLink(path)
        else:
            layout = h5py.VirtualLayout((VIEWS,), "f8")
            layout[:] = h5py.VirtualSource("optics.h5", "value", (VIEWS,))
            file.create_virtual_dataset(path, layout)
    assert not corrections_of(scan).phase_length
    with pytest.raises(NearhitError, match=f"Paganin's filter needs.*{name}"):
        corrections_of(scan, **PAGANIN)


@pytest.mark.parametrize("way", [0, 1])
def test_one_declared_step_is_no_seam_in_the_frames_order(tmp_path, way):
    moves = np.outer(np.arange(VIEWS) > 50, 6 * np.eye(2)[way])
    views = pillar_views(ANGLES, moves, 64, contrast=0.05)
    scan = showing(nxtomo(tmp_path, x_translation=2 * moves[:, way]), views)
    np.testing.assert_allclose(corrections_of(scan).shifts, moves, atol=1e-3)


@pytest.mark.parametrize("step", [20, 70])
@pytest.mark.parametrize("blocked", [[], [*range(40, 45)]], ids=["sound", "a rig"])
def test_a_step_that_moves_a_dense_sample_partly_out_of_view_costs_no_view(tmp_path, step, blocked):
    moves = np.outer(np.arange(VIEWS) >= step, [18, 0])
    views = pillar_views(ANGLES, moves, 64, contrast=0.05, radius=50)
    views *= 2.5 / views.max()
    views[blocked] += 1
    np.savetxt(table := tmp_path / "shifts.txt", moves)
    found = corrections_of(showing(nxtomo(tmp_path), views), shifts_file=str(table))
    assert found.dropped("projection") == blocked


def test_a_covered_run_is_excused_only_if_steps_or_the_scans_ends_bound_it():
    covered = np.isin(np.arange(20), [0, 1, 2, 8, 9, 10, 14, 15])
    kept = not_between_steps(covered, np.array([3, 8, 14, 16]))
    assert np.flatnonzero(kept).tolist() == [8, 9, 10]


def test_nor_is_any_of_many_steps(tmp_path):
    steps = np.array([0, 1, 6, 0, -6, 5, 4, -4]).repeat(VIEWS // 8)
    with open_scan(ScanSource(str(nxtomo(tmp_path, x_translation=2.0 * steps)))) as scan:
        excused = [moves_between(scan, view, view + 1) for view in range(VIEWS - 1)]
    assert excused == (np.diff(steps) != 0).tolist()


@pytest.mark.parametrize(("rows", "binning"), [(1, 0), (8, 0), (16, 2)])
def test_a_thin_bands_moves_are_confirmed_in_the_rows_beside_it(tmp_path, rows, binning):
    found = corrections_of(moved_scan(tmp_path), start_row=28, end_row=28 + rows, binning=binning)
    np.testing.assert_allclose(found.shifts, made(1.5)[1], atol=1e-3)


NUMBERS = np.arange(3 + VIEWS)


@pytest.mark.parametrize(
    "fields",
    [
        {"aux/data": np.zeros(3 + VIEWS), "aux/NDArrayUniqueId": NUMBERS + (NUMBERS > 40)},
        {"detector/sequence_number": np.r_[0:3, 3 + np.argsort(np.arange(VIEWS) * 0.618034 % 1)]},
    ],
    ids=["another detector's", "sorted by angle"],
)
def test_frame_numbers_that_show_no_loss_stop_nothing(tmp_path, fields):
    with h5py.File(scan := nxtomo(tmp_path, 0), "a") as file:
        for name, values in fields.items():
            file[f"entry/instrument/{name}"] = values
    assert not corrections_of(scan).left_out


def test_the_cameras_pixel_size_alone_hides_no_move(tmp_path):
    with pytest.raises(NearhitError, match=r"x_translation.*--pixel-size"):
        corrections_of(moved_scan(tmp_path, pixel_size=80))


def with_field(scan, path, values, units="um", **attributes):
    with h5py.File(scan, "a") as file:
        file[f"entry/{path}"] = np.r_[values[:3], values]
        file[f"entry/{path}"].attrs.update(units=units, **attributes)
    return scan


@pytest.mark.parametrize("form", ["single", "mm", "readback", "end"])
def test_a_move_that_is_declared_twice_is_undone_once(tmp_path, form):
    scan, x, path = moved_scan(tmp_path), 2 * made(1.5)[1][:, 0], "sample/transformations/x"
    copies = {"single": x.astype("f4"), "mm": x / 1000, "readback": x + MOVES[:, 0] / 200, "end": x}
    with_field(scan, path, copies[form], "mm" if form == "mm" else "um")
    if form == "end":
        with_field(scan, f"{path}_end", x + np.linspace(0, 3, VIEWS))
    np.testing.assert_allclose(corrections_of(scan).shifts, made(1.5)[1], atol=1e-3)


@pytest.mark.parametrize("contrast", [0.3, 0.02, 0.005])
@pytest.mark.parametrize("slope", [1, -1])
def test_equal_moves_along_two_axes_are_no_copies(tmp_path, slope, contrast):
    x, y = 2 * (moves := np.outer(MOVES[:, 0], [1, slope])).T
    views = pillar_views(ANGLES, moves, 64, contrast)
    scan = showing(nxtomo(tmp_path, x_translation=x, y_translation=y), views)
    try:
        np.testing.assert_allclose(corrections_of(scan).shifts, moves, atol=1e-3)
    except NearhitError:
        assert contrast < 0.1, "only faint grains hide which way is up"


def test_a_detector_that_drifts_along_the_beam_stops_nothing(tmp_path):
    path, drift = "instrument/detector/transformations/z", np.linspace(50, 50.002, VIEWS)
    scan = with_field(moved_scan(tmp_path), path, drift, "mm", vector=[0, 0, 1])
    np.testing.assert_allclose(corrections_of(scan).shifts, made(1.5)[1], atol=1e-3)


DRIFT = np.linspace(0, 6, VIEWS)


@pytest.mark.parametrize("drift", [DRIFT, 2.0 * (np.arange(VIEWS) > 50)])
def test_nor_does_a_sample_that_drifts_along_the_beam(tmp_path, drift):
    assert not corrections_of(nxtomo(tmp_path, 0, z_translation=drift)).shifts
    shifts = corrections_of(moved_scan(tmp_path, z_translation=drift)).shifts
    np.testing.assert_allclose(shifts, made(1.5)[1], atol=1e-3)


@pytest.mark.parametrize("arc", [1, 0.5])
@pytest.mark.parametrize("way", ["beam", "up", "turning"])
def test_a_pillars_drift_is_left_alone_only_along_the_beam(tmp_path, way, arc):
    moves = np.c_[DRIFT * np.sin(arc * ANGLES) * (way == "turning"), DRIFT * (way == "up")] / 2
    scan = showing(
        nxtomo(tmp_path, z_translation=DRIFT), pillar_views(arc * ANGLES, moves, 64, 0.2)
    )
    with h5py.File(scan, "a") as file:
        file["entry/sample/rotation_angle"][...] *= arc
    if way == "beam":
        assert not corrections_of(scan, tilt=0).shifts
    else:
        with pytest.raises(NearhitError, match="z_translation"):
            corrections_of(scan, tilt=0)


@pytest.mark.xfail(strict=True, raises=NearhitError, reason="a cut shadow has no centre")
def test_a_wide_untilted_samples_drift_along_the_beam_is_left_alone(tmp_path):
    views = pillar_views(ANGLES, 0 * MOVES, 64, 0.2, radius=70)
    assert not corrections_of(showing(nxtomo(tmp_path, z_translation=DRIFT), views), tilt=0).shifts


def test_a_chain_without_its_first_slash_is_followed(tmp_path):
    with h5py.File(scan := nxtomo(tmp_path, 0), "a") as file:
        file["entry/sample/depends_on"] = "entry/sample/rotation_angle"
    assert not corrections_of(scan).shifts


def mesh_scan(folder, moves, reach=30):
    """Bumps 6 pixels apart, under a tilt of 25°. Its file declares `MOVES`."""
    x, y = np.mgrid[-reach : reach + 1 : 6, -reach : reach + 1 : 6].reshape(2, -1)
    turned = np.outer(np.exp(-1j * ANGLES), x + 1j * y)
    across, down = (
        np.exp(-((np.arange(size) - size / 2 - (at + move[:, None])[..., None]) ** 2) / 2)
        for size, at, move in zip((96, 64), (turned.real, 0.42 * turned.imag), moves.T, strict=True)
    )
    scan = nxtomo(folder, x_translation=2 * MOVES[:, 0], y_translation=2 * MOVES[:, 1])
    return showing(scan, 0.1 * down.swapaxes(1, 2) @ across)


NO_RIM = pytest.mark.xfail(strict=True, raises=NearhitError, reason="every period matches as well")


@pytest.mark.parametrize("reach", [30, pytest.param(96, marks=NO_RIM)])
def test_a_meshs_moves_are_undone(tmp_path, reach):
    scan = mesh_scan(tmp_path, MOVES, reach)
    np.testing.assert_allclose(corrections_of(scan).shifts, MOVES, atol=1e-3)


def test_but_not_if_its_stage_stuck_for_part_of_the_scan(tmp_path):
    with pytest.raises(NearhitError, match="_translation"):
        corrections_of(mesh_scan(tmp_path, MOVES * (np.arange(VIEWS) < 76)[:, None]))


def stepped(folder, turns, arc, radius, path="sample/x_translation"):
    """A step of 5 pixels in the scan's middle, which lies across the beam there."""
    angles, step = arc * ANGLES, 5.0 * (np.arange(VIEWS) >= VIEWS // 2)
    moves = np.c_[step * np.cos(turns * (angles - angles[VIEWS // 2])), 0 * step]
    scan = showing(nxtomo(folder), pillar_views(angles, moves, 64, 0.2, radius=radius))
    with h5py.File(with_field(scan, path, 2 * step), "a") as file:
        file["entry/sample/rotation_angle"][...] *= arc
    return scan, moves


@pytest.mark.parametrize("radius", [36, 70])
@pytest.mark.parametrize("arc", [1, 0.5])
def test_a_step_that_turns_with_the_stage_stops_the_run(tmp_path, arc, radius):
    with pytest.raises(NearhitError, match=r"x_translation.*turn with the stage"):
        corrections_of(stepped(tmp_path, True, arc, radius)[0], tilt=0)


@pytest.mark.parametrize("wall", [0.3, 0.6])
def test_also_if_a_tube_that_stands_still_outweighs_the_sample(tmp_path, wall):
    step, across = 8.0 * (np.arange(VIEWS) >= VIEWS // 2), np.arange(96) - 48
    moves = np.c_[step * np.cos(ANGLES - ANGLES[VIEWS // 2]), 0 * step]
    outer, inner = (np.sqrt(np.maximum(radius**2 - across**2, 0)) for radius in (44, 41))
    views = pillar_views(ANGLES, moves, 64, 0.5, radius=70) + wall * (outer - inner) / 16
    scan = with_field(showing(nxtomo(tmp_path), views), "sample/x_translation", 2 * step)
    with pytest.raises(NearhitError, match="x_translation"):
        corrections_of(scan, tilt=0)


CUT = pytest.mark.xfail(strict=True, raises=NearhitError, reason="a cut shadow has no centre")


@pytest.mark.parametrize(
    ("arc", "radius"), [(1, 36), (0.5, 36), *(pytest.param(arc, 70, marks=CUT) for arc in (1, 0.5))]
)
def test_one_that_does_not_is_undone(tmp_path, arc, radius):
    scan, moves = stepped(tmp_path, False, arc, radius)
    np.testing.assert_allclose(corrections_of(scan, tilt=0).shifts, moves, atol=1e-3)


@pytest.mark.parametrize("part", ["sample", "instrument/detector"])
def test_so_is_one_that_the_file_puts_off_the_stage(tmp_path, part):
    scan, moves = stepped(tmp_path, False, 0.5, 70, f"{part}/x_translation")
    if part == "sample":
        with h5py.File(scan, "a") as file:
            file["entry/sample/depends_on"] = "rotation_angle"
            file["entry/sample/rotation_angle"].attrs["depends_on"] = "x_translation"
    np.testing.assert_allclose(corrections_of(scan, tilt=0).shifts, moves, atol=1e-3)
