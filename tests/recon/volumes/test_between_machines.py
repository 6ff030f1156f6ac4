"""Jobs over sockets, which take other ways than on shared memory."""

import json
import os
import time

import numpy as np
import pytest

import nearhit
from benchmarks.reuse.trials import local_change
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.state.offload.first_touch import touching
from nearhit.state.offload.pager import in_memory
from tests.recon.interrupted import finish, first_save
from tests.recon.jobs import distance, read, simulate, start_recon, wait_for
from tests.recon.killed_commands import at_start

ONLY_THE_SET_UP_IS_ROUNDED = """
import pathlib
from nearhit.engine import iteration
from nearhit.recon.worker.epoch import Epoch
from nearhit.team.groups import Groups
iteration.Engine._new_solve = lambda self, number: iteration.ExactSolve(
    self.backend.exact(number, self._step_for(self._weights[number]))
)
if {}:
    from nearhit.team import groups
    groups.MOST_UNGROUPED, Groups.should_relay = 1, lambda *_: True

def counting(self, read=Epoch._read):
    before, refills = self._mesh.bytes_sent, read(self)
    if self._leads:
        pathlib.Path("{}/sent").write_text(f"{{before}} {{self._mesh.bytes_sent - before}}")
    return refills

Epoch._read = counting
"""


LATE_NODES = """
import time
from nearhit.team.socket_exchange import SocketExchange

def start(self, *arguments, start=SocketExchange.start, **options):
    trip = start(self, *arguments, **options)
    source = arguments[1].spans[self._mesh.rank]
    while options.get("is_pool_busy") and source.start == source.stop and trip._awaited_rows:
        time.sleep(0.01)
    time.sleep(0.1 * bool(options.get("is_pool_busy")))
    return trip

SocketExchange.start = start
"""


def test_a_node_without_views_may_get_all_its_spectra_at_once(tmp_path, monkeypatch):
    simulate(scan := tmp_path / "scan.h5", size=32, slices=8, angles=2)
    job = {"lamino_angle": 20, "slices": 8, "iterations": 2, "no_checks": True, "no_cache": True}
    alone = nearhit.reconstruct(scan, out=tmp_path / "alone.h5", nodes=1, rotation_axis=16, **job)
    (tmp_path / "sitecustomize.py").write_text(LATE_NODES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setenv("NEARHIT_SOCKETS_ONLY", "1")
    team = nearhit.reconstruct(scan, out=tmp_path / "team.h5", nodes=3, rotation_axis=16, **job)
    assert team.nodes == 3 and np.array_equal(read(team.volumes[0]), read(alone.volumes[0]))


@pytest.mark.parametrize(
    ("recipe", "options"),
    [
        ({}, {}),
        ({"axis": 60.5, "sample_width": 1.4}, {}),  # a refill
        ({}, {"remove_stripe_method": "fw"}),
    ],
)
def test_sockets_give_the_same_volume_and_misfit(tmp_path, monkeypatch, recipe, options):
    scan = tmp_path / "scan.h5"
    write_scan(Simulator(Simulation(size=128, slices=48, seed=3, **recipe)), scan)
    options = options | {"slices": 48, "no_cache": True, "iterations": 20, "nodes": 3}
    shared = nearhit.reconstruct(scan, lamino_angle=20, out=tmp_path / "shared.h5", **options)
    monkeypatch.setenv("NEARHIT_SOCKETS_ONLY", "1")
    apart = nearhit.reconstruct(scan, lamino_angle=20, out=tmp_path / "apart.h5", **options)
    assert apart.bytes_sent > 5 * shared.bytes_sent
    assert np.array_equal(read(apart.volumes[0]), read(shared.volumes[0]))
    assert apart.misfit == pytest.approx(shared.misfit, rel=2e-3)


@pytest.mark.parametrize("nodes, is_relayed", [(3, False), (4, True)])
def test_a_cached_set_up_sends_a_third_less_and_moves_no_spot(
    tmp_path, monkeypatch, nodes, is_relayed
):
    at_start(tmp_path, monkeypatch, ONLY_THE_SET_UP_IS_ROUNDED.format(is_relayed, tmp_path))
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    simulate(scan := tmp_path / "scan.h5", size=256, slices=16, angles=128, height=108)
    volumes, sent = {}, {}
    for cache in "off", "on":
        given = {"lamino_angle": 20, "slices": 16, "nodes": nodes, "cache": cache}
        volumes[cache] = read(nearhit.reconstruct(scan, out=tmp_path / cache, **given).volumes[0])
        sent[cache] = np.loadtxt(tmp_path / "sent")
    assert sent["on"][0] < sent["off"][0] - 400_000  # the kernels' lags, and the small copy
    assert sent["on"][1] < 0.72 * sent["off"][1]
    assert 0 < local_change(volumes["on"], volumes["off"]) < 3e-6


def test_a_sweep_that_resumes_on_other_nodes_stays_on_course(tmp_path, monkeypatch, gate):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    scan, report = tmp_path / "scan.h5", tmp_path / "run.json"
    simulate(scan, size=128, slices=16)
    words = ("--tv-weight", "1,3", "--iterations", 120, "--save-every", 20, "--report", report)
    finish(start_recon(scan, tmp_path / "e.h5", *words, "--no-cache", "--nodes", 1))
    with gate.shut(80):
        process = start_recon(scan, tmp_path / "v.h5", *words, "--nodes", 4)
        work = tmp_path / "v.h5.work"
        wait_for(lambda: first_save(work), "a save of the state")
        process.terminate()
        process.communicate(timeout=100)
    finish(start_recon(scan, tmp_path / "v.h5", *words, "--nodes", 3))
    run = json.loads(report.read_text())
    assert min(run["resumed_from"]) > 0
    assert run["near_misses"] > 0
    for weight in "1.0", "3.0":
        exact, cached = (read(tmp_path / f"{name}_tv{weight}.h5") for name in "ev")
        assert distance(cached, exact) < 0.003


def test_touching_ahead_supplies_pages_and_changes_no_value():
    array = in_memory((64, 1 << 20), np.uint8)
    array[3] = 7
    with open("/proc/self/pagemap", "rb", buffering=0) as pages, touching([array], 2):
        last = 8 * ((array.ctypes.data + array.nbytes - 1) // os.sysconf("SC_PAGE_SIZE"))
        deadline = time.monotonic() + 60
        while not os.pread(pages.fileno(), 8, last)[7] >> 7:  # the bit for a present page
            assert time.monotonic() < deadline
            time.sleep(0.01)
    assert array.sum(axis=1).tolist() == [(row == 3) * (7 << 20) for row in range(64)]
