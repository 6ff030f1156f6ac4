"""`--copies`, from the user's side."""

import json
import subprocess
from collections import Counter

import pytest

import nearhit
from nearhit import NearhitError
from nearhit.cluster.handle import Cluster
from nearhit.state.ledger import list_jobs
from tests.recon.jobs import TILT, command

OPTIONS = {"lamino_angle": TILT, "slices": 16, "iterations": 600, "no_cache": True, "save_every": 5}


def test_a_private_cluster_gets_a_node_for_each_copy_and_a_resume_keeps_them(scan, tmp_path, gate):
    def stop_after(iteration, **more):
        def interrupt(progress):
            if (progress.saved_iteration or 0) >= iteration:
                raise KeyboardInterrupt

        with gate.shut(iteration + 100), pytest.raises(KeyboardInterrupt):
            nearhit.reconstruct(scan, out=tmp_path / "v.h5", progress=interrupt, **OPTIONS, **more)
        [record] = list_jobs(Cluster.open(tmp_path / "v.h5.work").registry).values()
        packs = Counter(pack.name for pack in tmp_path.glob("v.h5.work/nodes/*/state/*/*.pack"))
        assert packs[record.saved.manifest.pack] == 3
        return record.saved.iteration

    stop_after(stop_after(5, copies=3) + 5, nodes=4)


@pytest.mark.parametrize(("copies", "error"), [(1, "at least 2"), (3, "needs as many nodes")])
def test_a_number_that_cannot_be_kept_is_refused(scan, tmp_path, copies, error):
    with pytest.raises(NearhitError, match=f"--copies .*{error}"):
        nearhit.reconstruct(scan, out=tmp_path / "v.h5", nodes=2, copies=copies, **OPTIONS)


def test_the_plan_counts_them():
    words = "plan", "--shape", 90, 64, 64, "--lamino-angle", TILT, "--nodes", 4, "--json"
    two, three = (
        json.loads(subprocess.check_output(command(*words, "--copies", n))) for n in (2, 3)
    )
    assert 2 * three["saves_disk"] == 3 * two["saves_disk"] > 0
