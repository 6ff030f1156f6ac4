"""`--dtype` and `--compress` in whole jobs, on every route to the file."""

import json
import subprocess

import numpy as np
import pytest

import nearhit
from nearhit import NearhitError
from nearhit.cluster.launch import local
from nearhit.recon.command import serving
from nearhit.recon.job import relay_messages as asked
from nearhit.scans.volumes.reading import open_volume
from tests.recon.jobs import TILT, command
from tests.recon.killed_commands import BLIND, at_start

OPTIONS = {"lamino_angle": TILT, "slices": 16, "iterations": 4, "no_cache": True}
# As in a job of an earlier release, which guessed its slab.
THIN_SLAB = """
from nearhit.recon.job import prepared, volume_rows
prepared.PreparedJob.written_slices = range(3, 11)
volume_rows._BLOCK_BYTES = 16 << 10
"""


@pytest.fixture(scope="module")
def solve(scan, tmp_path_factory):
    with local.private(tmp_path_factory.mktemp("cluster"), 3, None, None) as cluster:
        yield lambda out, **more: nearhit.reconstruct(
            scan, out=out, cluster=cluster.spec, **OPTIONS | more
        )


@pytest.fixture(scope="module")
def plain(solve, tmp_path_factory):
    return solve(tmp_path_factory.mktemp("plain") / "v.h5").volumes[0]


def read(path):
    with open_volume(path) as volume:
        return volume.read()


def assert_only_rounded(found, wanted, dtype):
    limit = np.ptp(wanted) / 128_000 if dtype == "uint16" else np.abs(wanted).max() / 2048
    assert 0 < np.abs(found - wanted).max() <= limit and not found[wanted == 0].any()


@pytest.mark.parametrize(
    "name, dtype, compress",
    [("v.h5", "uint16", True), ("v.tiff", "uint16", False), ("v.zarr", "float16", True)],
)
def test_a_smaller_volume_is_the_plain_one_rounded(solve, plain, tmp_path, name, dtype, compress):
    report = solve(tmp_path / name, dtype=dtype, compress=compress)
    assert_only_rounded(read(tmp_path / name), read(plain), dtype)
    with open_volume(tmp_path / name) as volume:
        assert volume.coding.dtype == dtype and volume.parameters == report.parameters


def test_negative_values_and_unsolved_slices_survive_uint16(scan, tmp_path, monkeypatch):
    at_start(tmp_path, monkeypatch, THIN_SLAB)
    given = OPTIONS | {"reconstruction_type": "fbp", "nodes": 2}
    wanted, found = (
        read(
            nearhit.reconstruct(scan, out=tmp_path / f"{dtype}.h5", dtype=dtype, **given).volumes[0]
        )
        for dtype in ("float32", "uint16")
    )
    assert wanted.min() < 0 and not wanted[:3].any() and not wanted[11:].any()
    assert_only_rounded(found, wanted, "uint16")


def test_parts_on_the_nodes_share_one_scale(solve, plain, tmp_path):
    report = solve(tmp_path / "v.h5", dtype="uint16", compress=True, out_on_nodes=True)
    parts = [read(name.partition(":")[2]) for name in report.volumes]
    whole = read(solve(tmp_path / "whole.h5", dtype="uint16").volumes[0])
    np.testing.assert_array_equal(np.concatenate(parts, axis=1), whole)


def test_half_the_bytes_cross_the_commands_link(scan, plain, tmp_path, monkeypatch):
    def noting(relay, request, payload, serve=serving.Relay._serve):
        sent.append(len(payload) * isinstance(request, asked.Write))
        return serve(relay, request, payload)

    at_start(tmp_path, monkeypatch, BLIND)
    monkeypatch.setattr(serving.Relay, "_serve", noting)
    totals = {}
    for dtype in "float32", "uint16":
        sent, out = [], tmp_path / f"{dtype}.h5"
        nearhit.reconstruct(scan, out=out, dtype=dtype, compress=True, nodes=2, **OPTIONS)
        totals[dtype] = sum(sent)
    np.testing.assert_array_equal(read(tmp_path / "float32.h5"), read(plain))
    assert_only_rounded(read(out), read(plain), "uint16")
    assert 0 < totals["uint16"] < 0.55 * totals["float32"]


def test_compare_report_and_initial_read_true_values(solve, plain, tmp_path):
    small, run = tmp_path / "v.zarr", tmp_path / "run.json"
    solve(small, dtype="uint16", compress=True, report=run)
    said = subprocess.check_output(command("compare", small, plain, "--json"))
    assert 0 < json.loads(said)["whole"] < 1e-4
    subprocess.check_call(command("report", run, "--out", tmp_path / "page.html"))
    assert "can't be read" not in (tmp_path / "page.html").read_text()
    one, two = (
        read(solve(tmp_path / f"{name}.h5", initial=start).volumes[0])
        for name, start in (("a", small), ("b", plain))
    )
    assert 0 < np.linalg.norm(one - two) < 1e-4 * np.linalg.norm(two)


def test_another_dtype_is_the_same_job_but_not_the_same_volume(solve, tmp_path):
    first = solve(out := tmp_path / "v.h5")
    with pytest.raises(NearhitError, match="already exists"):
        solve(out, dtype="float16")
    assert solve(out, dtype="float16", overwrite=True).job == first.job
    with open_volume(out) as volume:
        assert volume.coding.dtype == "float16"


def test_tiff_is_not_compressed(solve, tmp_path):
    with pytest.raises(NearhitError, match="--compress is for HDF5 and Zarr"):
        solve(tmp_path / "v.tiff", compress=True)
