"""Behind a sample that covers the detector, the nodes fit each view's beam."""

from dataclasses import replace

import numpy as np
import pytest

import nearhit
from benchmarks import varied_scans
from benchmarks.changing_beam import SLICES, VIEWS, Plate
from nearhit.lamino.simulation.projector import project, sample_rows
from tests.recon.jobs import distance, read

FITTED = "fitted each projection's beam"
ASKS = "--beam steady .* --beam changing"
TIME = np.linspace(0, 1, VIEWS)


def solve(folder, scan, **options):
    scan.write(folder / "scan.h5")
    given = {"lamino_angle": scan.tilt, "rotation_axis": scan.axis, "slices": SLICES}
    given["sample_width"] = "unknown"
    given |= {"iterations": 20, "nodes": 1, "no_cache": True, "overwrite": True} | options
    report = nearhit.reconstruct(folder / "scan.h5", out=folder / "v.h5", **given)
    return read(report.volumes[0]), " ".join(report.notices)


def solve_once_asked(folder, scan, **options):
    with pytest.raises(nearhit.OpenQuestions, match=ASKS):
        solve(folder, scan, **options)
    return solve(folder, scan, beam="changing", **options)


def lit(scan, beam):
    return replace(scan, data=np.rint((scan.data - 100.0) * beam[:, None, None] + 100).astype("u2"))


def harm(volume, wanted):
    return np.linalg.norm(volume - wanted) / np.linalg.norm(wanted - wanted.mean())


@pytest.fixture(scope="module")
def steady(tmp_path_factory):
    scan, _ = Plate(0, "stepped", False, "steady").scan()
    return scan, solve(tmp_path_factory.mktemp("steady"), scan, beam="steady")[0]


def test_a_sag_that_a_lean_would_give_too_is_asked_about(tmp_path, steady):
    scan, wanted = steady
    scan = lit(scan, 1 - 0.1 * np.sin(np.radians(scan.degrees) / 2) ** 2)
    with pytest.raises(nearhit.NearhitError, match=ASKS):
        solve(tmp_path, scan, nodes=2)
    assert harm(solve(tmp_path, scan, beam="changing")[0], wanted) < 0.03
    assert FITTED not in solve(tmp_path, scan, no_checks=True)[1]


def test_a_sag_is_taken_out_on_any_number_of_nodes_unless_the_beam_is_steady(tmp_path, steady):
    scan, wanted = steady
    scan = lit(scan, 1 - 0.1 * np.sin(np.radians(scan.degrees) / 2) ** 4)
    volume, notices = solve_once_asked(tmp_path, scan)
    assert harm(volume, wanted) < 0.03
    assert FITTED in notices
    assert distance(solve(tmp_path, scan, nodes=3, beam="changing")[0], volume) < 1e-4
    left_in, notices = solve(tmp_path, scan, beam="steady")
    assert harm(left_in, wanted) > 0.2
    assert FITTED not in notices


def test_a_large_refill_costs_no_projection(tmp_path, steady):
    scan, wanted = steady
    volume, notices = solve_once_asked(tmp_path, lit(scan, 1 - 0.25 * (scan.degrees / 220 % 1)))
    assert harm(volume, wanted) < 0.03
    assert "left out" not in notices


@pytest.mark.parametrize("seed, sample, slices", [(0, "patchy", SLICES), (4, "strip", "all")])
def test_a_steady_beam_is_never_fitted_unasked(tmp_path, seed, sample, slices):
    scan, _ = Plate(seed, sample, False, "steady").scan()
    volumes = (
        solve(tmp_path, scan, slices=slices, no_checks=True, beam=b) for b in (None, "steady")
    )
    np.testing.assert_array_equal(*(volume for volume, _ in volumes))


def test_an_untilted_scan_is_fitted_only_if_the_user_says_that_the_beam_changed(tmp_path, steady):
    scan, _ = steady
    grains = scan.shapes[:900][np.hypot(*scan.shapes[:900, 1:3].T) < 60]
    lines = 0.3 + 0.1 * project(grains, np.radians(scan.degrees), 0, SLICES, 64)
    data, flats, darks = varied_scans.detect(
        lines, scan.degrees, [], 5000, np.random.default_rng(0)
    )
    scan = replace(scan, data=data, flats=flats, darks=darks, tilt=0)
    wanted, decayed = solve(tmp_path, scan)[0], lit(scan, 1 - scan.degrees / 1800)
    with pytest.raises(nearhit.NearhitError, match=ASKS):
        solve(tmp_path, decayed)
    left_in, notices = solve(tmp_path, decayed, no_checks=True)
    assert FITTED not in notices and "--beam changing" in notices
    assert harm(solve(tmp_path, decayed, beam="changing")[0], wanted) < harm(left_in, wanted) / 2


@pytest.mark.parametrize(
    "lost", [0.15 * TIME, 0.1 * np.exp(-(((TIME - 0.4) / 0.18) ** 2))], ids=["decay", "sag"]
)
def test_a_boards_fine_traces_hide_no_change_of_the_beam(tmp_path, lost):
    scan, _ = Plate(0, "board", False, "steady").scan()
    wanted, _ = solve(tmp_path, scan, beam="steady")
    scan = lit(scan, np.exp(-lost))
    fitted, left_in = (solve(tmp_path, scan, beam=beam)[0] for beam in ("changing", "steady"))
    assert harm(fitted, wanted) < harm(left_in, wanted) / 2


@pytest.mark.parametrize(
    "seed, arc, lost, limit",
    [
        (0, 360, 0.15, 0.005),
        (7, 180, 0.15, 0.01),
        (7, 180, 0.03, 0.01),
    ],
)
def test_a_board_under_a_decay_gives_the_steady_volume(tmp_path, seed, arc, lost, limit):
    scan, _ = Plate(seed, "board", False, "steady").scan()
    assert scan.degrees[1] * VIEWS == arc
    wanted, _ = solve(tmp_path, scan, beam="steady")
    volume, _ = solve_once_asked(tmp_path, lit(scan, np.exp(-lost * TIME)))
    assert distance(volume, wanted) < limit


def test_a_beam_that_falls_in_an_s_on_half_a_turn_is_asked_about(tmp_path):
    scan, _ = Plate(7, "board", False, "steady").scan()
    falling = lit(scan, np.exp(-0.06 * (np.tanh(4 * TIME - 2) + np.tanh(2))))
    wanted, _ = solve(tmp_path, scan, beam="steady")
    assert distance(solve_once_asked(tmp_path, falling)[0], wanted) < 0.03


def test_a_board_whose_lean_may_be_a_beam_is_asked_about_and_keeps_its_density(tmp_path):
    scan, _ = Plate(7, "board", False, "steady").scan()
    leaning = lit(scan, np.exp(0.07 * np.cos(np.radians(scan.degrees))))
    with pytest.raises(nearhit.NearhitError, match=ASKS):
        solve(tmp_path, leaning)
    wanted, volume = (solve(tmp_path, each, beam="steady")[0] for each in (scan, leaning))
    assert volume.mean() == pytest.approx(wanted.mean(), rel=0.02)


@pytest.fixture(scope="module")
def without_stripes(tmp_path_factory, steady):
    """The volumes under two changing beams, and under a steady one."""
    pytest.importorskip("algotom")
    folder, scan = tmp_path_factory.mktemp("stripes"), steady[0]
    # Unrounded, since the filter's sorting would enlarge even the rounding to 1 or 2%.
    dark, volumes = scan.darks.mean(axis=0), []
    for lost, beam in (
        (0.25 * (TIME * 1.6 % 1), "changing"),
        (0.2 * TIME, "changing"),
        (0, "steady"),
    ):
        data = ((scan.data - dark) * np.reshape(1 - lost, (-1, 1, 1)) + dark).astype("f4")
        volume, _ = solve(
            folder, replace(scan, data=data), remove_stripe_method="vo-all", beam=beam
        )
        volumes.append(volume)
    return volumes


def test_stripes_are_removed_from_views_whose_beam_is_taken_out(without_stripes):
    refilled, decayed, wanted = without_stripes
    assert harm(refilled, decayed) < 0.005
    assert harm(refilled, wanted) < 0.05  # 0.09 if the stripes go first


def test_with_stripe_removal_the_fit_brings_a_volume_no_further_from_the_truth(
    without_stripes, steady
):
    truth = sample_rows(steady[0].shapes, 64, SLICES).swapaxes(0, 1)
    middle = np.s_[:, 12:-12, 12:-12]
    fitted, _, unfitted = (harm(volume[middle], truth[middle]) for volume in without_stripes)
    assert fitted < 1.03 * unfitted < 0.3


def test_gaps_are_filled_from_views_whose_beam_is_taken_out(tmp_path, steady):
    def with_gaps(scan):
        parts = {name: getattr(scan, name).copy() for name in ("data", "flats", "darks")}
        for part in parts.values():
            part[:, 14:17] = part[:, :, 44:47] = 0
        return replace(scan, **parts)

    scans = steady[0], lit(steady[0], 1 - 0.3 * TIME)
    wanted, volume = (
        solve(tmp_path, with_gaps(scan), beam=beam)[0]
        for scan, beam in zip(scans, ("steady", "changing"), strict=True)
    )
    assert harm(volume, wanted) < 0.05
