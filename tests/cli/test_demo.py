"""`nearhit demo`, at a small size."""

import json
import re
import subprocess

import numpy as np
import pytest
from matplotlib.image import imread

from nearhit.cli.demo import size_for
from nearhit.lamino.simulation.scan import Simulation, Simulator
from tests.recon.jobs import command, distance, read

ROWS = {
    "fbp": "Filtered backprojection",
    "exact": "Iterative, without the cache",
    "cached": "Iterative, with the cache",
}


def test_the_demo_prints_the_figures_of_its_own_volumes(tmp_path):
    line = command("demo", "--size", 320, "--nodes", 2)
    text = subprocess.check_output(line, cwd=tmp_path, text=True, timeout=240)
    folder = tmp_path / "nearhit-demo"
    volumes = {name: read(folder / f"demo-{name}.h5") for name in ROWS}
    reports = {name: json.loads((folder / f"demo-{name}.json").read_text()) for name in ROWS}

    def printed(pattern):
        return float(re.search(pattern.replace("#", r"([\d.]+)"), text)[1])

    truth = Simulator(Simulation(size=320, slices=40, tilt=30, angles=160)).truth()
    errors = {name: distance(volume, truth) for name, volume in volumes.items()}
    for name, label in ROWS.items():
        assert printed(f"{label} +{reports[name]['seconds']:.1f} +#%") == pytest.approx(
            100 * errors[name], abs=0.06
        )
    assert errors["cached"] < 0.7 * errors["fbp"]

    exact, cached = reports["exact"], reports["cached"]
    assert cached["cache"] and not exact["cache"]
    assert exact["iterations"] == cached["iterations"]
    assert printed("Speed +#") == round(exact["seconds"] / cached["seconds"], 2)
    drift = distance(volumes["cached"], volumes["exact"])
    assert drift < 0.01
    assert printed("Drift +#%") == pytest.approx(100 * drift, abs=0.01)
    near, planes = cached["near_misses"], cached["lookups"] + cached["bypassed"]
    assert near > 0.8 * planes
    assert re.search(rf"Reuse +{near:,} of {planes:,} planes", text)

    assert np.std(imread(folder / "demo.png")) > 0.1
    assert not [path for path in folder.iterdir() if path.is_dir()]


@pytest.mark.parametrize(
    "cores, gib, size", [(32, 128, 896), (4, 128, 640), (32, 8, 640), (1, 16, 512), (8, 1, 320)]
)
def test_the_size_heeds_both_cores_and_memory(cores, gib, size):
    assert size_for(cores, gib << 30) == size
