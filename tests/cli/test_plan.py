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
