import json

import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.recon.job.synthetic import open_any
from nearhit.scans.source import ScanSource

RECIPE = {"phantom": "tissue", "size": 32, "tilt": 25, "seed": 3}


def open_recipe(path, text, **options):
    path.write_text(text)
    return open_any(ScanSource(str(path), **options))


def test_a_recipe_gives_the_frames_of_the_simulated_file(tmp_path):
    write_scan(Simulator(Simulation(**RECIPE)), tmp_path / "scan.h5")
    options = {"start_row": 3, "start_proj": 5, "binning": 1}
    with (
        open_recipe(tmp_path / "scan.json", json.dumps(RECIPE), **options) as generated,
        open_any(ScanSource(str(tmp_path / "scan.h5"), **options)) as stored,
    ):
        np.testing.assert_array_equal(generated.read_raw(2, 9), stored.read_raw(2, 9))
        np.testing.assert_array_equal(generated.angles, stored.angles)
        assert generated.references() == stored.references()


def test_the_fingerprint_follows_the_recipe_without_generating_frames(tmp_path, monkeypatch):
    monkeypatch.setattr(Simulator, "_detect", None)
    recipes = [json.dumps(RECIPE), json.dumps(RECIPE, indent=2), json.dumps(RECIPE | {"seed": 4})]
    first, same, other = (open_recipe(tmp_path / "r.json", text).fingerprint() for text in recipes)
    assert first == same != other


@pytest.mark.parametrize(
    "text, message",
    [
        ("{", "not a recipe"),
        ('{"sise": 64}', "'sise'"),
        ('{"size": "big"}', "size"),
        ("[]", "not a"),
    ],
)
def test_bad_recipes(tmp_path, text, message):
    with pytest.raises(NearhitError, match=message):
        open_recipe(tmp_path / "r.json", text)
