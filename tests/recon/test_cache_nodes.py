"""An offloaded job that reads from cache-only nodes, which are killed or paused."""

import json
import os
import signal

import pytest

import nearhit
from nearhit.cluster.launch import local
from nearhit.recon.solve.entries.borrowed_memory import ShareTrials
from tests.cache.storage_rig import scrape
from tests.recon.jobs import TILT, read, simulate
from tests.recon.test_memory import NODES, SLICES, needs_of, one_core_a_node  # noqa: F401

ITERATIONS, FAULT_AT = 30, 22
# Whether the nodes pay is up to this machine, so the workers are made to use them.
HOOKS = """
import json, os
from nearhit.cache.remote.deposits import Deposits
from nearhit.recon.solve.entries.borrowed_memory import ShareTrials
from nearhit.recon.solve.solver import Solver

shares = iter([1.0, 1.0, 0.5, 1.0, 0.0])  # a copy that missed a write must not come back
ShareTrials.next_share = lambda self: next(shares, 1.0)
step = Solver.step


def step_with_faults(self, normal, iteration, tally):
    orders = json.load(open(os.environ["ORDERS"]))
    Deposits.deadline = orders["deadline"] if iteration >= orders["at"] else 5.0
    if self._workspace.mesh.rank == 0:
        if iteration == orders["at"]:
            for pid in orders["pids"]:
                os.kill(pid, orders["signal"])
        with open(os.environ["ORDERS"] + ".log", "a") as log:
            print(normal.added_to(tally).hits_remote, file=log)
    return step(self, normal, iteration, tally)


Solver.step = step_with_faults
"""


@pytest.fixture(scope="module")
def scan(tmp_path_factory):
    path = tmp_path_factory.mktemp("scan") / "scan.h5"
    return path, needs_of(simulate(path, size=96, slices=SLICES)).least_memory


def solve(scan, out, **options):
    job = {"lamino_angle": TILT, "slices": SLICES, "iterations": ITERATIONS}
    return nearhit.reconstruct(scan[0], out=out, **job | options)


@pytest.fixture
def with_cache_nodes(scan, tmp_path, monkeypatch, one_core_a_node):  # noqa: F811
    """Runs the job, checks its volume, and gives its report and its remote hits by iteration."""

    def run(fault=None, **options):
        solve(scan, out := tmp_path / "volume.h5", nodes=NODES, memory=scan[1], **options)
        alone = out.rename(tmp_path / "alone.h5")  # the same job again has the same keys
        (tmp_path / "sitecustomize.py").write_text(HOOKS)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        monkeypatch.setenv("ORDERS", str(orders := tmp_path / "orders"))
        with local.private(tmp_path / "c", NODES, scan[1], 64 << 20, cache_nodes=2) as cluster:
            nodes = [member.pids for member in cluster.members() if member.cache_only]
            pids = [pid for node in nodes for pid in (node.cache, node.agent) if fault]
            deadline = 0.005 if fault else 5.0
            told = {"at": FAULT_AT, "pids": pids, "signal": fault, "deadline": deadline}
            orders.write_text(json.dumps(told))
            try:
                report = solve(scan, out, cluster=cluster.spec, **options)
                assert fault or all(scrape(m)["fetches"] for m in cluster.members() if m.cache_only)
            finally:
                for pid in pids if fault == signal.SIGSTOP else ():
                    os.kill(pid, signal.SIGCONT)
        assert not report.recoveries
        assert (read(out) == read(alone)).all()
        return report, list(map(int, (tmp_path / "orders.log").read_text().split()))

    return run


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_losing_the_cache_nodes_costs_only_remote_hits(with_cache_nodes, fault):
    report, remote = with_cache_nodes(fault)
    before = "".join(report.hits[: FAULT_AT - 1]).count("1")
    assert remote[FAULT_AT - 1] == before > 0
    assert report.hits_remote == before < report.hits_remote + report.hits_local


def test_the_exact_solve_reads_from_them_too(with_cache_nodes):
    with_cache_nodes(no_cache=True, iterations=9)


def shares_chosen(seconds, iterations=80):
    """`seconds(iteration, share)` is for an iteration that computes every plane."""
    trials, chosen = ShareTrials(), []
    for iteration in range(iterations):
        chosen.append(share := trials.next_share())
        missed, whole = 1 if iteration < 10 else 0.2 + iteration % 3 / 5, seconds(iteration, share)
        filling = share > min([0, 0, *chosen][-3:-1])  # which takes two slow iterations
        whole *= 1 + filling
        trials.record(whole * (0.25 + missed) / 2, whole / 2, missed, 1 + filling)
    return chosen


@pytest.mark.parametrize("best", [0.0, 0.5, 1.0])
def test_the_fastest_share_is_used_whatever_the_hit_rate(best):
    assert shares_chosen(lambda _, share: 1 + abs(share - best) / 4).count(best) >= 66


def test_nodes_that_gain_nothing_are_left_alone():
    assert shares_chosen(lambda _, share: 1 - share / 50).count(0.0) >= 66


def test_a_link_that_slows_down_is_given_up():
    chosen = shares_chosen(lambda i, share: 1 + share * (1 if i >= 30 else -0.3))
    assert chosen[29] == 1 and chosen[36:].count(0.0) >= 36


def test_a_passing_disturbance_is_soon_forgotten():
    chosen = shares_chosen(lambda i, share: 1.6 if 20 <= i < 24 else 1.5 - share / 2)
    assert chosen[24] < 1 and chosen[36:].count(1.0) >= 40
