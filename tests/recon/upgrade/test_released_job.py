"""A job that version 0.1.0 (commit 6e24116) saved is found and resumed by its command.

The archive holds a scan, its `--no-cache` volume `exact.h5`, and all that `COMMAND` left behind
when it was killed just after saving iteration 100. Never remake it with a later version.
"""

import json
import os
from pathlib import Path

import pytest

from tests.recon.jobs import distance, read
from tests.recon.upgrade.archives import run, unpacked

ARCHIVE = Path(__file__).with_name("saved-by-0.1.0.tar.xz")
FOLDER = Path("/tmp/nearhit-saved-job")
"""Where it was made. The output's absolute path is part of a job's id."""
JOB = "c87c10629c8b6a2c"
COMMAND = (
    "recon scan.h5 --lamino-angle 20 --slices 8 --iterations 400 --save-every 100 --nodes 2 "
    "--out volume.h5"
)


@pytest.fixture
def saved_job():
    with unpacked(ARCHIVE, FOLDER) as folder:
        yield folder


def test_a_job_saved_by_the_released_version_resumes(saved_job):
    row = run(saved_job, "jobs list volume.h5.work").splitlines()[1].split()
    assert (row[0], row[1], row[3]) == (JOB, "interrupted", "100")

    run(saved_job, f"{COMMAND} --report run.json")
    report = json.loads((saved_job / "run.json").read_text())
    assert (report["job"], report["resumed_from"]) == (JOB, [100])
    assert (len(report["change"]), report["discarded"]) == (500, 100)
    assert distance(read(saved_job / "volume.h5"), read(saved_job / "exact.h5")) < 0.01
    assert sorted(os.listdir(saved_job)) == ["exact.h5", "run.json", "scan.h5", "volume.h5"]


def test_a_job_whose_scan_was_misread_starts_afresh(saved_job):
    run(saved_job, f"{COMMAND} --bright-ratio 0.9 --report run.json")
    report = json.loads((saved_job / "run.json").read_text())
    assert report["job"] != JOB and not report["resumed_from"]
    assert any(JOB in notice and "unfinished" in notice for notice in report["notices"])
    rows = [row.split() for row in run(saved_job, "jobs list volume.h5.work").splitlines()]
    assert [row[3] for row in rows if row[0] == JOB] == ["100"]
