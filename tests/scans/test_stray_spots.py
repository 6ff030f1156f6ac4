"""Bright spots of several pixels are filled, and the sample's own bright points are kept."""

import msgspec
import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

from nearhit.checks.instrument import corrected
from nearhit.scans import open_scan
from nearhit.scans.corrections import Corrections
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.source import ScanSource
from tests.scans.making import Made, write_exchange

VIEWS, HEIGHT, WIDTH, PHOTONS = 120, 48, 96, 5000
DEGREES = np.arange(VIEWS) * 360 / VIEWS
ROWS, COLUMNS = np.ogrid[:HEIGHT, :WIDTH]
GAIN = np.random.default_rng(0).uniform(0.95, 1.05, (HEIGHT, WIDTH))


def blobs(count, size, depth, seed=1):
    """The attenuation of round parts that turn about the middle column."""
    rng, total = np.random.default_rng(seed), np.zeros((VIEWS, HEIGHT, WIDTH))
    for reach, turn, row in rng.uniform((0, 0, 4), (36, 360, HEIGHT - 4), (count, 3)):
        column = WIDTH / 2 + reach * np.cos(np.radians(DEGREES + turn))[:, None, None]
        total += depth * np.exp(-((COLUMNS - column) ** 2 + (ROWS - row) ** 2) / size**2)
    return total


IN_AIR = blobs(6, 7, 0.8)
WIDE = IN_AIR + 1.5


def scan_of(attenuation, flats=8, darks=4, photons=PHOTONS):
    rng, beam = np.random.default_rng(2), photons * GAIN
    means = beam * np.exp(-attenuation), [beam] * flats, [0 * beam] * darks
    counts = (rng.poisson(mean) + rng.normal(100, 2, np.shape(mean)) for mean in means)
    return Made(*(each.round().astype("u2") for each in counts), DEGREES, attenuation)


def sprinkle(frames, shape, count=3, light=(1, 5), blur=0.0, seed=3):
    """Add so many spots to each frame. `light` is their range, in open beams."""
    rng = np.random.default_rng(seed)
    for frame in frames:
        added = np.zeros(frame.shape)
        for row, column in rng.integers(0, frame.shape, (count, 2)):
            added[row : row + shape[0], column : column + shape[1]] += rng.uniform(*light)
        frame += (PHOTONS * gaussian_filter(added, blur)).astype(frame.dtype)


def read(folder, made, at_once=VIEWS, **options):
    """The attenuation as a node reads it, and the corrections."""
    without = ("data_white", "data_dark") if "normalised" in options else ()
    path = write_exchange(folder / "scan.h5", made, without=without)
    with open_scan(ScanSource(str(path), **options)) as scan:
        sent = msgspec.json.encode(corrected(scan).source)
    with open_scan(source := msgspec.json.decode(sent, type=ScanSource)) as scan:
        preparer, starts = Preparer(source, scan.references()), range(0, VIEWS, at_once)
        parts = [preparer.prepare(scan.read_raw(at, at + at_once), at)[0] for at in starts]
    return np.concatenate(parts), source.corrections or Corrections()


def error(folder, made, **options):
    return np.sqrt(np.mean((read(folder, made, **options)[0] - made.attenuation) ** 2))


@pytest.mark.parametrize("sample", [IN_AIR, WIDE], ids=["in air", "wide"])
@pytest.mark.parametrize(
    ("shape", "blur"), [((2, 2), 0), ((1, 3), 0), ((3, 3), 0), ((4, 5), 0), ((2, 2), 0.7)]
)
@pytest.mark.parametrize("count", [1, 3])
def test_spots_of_several_pixels_are_filled(tmp_path, sample, shape, blur, count):
    clean = error(tmp_path, made := scan_of(sample))
    sprinkle(made.frames, shape, count, blur=blur)
    assert error(tmp_path, made) < 1.3 * clean, "left in, they give five times as much"
    corrections = read(tmp_path, made)[1]
    assert "bright spots" in corrections.describe()[-1]
    assert not corrections.dead, "a spot's pixels are sound in all other views"


@pytest.mark.parametrize("shape", [(1, 1), (2, 2)])
def test_spots_behind_a_dense_sample_are_filled_though_the_open_beam_is_brighter(tmp_path, shape):
    clean = error(tmp_path, made := scan_of(WIDE))
    sprinkle(made.frames, shape, count=6, light=(0.3, 0.8))
    assert error(tmp_path, made) < 1.1 * clean


def test_a_single_spot_in_a_scan_is_filled(tmp_path):
    made = scan_of(IN_AIR)
    made.frames[40, 20:22, 30:32] += 20_000
    assert np.abs(read(tmp_path, made)[0] - IN_AIR)[40].max() < 0.2


@pytest.mark.parametrize("normalised", ["transmission", "attenuation"])
def test_spots_are_filled_in_normalised_frames(tmp_path, normalised):
    sprinkle((made := scan_of(IN_AIR)).frames, (2, 2))
    passed = ((made.frames - 100.0) / PHOTONS / GAIN).astype("f4")
    made.frames = passed if normalised == "transmission" else -np.log(passed)
    assert error(tmp_path, made, normalised=normalised) < 0.022


@pytest.mark.parametrize("rows", [2, 4, 7])
def test_spots_are_filled_in_a_thin_band(tmp_path, rows):
    made, band = scan_of(IN_AIR), {"start_row": 20, "end_row": 20 + rows}
    made.attenuation = IN_AIR[:, 20 : 20 + rows]
    clean = error(tmp_path, made, **band)
    sprinkle(made.frames, (2, 2), count=6)
    assert error(tmp_path, made, **band) < 1.3 * clean


def test_spots_of_a_lone_flat_are_filled_in_a_single_row(tmp_path):
    made, band = scan_of(IN_AIR, flats=1), {"start_row": 20, "end_row": 21}
    made.attenuation = IN_AIR[:, 20:21]
    clean = error(tmp_path, made, **band)
    made.flats[0, 20, 30:33] += PHOTONS // 2 + PHOTONS // 4
    assert error(tmp_path, made, **band) < 1.3 * clean


@pytest.mark.parametrize("photons", [6, 8])
def test_spots_are_filled_under_a_few_photons(tmp_path, photons):
    sprinkle((made := scan_of(IN_AIR, photons=photons)).frames, (2, 2), light=(0.04, 0.2))
    assert np.mean(read(tmp_path, made)[0] < -2.5) < 1e-4, "left in, they are 2e-3 of the pixels"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no one pixel stands out enough")
def test_faint_spots_in_a_lone_flat_are_filled(tmp_path):
    clean = error(tmp_path, made := scan_of(IN_AIR, flats=1))
    sprinkle(made.flats, (3, 3), count=6, light=(0.15, 0.25))
    assert error(tmp_path, made) < 1.1 * clean


def test_frames_with_spots_read_alike_in_any_batches(tmp_path):
    sprinkle((made := scan_of(IN_AIR)).frames, (2, 2))
    np.testing.assert_array_equal(read(tmp_path, made)[0], read(tmp_path, made, at_once=7)[0])


def test_spots_in_every_flat_and_dark_stay_out_of_their_means(tmp_path):
    clean = error(tmp_path, made := scan_of(IN_AIR, flats=20, darks=20))
    for seed, frames in enumerate((made.frames, made.flats, made.darks)):
        sprinkle(frames, (2, 2), seed=seed)
    assert error(tmp_path, made) < 1.15 * clean


PORES = WIDE - np.minimum(blobs(12, 1.3, 1.2, seed=4), 1.4)
FOCI = IN_AIR - blobs(12, 1.3, 0.7, seed=4)
LINED_UP = WIDE - 1.5 * ((ROWS % 8 < 2) & (COLUMNS % 8 < 2)) * (DEGREES % 180 == 45)[:, None, None]


@pytest.mark.parametrize("sample", [PORES, FOCI, LINED_UP], ids=["pores", "foci", "lined up"])
@pytest.mark.parametrize("rows", [(0, HEIGHT), (16, 17), (24, 28)], ids=str)
def test_the_samples_own_bright_points_are_no_spots(tmp_path, sample, rows):
    band = {"start_row": rows[0], "end_row": rows[1]}
    assert not read(tmp_path, scan_of(sample), beam="steady", **band)[1].spots


def test_pores_stay_where_spots_are_filled(tmp_path):
    clean = error(tmp_path, made := scan_of(PORES))
    sprinkle(made.frames, (2, 2), light=(2, 5))
    assert error(tmp_path, made) < 1.3 * clean


@pytest.mark.parametrize("photons", [3, 20, 200])
@pytest.mark.parametrize("flats", [1, 8])
def test_noise_makes_no_spots(tmp_path, photons, flats):
    corrections = read(tmp_path, scan_of(2 * IN_AIR, flats, flats, photons), binning=1)[1]
    assert not (corrections.spots or corrections.spotted_references)


@pytest.mark.parametrize("sample", [IN_AIR, WIDE], ids=["in air", "wide"])
@pytest.mark.parametrize("lone", ["flats", "darks"])
def test_spots_in_a_lone_flat_or_dark_are_filled(tmp_path, sample, lone):
    clean = error(tmp_path, made := scan_of(sample, **{lone: 1}))
    sprinkle(getattr(made, lone), (2, 2), count=6, light=(0.4, 0.9))
    assert error(tmp_path, made) < 1.1 * clean


def test_a_spot_that_all_frames_share_stays_in_a_lone_flat_and_dark(tmp_path):
    made = scan_of(IN_AIR, flats=1, darks=1)
    for frames in made.frames, made.flats:
        frames[:, 10:12, 40:42] = 2 * frames[:, 10:12, 40:42] - 100
    for frames in made.frames, made.flats, made.darks:
        frames[:, 30, 50] += 3000
    assert not read(tmp_path, made)[1].spotted_references


def test_a_bead_on_the_axis_is_no_spot_of_a_lone_flat(tmp_path):
    bead = np.exp(-((COLUMNS - WIDTH / 2) ** 2 + (ROWS - 20) ** 2) / 2)
    assert not read(tmp_path, scan_of(IN_AIR + bead, flats=1))[1].spotted_references
