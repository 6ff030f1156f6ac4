"""Volumes from wrapped phase and from complex waves are as good as those from line integrals."""

import subprocess

import numpy as np
import pytest

import nearhit
from benchmarks.phase_scans import TILT, in_ellipse, sample, score, waves, write
from nearhit.lamino.simulation.projector import Kind, project, sample_rows, shapes
from tests.lamino.samples import balls
from tests.recon.jobs import command, read
from tests.recon.killed_commands import at_start

SEES_NO_FILES = """
from nearhit.recon.job.relay import Files
Files._sees = lambda *_: False
"""


def solved(folder, name, frames, degrees, **options):
    options = {"lamino_angle": TILT, "slices": 12, "nodes": 2, "iterations": 40} | options
    return nearhit.reconstruct(frames, angles=degrees, out=folder / f"{name}.h5", **options)


def clean_error(folder, lags, degrees, truth):
    report = solved(folder, "clean", lags, degrees, normalised="attenuation", beam="steady")
    return score(report.volumes[0], truth)[0]


def test_masked_phase_in_air_gives_true_densities_through_the_command(tmp_path):
    made, lags = sample(96, 0.7)
    scan = write(tmp_path / "s.h5", in_ellipse(np.angle(waves(lags)), 0), made.degrees)
    options = "--lamino-angle", TILT, "--slices", 12, "--iterations", 40, "--normalised", "phase"
    subprocess.run(command("recon", scan, "--out", tmp_path / "v.h5", *options), check=True)
    error, density = score(tmp_path / "v.h5", truth := made.truth())
    assert error < 1.1 * clean_error(tmp_path, lags, made.degrees, truth)
    assert density == pytest.approx(1, abs=0.02)


def test_nodes_that_cannot_see_the_scan_unwrap_it_alike(tmp_path, monkeypatch):
    made, lags = sample(96, 0.7)
    frames, options = waves(lags).astype("c16"), {"normalised": "complex", "iterations": 5}
    alone = solved(tmp_path, "alone", frames, made.degrees, nodes=1, **options)
    at_start(tmp_path, monkeypatch, SEES_NO_FILES)
    served = solved(tmp_path, "served", frames, made.degrees, nodes=3, **options)
    assert np.allclose(read(served.volumes[0]), read(alone.volumes[0]), rtol=0, atol=1e-6)


def test_a_wide_plates_waves_keep_its_pores_and_pads_and_are_called_relative(tmp_path):
    degrees, pads = np.arange(120) * 3.0, np.random.default_rng(0).uniform(-110, 110, (12, 3))
    table = np.concatenate(
        [
            shapes(Kind.BOX, [0, 0, -0.5], [300, 300, 6], 0.04),
            shapes(Kind.BOX, pads * [1, 1, 0] + [0, 0, 3.5], [25, 18, 1], 0.04),
            balls(140, -6, 2, 1500, -0.04),
        ]
    )
    lags = project(table, np.radians(degrees), np.radians(TILT), 80, 96, 48.0)
    lags += np.random.default_rng(0).normal(0, 0.02, lags.shape)
    truth = sample_rows(table, 96, 12).swapaxes(0, 1)
    report = solved(tmp_path, "waves", waves(lags), degrees, normalised="complex")
    assert score(report.volumes[0], truth)[0] < 1.1 * clean_error(tmp_path, lags, degrees, truth)
    assert report.parameters["relative_densities"] and report.parameters["allow_negative"]
    assert any("densities are relative" in notice for notice in report.notices)
