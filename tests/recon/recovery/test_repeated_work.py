"""What crosses the command's link a second time, when a node that sees no files is lost."""

import threading
from collections import Counter

import numpy as np
import pytest

import nearhit
from benchmarks.reuse.trials import local_change
from nearhit.cluster import cluster_folder
from nearhit.cluster.launch import local
from nearhit.recon.command import serving
from nearhit.recon.job import relay_messages as asked
from nearhit.state.ledger import list_jobs
from tests.recon.jobs import TILT, read, wait_for
from tests.recon.killed_commands import BLIND, at_start, crash

OPTIONS = {"lamino_angle": TILT, "slices": 16, "iterations": 6}
AS_IF_LARGE = """
from nearhit.recon.job import scan_stamp, volume_rows
from nearhit.recon.worker import finishing
finishing._ROUNDED_FROM_BYTES = 0
scan_stamp.file_status = lambda path: (0, 0, 0)
volume_rows._LEAST_STRIP_BYTES = volume_rows._COMMIT_SECONDS = 0
from nearhit.jobs.worker.save_schedule import Schedule
from nearhit.jobs.worker import saving
saving._WAIT_BEFORE_WRITING = 0
saving.Saving._should_stand_by = saving.Saving.wait
Schedule.seconds_of_long_writing = lambda *_: 600
"""


@pytest.fixture(scope="module")
def exact(scan, tmp_path_factory):
    out = tmp_path_factory.mktemp("exact") / "v.h5"
    return read(nearhit.reconstruct(scan, out=out, nodes=1, cache="off", **OPTIONS).volumes[0])


@pytest.fixture
def solve(scan, tmp_path, monkeypatch):
    """Gives the volume and the requests. A node is killed at the first that `is_fatal`.

    Its epoch's later commits are lost: the rows that were on their way could be all the rest.
    """
    requests, serve, one_at_a_time = [], serving.Relay._serve, threading.Lock()
    at_start(tmp_path, monkeypatch, BLIND + AS_IF_LARGE)

    def solve(is_fatal=lambda _: False, name="v.h5", cache="off"):
        def noting(relay, request, payload):
            with one_at_a_time:
                if cache == "on" and isinstance(request, asked.Write):
                    [job] = list_jobs(cluster.registry)
                    wait_for(
                        lambda: list_jobs(cluster.registry)[job].saved_iteration == 6, "a save"
                    )
                if victims or not isinstance(request, asked.Commit) or request.draft.epoch > 1:
                    requests.append(request)
                    if victims and is_fatal(requests):
                        crash(victims.pop())
                    return serve(relay, request, payload)
            wait_for(lambda: of(asked.Begin, requests)[-1].draft.epoch > 1, "the next epoch")
            return b""

        monkeypatch.setattr(serving.Relay, "_serve", noting)
        with local.private(tmp_path / "cluster", 4) as cluster:
            cluster_folder.mark_standing(cluster.folder)
            victims, given = cluster.members()[:1], OPTIONS | {"cluster": cluster.spec}
            report = nearhit.reconstruct(scan, out=tmp_path / name, cache=cache, **given)
        assert len(report.recoveries) == 1 - len(victims)
        return read(tmp_path / name), requests

    return solve


def of(kind, requests):
    return [each for each in requests if isinstance(each, kind)]


def test_only_a_lost_nodes_frames_are_sent_again(solve, exact):
    def times_sent(requests):
        return Counter(
            at for each in of(asked.Read, requests) for at in range(each.start, each.stop)
        )

    volume, requests = solve(lambda requests: len(of(asked.CheckScan, requests)) == 6)
    np.testing.assert_array_equal(volume, exact)
    assert Counter(times_sent(requests).values()) == {1: 48, 2: 16}


@pytest.mark.parametrize("cache", ["off", "on"])
def test_committed_rows_are_not_sent_again(solve, exact, cache):
    """A cached job saves its last iteration while it writes, since no other solve has its bits."""
    volume, requests = solve(lambda requests: len(of(asked.Commit, requests)) == 8, cache=cache)
    np.testing.assert_allclose(volume, exact, rtol=0, atol=(cache == "on") * 1e-4 * exact.max())
    kept = {each.cuts[0] for each in of(asked.Commit, requests)[:8]}
    again = {each.y0 for each in of(asked.Write, requests) if each.draft.epoch > 1}
    assert again and not again & kept


def test_a_cached_volume_travels_rounded_and_no_spot_changes(solve, scan, tmp_path, monkeypatch):
    rounded, _ = solve(cache="on")
    monkeypatch.undo()
    nearhit.reconstruct(scan, out=tmp_path / "direct.h5", nodes=4, cache="on", **OPTIONS)
    assert 0 < local_change(rounded, read(tmp_path / "direct.h5")) < 2.5e-6
