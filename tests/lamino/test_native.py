"""Every vector width that this processor runs, against the defining sums."""

import numpy as np
import pytest

from nearhit.cache.keys.key import Sketch
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.native import builds
from nearhit.lamino.operators import rounded, spectra
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.scratch import scratch

pytestmark = pytest.mark.usefixtures("each_width")


def assert_close(found, expected, tolerance):
    assert np.linalg.norm(found - expected) <= tolerance * np.linalg.norm(expected)


@pytest.mark.parametrize("n", [2, 16, 22, 38, 46, 56, 64, 74, 112, 130])
@pytest.mark.parametrize(
    "angles",
    [
        np.arange(6) * np.pi / 3,
        np.arange(5) * np.pi / 5,
        np.arange(4) * np.pi / 2 + 0.2,
        np.arange(3) * np.pi / 1.5,
        np.arange(8) * np.pi / 2,
        np.array([5.0, 0.3, -2.0]),
    ],
)
@pytest.mark.parametrize("tilt", [50, 0])
def test_planes(n, angles, tilt):
    geometry = make_geometry(angles, tilt, 20, n, slices=8, weighting=0.5)
    planes, p = Planes(geometry), geometry.planes - 1
    ku, t = spectra.column_frequencies(geometry), angles[:, None]
    offset = spectra.row_frequencies(geometry)[p] * np.sin(geometry.tilt)
    along_x = np.exp(-1j * np.outer(ku * np.cos(t) - offset * np.sin(t), np.arange(n) - n // 2))
    along_y = np.exp(-1j * np.outer(ku * np.sin(t) + offset * np.cos(t), n // 2 - 1 - np.arange(n)))
    plane = np.random.default_rng(n).standard_normal((n, 2, n), np.float32)

    samples = ((along_y @ (plane[:, 0] + 1j * plane[:, 1])) * along_x).sum(1) / np.sqrt(len(ku))
    spectrum = planes.project(p, plane)
    assert_close(spectrum.ravel(), samples, 5e-5)

    samples *= np.tile(spectra.misfit_weights(geometry), len(angles)) / np.sqrt(len(ku))
    normal = (along_y.conj().T * samples) @ along_x.conj()
    expected, found = np.stack([normal.real, normal.imag], 1), np.empty_like(plane)
    planes.backproject(p, spectrum, found)
    assert_close(found, expected, 5e-5)

    kernel = np.full(planes.kernel_shape, np.nan, np.float32)
    planes.kernel(p, kernel)
    gains = kernel.take(planes.kernel_layout())
    spectrum = gains * np.fft.fft2(plane[:, 0] + 1j * plane[:, 1], gains.shape)
    assert_close(np.fft.ifft2(spectrum, norm="forward")[:n, :n], normal, 5e-5)
    planes.apply(kernel, plane)
    assert_close(plane, expected, 5e-5)


@pytest.mark.parametrize("n", [384, 392, 410])
@pytest.mark.parametrize("shift", [0, 1])
def test_large_planes_at_any_alignment(n, shift):
    planes = Planes(make_geometry(np.arange(6) * np.pi / 3, 30, 20, n, slices=8))
    kernel = np.empty(planes.kernel_shape, np.float32)
    planes.kernel(1, kernel)
    plane = scratch("test", (2 * n * n + shift,))[shift:].reshape(n, 2, n)
    plane[...] = np.random.default_rng(n).standard_normal(plane.shape)
    gains, by_lines = kernel.take(planes.kernel_layout()), np.empty_like(plane)
    spectrum = gains * np.fft.fft2(plane[:, 0] + 1j * plane[:, 1], gains.shape)
    planes.backproject(1, planes.project(1, plane), by_lines)
    planes.apply(kernel, plane)
    assert_close(
        plane[:, 0] + 1j * plane[:, 1], np.fft.ifft2(spectrum, norm="forward")[:n, :n], 1e-5
    )
    assert_close(plane, by_lines, 1e-4)


@pytest.mark.parametrize(("n", "shift"), [(160, 0), (160, 1), (48, 0), (50, 0)])
def test_z_transform_into_a_large_stack(n, shift):
    geometry = make_geometry([0.0], 20, 20, n, slices=16)
    z, every = ZTransform(geometry), np.arange(geometry.planes)
    rows = np.random.default_rng(n).standard_normal((2, 16, n), np.float32)
    stack = np.zeros((geometry.planes, 16 * (600_000 // geometry.planes)), np.float32)
    start = -stack.ctypes.data % 64 // 4 + shift
    planes = stack[:, start : start + 4 * n].reshape(-1, 2, 2, n)
    z.forward(rows, every, planes)
    assert_close(planes, np.einsum("pcz,yzx->pycx", z.matrix, rows), 2e-6)
    assert_close(z.of_row(rows[0]), z.matrix @ rows[0], 2e-6)
    assert not stack[:, start + 4 * n : start + 5 * n].any()


def test_only_symmetric_angles_get_the_small_kernel():
    def floats(degrees):
        return np.prod(Planes(make_geometry(np.radians(degrees), 20, 90, 256)).kernel_shape)

    even = np.linspace(0, 360, 250, endpoint=False, dtype=np.float32)
    assert floats(even) == floats(even[::-1] - 180) < 1.1 * 256**2
    assert 2 * 256**2 < floats(even + 0.01) < 2.2 * 256**2
    assert 2 * 256**2 < floats(np.linspace(0, 360, 251)) < 2.2 * 256**2
    assert floats(even[2:]) == floats(even / 2) == 4 * 256**2


@pytest.mark.parametrize(
    ("tilt", "nz", "n"), [(20, 16, 48), (0, 1, 2), (0, 2, 34), (0, 24, 8), (-45, 37, 150)]
)
def test_z_transform(tilt, nz, n):
    geometry = make_geometry([0.0], tilt, 20, n, slices=nz)
    z, rng = ZTransform(geometry), np.random.default_rng(n)
    rows, data_term = rng.standard_normal((2, 3, nz, n), np.float32)
    whole = rng.standard_normal((geometry.planes, 5, 2, n), np.float32)
    planes, wanted = whole[:, 1:4], np.arange(geometry.planes)[::-2]

    expected = whole.copy()
    expected[wanted, 1:4] = np.einsum("pcz,yzx->pycx", z.matrix[wanted], rows)
    z.forward(rows, wanted, planes)
    z.forward(rows, wanted[:0], planes)
    assert_close(whole, expected, 2e-6)

    adjoint, found = np.einsum("pcz,pycx->yzx", z.matrix, planes), np.empty_like(rows)
    z.adjoint(planes, found)
    assert_close(found, adjoint, 2e-6)

    expected = rows - 0.3 * (adjoint - data_term)
    z.descend(planes, data_term, rows, 0.3)
    assert_close(rows, expected, 2e-6)


def rounded_case(n):
    if builds.operators().lanes() < 8:
        pytest.skip("this width of vector has no room for a unit")
    geometry = make_geometry(np.arange(7.0), 20, 20, n, slices=6)
    volume = np.random.default_rng(n).standard_normal((n, 6, n), np.float32)
    planes = np.zeros((geometry.planes, n, 2, n), np.float32)
    return geometry, volume, planes, rounded.view(planes.copy())


@pytest.mark.parametrize("n", [260, 400])
def test_a_rough_convolution_follows_the_exact_one(n):
    operator = Planes(rounded_case(n)[0])
    kernel = np.empty(operator.kernel_shape, np.float32)
    operator.kernel(1, kernel)
    exact = np.random.default_rng(n).standard_normal((n, 2, n), np.float32)
    rough = exact.copy()
    operator.apply(kernel, exact)
    operator.apply(kernel, rough, rough=True)
    assert_close(rough, exact, 1e-4)
    assert not np.array_equal(rough, exact)


@pytest.mark.parametrize("scale", [1e-20, 1, 1e20])
@pytest.mark.parametrize("n", [16, 22, 64, 150])
def test_rounded_planes_follow_whole_ones(n, scale):
    geometry, volume, planes, words = rounded_case(n)
    z, operator = ZTransform(geometry), Planes(geometry)
    kernel, results = np.empty(operator.kernel_shape, np.float32), []
    for stack in (planes, words):
        z.forward(volume * np.float32(scale), np.arange(geometry.planes), stack)
        for p, plane in enumerate(stack):
            operator.kernel(p, kernel)
            operator.apply(kernel, plane)
        results.append(np.zeros_like(volume))
        z.descend(stack, np.zeros_like(volume), results[-1], 1 / scale)
    assert_close(results[1], results[0], 1e-4)
    assert_close(rounded.values(words[1], n) / scale, planes[1] / scale, 1e-4)


def test_a_reader_is_shown_the_values_of_rounded_planes():
    geometry, volume, planes, words = rounded_case(150)
    for stack in (planes, words):
        ZTransform(geometry).forward(volume, np.arange(geometry.planes), stack)
    sketch, chosen = Sketch(1), np.array([4, 1])
    keys = np.zeros((2, sketch.size), np.float32)
    rounded.show(words, chosen, sketch.reader(0, keys), 150)
    assert_close(keys, sketch.of_rows(planes[chosen].reshape(2, 150, -1).swapaxes(0, 1), 0), 1e-4)


@pytest.mark.parametrize("value", [0, np.nan, np.inf, -np.inf])
def test_rounding_keeps_zeros_and_hides_nothing_that_is_not_finite(value):
    geometry, volume, _, words = rounded_case(32)
    volume[3] = 0
    volume[3, 2, 5] = value
    ZTransform(geometry).forward(volume, np.arange(geometry.planes), words)
    found = rounded.values(words[1], 32)
    assert not found[3].any() if value == 0 else not np.isfinite(found[3, :, 5]).any()
    assert np.isfinite(np.delete(found, 3, 0)).all()


def test_wrong_arrays_are_refused():
    geometry = make_geometry([0.0], 20, 20, 16, slices=4)
    z, planes = ZTransform(geometry), Planes(geometry)
    rows, out = np.zeros((2, 4, 16), "f"), np.zeros((geometry.planes, 2, 2, 16), "f")
    for call in (
        lambda: z.forward(rows, np.array([geometry.planes]), out),
        lambda: z.forward(rows, np.array([-1]), out),
        lambda: z.forward(rows.astype(float), np.array([0]), out),
        lambda: z.adjoint(out[1:], rows),
        lambda: z.descend(out, rows[:1], rows, 1.0),
        lambda: planes.apply(
            np.zeros(planes.kernel_shape, "f"), np.zeros((16, 2, 32), "f")[..., ::2]
        ),
        lambda: planes.backproject(
            0, np.zeros((2, geometry.padded_width), "F"), np.zeros((16, 2, 16), "f")
        ),
    ):
        with pytest.raises(ValueError, match="wrong shape"):
            call()
