"""`nearhit plan` with a scan."""

import json

import pytest
from typer.testing import CliRunner

from nearhit.cli.main import app
from nearhit.cluster.resources import parse_size, size_text
from nearhit.errors import NearhitError
from nearhit.recon.command.make_job import make_job
from nearhit.recon.job.options import Options
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.recon.jobs import simulate
from tests.scans.making import make, write_exchange


def plan(*words):
    words = ["plan", "--lamino-angle", 20, "--nodes", 2, "--json", *words]
    return json.loads(CliRunner().invoke(app, list(map(str, words)), catch_exceptions=False).stdout)


def test_a_small_job_is_planned_without_a_limit():
    shape = "--shape", 192, 128, 128, "--slices", 32, "--sample-fits", "--rotation-axis", 64
    figures = plan(*shape, "--rotation-axis-roll", 0, "--nodes", 3, "--cores", 1)
    assert figures["memory"] >= figures["least_memory"]


def test_a_scan_gives_its_shape_after_ranges_and_binning(tmp_path):
    scan = write_exchange(tmp_path / "scan.h5", make(16, 40, 64))
    assert plan(scan) == plan("--shape", 16, 40, 64, "--slices", "all")
    part = plan(scan, "--binning", 1, "--end-row", 32, "--remove-stripe-method", "ti")
    assert part == plan("--shape", 16, 16, 32, "--stripes") != plan(scan)


def test_a_detectors_blur_takes_no_memory():
    assert plan("--shape", 16, 40, 64, "--detector-blur", 1.5) == plan("--shape", 16, 40, 64)


def test_without_nodes_it_plans_for_those_that_recon_starts_here(monkeypatch):
    monkeypatch.setattr("nearhit.cluster.resources.machine_cores", lambda: 12)
    words = ["plan", "--lamino-angle", "20", "--shape", "16", "40", "64"]
    assert "each of 3 nodes with 4 cores" in CliRunner().invoke(app, words).stdout
    assert "each of 5 nodes with 8 cores" in CliRunner().invoke(app, [*words, "--nodes=5"]).stdout


@pytest.mark.parametrize(
    "words, message",
    [
        ([], "either a scan or --shape"),
        (["scan.h5", "--shape", 9, 9, 9], "either a scan or --shape"),
        (["--shape", 9, 9, 9, "--binning", 1], "--binning needs a scan"),
        (["--shape", 9, 9, 9, "--slices", "0"], "--slices must be 1 to"),
    ],
)
def test_mistakes(words, message):
    with pytest.raises(NearhitError, match=message):
        plan(*words)


def test_a_scans_least_memory_suffices_wherever_its_axis_is(tmp_path):
    simulate(scan := tmp_path / "scan.h5", size=256, angles=60, sample_width=1.4, axis=66)
    anywhere, middle, given = (
        plan(scan, "--slices", 64, "--rotation-axis-roll", 0, *axis)
        for axis in ([], ["--rotation-axis", 128], ["--rotation-axis", 66])
    )
    source = ScanSource(str(scan))
    options = Options(lamino_angle=20, out=str(tmp_path / "v.h5"), slices=64, rotation_axis=66)
    with open_scan(source) as opened:
        solved = make_job(source, opened, options)[1].problem.geometry
    assert given["grid"] == [64, solved.n, solved.n]
    assert anywhere["least_memory"] >= given["least_memory"] > middle["least_memory"]


def test_a_printed_need_is_never_less_than_the_need():
    for need in (1, 2**20 + 1, 2**30, 2**30 + 1, int(1.04 * 2**30), int(19.249 * 2**30)):
        assert need <= parse_size(size_text(need).replace(" ", "")) < need + 0.11 * 2**30
