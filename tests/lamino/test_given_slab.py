"""A slab that the user gives is kept, unless the sample's structure or outline passes it."""

import re
import tracemalloc

import numpy as np
import pytest

from benchmarks import layered_scans, plain_scans, thick_slabs, thin_slabs, varied_scans
from benchmarks.geometry_checks import right_geometry, verdict
from nearhit.backends.host.arrays import Form
from nearhit.checks.geometry.examine import Given
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.simulation import projector
from nearhit.lamino.simulation.projector import Kind, shapes
from nearhit.lamino.simulation.scan import Simulation
from nearhit.recon.job.memory import MemoryNeeds
from tests.lamino.open_cases import still
from tests.lamino.samples import balls
from tests.lamino.views import TURN, seen
from tests.recon.jobs import distance


def finding(scan, share=1.0):
    right = right_geometry(scan)
    slab = int(right.slab[0] * share), right.slab[1]
    return verdict(scan.attenuation(), scan.degrees, right._replace(slab=slab)).finding


@pytest.mark.parametrize("seed", [2, 41, 106, 298, 326, 349, 405, 695, 1059, 8519, 60765, 62307])
def test_ghosts_of_a_lattice_and_noise_do_not_overrule_the_true_slices(seed):
    assert finding(varied_scans.make(seed)) is None


@pytest.mark.parametrize("seed", [18, 68, 83, 113, 125, 307, 315, 343])
def test_the_blur_of_a_strong_layer_at_a_face_is_not_outside(seed):
    assert finding(layered_scans.make(seed)) is None


@pytest.mark.parametrize(
    "seed",
    [2, 43, 9, 10, 19, 20, 28],
    ids=["hidden lattice", "lattice", "noisy", "arc", "rim", "foil", "edge"],
)
def test_half_the_slices_stop_and_all_of_them_go_on(seed):
    scan = layered_scans.make(seed)
    assert finding(scan, 0.5).cause == "slab"
    assert finding(scan) is None


@pytest.mark.parametrize("seed", [1, 3, *still("noise hides the outermost cells", 0, 2)])
def test_three_slices_too_few_at_each_face_stop_a_wide_plate_of_cells(seed):
    right = right_geometry(scan := thin_slabs.cells(seed))
    assert finding(scan) is None
    found = finding(scan, 1 - 5.9 / right.slab[0])
    assert found and found.cause == "slab"


@pytest.mark.parametrize("phantom", ["chip", *still("its outer layers are faint", "board")])
def test_a_quarter_too_few_slices_stop_a_wide_sample_in_a_binned_copy(phantom):
    made = Simulation(phantom=phantom, size=320, sample_width=2.0)
    assert thick_slabs.causes(made, (1.0, 0.75), None) == ["", "slab"]


def test_a_sample_off_centre_is_told_so_and_offered_no_number_of_slices():
    frames = seen(balls(40, 8, 20, 250), TURN)
    message = verdict(frames, TURN, Given(25, slab=(14, 0))).finding.message()
    for words in "too few", "off centre", "fbp", "--lamino-start-row", "--lamino-end-row":
        assert words in message
    assert not re.search(r"--slices \d", message)
    assert verdict(frames, TURN, Given(25, slab=(18, 14))).finding is None


@pytest.mark.parametrize("arc", [360, 180])
def test_a_weak_layer_apart_from_the_main_one_is_noticed(arc):
    degrees = TURN * arc / 360
    frames = seen(np.r_[balls(40, -4, 4, 250), balls(40, 18, 24, 150, 0.012, seed=1)], degrees)
    assert verdict(frames, degrees, Given(25, slab=(10, 0))).finding.cause == "slab"
    assert verdict(frames, degrees, Given(25, slab=(30, 10))).finding is None


@pytest.mark.parametrize(
    ("scans", "seed"),
    [(layered_scans, 77037), (varied_scans, 77048), (varied_scans, 77052), (layered_scans, 79)],
    ids=["binder of grains", "noisy half turn", "one end in view", "faint and wide"],
)
def test_half_the_slices_stop_where_what_they_omit_is_plain_or_faint(scans, seed):
    scan = scans.make(seed)
    assert finding(scan, 0.5).cause == "slab"
    assert finding(scan) is None


@pytest.mark.parametrize(
    ("name", "arc", "beside"),
    [
        ("ball", 360, 0),
        ("step", 360, 0),
        ("two discs", 360, 0),
        ("bevel", 360, 0),
        ("disc", 180, 9),
    ],
)
def test_an_outline_that_is_no_centred_plate_does_not_overrule_the_true_slices(name, arc, beside):
    table = np.concatenate(plain_scans.samples(np.random.default_rng(1), 28, 10)[name])
    table[:, 1] += beside
    table[:, projector.DENSITY] *= 0.02
    degrees, slices = TURN * arc / 360, 57 if name == "ball" else 11
    found = verdict(seen(table, degrees), degrees, Given(25, 50.3, 0, (slices, 0)))
    assert found.finding is None


@pytest.mark.parametrize(
    ("seed", "share"), [(77028, 2 / 3), (77028, -1), (77048, 2 / 3)], ids=["cells", "sign", "rim"]
)
def test_a_wrong_tilt_stops_though_the_views_barely_agree(seed, share):
    scan = varied_scans.make(seed)
    given = right_geometry(scan)._replace(tilt=scan.tilt * share)
    found = verdict(scan.attenuation(), scan.degrees, given).finding
    assert (found.cause, found.value) == ("tilt", pytest.approx(scan.tilt, abs=1))


def test_no_view_shows_the_thickness_of_a_plain_skin():
    """So it is asked for: the data can't choose between these two samples."""
    rng = np.random.default_rng(0)
    centres = rng.uniform(-1, 1, (200, 3)) * [60, 60, 2]
    cells = shapes(Kind.ELLIPSOID, centres, 3, 0.01)
    thin, thick = (
        np.r_[shapes(Kind.BOX, [0, 0, 0], [400, 400, half], 0.5 / half), cells] for half in (6, 9)
    )
    views = [
        projector.project(each, np.arange(30) * 0.21, 0.5, 48, 64, 32) for each in (thin, thick)
    ]
    volumes = [projector.sample_rows(each, 64, 24) for each in (thin, thick)]
    assert distance(*views) < 1e-5
    assert distance(*volumes) > 0.6


@pytest.mark.parametrize(("size", "count", "tilt"), [(96, 144, 45), (181, 91, 30), (181, 91, 0)])
def test_a_scan_is_examined_within_the_memory_allowed(size, count, tilt):
    degrees = np.arange(count) * 360 / count
    frames = seen(balls(200, -15, 15, 1500), degrees, tilt, size, size, size / 2)
    frames += np.random.default_rng(0).normal(0, 0.3, frames.shape)
    geometry = make_geometry(np.radians(degrees), tilt, size, size)
    tracemalloc.start()
    try:
        assert verdict(frames, degrees, Given(tilt, size / 2, slab=(32, 0))).finding is None
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak < MemoryNeeds.of(geometry, 1, 1, 1, Form.EXACT).examining


@pytest.mark.parametrize("pitch, tilt", [(14, 34), (18, 33), (9.5, 28)])
def test_a_wide_lattice_at_a_face_is_not_seen_beyond_it_in_a_binned_copy(pitch, tilt):
    sites = np.stack(np.meshgrid(*[np.arange(-400, 400, pitch)] * 2, 20 - pitch / 3), -1)
    table = shapes(Kind.ELLIPSOID, sites.reshape(-1, 3), pitch / 3.2, 0.1)
    frames = seen(table, TURN, tilt, 220, 400, 190.4)
    assert verdict(frames, TURN, Given(tilt, 190.4, slab=(42, 0))).finding is None
    assert verdict(frames, TURN, Given(tilt, 190.4, slab=(12, 0))).finding.cause == "slab"


@pytest.mark.parametrize(
    ("radius", "arc", "middle"), [(150, 180, 52), (90, 360, -60), (90, 180, -60)]
)
def test_a_plate_that_meets_the_axis_above_or_below_the_frame_is_noticed(radius, arc, middle):
    degrees = np.arange(240) * arc / 240

    def found(z):
        frames = seen(balls(radius, z - 7, z + 7, radius**2 // 8), degrees, 25, 72, 160, 82)
        return verdict(frames, degrees, Given(25, slab=(16, 0))).finding

    assert found(middle).cause in ("beyond", "slab")
    assert found(0) is None


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="its depth has only 1.6 times the slab's energy"
)
def test_a_plate_beyond_the_frame_is_noticed_in_few_views():
    degrees = np.arange(40) * 9.0
    frames = seen(balls(150, 45, 59, 2800), degrees, 25, 72, 160, 82)
    assert verdict(frames, degrees, Given(25, 82, 0, (16, 0))).finding
