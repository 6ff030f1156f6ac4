"""A job that was examined before 0.3.0 goes on, and is doubtful unless it passes today's checks."""

import h5py
import msgspec
import pytest
from msgspec.structs import replace

import nearhit
from nearhit import DoubtfulVolume
from nearhit.cluster.handle import Cluster
from nearhit.recon.job.findings import as_solved
from nearhit.recon.job.migration import read_spec
from nearhit.state.ledger import Ledger, list_jobs
from tests.recon.jobs import TILT, simulate
from tests.recon.killed_commands import at_start

OPTIONS = {"lamino_angle": TILT, "slices": 16, "iterations": 60, "no_cache": True, "nodes": 2}
LACKS_THE_CHECKS = """
from nearhit.checks.geometry.examine import Verdict
from nearhit.recon.worker import settling
settling.examine = lambda *_: Verdict({axis}, 0.0)
"""


@pytest.mark.parametrize(
    ("listed", "found_axis", "refusal"),
    [(180, 32, None), (360, 32, "fits a half turn"), (180, 35, "another rotation axis")],
)
def test_it_is_examined_again(tmp_path, monkeypatch, gate, listed, found_axis, refusal):
    def solve(**more):
        return nearhit.reconstruct(scan, out=tmp_path / "v.h5", **OPTIONS, **more)

    def interrupt(progress):
        if progress.saved_iteration:
            raise KeyboardInterrupt

    simulate(scan := tmp_path / "scan.h5", arc=180)
    with h5py.File(scan, "a") as file:
        file["exchange/theta"][...] *= listed / 180
    with gate.shut(50), monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        at_start(tmp_path, patch, gate.code + LACKS_THE_CHECKS.format(axis=float(found_axis)))
        solve(save_every=10, progress=interrupt, rotation_axis="auto")
    registry = Cluster.open(tmp_path / "v.h5.work").registry
    [(job, record)] = list_jobs(registry).items()
    spec = as_solved(registry, read_spec((ledger := Ledger(registry, job)).spec()), record)
    ledger.store_spec(msgspec.json.encode(replace(spec, inherited=record.saved.iteration)))
    if refusal:
        with pytest.raises(DoubtfulVolume, match=f"{refusal}.*earlier release") as raised:
            solve()
    assert (raised.value.report if refusal else solve()).resumed_from[-1] >= 10
