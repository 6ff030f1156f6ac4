"""What a job that was left unfinished does once other commands have run."""

from pathlib import Path

import pytest
from msgspec.structs import replace

import nearhit
from nearhit.cluster.launch import local
from nearhit.recon.command import choose_cluster, full_disk
from nearhit.scans.volumes import staging
from nearhit.scans.volumes.formats import create_empty
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.state.ledger import list_jobs
from tests.recon.jobs import TILT, read, wait_for

OPTIONS = {"lamino_angle": TILT, "slices": 16, "iterations": 12, "no_cache": True, "out": "v.h5"}


@pytest.fixture
def leave_unfinished(scan, gate, tmp_path, monkeypatch):
    def interrupt(progress):
        if progress.saved_iteration:
            raise KeyboardInterrupt

    def leave(then=lambda: None, **options):
        with gate.shut(8):
            with pytest.raises(KeyboardInterrupt):
                nearhit.reconstruct(scan, progress=interrupt, save_every=2, **OPTIONS | options)
            then()

    monkeypatch.chdir(tmp_path)
    return leave


def test_its_overwrite_is_not_for_a_volume_that_came_later(scan, leave_unfinished):
    registry = local.up("c", 2).registry
    try:
        leave_unfinished(lambda: local.down("c"), cluster="c", overwrite=True, tv_weight=9)
        later = read(nearhit.reconstruct(scan, nodes=1, **OPTIONS).volumes[0])
        local.up("c", 2)
        wait_for(
            lambda: all(r.status != "running" for r in list_jobs(registry).values()), "its end"
        )
        assert (read("v.h5") == later).all()
        nearhit.reconstruct(scan, cluster="c", overwrite=True, tv_weight=9, **OPTIONS)
        assert (read("v.h5") != later).any()
    finally:
        local.down("c")


def test_a_private_cluster_starts_a_node_for_each_of_its_copies(
    scan, leave_unfinished, monkeypatch
):
    monkeypatch.setattr(choose_cluster, "default_nodes", lambda copies: copies or 2)
    leave_unfinished(copies=3)
    assert nearhit.reconstruct(scan, **OPTIONS).nodes == 3


def test_a_warm_start_can_be_restarted_on_a_full_disk(scan, leave_unfinished, monkeypatch):
    create_empty(VolumeSpec("start.h5", "h5", (16, 64, 64)), Path("start.h5"))
    leave_unfinished(initial="start.h5", nodes=2)
    monkeypatch.setattr(full_disk, "_is_full", lambda _: True)
    report = nearhit.reconstruct(scan, initial="start.h5", nodes=2, restart=True, **OPTIONS)
    assert not report.resumed_from


def test_a_volume_that_it_wrote_with_another_pixel_size_is_written_again(tmp_path):
    spec = VolumeSpec(str(tmp_path / "v.h5"), "h5", (2, 4, 4), pixel_size=6.5)
    create_empty(spec, Path(spec.path), "job.1")
    assert staging.is_published(spec, "job.1")
    assert not staging.is_published(replace(spec, pixel_size=0.65), "job.1")
