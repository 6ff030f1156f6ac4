"""The array-library operators against the native ones: on NumPy, and on CuPy if there is a GPU.

pytest experiments/solver/gpu
"""

import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from experiments.solver.gpu import portable
from experiments.solver.gpu.device import DevicePlanes, DeviceSolver, make_planes
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.solver import serial


@pytest.fixture(params=portable.DEVICES)
def device(request):
    try:
        portable.library(request.param)
    except NearhitError as error:
        pytest.skip(str(error))
    return request.param


@pytest.mark.parametrize("n", [22, 38, 64])
@pytest.mark.parametrize(
    "angles", [np.arange(12) * np.pi / 6, np.arange(12) * np.pi / 6 + 0.1, np.arange(9) / 3]
)
def test_planes_from_many_threads(device, n, angles):
    geometry = make_geometry(angles, 30, 20, n, slices=8, weighting=0.5)
    host, planes = serial.Operator(geometry), DevicePlanes(geometry, device)
    expected = np.random.default_rng(n).standard_normal(host.work.shape, np.float32)
    found, strided = expected.copy(), expected.swapaxes(0, 1).copy().swapaxes(0, 1)
    with ThreadPoolExecutor(4) as pool:
        for operator, arrays in (host.planes, expected), (planes, found), (planes, strided):
            list(pool.map(operator.apply, host.kernels, arrays))
    assert np.linalg.norm(found - expected) < 1e-5 * np.linalg.norm(expected)
    np.testing.assert_array_equal(strided, found)


@pytest.mark.parametrize(("threshold", "nonnegative"), [(0.01, True), (0.01, False), (0, True)])
def test_a_whole_solve(device, threshold, nonnegative):
    geometry = make_geometry(np.arange(30) / 5, 25, 30, 41, 19.3, 11, weighting=0.5)
    truth = np.zeros((geometry.n, geometry.nz, geometry.n), np.float32)
    truth[10:25, 2:8, 12:30] = 1
    padded = serial.Operator(geometry).project(truth)
    solver = DeviceSolver(geometry, padded, threshold, nonnegative, device)
    for _ in range(30):
        solver.step()
    expected = solver.xp.asarray(serial.solve(geometry, padded, threshold, 30, nonnegative))
    assert solver.xp.linalg.norm(solver.x - expected) < 2e-4 * solver.xp.linalg.norm(expected)


def test_a_missing_device_is_named(monkeypatch):
    geometry = make_geometry([0.0], 20, 8, 8)
    monkeypatch.setitem(sys.modules, "cupy", None)
    with pytest.raises(NearhitError, match="needs an NVIDIA GPU, and CuPy"):
        make_planes(geometry, "cuda")
    with pytest.raises(NearhitError, match="one of cpu, cuda"):
        make_planes(geometry, "tpu")
