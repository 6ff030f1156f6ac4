"""A finished volume is never discarded. If a check doubts it, it gets another name."""

import json
import math
import os
import pickle
import shutil
import subprocess

import h5py
import numpy as np
import pytest
from scipy import ndimage

import nearhit
from nearhit import DoubtfulVolume, NearhitError
from nearhit.cluster.handle import SECRET_VARIABLE
from nearhit.cluster.launch import local
from nearhit.lamino.simulation import projector
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.scans.volumes.reading import open_volume
from nearhit.state.ledger import list_jobs
from tests.cluster.etcd import running_etcd
from tests.recon.fringes import DENSITY, plate, spots
from tests.recon.jobs import TILT, command, distance, read, start_recon, wait_for
from tests.recon.killed_commands import HELD_AT_THE_END, at_start, nodes_on, restart

EMPTIED = "floor at zero emptied"
WORDS = "--beam", "steady", "--normalised", "attenuation", "--rotation-axis", 32, "--no-cache"
SEES_NO_OUTPUT = """
from nearhit.recon.job.relay import Files
Files._sees = lambda *_: False
"""


@pytest.fixture(scope="module")
def emptied(tmp_path_factory):
    """A scan whose plain layers the floor at zero empties."""
    degrees, sample = np.arange(120) * 3.0, np.r_[plate(), spots([0.03, -0.03])]
    frames = projector.project(sample, np.radians(degrees), math.radians(TILT), 56, 64, 32.0)
    with h5py.File(path := tmp_path_factory.mktemp("emptied") / "scan.h5", "w") as file:
        file["exchange/data"] = np.random.default_rng(0).normal(frames, 0.007).astype("f4")
        file["exchange/theta"] = degrees
    return path


@pytest.fixture
def solve(emptied, tmp_path):
    usual = {"lamino_angle": TILT, "slices": 16, "rotation_axis": 32, "normalised": "attenuation"}
    usual |= {"beam": "steady", "no_cache": True, "nodes": 2, "out": tmp_path / "v.h5"}
    return lambda **more: nearhit.reconstruct(emptied, **usual | more)


def doubted(solve, why=EMPTIED, **options):
    with pytest.raises(DoubtfulVolume, match=why) as raised:
        solve(**options)
    return raised.value


@pytest.mark.parametrize(
    ("suffix", "options"),
    [("h5", {"nodes": 1}), ("zarr", {"no_cache": False, "memory": "400M"}), ("tiff", {})],
)
def test_it_is_the_volume_that_no_checks_gives(solve, tmp_path, suffix, options):
    error = doubted(solve, out=tmp_path / f"v.{suffix}", **options)
    assert error.path == str(tmp_path / f"v.doubtful.{suffix}") and error.path in str(error)
    assert os.listdir(tmp_path) == [f"v.doubtful.{suffix}"]
    assert pickle.loads(pickle.dumps(error)).report.volumes == [error.path]
    with open_volume(error.path) as volume:
        wanted = read(solve(no_checks=True).volumes[0])
        assert distance(volume.read(), wanted) < (0.01 if error.report.cache else 1e-5)


def test_the_command_says_why_and_writes_its_report(emptied, tmp_path):
    recon = start_recon(emptied, tmp_path / "v.h5", *WORDS, "--report", tmp_path / "run.json")
    error = recon.communicate(timeout=200)[0].partition("error: ")[2]
    assert recon.returncode == 1
    assert all(text in error for text in ("v.doubtful.h5", EMPTIED, "pass --allow-negative"))
    report = json.loads((tmp_path / "run.json").read_text())
    assert report["volumes"] == list(report["doubts"]) == [str(tmp_path / "v.doubtful.h5")]
    subprocess.run(command("report", tmp_path / "run.json"), check=True)
    assert EMPTIED in (tmp_path / "run.html").read_text()


def test_the_same_command_does_not_solve_again_and_no_volume_is_lost(solve, tmp_path):
    first = read(doubted(solve).path)
    with pytest.raises(NearhitError, match=r"v\.doubtful\.h5 already holds.*--overwrite"):
        solve()
    assert doubted(solve, iterations=70).path == str(tmp_path / "v.doubtful-2.h5")
    sound = read(solve(allow_negative=True).volumes[0])
    assert sound[:, 16:48, 16:48].mean(axis=(1, 2)).min() > 0.5 * DENSITY
    assert np.array_equal(read(tmp_path / "v.doubtful.h5"), first)
    assert doubted(solve, overwrite=True).path == str(tmp_path / "v.doubtful.h5")
    assert np.array_equal(read(tmp_path / "v.h5"), sound)
    assert sorted(os.listdir(tmp_path)) == ["v.doubtful-2.h5", "v.doubtful.h5", "v.h5"]


def test_each_volume_of_a_sweep_is_judged_by_itself(solve, tmp_path):
    report = doubted(solve, tv_weight=[30, 1]).report
    names = ["v_tv30.0.h5", "v_tv1.0.doubtful.h5"]
    assert report.volumes == [str(tmp_path / name) for name in names]
    assert list(report.doubts) == report.volumes[1:] and set(os.listdir(tmp_path)) == set(names)


def test_a_job_that_has_lost_its_registry_is_judged_too(solve, tmp_path, gate):
    def interrupt(progress):
        if progress.saved_iteration:
            raise KeyboardInterrupt

    with gate.shut(50), pytest.raises(KeyboardInterrupt):
        solve(save_every=10, progress=interrupt)
    shutil.rmtree(tmp_path / "v.h5.work/registry")
    assert doubted(solve).report.resumed_from


def test_the_command_names_it_for_nodes_that_cannot_see_its_files(solve, tmp_path, monkeypatch):
    at_start(tmp_path, monkeypatch, SEES_NO_OUTPUT)
    assert read(doubted(solve).path).any()
    assert sorted(os.listdir(tmp_path)) == ["site", "v.doubtful.h5"]


@pytest.mark.parametrize("out_on_nodes", [False, True])
def test_a_command_that_collects_the_job_later_is_told(solve, tmp_path, out_on_nodes):
    def leave(_):
        raise KeyboardInterrupt

    with local.private(tmp_path / "cluster", 2) as cluster:
        options = {"cluster": cluster.spec, "out_on_nodes": out_on_nodes}
        with pytest.raises(KeyboardInterrupt):
            solve(**options, progress=leave)
        [job] = list_jobs(cluster.registry)
        wait_for(lambda: list_jobs(cluster.registry)[job].status == "done", "the job's end")
        run = list_jobs(cluster.registry)[job].run
        assert " doubtful " in subprocess.check_output(
            command("jobs", "list", cluster.spec), text=True
        )
        report = doubted(solve, **options).report
        assert list_jobs(cluster.registry)[job].run == run
        written = sorted(map(str, tmp_path.rglob("v*.h5")))
        assert written == sorted(path.rpartition(":")[2] for path in report.doubts)
        assert len(written) == 1 + out_on_nodes and all("v.doubtful" in path for path in written)


def test_the_doubt_reaches_the_command_while_etcd_is_down(emptied, tmp_path, monkeypatch):
    monkeypatch.setenv(SECRET_VARIABLE, "s" * 32)
    at_start(tmp_path, monkeypatch, HELD_AT_THE_END.format(folder=str(tmp_path)))

    def without_etcd():
        (tmp_path / "released").touch()
        assert EMPTIED in recon.communicate(timeout=200)[0]

    with running_etcd(tmp_path, 1) as etcd, nodes_on(etcd.url, tmp_path):
        recon = start_recon(emptied, tmp_path / "v.h5", *WORDS, "--cluster", etcd.url)
        wait_for((tmp_path / "held").exists, "the last iteration")
        restart(etcd, without_etcd)
    assert recon.returncode == 1
    assert [path.name for path in tmp_path.glob("v.*")] == ["v.doubtful.h5"]


def faint_chip(folder, photons, fringes=0.0, blur=0.0, flats=10, flat_dose=1):
    """A solver of a scan of it. Near the sample, fringes follow the curvature of the phase."""
    simulator, rng = (
        Simulator(Simulation(size=64, tilt=TILT, sample_width=3)),
        np.random.default_rng(0),
    )
    shadows = (0.01 * simulator.line_integrals(view) for view in range(64))
    frames = [np.exp(fringes * ndimage.laplace(shadow) - shadow) for shadow in shadows]
    with h5py.File(scan := folder / "scan.h5", "w") as file:
        stacks = ("data", frames, 1), ("data_white", np.ones_like(frames[:flats]), flat_dose)
        for name, passed, dose in stacks:
            counts = rng.poisson(dose * photons * np.array(passed)).astype("f4") / dose
            file[f"exchange/{name}"] = ndimage.gaussian_filter(counts, (0, blur, blur))
        file["exchange/theta"] = simulator.degrees
    usual = {"lamino_angle": TILT, "slices": 16, "rotation_axis": 32, "out": folder / "v.h5"}
    usual["dark_path"] = "none"
    return lambda **more: nearhit.reconstruct(scan, nodes=1, **usual | more)


@pytest.mark.parametrize("flats", [10, 1])
def test_a_volume_that_explains_little_of_its_scan_is_doubtful(tmp_path, flats):
    solve = faint_chip(tmp_path, 30_000, fringes=100, flats=flats)
    report = doubted(solve, "explains little of the scan.*paganin").report
    assert report.misfit > 0.8 > 2 * report.noise_misfit
    assert solve(no_checks=True).volumes == [str(tmp_path / "v.h5")]


def test_a_strong_weight_that_nearhit_chose_is_no_excuse(tmp_path, monkeypatch):
    monkeypatch.setattr("nearhit.recon.command.chosen_weight.choose_weight", lambda *_: 6.0)
    solve = faint_chip(tmp_path, 30_000, fringes=100)
    assert doubted(solve, "explains little of the scan", tv_weight="auto").path


def test_fringes_are_doubted_by_their_light_where_the_misfit_is_not_judged(tmp_path):
    solve = faint_chip(tmp_path, 300_000, fringes=25, flats=1)
    assert doubted(lambda: solve(tv_weight=4), "brighter than the open beam.*paganin").path
    assert any("paganin" in notice for notice in solve(allow_negative=True).notices)


@pytest.mark.parametrize(
    ("blur", "flats", "dose"), [(0, 10, 1), (1.5, 10, 1), (1.5, 1, 1), (1.5, 4, 30), (0, 1, 0.3)]
)
def test_a_sound_scan_whose_misfit_is_all_noise_is_not(tmp_path, blur, flats, dose):
    report = faint_chip(tmp_path, 25, blur=blur, flats=flats, flat_dose=dose)(
        allow_negative=blur > 0
    )
    assert report.misfit > 0.8 and report.volumes == [str(tmp_path / "v.h5")]
