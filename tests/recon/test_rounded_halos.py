"""Halos that travel as differences, over a real mesh."""

import json
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import numpy as np
import pytest

from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.lamino.solver.fista import AFTER, BEFORE, Fista
from nearhit.recon.solve.halos import HaloSwap, Neighbours
from tests.recon.jobs import distance, read, simulate, start_recon, wait_for
from tests.recon.test_halos import GEOMETRY, Rows
from tests.recon.test_interruptions import finish, first_save
from tests.recon.test_mesh import on_each_rank

N, STEPS, THRESHOLDS = GEOMETRY.n, 12, (0.1, 0.5)
SPANS = [slice(*ends) for ends in pairwise((0, 2, 4, 20, N))]
DATA = np.random.default_rng(0).normal(size=(N, GEOMETRY.nz, N)).astype(np.float32)
NO_PLANES = np.zeros((GEOMETRY.planes, N, 2, N), np.float32)


def solved(bits, band=1000, upset=lambda *_: None):
    """Two solves' volumes, and the bytes sent. `bits` is for each step."""

    def node(mesh):
        rows = SPANS[mesh.rank]
        with ThreadPoolExecutor(3) as couriers:
            neighbours = Neighbours(mesh, couriers)
            solves = [Fista(Rows(rows, band, None), 1, each, True) for each in THRESHOLDS]
            for step, width in enumerate(bits):
                upset(step, mesh.rank, neighbours, solves)
                for number, solve in enumerate(solves):
                    halos = neighbours.swap(solve, number, width and width // 2)
                    towards = (DATA[rows] - solve.ahead) / 2
                    solve.step(step, NO_PLANES[:, rows], towards, 1, halos)
                mesh.barrier()
        return solves, mesh.bytes_sent

    nodes, sent = zip(*on_each_rank(len(SPANS), node), strict=True)
    solves = list(zip(*nodes, strict=True))
    for parts in solves:
        for earlier, later in pairwise(parts):
            np.testing.assert_array_equal(later.dual_before, earlier.dual[-1:])
    return np.array([np.concatenate([p.volume for p in parts]) for parts in solves]), sum(sent)


@pytest.fixture(scope="module")
def exact():
    return solved([None] * STEPS)


def worst_row(volumes, exact):
    return np.sqrt(np.square(volumes - exact).mean((2, 3)) / np.square(exact).mean((2, 3))).max()


@pytest.mark.parametrize("bits", [8, 16, 32])
def test_each_width_saves_its_bytes_and_keeps_every_row_close(exact, bits):
    volumes, sent = solved([bits] * STEPS)
    assert worst_row(volumes, exact[0]) <= {8: 2**-8, 16: 1e-4, 32: 0}[bits]  # the dual has 16 bits
    assert sent <= exact[1] * min(1.001 * 2 * (2 + 4 * bits) / (4 * N) + 0.001, 1)


def test_rounding_does_not_depend_on_bands_or_on_which_rows_are_late(monkeypatch):
    expected, _ = solved([8] * STEPS)
    monkeypatch.setattr(HaloSwap, "is_late", lambda self, side: side in self.sides)
    for band in 1, 1000:
        np.testing.assert_array_equal(solved([8] * STEPS, band)[0], expected)


def test_the_width_may_change_and_rounding_may_stop(exact):
    volumes, _ = solved([None, 16, 8, 32, 8, None, None, 16, 8, 8, 16, 8])
    assert 0 < worst_row(volumes, exact[0]) < 2**-8


def test_a_reset_solve_forgets_its_rows():
    def reset(step, rank, neighbours, solves):
        for solve in solves if step == 3 else ():
            solve.reset()

    after_one, after_other = (solved([first] * 3 + [8] * 3, upset=reset)[0] for first in (8, 16))
    np.testing.assert_array_equal(after_one, after_other)


@pytest.mark.parametrize("side", [BEFORE, AFTER])
@pytest.mark.parametrize("which", ["own", "other"])
def test_a_damaged_row_travels_whole(exact, side, which):
    def damage(step, rank, neighbours, solves):
        if step == STEPS - 2 and rank == 2:
            getattr(neighbours.seams[1][side], which).values[0, 3] = np.nan

    (_, usual), (volumes, sent) = solved([8] * STEPS), solved([8] * STEPS, upset=damage)
    assert worst_row(volumes, exact[0]) < 2**-8
    assert DATA[0].nbytes / 2 < sent - usual <= DATA[0].nbytes


@pytest.mark.parametrize("bits", [None, 8])
def test_detours_change_no_bit(bits):
    def divert(step, rank, neighbours, solves):
        neighbours.mesh.barrier()  # as in `choose`, so that every node is ready to relay
        neighbours.detours.slow = {0, 2}

    (expected, usual), (volumes, sent) = solved([bits] * 3), solved([bits] * 3, upset=divert)
    np.testing.assert_array_equal(volumes, expected)
    assert sent > 1.3 * usual


def test_a_sweep_that_resumes_on_other_nodes_stays_on_course(tmp_path, monkeypatch):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    scan, report = tmp_path / "scan.h5", tmp_path / "run.json"
    simulate(scan, size=128, slices=16)
    words = ("--tv-weight", "1,3", "--iterations", 120, "--save-every", 20, "--report", report)
    finish(start_recon(scan, tmp_path / "e.h5", *words, "--no-cache", "--nodes", 1))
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
