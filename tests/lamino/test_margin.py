import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.simulation import projector
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.solver import margin
from nearhit.lamino.solver.coarse import Cells, Projector


class ThreadGroup:
    def __init__(self, size):
        self.parts, self.barrier = [], threading.Barrier(size, timeout=60)

    def allreduce(self, array):
        self.parts.append(array)
        self.barrier.wait()
        return sum(self.parts)


def wide_scan(**options):
    simulator = Simulator(Simulation(size=48, sample_width=2.5, **options))
    shape = simulator.height, simulator.width, simulator.axis, simulator.slices
    geometry = make_geometry(simulator.angles, simulator.simulation.tilt, *shape, grid=64)
    return geometry, simulator.attenuation()


@pytest.mark.parametrize("tilt", [0, 0.35, -0.35, 0.8])
def test_the_coarse_projector_matches_line_integrals_and_its_adjoint(tilt):
    cells = Cells(-20.5, 20.5, 41)
    coarse = Projector(cells, Cells(-8.5, 8.5, 17), cells, cells, tilt)
    blob = projector.shapes(projector.Kind.BLOB, [4, -5, 1], [11, 8, 6], 1.0, 0.4)
    volume = projector.sample_rows(blob, 41, 17)[::-1].swapaxes(1, 2).reshape(-1, 17)
    angles = np.array([0.0, 0.9, 2.5, 5.0])
    turn = coarse.turn(angles)
    views = coarse.forward(turn, volume)
    expected = projector.project(blob, angles, tilt, 41, 41, 20).swapaxes(1, 2)
    assert np.linalg.norm(views - expected) < 0.04 * np.linalg.norm(expected)
    other = np.random.default_rng(0).random(views.shape, np.float32)
    back = coarse.adjoint(turn, other)
    assert np.vdot(views, other) == pytest.approx(np.vdot(volume, back), rel=1e-4)


@pytest.mark.parametrize("cuts", [(0, 17, 30, 48), (0, 0, 1, 48)])
def test_the_fill_does_not_depend_on_ranks_or_threads(cuts):
    geometry, scan = wide_scan(axis=21.4)
    alone = margin.fill(geometry, margin.solve_coarse(geometry, scan), scan)
    group = ThreadGroup(3)

    def rank(start, stop):
        mine = slice(start, stop)
        with ThreadPoolExecutor(2) as pool:
            coarse = margin.solve_coarse(geometry, scan[mine], mine, group, pool)
        return margin.fill(geometry, coarse, scan[mine], mine)

    with ThreadPoolExecutor(3) as ranks:
        shared = np.concatenate(list(ranks.map(rank, cuts, cuts[1:])))
    np.testing.assert_allclose(shared, alone, atol=1e-5)


def test_every_filled_projection_has_the_same_mass():
    geometry, scan = wide_scan(phantom="tissue")
    masses = margin.fill(geometry, margin.solve_coarse(geometry, scan), scan).sum(axis=(1, 2))
    assert masses.std() < 0.01 * masses.mean()


def test_signed_data_is_filled_with_its_own_sign():
    geometry, scan = wide_scan(phantom="tissue")
    plus, minus = (
        margin.fill(geometry, margin.solve_coarse(geometry, s), s) for s in (scan, -scan)
    )
    assert np.linalg.norm(plus + minus) < 0.03 * np.linalg.norm(plus)
