"""Machines with different cores and speeds share the work unevenly, and give the same volume."""

import json
import os
import subprocess
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np

from nearhit.backends.cpu.fista import Fista
from nearhit.cache.local.codes import Damaged
from nearhit.engine.iteration import Engine
from nearhit.jobs.worker.saving import Saving
from tests.faults.recorder import around
from tests.recon.jobs import command, distance, read, start_recon, wait_for

CRASH_AT = 25


@contextmanager
def machines(folder, cores, **environment):
    def nodes_up():
        status = command("cluster", "status", folder / "cluster", "--json")
        return subprocess.run(status, capture_output=True).stdout.count(b'"metrics"') == 3

    with ExitStack() as stack:
        for name, count in zip("abc", cores, strict=True):
            line = command("node", "--cluster", folder / "cluster", "--name", name)
            line += ["--cores", str(count), "--data-dir", str(folder / name)]
            node = subprocess.Popen(line, env=os.environ | {"NEARHIT_MACHINE": name} | environment)
            stack.enter_context(node)
            stack.callback(node.terminate)
        wait_for(nodes_up, "three nodes")
        yield "--cluster", folder / "cluster"


def solve(scan, out, *words):
    job = start_recon(scan, out, *words)
    output = job.communicate(timeout=200)[0]
    assert job.returncode == 0, output


def parts(folder, name):
    return [read(*(folder / node).rglob(f"{name}_y*.h5")) for node in "abc"]


def test_a_machine_with_fewer_cores_holds_fewer_rows_of_the_same_volume(scan, tmp_path):
    with machines(tmp_path, (4, 1, 4)) as cluster:
        solve(
            scan, tmp_path / "exact.h5", *cluster, "--iterations", 3, "--no-cache", "--out-on-nodes"
        )
        solve(scan, tmp_path / "cached.h5", *cluster, "--iterations", 30)
    for count in 3, 30:
        solve(scan, tmp_path / f"{count}.h5", "--nodes", 1, "--iterations", count, "--no-cache")
    exact = parts(tmp_path, "exact")
    assert sorted(part.shape[1] for part in exact) == [7, 28, 29] and exact[1].shape[1] == 7
    assert np.array_equal(np.concatenate(exact, axis=1), read(tmp_path / "3.h5"))
    assert distance(read(tmp_path / "cached.h5"), read(tmp_path / "30.h5")) < 0.01


def slow_down(folder):
    """The middle node's rows take far longer. The epoch ends once, after a save of moved rows."""
    savings = []

    @around(Fista, "step")
    def _(step, self, *arguments):
        with self.domain.timed("tv"):
            time.sleep(0.01 * self.state.shape[0] * (os.environ["NEARHIT_MACHINE"] == "b"))
        return step(self, *arguments)

    @around(Saving, "decide")
    def _(decide, self, *arguments):
        savings[:] = [self]
        return decide(self, *arguments)

    @around(Engine, "_step")
    def _(step, self, done):
        if done == CRASH_AT and not self.team.rank and not Path(folder, "rows").exists():
            savings[0].wait_until_idle()
            Path(folder, "rows").write_text(str(self.backend.local.partition.row_counts[1]))
            raise Damaged("a test ended the epoch")
        return step(self, done)


def test_a_slow_machine_keeps_a_few_rows_and_their_saves_resume(scan, tmp_path):
    call = f"from {__name__} import slow_down\nslow_down({str(tmp_path)!r})\n"
    (tmp_path / "sitecustomize.py").write_text(call)
    paths = os.pathsep.join([str(tmp_path), str(Path(__file__).parents[3])])
    solve(scan, tmp_path / "start.h5", "--nodes", 1, "--iterations", 2, "--no-cache")
    words = "--iterations", 60, "--no-cache", "--initial", tmp_path / "start.h5"
    solve(scan, tmp_path / "alone.h5", "--nodes", 1, *words)
    with machines(tmp_path, (1, 1, 1), PYTHONPATH=paths) as cluster:
        more = "--save-every", 20, "--out-on-nodes", "--report", tmp_path / "run.json"
        solve(scan, tmp_path / "moved.h5", *cluster, *words, *more)
    report, moved = json.loads((tmp_path / "run.json").read_text()), parts(tmp_path, "moved")
    assert (report["nodes"], report["resumed_from"]) == (3, [20])
    assert int((tmp_path / "rows").read_text()) < 12 and moved[1].shape[1] < 12
    assert np.array_equal(np.concatenate(moved, axis=1), read(tmp_path / "alone.h5"))
