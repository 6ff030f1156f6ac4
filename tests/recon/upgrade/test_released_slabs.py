"""Jobs that commit a86eac3 began on a slab that it guessed are resumed on that slab.

The archive holds a scan of a wide sample, and all that `COMMAND` left behind when it was stopped
after saving iteration 100, with and without chosen rows. `NAME-exact.h5` are that release's
`--no-cache` volumes. Never remake it with a later version.
"""

import json
import subprocess
from pathlib import Path

import pytest

from tests.recon.jobs import command, distance, read
from tests.recon.upgrade.archives import run, unpacked

ARCHIVE = Path(__file__).with_name("saved-with-guessed-slabs.tar.xz")
FOLDER = Path("/tmp/nearhit-saved-slab")
COMMAND = "recon wide.h5 --lamino-angle 20 --iterations 300 --save-every 100 --nodes 2"


@pytest.mark.parametrize(
    ("name", "options", "job", "solved"),
    [
        ("found", "", "38f0a459affaf995", [11, 16]),
        ("rows", "--lamino-start-row 14 --lamino-end-row 18", "8a5e901bf7854dc8", [-3, 2]),
    ],
    ids=["no slices", "rows"],
)
def test_a_job_goes_on_with_the_slab_that_it_had_settled(name, options, job, solved):
    line = f"{COMMAND} {options} --out {name}.h5 --report run.json"
    with unpacked(ARCHIVE, FOLDER) as folder:
        run(folder, line, status=1)  # a wide sample of that release is doubted
        report = json.loads((folder / "run.json").read_text())
        assert (report["job"], report["resumed_from"]) == (job, [100])
        assert report["parameters"]["solved_slices"] == solved
        assert distance(read(report["volumes"][0]), read(folder / f"{name}-exact.h5")) < 0.01
        assert not list(folder.glob(f"*{name}.h5.*"))


def test_a_restart_asks_for_the_thickness_and_keeps_the_save_until_then():
    with unpacked(ARCHIVE, FOLDER) as folder:
        again = command(*f"{COMMAND} --out found.h5 --restart".split())
        assert b"--slices all" in subprocess.run(again, cwd=folder, capture_output=True).stderr
        assert run(folder, "jobs list found.h5.work").splitlines()[1].split()[3] == "100"
