"""`nearhit plan` with a scan."""

import json

import pytest
from typer.testing import CliRunner

from nearhit.cli.main import app
from nearhit.errors import NearhitError
from tests.scans.making import make, write_exchange


def plan(*words):
    words = ["plan", "--lamino-angle", 20, "--nodes", 2, "--json", *words]
    return json.loads(CliRunner().invoke(app, list(map(str, words)), catch_exceptions=False).stdout)


def test_a_scan_gives_its_shape_after_ranges_and_binning(tmp_path):
    scan = write_exchange(tmp_path / "scan.h5", make(16, 40, 64))
    assert plan(scan) == plan("--shape", 16, 40, 64, "--slices", "all")
    part = plan(scan, "--binning", 1, "--end-row", 32, "--remove-stripe-method", "ti")
    assert part == plan("--shape", 16, 16, 32, "--stripes") != plan(scan)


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
