"""The distributed job gives the right volume."""

import os

import numpy as np
import pytest

import nearhit
from nearhit import NearhitError
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.scans.volumes.formats import create_empty
from nearhit.scans.volumes.spec import VolumeSpec
from tests.recon.jobs import TILT, distance, read, simulate


def solve(scan, out, **options):
    report = nearhit.reconstruct(scan, out=out, **{"lamino_angle": TILT, "slices": 16} | options)
    return read(report.volumes[0]), report


@pytest.mark.parametrize(
    "fields",
    [{}, {"size": 51, "axis": 27.3, "angles": 37}, {"size": 48, "sample_width": 2.5}],
    ids=["plain", "odd", "wide"],
)
def test_the_exact_volume_is_the_same_on_1_3_and_8_nodes(tmp_path, fields):
    simulate(tmp_path / "scan.h5", slices=16, **fields)
    options = {"no_cache": True, "iterations": 30, "rotation_axis": fields.get("axis")}
    options["beam"] = "steady"
    one, three, eight = (
        solve(tmp_path / "scan.h5", tmp_path / f"{nodes}.h5", nodes=nodes, **options)[0]
        for nodes in (1, 3, 8)
    )
    assert one.any()
    assert distance(three, one) < 1e-4
    assert distance(eight, one) < 1e-4


def test_the_volume_is_the_sample_and_the_cache_keeps_it(tmp_path):
    truth = simulate(tmp_path / "scan.h5", size=192, slices=16).truth()
    exact, exact_run = solve(tmp_path / "scan.h5", tmp_path / "exact.h5", no_cache=True, nodes=2)
    cached, run = solve(tmp_path / "scan.h5", tmp_path / "cached.h5", nodes=3)
    assert exact.dtype == np.float32
    assert distance(exact, truth) < 0.4
    assert exact.sum() == pytest.approx(truth.sum(), rel=0.02)
    assert exact_run.lookups == 0
    assert run.hit_rate > 0.05
    assert distance(cached, exact) <= 0.01
    assert run.saved
    assert run.resumed_from == []
    assert sorted(path.name for path in tmp_path.iterdir()) == ["cached.h5", "exact.h5", "scan.h5"]


def test_a_sweep_gives_each_weight_its_own_volume(tmp_path):
    simulate(scan := tmp_path / "scan.h5", size=192, slices=16)
    _, sweep = solve(scan, tmp_path / "sweep.h5", tv_weight=[0.3, 1, 3], nodes=2)
    assert sweep.hit_rate > 0.025
    for weight, path in zip([0.3, 1, 3], sweep.volumes, strict=True):
        alone, _ = solve(scan, tmp_path / f"{weight}.h5", tv_weight=weight, no_cache=True, nodes=2)
        assert distance(read(path), alone) <= 0.01
    assert distance(read(sweep.volumes[0]), read(sweep.volumes[2])) > 0.02


def test_save_every_fixes_the_interval(scan, tmp_path):
    _, report = solve(scan, tmp_path / "v.h5", iterations=12, save_every=4, nodes=2)
    assert report.saved == [0, 4, 8, 12]


def test_one_node_says_that_nothing_is_saved(scan, tmp_path):
    _, report = solve(scan, tmp_path / "v.h5", iterations=5, nodes=1)
    assert report.saved == []
    assert "nothing counts as saved" in report.notices[0]


def test_the_measured_tooth_has_its_known_sum(outside_data, tmp_path):
    options = {"lamino_angle": 0, "slices": None, "rotation_axis": 295.6, "nodes": 2}
    volume, _ = solve(outside_data / "tooth.h5", tmp_path / "tooth.h5", **options)
    assert volume.shape == (2, 686, 686)  # a half turn, solved out to the far edge
    assert volume[0].sum() == pytest.approx(289.4, rel=0.02)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"iterations": 0}, "--iterations"),
        ({"tv_weight": -1}, "--tv-weight"),
        ({"tolerance": float("nan")}, "--tolerance"),
        ({"lamino_angle": 90}, "lamino angle"),
        ({"memory": "lots"}, "not a size"),
        ({"memory": "20M"}, "--memory"),
        ({"colour": "red"}, "colour"),
        ({"report": "/no/such/folder/run.json"}, "cannot write the report"),
    ],
)
def test_bad_options_are_named_and_leave_nothing_behind(scan, tmp_path, options, cause):
    with pytest.raises(NearhitError, match=cause):
        solve(scan, tmp_path / "v.h5", nodes=2, **options)
    assert list(tmp_path.iterdir()) == []


def test_an_existing_volume_is_kept_unless_asked(scan, tmp_path):
    create_empty(VolumeSpec("v.h5", "h5", (2, 4, 4)), tmp_path / "v.h5")
    precious = (tmp_path / "v.h5").read_bytes()
    with pytest.raises(NearhitError, match="--overwrite"):
        solve(scan, tmp_path / "v.h5", nodes=2)
    assert (tmp_path / "v.h5").read_bytes() == precious
    assert solve(scan, tmp_path / "v.h5", nodes=2, iterations=2, overwrite=True)[0].any()


def test_sockets_within_one_machine_carry_the_cheaper_and_longer_codes(tmp_path, monkeypatch):
    simulate(scan := tmp_path / "scan.h5", size=128, slices=32)
    options = {"slices": 32, "nodes": 2, "memory": "200M", "cache": "on"}
    volume, fast = solve(scan, tmp_path / "fast.h5", **options)
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    other, slow = solve(scan, tmp_path / "slow.h5", **options)
    assert fast.near_misses and slow.bytes_sent < 0.8 * fast.bytes_sent
    assert distance(volume, other) <= 1e-4


def test_between_machines_misses_travel_as_differences(tmp_path, monkeypatch):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    simulate(tmp_path / "scan.h5", size=128, slices=32)
    options = {"slices": 32, "nodes": 3}
    exact, exact_run = solve(tmp_path / "scan.h5", tmp_path / "e.h5", no_cache=True, **options)
    cached, run = solve(tmp_path / "scan.h5", tmp_path / "c.h5", **options)
    assert exact_run.near_misses == 0
    assert run.hit_rate > 0.05
    assert run.near_misses == run.lookups - run.hits_local
    assert run.bytes_sent < 0.2 * exact_run.bytes_sent
    assert distance(cached, exact) <= 0.003


def test_nodes_of_one_core_have_the_memory_for_differences(tmp_path, monkeypatch):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    simulate(tmp_path / "scan.h5", size=128, slices=32)
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(allowed)[-2:])
    try:
        _, run = solve(tmp_path / "scan.h5", tmp_path / "c.h5", slices=32, nodes=2, iterations=4)
    finally:
        os.sched_setaffinity(0, allowed)
    assert run.near_misses > 0


def test_without_tv_misses_are_rounded_finely(scan, tmp_path, monkeypatch):
    """Nothing would remove their rounding errors from the missing cone."""
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    options = {"tv_weight": 0, "iterations": 20, "nodes": 2}
    volume, run = solve(scan, tmp_path / "v.h5", **options)
    exact, _ = solve(scan, tmp_path / "exact.h5", no_cache=True, **options)
    assert run.near_misses > 0 and distance(volume, exact) < 0.002
