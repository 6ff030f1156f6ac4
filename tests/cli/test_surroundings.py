"""Limits from `ulimit`, names that are not UTF-8, and arrays in place of paths."""

import os
import subprocess
import sys

import numpy as np
import pytest

import nearhit
from tests.recon.jobs import TILT, command, read, simulate

SMALL = ("--lamino-angle", TILT, "--slices", 8, "--iterations", 2, "--nodes", 1)
LATIN = os.fsdecode(b"caf\xe9")
ASCII = "export LC_ALL=C PYTHONUTF8=0 PYTHONCOERCECLOCALE=0; unset PYTHONIOENCODING"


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


def test_accented_names_in_a_parameter_file_work_in_an_ascii_locale(run, tmp_path):
    os.link(tmp_path / "scan.h5", tmp_path / "pièce.h5")
    (tmp_path / "run.toml").write_text('scan = "pièce.h5"\nout = "échantillon.h5"\n', "utf-8")
    done = run("recon", "--config", "run.toml", *SMALL, "--write-config", "é.toml", before=ASCII)
    assert done.returncode == 0, done.stderr
    assert read(tmp_path / "échantillon.h5").any()
    assert "échantillon.h5" in (tmp_path / "é.toml").read_text("utf-8")


def test_a_result_is_printed_to_an_output_that_takes_only_ascii(run, tmp_path):
    os.link(tmp_path / "scan.h5", tmp_path / "pièce.h5")
    done = run("info", "pièce.h5", before="export PYTHONIOENCODING=ascii")
    assert b"pi\\xe8ce.h5" in done.stdout, done.stderr


@pytest.mark.parametrize("given", ["config='run.toml'", "out='\\xe9.h5'"])
def test_a_program_in_an_ascii_locale_is_told_why_a_name_is_refused(tmp_path, given):
    (tmp_path / "run.toml").write_text('out = "é.h5"\n', "utf-8")
    call = f"import nearhit; nearhit.reconstruct('scan.h5', lamino_angle=20, {given})"
    line = ["sh", "-c", f'{ASCII}; exec "$@"', "sh", sys.executable, "-c", call]
    last = subprocess.run(line, cwd=tmp_path, capture_output=True).stderr.splitlines()[-1]
    assert b"NearhitError" in last and b"PYTHONUTF8=1" in last


def test_such_a_name_is_read_and_printed(run, tmp_path):
    os.link(tmp_path / "scan.h5", tmp_path / LATIN)
    assert b"caf\xe9:/exchange/data" in run("info", LATIN).stdout


@pytest.mark.parametrize("name", ["flat_file_name", "angles_file"])
def test_an_array_is_no_path(tmp_path, name):
    given = {"scan": "scan.h5", name: np.broadcast_to(0, (2000,) * 3)}
    with pytest.raises(nearhit.NearhitError, match=f"{name} must be a file's path, not ndarray"):
        nearhit.reconstruct(**given, lamino_angle=TILT, out=tmp_path / "v.h5")
