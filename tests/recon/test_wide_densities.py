"""A run says when it could not get a wide sample's densities."""

import os
import shutil

import numpy as np
import pytest

from nearhit import NearhitError
from nearhit.cluster.handle import SECRET_VARIABLE, Cluster
from nearhit.cluster.launch import local, local_disks
from nearhit.lamino.simulation import projector
from nearhit.scans.volumes.writing import open_volume
from nearhit.state.ledger import Ledger
from tests.cluster.etcd import running_etcd
from tests.recon.jobs import distance, read, start_recon, wait_for
from tests.recon.test_geometry import solve, write
from tests.recon.test_last_steps import HELD_AT_THE_END, at_start, nodes_on, restart

DENSITY = 0.003
GIVEN = {"tilt": 20, "rotation_axis": 32, "slices": 16}
# No save is given up as overdue, however busy this machine is.
PATIENT = """
from nearhit.recon.worker.saving import Saving
Saving.wait = lambda self: self.wait_until_idle() or True
"""


def scan_of(path, sample, tilt=20, height=56):
    return write(path / "scan.h5", sample, tilt, height, 64, 32.0)


def plate(half_width=1e4):
    return projector.shapes(projector.Kind.BOX, [0, 0, -0.5], [half_width, half_width, 8], DENSITY)


def spots(values, count=1800):
    at = np.random.default_rng(1).uniform(-100, 100, (count, 2))
    centres = np.c_[at, np.full(count, 5)]
    return projector.shapes(projector.Kind.ELLIPSOID, centres, 2, np.resize(values, count))


@pytest.mark.parametrize("options", [{}, {"no_cache": False, "memory": "400M"}])
def test_fringes_that_empty_a_plain_layer_stop_the_run(tmp_path, options):
    scan = scan_of(tmp_path, np.r_[plate(), spots([0.03, -0.03])])
    with pytest.raises(NearhitError, match=r"floor at zero emptied.*pass --allow-negative"):
        solve(scan, **GIVEN, **options)
    assert not (tmp_path / "v.h5").exists()
    report = solve(scan, **GIVEN, **options, allow_negative=True)
    levels = read(report.volumes[0])[:, 16:48, 16:48].mean(axis=(1, 2))
    assert levels.min() > 0.5 * DENSITY


def test_each_volume_of_a_sweep_is_checked(tmp_path):
    scan = scan_of(tmp_path, np.r_[plate(), spots([0.03, -0.03])])
    with pytest.raises(NearhitError, match="floor at zero emptied"):
        solve(scan, **GIVEN, tv_weight=[30, 1])


def test_so_is_one_whose_job_has_lost_its_registry(tmp_path):
    scan = scan_of(tmp_path, np.r_[plate(), spots([0.03, -0.03])])
    with pytest.raises(NearhitError, match="floor at zero emptied"):
        solve(scan, **GIVEN, save_every=10)
    shutil.rmtree(tmp_path / "v.h5.work/registry")
    with pytest.raises(NearhitError, match="floor at zero emptied"):
        solve(scan, **GIVEN)
    assert not (tmp_path / "v.h5").exists()


def test_the_refusal_reaches_the_command_while_etcd_is_down(tmp_path, monkeypatch):
    scan = scan_of(tmp_path, np.r_[plate(), spots([0.03, -0.03])])
    monkeypatch.setenv(SECRET_VARIABLE, "s" * 32)
    at_start(tmp_path, monkeypatch, HELD_AT_THE_END.format(folder=str(tmp_path)))

    def without_etcd():
        (tmp_path / "released").touch()
        assert "floor at zero emptied" in recon.communicate(timeout=200)[0]

    with running_etcd(tmp_path, 1) as etcd, nodes_on(etcd.url, tmp_path):
        words = "--normalised", "attenuation", "--rotation-axis", 32, "--cluster", etcd.url
        recon = start_recon(scan, tmp_path / "v.h5", "--no-cache", *words)
        wait_for((tmp_path / "held").exists, "the last iteration")
        restart(etcd, without_etcd)
    assert recon.returncode == 1 and not (tmp_path / "v.h5").exists()


@pytest.mark.parametrize("no_cache", [True, False])
def test_the_refused_volume_can_be_had_without_solving_again(tmp_path, monkeypatch, no_cache):
    scan = scan_of(tmp_path, np.r_[plate(), spots([0.03, -0.03])])
    at_start(tmp_path, monkeypatch, PATIENT)
    with pytest.raises(NearhitError, match="floor at zero emptied"):
        solve(scan, **GIVEN, no_cache=no_cache)
    run = solve(scan, **GIVEN, no_cache=no_cache, no_checks=True)
    assert run.resumed_from[-1] == len(run.change) and run.misfit
    assert sorted(os.listdir(tmp_path)) == ["scan.h5", "site", "v.h5"]
    fresh = solve(scan, name="fresh.h5", **GIVEN, no_checks=True)
    assert distance(read(run.volumes[0]), read(fresh.volumes[0])) < (1e-5 if no_cache else 0.01)


KILLED_AT = """
import os, pkgutil, sys
if "--no-checks" in sys.orig_argv:
    setattr(pkgutil.resolve_name({!r}), {!r}, lambda *_, **__: os._exit(9))
"""


@pytest.mark.parametrize("step", ["cancel", "release"])
def test_a_kill_during_the_take_over_leaves_nothing_behind(tmp_path, monkeypatch, step):
    scan = scan_of(tmp_path, np.r_[plate(), spots([0.03, -0.03])])
    at_start(tmp_path, monkeypatch, PATIENT + KILLED_AT.format("nearhit.recon.queue.endings", step))
    with pytest.raises(NearhitError, match="floor at zero emptied"):
        solve(scan, **GIVEN)
    words = "--normalised", "attenuation", "--rotation-axis", 32, "--nodes", 2, "--no-cache"
    killed = start_recon(scan, tmp_path / "v.h5", *words, "--no-checks")
    said = killed.communicate(timeout=200)[0]
    assert killed.returncode == 9, said
    assert solve(scan, **GIVEN, no_checks=True).resumed_from
    assert sorted(os.listdir(tmp_path)) == ["scan.h5", "site", "v.h5"]


@pytest.mark.xfail(strict=True, reason="the solve is handed over as a save, and one node has none")
def test_a_refused_solve_on_one_node_is_taken_over_too(tmp_path):
    scan = scan_of(tmp_path, np.r_[plate(), spots([0.03, -0.03])])
    with pytest.raises(NearhitError, match="floor at zero emptied"):
        solve(scan, **GIVEN, nodes=1)
    assert solve(scan, **GIVEN, nodes=1, no_checks=True).resumed_from


def test_the_refused_jobs_saves_on_other_machines_are_named(tmp_path, monkeypatch):
    scan = scan_of(tmp_path, np.r_[plate(), spots([0.03, -0.03])])
    at_start(tmp_path, monkeypatch, PATIENT)
    with pytest.raises(NearhitError, match="floor at zero emptied"):
        solve(scan, **GIVEN)
    cluster = Cluster.open(tmp_path / "v.h5.work")
    away = shutil.copytree(cluster.folder / "nodes/node0", tmp_path / "away/m1-0")
    with monkeypatch.context() as patch:
        patch.setattr("socket.gethostname", lambda: "m1")
        local_disks.note_machine(cluster, away)
    [notice] = [n for n in solve(scan, **GIVEN, no_checks=True).notices if "may remain" in n]
    named = set(tmp_path.glob(f"{notice.partition(f'm1:{tmp_path}/')[2]}/*.pack"))
    assert named and named == set(away.rglob("*.pack"))


@pytest.mark.parametrize("out_on_nodes", [False, True])
def test_but_never_by_a_command_with_checks(tmp_path, monkeypatch, out_on_nodes):
    scan = scan_of(tmp_path, np.r_[plate(), spots([0.03, -0.03])])
    at_start(tmp_path, monkeypatch, PATIENT)
    unchecked = []

    def pause_until_it_is_written(progress):
        if not unchecked:
            wait_for(lambda: Ledger(cluster.registry, progress.id).read().status == "failed", "it")
            unchecked.append(solve(scan, **options, no_checks=True))

    with local.private(tmp_path / "cluster", 2) as cluster:
        options = GIVEN | {"cluster": cluster.spec, "out_on_nodes": out_on_nodes}
        with pytest.raises(NearhitError, match="floor at zero emptied"):
            solve(scan, **options, progress=pause_until_it_is_written)
        assert unchecked[0].resumed_from
        with pytest.raises(NearhitError, match="floor at zero emptied"):
            solve(scan, **options, overwrite=True)
        with pytest.raises(NearhitError, match="already exists"):
            solve(scan, **options, no_checks=True)
        parts = sorted(map(str, tmp_path.glob("cluster/nodes/*/volumes/*/v*")))
        assert parts == sorted(p.partition(":")[2] for p in unchecked[0].volumes if out_on_nodes)


def test_without_checks_they_do_not(tmp_path):
    scan = scan_of(tmp_path, np.r_[plate(), spots([0.03, -0.03])])
    assert read(solve(scan, **GIVEN, no_checks=True).volumes[0]).min() == 0


def test_weaker_fringes_get_a_notice(tmp_path):
    report = solve(scan_of(tmp_path, np.r_[plate(), spots([0.02, -0.02])]), **GIVEN)
    assert any("--allow-negative" in notice for notice in report.notices)


@pytest.mark.parametrize("sample", [spots([0.03]), np.r_[plate(), spots([0.03])]])
def test_grains_in_air_or_on_a_plate_go_on(tmp_path, sample):
    report = solve(scan_of(tmp_path, sample), **GIVEN)
    assert "mean_density_estimated" not in report.parameters


@pytest.mark.parametrize(("half_width", "is_estimated"), [(100, True), (18, False)])
def test_an_untilted_volume_records_whether_its_mean_density_is_an_estimate(
    tmp_path, half_width, is_estimated
):
    report = solve(scan_of(tmp_path, plate(half_width), 0, 8), 0, rotation_axis=32, iterations=5)
    assert any("is an estimate" in notice for notice in report.notices) == is_estimated
    with open_volume(report.volumes[0]) as volume:
        assert volume.parameters.get("mean_density_estimated", False) == is_estimated


def test_so_does_that_of_a_light_plate_beside_dense_grains(tmp_path):
    sheet = projector.shapes(projector.Kind.BOX, [0, 0, -0.5], [64, 64, 24], 0.0005)
    grains = projector.shapes(projector.Kind.ELLIPSOID, [[10, 0, 0], [-5, 12, 0]], 6, 0.3)
    report = solve(
        scan_of(tmp_path, np.r_[sheet, grains], 0, 48), 0, rotation_axis=32, iterations=5
    )
    assert report.parameters.get("mean_density_estimated")


@pytest.mark.xfail(strict=True, raises=NearhitError, reason="its air passes for an emptied layer")
def test_a_mat_of_fibres_a_pixel_thick_goes_on(tmp_path):
    rng = np.random.default_rng(0)
    centres, turns = rng.uniform(-1, 1, (600, 3)) * [130, 130, 3], rng.uniform(0, np.pi, 600)
    mat = projector.shapes(projector.Kind.ELLIPSOID, centres, [25, 0.5, 0.5], 0.2, turns)
    assert solve(scan_of(tmp_path, mat), **GIVEN | {"slices": 12}, nodes=1).volumes


@pytest.mark.xfail(strict=True, reason="the margin's error follows the dense part")
def test_a_light_untilted_sample_keeps_its_density_beside_a_dense_pin(tmp_path):
    sizes, densities = [[56, 56, 8], [3, 3, 8]], [0.001, 0.7]
    sample = projector.shapes(projector.Kind.CYLINDER, np.zeros((2, 3)), sizes, densities)
    volume = read(solve(write(tmp_path / "s.h5", sample, 0, 20), 0, rotation_axis=48).volumes[0])
    radius = np.hypot(*np.mgrid[-48:48, -48:48])
    assert volume[6:14, (radius > 10) & (radius < 40)].mean() == pytest.approx(0.001, rel=0.2)


def test_so_does_one_whose_tips_alone_leave_the_view(tmp_path):
    body = projector.shapes(projector.Kind.BOX, [0, 0, 0], [53, 15, 8], 0.003)
    pin = projector.shapes(projector.Kind.CYLINDER, [0, 6, 0], [4, 4, 8], 0.5)
    run = solve(write(tmp_path / "s.h5", np.r_[body, pin], 0, 20), 0, rotation_axis=48)
    volume = read(run.volumes[0])[6:14, 37:59]
    assert volume[..., np.r_[10:36, 60:86]].mean() == pytest.approx(0.003, rel=0.04)
