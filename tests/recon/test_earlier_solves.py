"""An earlier release's job may be wrong though its corrections are today's."""

from contextlib import nullcontext
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.changing_beam import SLICES, Plate
from nearhit.errors import NearhitError
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.lamino.solver.placing import Place
from nearhit.recon.command.earlier_work import for_collecting, reviewed
from nearhit.recon.command.new_job import Laps, NewJob
from nearhit.recon.job.options import Options
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import Initial, Settled
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.lamino.pillars import pillar_views
from tests.recon.jobs import TILT, simulate
from tests.scans.making import Made, write_exchange
from tests.scans.screened import DEGREES, TRUTH


def resume(path, source=None, fitted=False, change=lambda stored: stored, beam=None, **options):
    options = Options(**{"lamino_angle": TILT, "out": f"{path}.v.h5", "slices": "all"} | options)
    with open_scan(ScanSource(str(path), **source or {})) as scan:
        new = NewJob(scan, ScanStamp(scan), options, Laps(0))
        new.begin()
        stored = replace(new.outcome(), release="0.4.0", read_by="")
        if fitted:
            stored = replace(stored, survey=replace(stored.survey, grid=None, cut_at=()))
        unset = Mock(get=lambda: None)
        findings = Mock(settled=unset, beam=Mock(get=lambda: beam), misread=unset)
        doubt = for_collecting(stored := change(stored), findings).doubt
        try:
            resumed = reviewed(stored, new, findings, checks=True)
        except NearhitError:
            assert doubt, "`jobs collect` must doubt what `recon` refuses"
            raise
        assert not doubt
        return resumed.read_by


def test_binning_filled_the_empty_pixels_of_a_low_dose(tmp_path):
    def write(photons):
        lights = np.exp(-TRUTH), 1 + 0 * TRUTH, 0 * TRUTH[:4]
        parts = map(np.random.default_rng(0).poisson, (photons * light for light in lights))
        made = Made(*(part.astype("u2") for part in parts), DEGREES, TRUTH)
        return write_exchange(tmp_path / f"{photons}.h5", made)

    assert resume(write(5000), {"binning": 1})
    with pytest.raises(NearhitError, match=r"corrected frames differ.*--restart"):
        resume(write(4), {"binning": 1})


def test_a_tilted_backprojection_weighed_all_views_alike(tmp_path):
    for arc in 170, 360, 270:
        simulate(tmp_path / f"{arc}.h5", size=48, slices=8, angles=60, arc=arc)
    for arc in 170, 360:
        assert resume(tmp_path / f"{arc}.h5", reconstruction_type="fbp")
    with pytest.raises(NearhitError, match=r"some directions twice.*--restart"):
        resume(tmp_path / "270.h5", reconstruction_type="fbp")


def test_the_survey_missed_a_part_that_leaves_the_view(tmp_path):
    simulate(path := tmp_path / "s.h5", size=48, slices=8, angles=60, sample_width=1.6)
    assert resume(path)
    with pytest.raises(NearhitError, match=r"leaves the view.*--restart"):
        resume(path, fitted=True)


@pytest.mark.parametrize("reach", [10, 38])
def test_a_dense_pin_misled_the_margin_of_a_wide_body(tmp_path, reach):
    def write(pin):
        def chords(at, radius):
            return 2 * np.sqrt(np.maximum(radius**2 - at**2, 0))

        degrees, columns = np.arange(0, 360, 4.0), np.arange(64) - 32
        swing = reach * np.sin(np.radians(degrees))[:, None, None]
        shadow = 0.002 * chords(columns, 45) + pin * chords(columns - swing, 3) + np.zeros((12, 1))
        lights = np.exp(-shadow), 1 + 0 * shadow[:20], 0 * shadow[:4]
        parts = map(np.random.default_rng(1).poisson, (3e4 * light for light in lights))
        made = Made(*(part.astype("u2") for part in parts), degrees, shadow)
        return write_exchange(tmp_path / f"{pin}.h5", made)

    assert resume(write(0.004), lamino_angle=0)
    with pytest.raises(NearhitError, match=r"dense part misled.*--restart"):
        resume(write(0.3), lamino_angle=0)


@pytest.mark.parametrize("why", ["", "was solved under another tilt"])
def test_a_warm_start_kept_its_misplaced_densities(tmp_path, why):
    def started(stored):
        stored = replace(stored, initial=Initial("i.h5", "", "", Place.centred(8, 48), "", why))
        assert not stored.initial_notice
        return stored

    simulate(path := tmp_path / "s.h5", size=48, slices=8, angles=60)
    with pytest.raises(NearhitError, match=r"another tilt.*--restart") if why else nullcontext():
        resume(path, change=started)


def test_a_sweeps_first_weight_filled_in_the_data(tmp_path):
    simulate(path := tmp_path / "s.h5", size=48, slices=8, angles=60)
    assert resume(path, tv_weight=(10.0, 1.0))
    assert resume(path, tv_weight=(1.0, 10.0), ray_weights="counts")
    with pytest.raises(NearhitError, match=r"later weights.*--restart"):
        resume(path, tv_weight=(10.0, 1.0), ray_weights="counts")


def test_a_sagging_beam_stayed_in_a_wide_sample(tmp_path):
    """`test_changing_beam.py` shows that this sag, unfitted, costs over 20% of the contrast."""

    def unfitted(stored):
        source = replace(stored.source, corrections=None)
        return replace(stored, release="0.3.0", source=source)

    scan, _ = Plate(0, "stepped", False, "steady").scan()
    given = {"lamino_angle": scan.tilt, "slices": SLICES}
    scan.write(path := tmp_path / "steady.h5")
    assert resume(path, change=unfitted, **given)
    beam = 1 - 0.1 * np.sin(np.radians(scan.degrees) / 2) ** 4
    scan.data[:] = np.rint((scan.data - 100.0) * beam[:, None, None] + 100)
    scan.write(path := tmp_path / "s.h5")
    for earlier in {"change": unfitted}, {"beam": ""}, {"beam": "made 96.0% to 100.0% of"}:
        with pytest.raises(NearhitError, match=r"would have fitted.*--restart"):
            resume(path, **earlier, **given)
    assert resume(path, beam="made 90.0% to 100.0% of", **given)


def test_a_steady_beam_was_given_false_gains(tmp_path):
    scan, _ = Plate(0, "even", False, "steady").scan()
    scan.write(path := tmp_path / "s.h5")
    given = {"lamino_angle": scan.tilt, "rotation_axis": scan.axis, "slices": SLICES}
    assert resume(path, beam="made 99.7% to 100.2% of", **given)
    with pytest.raises(NearhitError, match=r"takes for steady.*--restart"):
        resume(path, beam="made 94.0% to 100.0% of", **given)


def test_an_alignment_left_a_pillars_vertical_jitter(tmp_path):
    def having_found(ways):
        table = tuple(map(tuple, (shifts * ways).tolist()))
        return lambda stored: stored.settle(Settled(48, 0, (16, 0), shifts=table))

    shifts = np.random.default_rng(0).normal(size=(len(DEGREES), 2))
    shadow = pillar_views(np.radians(DEGREES), shifts, 16, contrast=1)
    lights = np.exp(-shadow), 1 + 0 * shadow[:8], 0 * shadow[:4]
    parts = map(np.random.default_rng(1).poisson, (3e4 * light for light in lights))
    path = write_exchange(
        tmp_path / "s.h5", Made(*(p.astype("u2") for p in parts), DEGREES, shadow)
    )
    assert resume(path, change=having_found((1, 1)), lamino_angle=0, align=True)
    with pytest.raises(NearhitError, match=r"alignment left.*--restart"):
        resume(path, change=having_found((1, 0)), lamino_angle=0, align=True)


@pytest.mark.parametrize("jitter", [0, 1.5])
def test_an_aligned_bands_outer_rows_were_made_up(tmp_path, jitter):
    def aligned(stored):
        source = replace(stored.source, corrections=None)
        return replace(stored, source=source).settle(Settled(48, 0, (24, 0), shifts=table))

    fields = {"phantom": "particles", "tilt": 0.0, "slices": 48, "jitter": jitter}
    write_scan(simulator := Simulator(Simulation(size=96, **fields)), path := tmp_path / "s.h5")
    table, band = tuple(map(tuple, simulator.shifts.tolist())), {"start_row": 12, "end_row": 36}
    with pytest.raises(NearhitError, match="frames differ") if jitter else nullcontext():
        resume(path, band, change=aligned, lamino_angle=0, align=True)


def test_a_resumed_approximation_is_labelled_for_the_next_batch(tmp_path):
    def unlabelled(stored):
        stored = stored.settle(Settled(128, 0, (32, 0)))
        [volume] = replace(
            stored, volumes=(replace(*stored.volumes, parameters={}),)
        ).solved_volumes
        assert volume.parameters["coarse_voxel"] and volume.parameters["release"] == "0.4.0"
        return stored

    simulate(path := tmp_path / "s.h5", size=256, slices=32, angles=256)
    resume(path, change=unlabelled, slices=32, region="100:140,100:140", approximate_region=True)


def test_a_half_turn_that_was_aligned_rightly_resumes(tmp_path):
    fields = {"phantom": "particles", "tilt": 0.0, "arc": 180.0, "jitter": 2.0}
    write_scan(simulator := Simulator(Simulation(size=96, **fields)), path := tmp_path / "s.h5")
    settled = Settled(48, 0, (24, 0), shifts=tuple(map(tuple, simulator.shifts.tolist())))
    given = {"lamino_angle": 0, "slices": 24, "align": True}
    assert resume(path, change=lambda stored: stored.settle(settled), **given)


def test_a_bands_phase_filter_is_wrong_only_if_the_rows_beside_it_matter(tmp_path):
    fringes = {"propagation_distance": 50.0, "attenuation": 0.1, "dose": 1e6}
    simulate(path := tmp_path / "s.h5", size=48, slices=8, height=48, angles=60, **fringes)
    source = {"retrieve_phase_method": "paganin", "retrieve_phase_delta_beta": 100.0}
    source |= {"pixel_size": 1.6, "start_row": 4}
    assert resume(path, source | {"end_row": 44})
    with pytest.raises(NearhitError, match=r"corrected frames differ.*--restart"):
        resume(path, source | {"end_row": 28})


def without_a_rim(stored):
    g = stored.problem.geometry
    g = replace(g, nz=g.nz - 2 * g.rim, rim=0)
    return replace(stored, problem=replace(stored.problem, geometry=g))


def test_a_blur_joined_a_thin_pin_to_the_air_above_its_sample(tmp_path):
    rows, across = np.arange(96)[:, None], np.arange(96) - 48
    body, pin = (0.02 * np.sqrt(np.maximum(radius**2 - across**2, 0)) for radius in (38, 3))
    shadow = np.broadcast_to(body * (abs(rows - 48) < 32) + pin * (rows >= 80), (96, 96, 96))
    lights = np.exp(-shadow), 1 + 0 * shadow[:8], 0 * shadow[:4]
    parts = map(np.random.default_rng(1).poisson, (5e4 * light for light in lights))
    made = Made(*(p.astype("u2") for p in parts), np.arange(96) * 3.75, shadow)
    given = {"change": without_a_rim, "lamino_angle": 0, "rotation_axis": 48, "detector_blur": 2}
    with pytest.raises(NearhitError, match=r"joins the top.*--restart"):
        resume(write_exchange(tmp_path / "s.h5", made), **given)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="its two rows look alike")
def test_a_blur_joined_the_measured_tooths_rows(outside_data, tmp_path):
    given = {"change": without_a_rim, "lamino_angle": 0, "rotation_axis": 295.6, "detector_blur": 1}
    with pytest.raises(NearhitError, match=r"joins the top.*--restart"):
        resume(outside_data / "tooth.h5", out=str(tmp_path / "v.h5"), **given)


@pytest.mark.parametrize("tilt", [0.0, 3.0])
def test_a_blur_that_joined_the_slabs_ends_is_harmless_in_air(tmp_path, tilt):
    fields = {"phantom": "particles", "tilt": tilt, "height": 40, "detector_blur": 1.0}
    write_scan(Simulator(Simulation(size=64, **fields)), path := tmp_path / "s.h5")
    given = {"change": without_a_rim, "lamino_angle": tilt, "detector_blur": 1}
    assert resume(path, **given)
    with pytest.raises(NearhitError, match=r"joins the top.*--restart"):
        resume(path, {"end_row": 20}, **given)
