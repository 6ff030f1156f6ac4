"""`nearhit demo`, at a small size."""

import json
import re
import subprocess

from matplotlib.image import imread

from nearhit.recon.job.memory import size_text
from tests.recon.jobs import command, distance, read


def test_the_demo_prints_the_figures_of_its_own_volumes(tmp_path):
    line = command("demo", "--size", 192, "--nodes", 2)
    text = subprocess.check_output(line, cwd=tmp_path, text=True, timeout=240)
    folder = tmp_path / "nearhit-demo"

    drift = distance(read(folder / "demo-cached.h5"), read(folder / "demo-exact.h5"))
    assert drift < 0.01
    assert abs(float(re.search(r"Drift +([\d.]+)%", text)[1]) / 100 - drift) < 1e-4
    for name, label in [("exact", "Without the cache"), ("cached", "With the cache")]:
        report = json.loads((folder / f"demo-{name}.json").read_text())
        assert report["cache"] == (name == "cached")
        assert re.search(rf"{label} +{report['seconds']:.1f} s", text)
    hits = report["hits_local"]
    assert hits > 0.4 * (report["lookups"] + report["bypassed"])
    assert re.search(rf"Hits +\d+%, {hits:,} of", text)
    assert re.search(rf"Bytes saved +{size_text(hits * 8 * 192**2)} of planes", text)
    assert imread(folder / "demo.png").std() > 0.1
    assert not [path for path in folder.iterdir() if path.is_dir()]
