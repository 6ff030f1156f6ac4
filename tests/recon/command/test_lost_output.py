"""A job doesn't depend on its command's log."""

import os
import subprocess

import pytest

from tests.recon.jobs import TILT, command, read


@pytest.mark.parametrize("log", ["a full disk", "a closed pipe"])
def test_a_job_finishes_although_its_log_takes_nothing(scan, tmp_path, monkeypatch, log):
    monkeypatch.delenv("NEARHIT_ALWAYS_CACHE", raising=False)  # so that a note comes at the start
    if log == "a full disk":
        sink = os.open("/dev/full", os.O_WRONLY)
    else:
        source, sink = os.pipe()
        os.close(source)
    words = "--lamino-angle", TILT, "--slices", 16, "--iterations", 3, "--nodes", 2
    line = command("recon", scan, *words, "--out", tmp_path / "v.h5")
    with open(sink, "wb") as file:
        assert subprocess.run(line, stdout=file, stderr=file, timeout=200).returncode == 0
    assert read(tmp_path / "v.h5").any() and os.listdir(tmp_path) == ["v.h5"]


@pytest.mark.parametrize("unbuffered", ["", "1"])
@pytest.mark.parametrize("kind", ["trial", "info", "help"])
def test_a_result_that_cannot_be_printed_is_an_error(scan, tmp_path, monkeypatch, kind, unbuffered):
    monkeypatch.setenv("PYTHONUNBUFFERED", unbuffered)
    trial = "--lamino-angle", TILT, "--reconstruction-type", "try", "--out", tmp_path / "v.h5"
    words = {"trial": ("recon", scan, *trial), "info": ("info", scan), "help": ("--help",)}[kind]
    with open("/dev/full", "wb") as full:
        ended = subprocess.run(command(*words), stdout=full, stderr=subprocess.PIPE, text=True)
    assert ended.returncode == 1 and "Traceback" not in ended.stderr
    assert ended.stderr.endswith("error: cannot write standard output: No space left on device\n")


def test_a_reader_that_stops_early_is_no_error(scan):
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "wb") as pipe:
        assert subprocess.run(command("info", scan), stdout=pipe).returncode == 0
