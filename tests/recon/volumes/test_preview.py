"""`nearhit jobs preview`."""

import subprocess

import pytest
from matplotlib.image import imread

import nearhit
from nearhit.cluster.launch import local
from nearhit.jobs.queue import endings
from nearhit.jobs.records import JobRecords
from nearhit.recon.job import preview
from nearhit.state.ledger import list_jobs
from tests.recon.jobs import TILT, command, distance, read, start_recon, wait_for


def test_a_preview_shows_the_central_or_the_chosen_slices_and_the_job_goes_on(scan, tmp_path):
    options = {"lamino_angle": TILT, "slices": 16, "iterations": 300, "no_cache": True}
    nearhit.reconstruct(scan, out=tmp_path / "whole.h5", nodes=1, **options)
    volume = read(tmp_path / "whole.h5")
    with local.private(tmp_path / "cluster", 3) as cluster:
        words = ["--cluster", cluster.spec, "--iterations", 10_000, "--no-cache"]
        recon = start_recon(scan, tmp_path / "v.h5", *words)
        try:
            (job,) = wait_for(lambda: list_jobs(cluster.registry), "the job")
            posted = JobRecords(cluster.registry, job).progress
            wait_for(lambda: (now := posted.peek()) and now.iteration >= 300, "300 iterations")
            first = preview.fetch_preview(cluster, job)
            chosen = preview.fetch_preview(cluster, job, (5, 20, 41))
            with pytest.raises(nearhit.NearhitError, match="--z must be from 0 to 15"):
                preview.fetch_preview(cluster, job, (16, None, None))
            line = command("jobs", "preview", cluster.spec, job, "--out", tmp_path / "p.png")
            line += ["--z", "3"]
            said = subprocess.check_output(line, text=True)
            with pytest.raises(nearhit.NearhitError, match="has no job"):
                preview.fetch_preview(cluster, "0" * 16)
            assert posted.peek().epoch == list_jobs(cluster.registry)[job].epoch == 1
            endings.cancel(cluster, job)
        finally:
            recon.kill()
            recon.communicate()
    expected = volume[8], volume[:, 32], volume[:, :, 32]
    assert max(map(distance, first.slices, expected)) < 0.1
    assert max(map(distance, chosen.slices, (volume[5], volume[:, 20], volume[:, :, 41]))) < 0.1
    assert 300 <= first.iteration < int(said.split()[-1])
    assert imread(tmp_path / "p.png").std() > 0.1


def test_only_a_png_is_written(tmp_path):
    line = command("jobs", "preview", tmp_path, "job", "--out", tmp_path / "volume.h5")
    done = subprocess.run(line, capture_output=True, text=True)
    assert done.returncode == 1
    assert "error: --out must name a .png" in done.stderr
