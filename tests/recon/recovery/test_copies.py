"""`--copies`, from the user's side."""

import json
import os
import subprocess
from collections import Counter

import pytest

import nearhit
from nearhit import NearhitError
from nearhit.cluster import cluster_folder
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.cluster.membership import control
from nearhit.state.ledger import list_jobs
from tests.recon.jobs import TILT, command, wait_for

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


@pytest.fixture
def standing(tmp_path, gate):
    with local.private(tmp_path / "cluster", 3) as cluster:
        cluster_folder.mark_standing(cluster.folder)
        yield cluster


@pytest.mark.parametrize(("first", "second"), [(None, 3), (3, None)])
def test_a_running_job_has_the_number_that_was_last_given(
    scan, tmp_path, gate, standing, first, second
):
    """Even before its first save. The second command also has it save sooner."""

    def attach(until, **more):
        def interrupt(progress):
            if until(progress):
                raise KeyboardInterrupt

        options = OPTIONS | more | {"cluster": standing.spec, "progress": interrupt}
        with pytest.raises(KeyboardInterrupt):
            nearhit.reconstruct(scan, out=tmp_path / "v.h5", **options)

    beats = set()
    with gate.shut(1):
        attach(lambda progress: progress.state == "solving", copies=first, save_every=500)
        attach(lambda progress: beats.add(progress.beat) or len(beats) > 4, copies=second)
        if first:  # as for a queued job, the team that saves has seen only the second command
            os.kill(control.probe(standing.members()[0], standing.secret).pids.workers[0], 9)
            wait_for(lambda: only_job(standing).epoch > 1, "another epoch")
        with gate.shut(8):
            wait_for(lambda: only_job(standing).saved_iteration, "a save", 60)
            wait_for(lambda: set(packs_in(standing).values()) == {3}, "the older save to go", 5)
            assert only_job(standing).saved.copies == 3


def only_job(cluster):
    [record] = list_jobs(cluster.registry).values()
    return record


def packs_in(cluster):
    return Counter(pack.name for pack in cluster.folder.glob("nodes/*/state/*/*.pack"))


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
