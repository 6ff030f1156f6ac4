import json
import math
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import scipy.ndimage
import tifffile
from PIL import Image

import nearhit
from benchmarks import varied_scans
from nearhit.errors import NearhitError
from nearhit.lamino.operators.fbp import angle_weights
from nearhit.scans.source import ScanSource
from nearhit.trials import folder as trial_folder
from nearhit.trials.options import TrialOptions
from nearhit.trials.search import run_trials
from nearhit.trials.sharpness import sharpness
from nearhit.trials.slices import Candidate, TrialSlices, rows_needed
from tests.scans.making import Made, bead_scan, write_exchange

draw_sheet = trial_folder._draw_sheet


@pytest.fixture(autouse=True)
def no_sheet(monkeypatch):
    monkeypatch.setattr(
        trial_folder, "_draw_sheet", lambda _, at: (at / trial_folder.SHEET).touch()
    )


def recipe(folder, binning=0, **fields):
    (folder / "scan.json").write_text(json.dumps({"size": 96, "seed": 40} | fields))
    return ScanSource(str(folder / "scan.json"), binning=binning)


def slices_of(result):
    return {
        trial.value: tifffile.imread(f"{result.folder}/{trial.file}") for trial in result.trials
    }


@pytest.mark.parametrize("tilt", [0.0, 0.4, -0.7])
def test_slices_follow_the_formula(tilt):
    rng = np.random.default_rng(0)
    frames, angles = rng.normal(size=(11, 30, 71)).astype("f4"), rng.uniform(0, 7, 11)
    axes = [*np.arange(20.25, 45), 33.6]
    candidates = [Candidate(axis, tilt) for axis in axes]
    rows = rows_needed(candidates, 3, 30, 71)
    slices = TrialSlices(candidates, 3, 30, 71, rows)
    filtered = np.empty((11, *slices.filtered_shape), "f4")
    for frame, out in zip(frames, filtered, strict=True):
        slices.filter(frame[rows.start : rows.stop], 1, out)
    with ThreadPoolExecutor(2) as pool:
        slices.add(filtered, angles, pool)
    x, y = np.meshgrid(np.arange(70) - 35, 69 - np.arange(70) - 35)
    for index in (0, 15, 16, 24, 25):
        expected = 0
        for frame, t in zip(filtered, angles, strict=True):
            column = axes[index] + x * np.cos(t) + y * np.sin(t) - slices._first_column
            row = 15 + (y * np.cos(t) - x * np.sin(t)) * np.sin(tilt) + 3 * np.cos(tilt)
            expected += scipy.ndimage.map_coordinates(
                frame, [np.rint(row) - rows.start + 1, column], order=1
            )
        differs = abs(slices.slice(index) - expected * np.cos(tilt)) > 1e-4
        assert differs.sum() <= 2  # a pixel half way between two rows may round either way


@pytest.mark.parametrize(("step", "count"), [(0.5, 28), (0.5, 29), (0.5, 270), (1, 15), (0.25, 40)])
def test_axes_in_a_run_give_the_slices_that_each_gives_alone(step, count):
    rng = np.random.default_rng(1)
    candidates = [Candidate(3.5 + step * at, 0.4, 0.02) for at in range(count)]
    together = TrialSlices(candidates, 2, 30, 150, range(30))
    filtered, angles = rng.random((9, *together.filtered_shape), "f4"), rng.uniform(0, 7, 9)
    with ThreadPoolExecutor(2) as pool:
        together.add(filtered, angles, pool)
        for index in range(count):
            alone = TrialSlices([candidates[index], candidates[0]], 2, 30, 150, range(30))
            alone.add(filtered, angles, pool)
            np.testing.assert_allclose(together.slice(index), alone.slice(0), atol=2e-4)


def test_sharpness_follows_its_formula():
    image = np.random.default_rng(2).normal(size=(70, 70)).astype("f4") ** 3
    bell = [1, 4, 6, 4, 1]
    smooth = scipy.ndimage.convolve(image, np.outer(bell, bell))
    inside = np.hypot(*(np.mgrid[:70, :70] - 34.5)) <= 33
    sizes = np.hypot(*np.gradient(smooth))[3:-3, 3:-3][inside[3:-3, 3:-3]]
    assert sharpness(image, 33) == pytest.approx(sizes.mean() / np.sqrt(sizes).mean() ** 2, 1e-5)


def test_uneven_angles_are_weighted_by_their_arcs():
    degrees = np.random.default_rng(0).permutation(np.r_[0:90:1.0, 90:180:2.0])
    weights = angle_weights(np.radians(degrees))
    assert weights.sum() == pytest.approx(np.pi)
    assert weights[degrees < 90].sum() == pytest.approx(np.pi / 2, rel=0.02)


@pytest.mark.parametrize("kind, binning", [("try", 0), ("try", 1), ("try_lamino", 0)])
def test_each_slice_is_labelled_with_the_value_that_made_it(tmp_path, kind, binning):
    path = bead_scan(tmp_path / "scan.h5", 30.3, -24, (9, -14, 0))
    source = ScanSource(path, normalised="attenuation", binning=binning)
    many = TrialOptions(kind, -24.004, 30.304, center_search_width=6, lamino_search_step=1.111)
    result = run_trials(source, many, tmp_path / "many", memory=600_000)
    peaks = {value: image.max() for value, image in slices_of(result).items()}
    assert max(peaks, key=peaks.get) == (30.3 if kind == "try" else -24)
    for trial in result.trials[::4]:
        assert float(trial.file[5:-5]) == trial.value
        geometry = (-24.004, trial.value) if kind == "try" else (trial.value, 30.304)
        one = TrialOptions(kind, *geometry, center_search_width=0, lamino_search_width=0)
        [alone] = slices_of(run_trials(source, one, tmp_path / "one")).values()
        np.testing.assert_allclose(slices_of(result)[trial.value], alone, atol=1e-5)
        assert len(list((tmp_path / "one").glob("*.tiff"))) == 1


@pytest.mark.parametrize("tilt", [0, 20, -35])
def test_a_bead_appears_where_it_is(tmp_path, tilt):
    source = ScanSource(
        bead_scan(tmp_path / "s.h5", 34.6, tilt, (9, -14, 5)), normalised="attenuation"
    )
    middle = math.ceil(40 / math.cos(math.radians(tilt)) / 2)
    slab = {"lamino_start_row": middle + 2, "lamino_end_row": middle + 8}
    peaks = []
    for nsino in (0.34, 0.5, 0.67):
        options = TrialOptions("try", tilt, 34.6, center_search_width=0, nsino=nsino, **slab)
        [image] = slices_of(run_trials(source, options, tmp_path / "out")).values()
        assert np.unravel_index(image.argmax(), image.shape) == (63 - 32 + 14, 32 + 9)
        peaks.append(image.max())
    assert np.argmax(peaks) == 1


@pytest.mark.parametrize(
    "phantom, tilt, width", [("chip", 20, None), ("particles", -30, 2.5), ("chip", 25, 2.5)]
)
def test_the_axis_and_tilt_of_simulated_scans_are_found(tmp_path, phantom, tilt, width):
    source = recipe(tmp_path, size=160, phantom=phantom, tilt=tilt, sample_width=width, axis=83.4)
    axis = run_trials(source, TrialOptions("try", tilt + 1), tmp_path / "axis")
    assert (axis.suggestion, axis.doubt) == (pytest.approx(83.4, abs=0.5), None)
    found = run_trials(
        source, TrialOptions("try_lamino", tilt + 2, axis.suggestion), tmp_path / "t"
    )
    assert (found.suggestion, found.doubt) == (pytest.approx(tilt, abs=0.5), None)


@pytest.mark.parametrize("seed", [9, 15, 47])
def test_the_tilt_of_interlaced_scans_and_aligned_cells_is_found_to_a_fifth_of_a_degree(
    tmp_path, seed
):
    scan = varied_scans.make(seed)
    scan.write(tmp_path / "s.h5")
    options = TrialOptions("try_lamino", scan.tilt + 3.1, lamino_search_step=0.5)
    found = run_trials(ScanSource(str(tmp_path / "s.h5")), options, tmp_path / "out")
    assert (found.suggestion, found.doubt) == (pytest.approx(scan.tilt, abs=0.2), None)
    assert min(found.trials, key=lambda trial: trial.misfit).value == found.suggestion
    assert found.suggestion in slices_of(found)


@pytest.mark.parametrize("seed, doubt", [(42, "settles it only to about ±"), (126, "only the rim")])
def test_a_tilt_that_the_scan_cannot_settle_comes_with_its_uncertainty(tmp_path, seed, doubt):
    scan = varied_scans.make(seed)
    scan.write(tmp_path / "s.h5")
    options = TrialOptions("try_lamino", scan.tilt - 3, scan.axis, lamino_search_step=0.5)
    found = run_trials(ScanSource(str(tmp_path / "s.h5")), options, tmp_path / "out")
    assert doubt in found.doubt
    assert abs(found.suggestion - scan.tilt) <= float(found.doubt.split("±")[1][:3])


def test_the_roll_is_found_and_its_slice_is_that_of_an_upright_scan(tmp_path):
    scan = varied_scans.make(73, roll=-3)
    scan.write(tmp_path / "s.h5")
    options = TrialOptions("try_roll", scan.tilt, scan.axis, roll_search_step=1)
    source = ScanSource(str(tmp_path / "s.h5"))
    found = run_trials(source, options, tmp_path / "out")
    assert (found.option, found.doubt) == ("--rotation-axis-roll", None)
    assert found.suggestion == pytest.approx(-3, abs=0.2)
    varied_scans.make(73).write(tmp_path / "s.h5")
    options = TrialOptions("try_roll", scan.tilt, scan.axis, roll_search_width=0)
    [right] = slices_of(run_trials(source, options, tmp_path / "right")).values()
    errors = {roll: np.std(image - right) for roll, image in slices_of(found).items()}
    assert min(errors, key=errors.get) == pytest.approx(-3, abs=0.2)


def test_a_better_fit_outside_the_range_is_named(tmp_path):
    source = recipe(tmp_path, tilt=-25)
    tilts = TrialOptions("try_lamino", 26, lamino_search_step=0.5)
    assert "-25.00 fits far better" in run_trials(source, tilts, tmp_path / "out").doubt
    axes = TrialOptions("try", -25, 30, center_search_width=3)
    assert "48.00 fits far better" in run_trials(source, axes, tmp_path / "out").doubt


def test_from_python(tmp_path):
    scan = bead_scan(tmp_path / "s.h5", 36, 20, (3, 4, 0))
    options = {
        "lamino_angle": np.float32(20),
        "out": tmp_path / "v.h5",
        "normalised": "attenuation",
    }
    result = nearhit.find_geometry(scan, "try", center_search_width=6, **options)
    assert (result.suggestion, result.folder) == (36, str(tmp_path / "v_try_center"))
    with pytest.raises(NearhitError, match="colour"):
        nearhit.find_geometry(scan, "try", colour="red", **options)


def test_a_peak_outside_the_range_or_no_peak_is_doubted(tmp_path):
    source = ScanSource(bead_scan(tmp_path / "s.h5", 36, 20, (3, 4, 0)), normalised="attenuation")
    options = TrialOptions("try", 20, 34, center_search_width=1.5)
    assert "end of the range" in run_trials(source, options, tmp_path / "out").doubt
    noise = np.random.default_rng(0).normal(size=(60, 8, 200)).astype("f4")
    write_exchange(source.path, Made(noise, noise, noise, np.arange(60) * 6, None))
    assert "no candidate" in run_trials(source, options, tmp_path / "out").doubt
    tilts = TrialOptions("try_lamino", 20, lamino_search_step=1)
    assert "show no tilt" in run_trials(source, tilts, tmp_path / "out").doubt


@pytest.mark.parametrize(
    "fields, message",
    [
        ({"center_search_step": 0}, "at least 0.01"),
        ({"center_search_width": 1e9}, "the limit is 2001"),
        ({"nsino": 3}, "--nsino"),
        ({"slices": 900, "nsino": 0}, "can see"),
        ({"slices": 250, "nsino": 0}, "doesn't see the trial slice"),
        ({"rotation_axis_roll": 50}, "between -45 and 45"),
        ({"rotation_axis": 500}, "outside the detector"),
    ],
)
def test_bad_trials_are_refused_before_anything_is_written(tmp_path, fields, message):
    with pytest.raises(NearhitError, match=message):
        run_trials(recipe(tmp_path), TrialOptions("try", 20, **fields), tmp_path / "out")
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize("options", [{}, {"binning": 1, "remove_stripe_method": "fw"}])
def test_tooth(outside_data, tmp_path, options):
    (tmp_path / "notes.txt").write_text("mine")
    source = ScanSource(str(outside_data / "tooth.h5"), **options)
    result = run_trials(source, TrialOptions("try", 0, 305, center_search_width=15), tmp_path)
    assert (result.suggestion, result.doubt) == (pytest.approx(295.6, abs=1), None)
    best = slices_of(result)[result.suggestion]
    assert best.sum() == pytest.approx(289.4 / source.bin_factor, rel=0.05)
    draw_sheet(result, Path(result.folder))
    with Image.open(tmp_path / "contact_sheet.png") as sheet:
        assert np.array(sheet.convert("L"))[500:].std() > 40
    assert json.loads((tmp_path / "trials.json").read_text())["suggestion"] == result.suggestion
    assert (tmp_path / "notes.txt").exists()


def test_a_second_trial_leaves_a_running_one_alone(tmp_path):
    source, options = recipe(tmp_path), TrialOptions("try", 20, center_search_width=1)

    def try_again(_):
        with pytest.raises(NearhitError, match="another trial is writing"):
            run_trials(source, options, tmp_path / "out")

    result = run_trials(source, options, tmp_path / "out", progress=try_again)
    assert len(slices_of(result)) > 1 and not list((tmp_path / "out").glob(".*"))
