"""Limits from `ulimit`, names that are not UTF-8, and arrays in place of paths."""

import os
import subprocess

import numpy as np
import pytest

import nearhit
from tests.recon.jobs import TILT, command, read, simulate

SMALL = ("--lamino-angle", TILT, "--slices", 8, "--iterations", 2, "--nodes", 1)
LATIN = os.fsdecode(b"caf\xe9")


@pytest.fixture
def run(tmp_path):
    simulate(tmp_path / "scan.h5", size=32)

    def run(*words, before=":"):
        line = ["sh", "-c", f'{before}; exec "$@"', "sh", *command(*words)]
        strict = os.environ | {"PYTHONIOENCODING": "utf-8:strict"}
        return subprocess.run(line, cwd=tmp_path, env=strict, capture_output=True)

    return run


def test_a_small_scan_is_solved_under_a_batch_systems_limits(run, tmp_path):
    done = run(
        "recon", "scan.h5", *SMALL, "--out", "v.h5", before="ulimit -f 50000; ulimit -v 3000000"
    )
    assert done.returncode == 0, done.stderr
    assert read(tmp_path / "v.h5").any()


def test_a_limit_that_is_too_low_is_named(run):
    done = run("recon", "scan.h5", *SMALL, "--out", "v.h5", before="ulimit -f 20")
    assert done.returncode == 1
    assert b"`ulimit -f unlimited`" in done.stderr.splitlines()[-1]


@pytest.mark.parametrize(
    "words",
    [
        ("recon", f"{LATIN}/scan.h5", *SMALL, "--out", "v.h5"),
        ("recon", "scan.h5", *SMALL, "--out", f"{LATIN}/v.h5"),
        ("recon", "scan.h5", *SMALL, "--out", "v.h5", "--work-dir", f"{LATIN}/work"),
        ("info", "scan.h5", "--data-path", LATIN),
        ("cluster", "up", f"{LATIN}/cluster", "--nodes", 1),
    ],
)
def test_a_name_that_no_record_can_hold_is_refused(run, tmp_path, words):
    (tmp_path / LATIN).mkdir()
    os.link(tmp_path / "scan.h5", tmp_path / LATIN / "scan.h5")
    done = run(*words)
    assert done.returncode == 1
    [line] = done.stderr.splitlines()
    assert line.startswith(b"error: ") and b"caf\\xe9" in line and b"not UTF-8" in line


def test_such_a_name_is_read_and_printed(run, tmp_path):
    os.link(tmp_path / "scan.h5", tmp_path / LATIN)
    assert b"caf\xe9:/exchange/data" in run("info", LATIN).stdout


@pytest.mark.parametrize("name", ["flat_file_name", "angles_file"])
def test_an_array_is_no_path(tmp_path, name):
    given = {"scan": "scan.h5", name: np.broadcast_to(0, (2000,) * 3)}
    with pytest.raises(nearhit.NearhitError, match=f"{name} must be a file's path, not ndarray"):
        nearhit.reconstruct(**given, lamino_angle=TILT, out=tmp_path / "v.h5")
