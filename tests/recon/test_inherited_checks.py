"""A job that an earlier release examined goes on only if it passes today's checks."""

import h5py
import pytest

import nearhit
from nearhit import NearhitError
from nearhit.cluster.handle import Cluster
from nearhit.state.ledger import finding_key, list_jobs
from tests.recon.jobs import TILT, simulate
from tests.recon.test_last_steps import at_start

OPTIONS = {"lamino_angle": TILT, "slices": 16, "iterations": 60, "no_cache": True, "nodes": 2}
LACKS_THE_CHECKS = """
from nearhit.lamino.checks.examine import Verdict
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
        solve(save_every=10, progress=interrupt)
    registry = Cluster.open(tmp_path / "v.h5.work").registry
    [record] = list_jobs(registry).values()
    registry.delete(finding_key(record.run, "examined"))
    if refusal:
        with pytest.raises(NearhitError, match=f"{refusal}.*earlier release"):
            solve()
    assert solve(no_checks=bool(refusal)).resumed_from[-1] >= 10
