"""A save that has lost its data term goes on, since the scan can give that again."""

import numpy as np
import pytest

import nearhit
from nearhit.state.packs import PAGE
from tests.recon import hooks
from tests.recon.jobs import TILT, distance, read, simulate

ITERATIONS = 40
JOB = {"lamino_angle": TILT, "slices": 8, "rotation_axis": 24, "no_cache": True, "nodes": 2}
JOB |= {"iterations": ITERATIONS, "save_every": 10}


def stop_after(iteration, gate, scan, **job):
    """Returns the packs of the job's first save, which by now hold only what lasts."""

    def interrupt(progress):
        if (progress.saved_iteration or 0) >= iteration:
            raise KeyboardInterrupt

    with gate.shut(iteration + 5), pytest.raises(KeyboardInterrupt):
        nearhit.reconstruct(scan, progress=interrupt, **job)
    return sorted(job["out"].parent.glob("*.work/nodes/*/state/*/1-0-*.pack"))


def garble(pack):
    pack.write_bytes(bytes(PAGE).ljust(pack.stat().st_size, b"x"))


@pytest.mark.parametrize("case", ["deleted", "one pack garbled", "warm", "offloaded"])
def test_a_lost_data_term_is_made_again_and_no_iteration_is(case, tmp_path, gate, monkeypatch):
    simulate(scan := tmp_path / "scan.h5", size=48, slices=8, sample_width=2.0)  # so with refills
    job = dict(JOB)
    if case == "warm":
        [job["initial"]] = nearhit.reconstruct(scan, out=tmp_path / "start.h5", **job).volumes
    whole = nearhit.reconstruct(scan, out=tmp_path / "whole.h5", **job)
    job["out"] = tmp_path / "v.h5"
    packs = stop_after(20, gate, scan, **job)
    assert len(packs) == 4
    for pack in packs:
        if case != "one pack garbled":
            pack.unlink()
        elif pack.name == packs[0].name:
            garble(pack)
    if case == "offloaded":
        hooks.use(monkeypatch, tmp_path, "offloaded")
    report = nearhit.reconstruct(scan, **job)
    assert (len(report.resumed_from), report.discarded) == (1, 0)
    assert report.resumed_from[0] >= 20 and "read" in report.phases
    if case == "offloaded":
        assert distance(read(job["out"]), read(whole.volumes[0])) < 1e-5
    else:
        np.testing.assert_array_equal(read(job["out"]), read(whole.volumes[0]))


def test_a_data_term_that_was_made_again_is_saved_again(tmp_path, gate, monkeypatch):
    simulate(scan := tmp_path / "scan.h5", size=48, slices=8)
    job = JOB | {"out": tmp_path / "v.h5"}
    for pack in stop_after(20, gate, scan, **job):
        pack.unlink()
    hooks.use(monkeypatch, tmp_path, "shared", fail=(35,))
    report = nearhit.reconstruct(scan, **job)
    assert report.resumed_from[-1] >= 30 and "read" not in report.phases
