"""The options for instruments give the right volume on a band of rows, and at the frame's ends."""

import h5py
import numpy as np
import pytest
from scipy.ndimage import gaussian_filter, laplace

import nearhit
from nearhit.checks.instrument import corrected
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.scans import open_scan
from nearhit.scans.corrections import Corrections
from nearhit.scans.prepare.preparer import Preparer, rows_beside
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes.reading import open_volume
from nearhit.stages.phase import paganin_length
from tests.lamino.pillars import DENSITY, pillar_views
from tests.recon.jobs import distance, read

DEGREES = np.arange(120) * 3.0
STILL = np.zeros((len(DEGREES), 2))
PAGANIN = {
    "retrieve_phase_method": "paganin", "retrieve_phase_delta_beta": 100.0,
    "energy": 25.0, "propagation_distance": 50.0, "pixel_size": 1.6,
}  # fmt: skip


def views(rows, contrast, shifts=STILL, **shape):
    return pillar_views(np.radians(DEGREES), shifts, rows, contrast, **shape)


def write(folder, attenuation, light=1.0):
    rng, beam = np.random.default_rng(0), np.broadcast_to(50_000 * light, attenuation.shape)
    with h5py.File(path := folder / "scan.h5", "w") as file:
        parts = {"": beam * np.exp(-attenuation), "_white": beam[:8], "_dark": 0 * beam[:4]}
        for name, counts in parts.items():
            file[f"exchange/data{name}"] = rng.poisson(counts + 20).astype("u2")
        file["exchange/theta"] = DEGREES
    return path


def solve(path, **options):
    given = {"lamino_angle": 0, "rotation_axis": 48, "nodes": 1, "overwrite": True} | options
    return read(nearhit.reconstruct(path, out=path.with_name("v.h5"), **given).volumes[0])


def prepared(path, view=7, **options):
    with open_scan(ScanSource(str(path), **options)) as opened:
        scan = corrected(opened)
        more = len(scan.rows_read) // scan.source.bin_factor - scan.height
        assert more <= rows_beside(scan.source), "the memory plan counts too few rows"
        return Preparer(scan.source, scan.references()).view(scan, view)


@pytest.mark.parametrize(
    ("rows", "options", "among"),
    [
        ((30, 31), {}, slice(30, 31)),
        ((0, 8), {}, slice(0, 8)),
        ((10, 20), {"binning": 1}, slice(5, 10)),
        ((10, 20), {"flip": "up-down"}, slice(44, 54)),
    ],
)
def test_a_bands_phase_is_retrieved_as_in_the_whole_frame(tmp_path, rows, options, among):
    path = write(tmp_path, views(64, 0.3, radius=0))
    band = prepared(path, start_row=rows[0], end_row=rows[1], **options, **PAGANIN)
    assert distance(band, prepared(path, **options, **PAGANIN)[among]) < 0.002


def test_the_filter_does_not_draw_on_rows_outside_the_beam(tmp_path):
    path = write(tmp_path, views(64, 0.3, radius=0), (np.arange(64) >= 24)[:, None])
    band, lit = (
        prepared(path, start_row=at, end_row=to, **PAGANIN) for at, to in [(28, 32), (24, 64)]
    )
    assert distance(band, lit[4:8]) < 0.002


@pytest.mark.parametrize("marked", [["data"], ["data", "data_white"]])
@pytest.mark.parametrize("shifts", [False, True])
def test_a_marked_gap_beside_a_band_is_not_taken_for_air(tmp_path, marked, shifts):
    np.savetxt(table := tmp_path / "shifts.txt", np.outer(np.arange(len(DEGREES)) % 2, [0, 4]))
    options = {"shifts_file": str(table)} if shifts else PAGANIN

    def with_gap(value, names):
        with h5py.File(path := write(tmp_path, views(64, 0)), "a") as file:
            for name in names:
                file[f"exchange/{name}"][:, 40:49] = value
        return prepared(path, start_row=24, end_row=40, **options)

    assert distance(with_gap(65535, marked), with_gap(0, ["data", "data_white"])) < 0.005


def test_the_beams_edge_does_not_move_a_bands_bins(tmp_path):
    seen, options = views(64, 1, radius=0), PAGANIN | {"start_row": 28, "end_row": 36, "binning": 1}
    odd, even = (
        prepared(write(tmp_path, seen, (np.arange(64) >= edge)[:, None]), **options)
        for edge in (15, 16)
    )
    assert distance(odd, even) < 0.03  # their noise differs by 0.014


@pytest.mark.parametrize(
    "beside", ["holder", "dead", "dead on both sides", "saturated", "slit", "light holder", "pin"]
)
def test_the_filter_does_not_draw_on_what_was_cropped_away(tmp_path, beside):
    rows, options = np.arange(64)[:, None], PAGANIN | {"start_row": 16, "end_row": 48}
    seen = views(64, 0.1, radius=0) * (abs(rows - 32) < 12)
    clean, light = prepared(write(tmp_path, seen), 100, **options), 1.0
    if beside == "slit":
        light = np.clip((rows - 12) / 2, 0, 1)
        seen[:, 13] -= np.log1p(DEGREES / 360)[:, None]
    elif beside == "saturated":
        seen[:, 13:15] = -0.25
    elif beside == "dead":
        seen[:, :14] = 30
    elif beside == "dead on both sides":
        seen[:, :14] = seen[:, 53:] = 30
    elif beside == "pin":
        seen[:, 50:, 44:52] = 10 * seen.max()
    else:
        seen[:, 50:] = 4 if beside == "holder" else seen.max()
    assert distance(prepared(write(tmp_path, seen, light), 100, **options), clean) < 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the sample's slopes hide its halo")
def test_the_filter_draws_on_no_light_holder_that_touches_the_sample(tmp_path):
    seen, options = views(64, 0.1, radius=0), PAGANIN | {"start_row": 40, "end_row": 48}
    clean = prepared(write(tmp_path, seen), 100, **options)
    seen[:, 48:, 32:64] += seen.max()
    assert distance(prepared(write(tmp_path, seen), 100, **options), clean) < 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="their halos' slopes cancel")
def test_the_filter_draws_on_no_holders_at_both_sides_of_a_thin_band(tmp_path):
    options = PAGANIN | {"retrieve_phase_delta_beta": 2000.0, "start_row": 28, "end_row": 32}
    clean = prepared(write(tmp_path, seen := views(64, 0.1, radius=0)), 100, **options)
    seen[:, abs(np.arange(64) - 30) > 7] += seen.max()
    assert distance(prepared(write(tmp_path, seen), 100, **options), clean) < 0.2


def test_noise_hides_no_halo_of_a_distant_pin(tmp_path):
    options = PAGANIN | {"retrieve_phase_delta_beta": 640.0, "start_row": 20, "end_row": 28}
    clean = prepared(write(tmp_path, seen := views(96, 0) / 100, 0.04), **options)
    seen[:, 52:, 36:60] += 1
    assert prepared(write(tmp_path, seen, 0.04), **options).mean() < 1.3 * clean.mean()


def test_a_light_band_keeps_both_fringes_of_a_dense_part_beside_it(tmp_path):
    sample = gaussian_filter(views(64, 0.1, radius=0), (0, 1, 1))
    sample += gaussian_filter(0.3 * (np.arange(64) >= 44), 1.5)[:, None]
    passed = np.exp(-sample)
    fringed = passed - paganin_length(25, 50, 1.6, 100) ** 2 * np.array([*map(laplace, passed)])
    band = prepared(write(tmp_path, -np.log(fringed)), start_row=24, end_row=40, **PAGANIN)
    assert distance(band, sample[7, 24:40]) < 0.2


def test_a_band_gives_the_whole_frames_slices_on_two_nodes(tmp_path):
    path, options = (
        write(tmp_path, views(48, 0.3, radius=0)),
        PAGANIN | {"reconstruction_type": "fbp"},
    )
    band = solve(path, start_row=20, end_row=28, nodes=2, **options)
    assert distance(band, solve(path, **options)[20:28]) < 0.05


@pytest.mark.parametrize(
    ("sigma", "options"),
    [
        (2, {}),
        (1, {"reconstruction_type": "fbp"}),
        (1, {"lamino_start_row": 4, "lamino_end_row": 28}),
        (1, {"region": "36:60,36:60", "ray_weights": "counts"}),
        (1, None),
    ],
)
def test_the_detectors_blur_does_not_join_the_frames_ends(tmp_path, sigma, options):
    seen = gaussian_filter(views(32, 0) * (np.arange(32) >= 14)[:, None], (0, sigma, sigma))
    if options is None:
        geometry = nearhit.Geometry(DEGREES, 0, (32, 96), 32, 48)
        rough = nearhit.solve(seen, geometry, 20, detector_blur=sigma)
        volume = nearhit.solve(seen, geometry, 20, detector_blur=sigma, initial=rough)
    else:
        volume = solve(write(tmp_path, seen), detector_blur=sigma, **options)
    assert len(volume) == (24 if "lamino_end_row" in (options or {}) else 32)
    middle = slice(volume.shape[1] // 2 - 10, volume.shape[1] // 2 + 10)
    levels = volume[[0, 1, 2, -3, -2, -1], middle, middle].mean(axis=(1, 2)) / DENSITY
    np.testing.assert_allclose(levels, [0, 0, 0, 1, 1, 1], atol=0.04)


@pytest.mark.parametrize("options", [{}, {"no_checks": True, "rotation_axis_roll": 0}])
def test_the_blurs_rim_is_added_once(tmp_path, options):
    given = {"lamino_angle": 0, "rotation_axis": 48, "nodes": 1, "out": tmp_path / "v.h5"} | options
    report = nearhit.reconstruct(write(tmp_path, views(16, 0)), detector_blur=1, **given)
    assert report.parameters["solved_slices"] == [-9, 25]


def test_the_blurs_rim_does_not_hide_that_a_slab_cuts_the_sample(tmp_path):
    simulation = Simulation(size=64, height=32, tilt=5.0, sample_width=0.8, detector_blur=2)
    write_scan(Simulator(simulation), path := tmp_path / "scan.h5")
    with pytest.raises(nearhit.NearhitError, match="--slices all"):
        solve(path, lamino_angle=5, rotation_axis=32, detector_blur=2, slices=6)


@pytest.mark.parametrize("beam", [None, "changing"])
@pytest.mark.parametrize(
    "lost",
    [0.009 * DEGREES / 360, -0.002 * DEGREES / 360, 0.006 * (DEGREES / 100 % 1), 0 * DEGREES],
    ids=["decay", "rise", "top-ups", "steady"],
)
def test_a_slight_change_of_the_beam_is_taken_out_of_a_faint_sample(tmp_path, lost, beam):
    faint = views(48, 0.05, radius=0)
    path = write(tmp_path, faint + lost[:, None, None])
    for view in 30, 119:
        assert abs(np.mean(prepared(path, view, beam=beam) - faint[view])) < 4e-4


def test_a_light_plate_is_not_taken_for_air(tmp_path):
    plate = 0.004 + views(48, 0.02, radius=0)
    with open_scan(ScanSource(str(write(tmp_path, plate)))) as scan:
        assert not (corrected(scan, tilt=20).source.corrections or Corrections()).beam
    decayed = write(tmp_path, plate + np.linspace(0, 0.01, len(plate))[:, None, None])
    with open_scan(ScanSource(str(decayed))) as scan, pytest.raises(nearhit.OpenQuestions):
        corrected(scan, tilt=20)


def test_a_pillar_is_aligned_though_only_some_slices_are_solved(tmp_path):
    shifts = np.random.default_rng(0).normal(size=STILL.shape)
    path = write(tmp_path, views(32, 1, shifts))
    solve(path, align=True, lamino_start_row=8, lamino_end_row=24, reconstruction_type="fbp")
    assert np.std(np.loadtxt(tmp_path / "v.shifts.txt") - shifts, axis=0)[1] < 0.1


def bobbing(folder):
    shifts = np.random.default_rng(0).integers(-2, 3, STILL.shape) * [0, 2]
    np.savetxt(table := folder / "shifts.txt", shifts)
    path = write(folder, views(48, 1, shifts, radius=0))
    return path, int(shifts[:, 1].argmax()), {"shifts_file": str(table)}


@pytest.mark.parametrize(
    ("rows", "options", "among"),
    [
        ((16, 32), {}, slice(16, 32)),
        ((20, 21), PAGANIN, slice(20, 21)),
        ((42, 48), {}, slice(42, 48)),
        ((10, 20), {"binning": 1, "flip": "up-down"}, slice(14, 19)),
        ((16, 32), {"remove_stripe_method": "ti"}, slice(16, 32)),
    ],
)
def test_a_bands_vertical_shifts_bring_in_the_rows_beside_it(tmp_path, rows, options, among):
    path, view, table = bobbing(tmp_path)
    band = prepared(path, view, start_row=rows[0], end_row=rows[1], **options, **table)
    assert distance(band, prepared(path, view, **options, **table)[among]) < 0.01


@pytest.mark.parametrize(
    ("flaw", "light", "given", "limit"),
    [
        (np.s_[:, :], 1, {}, 0.01),
        (np.s_[::3, 30::9], 0.9, {"remove_stripe_method": "ti"}, 0.01),
        (np.s_[22:40, 60:70], 0, {}, 0.05),  # either fill is 5% from the truth
    ],
    ids=["clean", "stripes", "gap"],
)
def test_a_band_that_bobs_gives_the_whole_frames_slices(tmp_path, flaw, light, given, limit):
    path, _, options = bobbing(tmp_path)
    with h5py.File(path, "a") as file:
        for name in ("data",) if light else ("data", "data_white"):
            frames = file["exchange"][name][()]
            frames[:, *flaw] = light * frames[:, *flaw]
            file["exchange"][name][...] = frames
    options |= given | {"reconstruction_type": "fbp"}
    band = solve(path, start_row=20, end_row=28, nodes=2, **options)
    assert distance(band, solve(path, **options)[20:28]) < limit


def test_so_does_one_that_is_aligned(tmp_path):
    path, options = bobbing(tmp_path)[0], {"reconstruction_type": "fbp"}
    band = solve(path, start_row=12, end_row=36, nodes=2, align=True, **options)
    with open_volume(tmp_path / "v.h5") as volume:
        assert volume.parameters["rows_beside"][0] == 6, "a batch must compare those rows too"
    options["shifts_file"] = str(tmp_path / "v.shifts.txt")
    assert distance(band, solve(path, start_row=12, end_row=36, **options)) < 0.001
    assert max(map(distance, band[3:-3], solve(path, **options)[15:33])) < 0.05


def test_a_gap_that_only_shifts_bring_into_a_band_stops_nothing(tmp_path):
    path, _, options = bobbing(tmp_path)
    with h5py.File(path, "a") as file:
        file["exchange/data"][:, 33:35] = file["exchange/data_white"][:, 33:35] = 0
    assert solve(path, start_row=16, end_row=32, reconstruction_type="fbp", **options).any()


@pytest.mark.parametrize("end", [36, 42])
def test_one_that_they_bring_into_every_view_stops_the_run(tmp_path, end):
    path, _, options = bobbing(tmp_path)
    np.savetxt(table := tmp_path / "down.txt", np.tile([0, 6], (len(STILL), 1)))
    with h5py.File(path, "a") as file:
        file["exchange/data"][:, 32:end] = file["exchange/data_white"][:, 32:end] = 0
    with pytest.raises(nearhit.NearhitError, match="cross a detector gap"):
        solve(path, start_row=16, end_row=32, **options | {"shifts_file": table})


@pytest.mark.parametrize("flip", [None, "up-down"])
@pytest.mark.parametrize(("level", "words"), [(0, "cross a detector gap"), (20, "0:96,32:38")])
def test_rows_that_died_after_the_flats_are_seen_where_shifts_bring_them_in(
    tmp_path, flip, level, words
):
    path = bobbing(tmp_path)[0]
    np.savetxt(table := tmp_path / "down.txt", np.tile([0, 6], (len(STILL), 1)))
    with h5py.File(path, "a") as file:
        rows = file["exchange/data"][:, 32:42]
        file["exchange/data"][:, 32:42] = np.random.default_rng(0).poisson(level, rows.shape)
    with pytest.raises(nearhit.NearhitError, match=words):
        solve(path, start_row=16, end_row=32, shifts_file=table, flip=flip)


@pytest.mark.parametrize("aligns", [False, True], ids=["given", "aligned"])
@pytest.mark.parametrize(
    "dead", [np.s_[:, 36:40], np.s_[:, 37:], np.s_[:, 11:12], np.s_[60:, 36:40]], ids=str
)
def test_dead_rows_that_any_view_may_bring_into_a_band_are_gaps(tmp_path, dead, aligns):
    path, _, table = bobbing(tmp_path)
    with h5py.File(path, "a") as file:
        frames = file["exchange/data"]
        frames[dead] = np.random.default_rng(0).poisson(20, frames[dead].shape)
    source = ScanSource(str(path), start_row=12, end_row=36, **({} if aligns else table))
    with open_scan(source) as opened:
        scan = corrected(opened, aligns=aligns)
        missing = Preparer(scan.source, scan.references()).missing(scan.read_raw(119, 120)[0])
    wanted = np.isin(scan.rows_read, np.arange(48)[dead[1]])
    np.testing.assert_array_equal(missing, np.broadcast_to(wanted[:, None], missing.shape))


def test_a_dead_row_beside_an_aligned_band_spoils_no_slice(tmp_path):
    path = bobbing(tmp_path)[0]
    options = {"start_row": 12, "end_row": 36, "align": True, "reconstruction_type": "fbp"}
    sound = solve(path, **options)
    with h5py.File(path, "a") as file:
        file["exchange/data"][:, 36] = np.random.default_rng(0).poisson(20, (len(DEGREES), 96))
    assert max(map(distance, solve(path, **options), sound)) < 0.1


def test_an_opaque_holder_beside_an_aligned_band_stops_nothing(tmp_path):
    options = {"start_row": 12, "end_row": 36, "align": True, "reconstruction_type": "fbp"}
    free = solve(path := write(tmp_path, views(48, 1, radius=0)), **options)
    with h5py.File(path, "a") as file:
        file["exchange/data"][:, 38:] = np.random.default_rng(0).poisson(20, (len(DEGREES), 10, 96))
    assert distance(solve(path, **options), free) < 0.01


def test_a_holder_that_moves_beside_a_band_stays_out_of_it(tmp_path):
    shifts = np.random.default_rng(0).uniform(-3, 3, STILL.shape) * [0, 1]
    np.savetxt(table := tmp_path / "shifts.txt", shifts)
    band = {"start_row": 16, "end_row": 32, "shifts_file": str(table)}
    view, sample = abs(shifts[:, 1] - 0.4).argmin(), views(48, 1, shifts)
    holder = 9 * (np.arange(48)[:, None] - shifts[:, 1:, None] > 33.5)
    held, free = (prepared(write(tmp_path, sample + by), view, **band) for by in (holder, 0))
    assert distance(held, free) < 0.02
