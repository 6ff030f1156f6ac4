"""The public projector, against exact line integrals and inside other libraries."""

import copy
import multiprocessing
import pickle
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from scipy.sparse.linalg import lsqr

import nearhit
from nearhit.checking import real_array

ANGLES = np.random.default_rng(0).uniform(-200, 400, 23)
SCANS = [  # tilt, detector, slices, axis, size
    (20, (40, 48), 24, None, None),
    (-33, (41, 49), 25, 17.3, None),
    (61, (12, 64), 24, 55.5, None),
    (0, (30, 48), 24, 26.25, None),
    (0, (9, 48), 27, 24, None),
    (0.5, (90, 48), 24, 0, None),
    (25, (1, 40), 24, None, 72),
    (-85, (100, 120), 24, 70, 48),
]


def make(tilt, detector, slices, axis, size=None):
    return nearhit.Projector(nearhit.Geometry(ANGLES, tilt, detector, slices, axis), size)


def distance(found, expected):
    return np.linalg.norm(found - expected) / np.linalg.norm(expected)


def gaussians(projector, reach=0.75):
    """A volume of blobs, four of them towards its corners, and their exact line integrals."""
    g, (nz, n, _) = projector.geometry, projector.volume_shape
    z, y, x = np.ogrid[:nz, :n, :n]
    _, row, col = np.ogrid[:1, : g.detector[0], : g.detector[1]]
    a, t = np.radians(g.lamino_angle), np.radians(g.angles)[:, None, None]
    axis = g.detector[1] / 2 if g.rotation_axis is None else g.rotation_axis
    volume, frames, far, width = 0, 0, reach * n / 2 - 1, 2.2
    corners = [(far, far, 3), (-far, far, -4), (far, -far, 0), (-far, -far, 5)]
    for X, Y, Z in [*corners, (1.5, -2, 0.3)]:
        squares = (x - n // 2 - X) ** 2 + (n - 1 - y - n // 2 - Y) ** 2 + (z - nz // 2 - Z) ** 2
        volume += np.exp(-squares / width**2)
        u = axis + X * np.cos(t) + Y * np.sin(t)
        v = g.detector[0] // 2 + (Y * np.cos(t) - X * np.sin(t)) * np.sin(a) + Z * np.cos(a)
        frames += np.sqrt(np.pi) * width * np.exp(-((col - u) ** 2 + (row - v) ** 2) / width**2)
    return volume, frames


@pytest.mark.parametrize("scan", SCANS)
def test_forward_gives_line_integrals_on_the_true_detector(scan):
    volume, frames = gaussians(projector := make(*scan))
    assert distance(projector.forward(volume), frames) < 1e-4


@pytest.mark.parametrize("scan", [*SCANS, (20, (1, 2), 1, None), (0, (1, 16), 1, None)])
def test_the_adjoint_passes_the_dot_test(scan, each_width):
    projector, random = make(*scan), np.random.default_rng(1)
    x, y = random.normal(size=projector.volume_shape), random.normal(size=projector.frames_shape)
    left, right = np.vdot(projector.forward(x), y), np.vdot(x, projector.adjoint(y))
    assert left == pytest.approx(right, rel=1e-4)


@pytest.mark.parametrize("tilt", [20, -40, 0])
def test_normal_is_the_product_for_a_sample_that_fits(tilt):
    volume, _ = gaussians(projector := make(tilt, (50, 48), 24, 25.4), reach=0.45)
    assert distance(projector.normal(volume), projector.adjoint(projector.forward(volume))) < 1e-3


@pytest.mark.parametrize("angles", [ANGLES, np.arange(24) * 15, np.arange(24) * 15 + 4])
def test_normal_leaves_out_the_same_aliases_at_a_steep_tilt(angles):
    projector = nearhit.Projector(nearhit.Geometry(angles, 70, (100, 120), 24), size=48)
    z, y, x = np.ogrid[-12:12, -24:24, -24:24]
    ripple = np.cos(2.1 * x) * np.exp(-(x**2 + y**2 + 4 * z**2) / 50)
    assert distance(projector.normal(ripple), projector.adjoint(projector.forward(ripple))) < 1e-3


def test_any_layout_of_an_array_gives_the_same_frames_and_is_left_alone():
    projector = make(*SCANS[0])
    volume = gaussians(projector)[0].astype(np.float32)
    volume.flags.writeable = False
    frames = projector.forward(volume)
    for same in np.asfortranarray(volume), volume.astype(">f8"), volume[::-1].copy()[::-1]:
        assert np.array_equal(copy.deepcopy(projector).forward(same), frames)


def test_scipy_solves_with_it():
    _, frames = gaussians(projector := make(*SCANS[1]))
    found = lsqr(projector, frames.ravel(), iter_lim=60)[0]
    assert distance(projector @ found, frames.ravel()) < 0.01
    assert np.array_equal(projector.H @ frames.ravel(), projector.adjoint(frames).ravel())


def test_pylops_and_pyproximal_solve_with_it():
    pylops, pyproximal = map(pytest.importorskip, ("pylops", "pyproximal"))
    volume, frames = gaussians(projector := make(*SCANS[0]))
    misfit = pyproximal.L2(pylops.aslinearoperator(projector), frames.ravel())
    found = pyproximal.optimization.primal.ProximalGradient(
        misfit, pyproximal.Box(lower=0), np.zeros(volume.size), tau=1 / 1200, niter=80,
        acceleration="fista",
    )  # fmt: skip
    assert distance(found, volume.ravel()) < 0.1


def test_pytorch_differentiates_it_twice_over_a_batch():
    torch = pytest.importorskip("torch")
    volume, _ = gaussians(projector := make(*SCANS[1]))
    batch = torch.tensor(np.stack([volume, 2 * volume]), requires_grad=True)
    frames = projector.torch()(batch)
    (gradient,) = torch.autograd.grad(frames.square().sum() / 2, batch, create_graph=True)
    (curvature,) = torch.autograd.grad((gradient * batch.detach()).sum(), batch)
    expected = 2 * projector.adjoint(projector.forward(volume))
    assert frames.dtype == torch.float64
    assert distance(gradient[1].detach().numpy(), expected) < 1e-5
    assert distance(curvature[1].numpy(), expected) < 1e-5


def test_pytorch_maps_it_pushes_tangents_through_it_and_saves_it():
    torch = pytest.importorskip("torch")
    volume, _ = gaussians(projector := make(*SCANS[1]))
    function, frames = pickle.loads(pickle.dumps(projector.torch())), projector.forward(volume)
    one, two = torch.tensor(volume), torch.tensor(2 * volume)
    assert distance(torch.func.jvp(function, (two,), (one,))[1].numpy(), frames) < 1e-6
    gradient = torch.func.grad(lambda x: function(x).square().sum() / 2)
    gradients = torch.func.vmap(gradient, 2)(torch.stack([two, one], 2))
    assert distance(gradients[1].numpy(), projector.adjoint(frames)) < 1e-6


def products(projector, level):
    volume = level * gaussians(projector)[0]
    return projector.adjoint(projector.forward(volume)), projector.normal(volume)


def test_threads_share_projectors():
    projectors = [make(*SCANS[0]), make(*SCANS[3])] * 12
    expected = list(map(products, copy.deepcopy(projectors), range(24)))
    with ThreadPoolExecutor(6) as pool:
        assert np.array_equal(list(pool.map(products, projectors, range(24))), expected)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_projects_after_its_parent():
    expected = products(projector := make(*SCANS[0]), 1)
    with multiprocessing.get_context("fork").Pool(1) as child:
        assert np.array_equal(child.apply_async(products, (projector, 1)).get(120), expected)


def test_the_last_projector_gives_back_the_threads_and_memory(monkeypatch):
    monkeypatch.setattr("nearhit.arrays.workers._in_use", in_use := weakref.WeakValueDictionary())
    first, second = make(*SCANS[0]), make(*SCANS[1])
    products(first, 1), products(second, 1)
    assert len(in_use) == 1
    del first, second
    assert not in_use


def test_a_masked_vector_is_refused():
    projector = make(*SCANS[0])
    for operator in projector, projector.H:
        with pytest.raises(ValueError, match="masked"):
            operator.matvec(np.ma.masked_all(operator.shape[1]))


def test_a_geometry_takes_what_numpy_loads(tmp_path):
    fields = {"angles": ANGLES, "lamino_angle": 20.5, "detector": (40, 48), "slices": 8}
    np.savez(tmp_path / "geometry.npz", **fields)
    with np.load(tmp_path / "geometry.npz") as loaded:
        assert nearhit.Geometry(**loaded) == nearhit.Geometry(**fields)


@pytest.mark.parametrize("method", ["forward", "adjoint", "normal"])
@pytest.mark.parametrize(
    ("spoil", "error"),
    [
        (lambda a: a[1:], "must have the shape"),
        (lambda a: a * 1j, "dtype is complex128"),
        (lambda a: None, "must hold real numbers"),
        (lambda a: "scan.h5", "must hold real numbers"),
        (lambda a: a * 1e40, r"\[\d+, 0, 0\] is inf"),
        (lambda a: np.put(a, 50, np.nan) or a, r"\[0, 1, 2\] is nan"),
        (lambda a: np.ma.masked_equal(a, 1), "masked"),
    ],
)
def test_a_bad_array_is_named(method, spoil, error):
    projector = make(*SCANS[0])
    shape = projector.frames_shape if method == "adjoint" else projector.volume_shape
    with pytest.raises(nearhit.NearhitError, match=error):
        getattr(projector, method)(spoil(np.ones(shape)))


@pytest.mark.parametrize(
    ("change", "error"),
    [
        ({"angles": []}, "rotation angles"),
        ({"angles": [0, np.nan]}, "finite"),
        ({"lamino_angle": 90}, "between -85 and 85"),
        ({"lamino_angle": "20"}, "lamino_angle must be a finite number"),
        ({"detector": 48}, r"\(rows, columns\)"),
        ({"detector": (40, 4.5)}, "whole number"),
        ({"slices": 0}, "slices must be a positive"),
        ({"rotation_axis": 99}, "outside the 48 detector columns"),
    ],
)
def test_a_bad_geometry_is_named(change, error):
    sound = {"angles": ANGLES, "lamino_angle": 20, "detector": (40, 48), "slices": 8}
    with pytest.raises(nearhit.NearhitError, match=error):
        nearhit.Geometry(**sound | change)


def test_masked_values_are_refused_also_inside_lists():
    frame = np.ma.masked_equal(np.eye(3), 1)
    for value in frame, [frame, frame], ([frame.data], [*frame[None]]), [1.0, np.ma.masked]:
        with pytest.raises(nearhit.NearhitError, match="masked"):
            real_array("projections", value)
    assert real_array("projections", [np.ma.array([1.0, 2.0])]).tolist() == [[1, 2]]
