"""Every vector width that this processor runs, against the defining sums."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest

from nearhit.cache.local.codes import WHOLE, Codes, Table, code_bytes, pass_rows, slots_of
from nearhit.cache.split import owed
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.native.fft import Fft
from nearhit.lamino.operators import spectra
from nearhit.lamino.operators.linedft import LineDft
from nearhit.lamino.operators.planes import Planes, from_pieces, piece_width, to_pieces
from nearhit.lamino.operators.realdft import HalfPlanes, half_port
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.scratch import scratch
from nearhit.parallel import parallel_map

pytestmark = pytest.mark.usefixtures("each_width")


def assert_close(found, expected, tolerance):
    assert np.linalg.norm(found - expected) <= tolerance * np.linalg.norm(expected)


def kernel_layout(planes):
    """For each `[y, x]` frequency of a plain FFT, the flat index of its gain in a kernel."""
    stored, columns, lanes = planes.kernel_shape
    positions = planes._convolution[2]
    size = len(positions)
    blocks, frequency = size // lanes, np.arange(size, dtype=np.int32)
    negated = frequency % blocks >= stored
    frequency[negated] = size - frequency[negated]
    rows = frequency % blocks * columns * lanes + frequency // blocks
    down = np.array(planes._both_columns)[:, positions[-np.arange(size)]]  # y runs down
    return rows + lanes * down[negated.astype(int)].T


@pytest.mark.parametrize("n", [2, 16, 22, 38, 46, 56, 64, 72, 74, 96, 112, 130])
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
    gains = kernel.take(kernel_layout(planes))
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
    gains, by_lines = kernel.take(kernel_layout(planes)), np.empty_like(plane)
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


@pytest.mark.parametrize(("tilt", "n"), [(20, 32), (20, 70), (0, 200), (20, 384)])
def test_a_step_goes_through_the_whole_operator_in_half_floats(tilt, n):
    geometry = make_geometry(np.arange(40) * np.pi / 20, tilt, 12, n, slices=7)
    z, operator, every = ZTransform(geometry), Planes(geometry), np.arange(geometry.planes)
    rows = np.random.default_rng(n).standard_normal((n, 7, n)).astype(np.float16)
    whole, kernel = np.empty((len(every), n, 2, n), "f"), np.empty(operator.kernel_shape, "f")
    halves = scratch("test", whole.shape)
    halves[...] = np.nan
    z.forward(rows.astype(np.float32), every, whole)
    z.forward(rows, every, HalfPlanes(halves, 2, np.full(len(every), 8)))
    assert_close(halves[:2], 8 * whole[:2], 1e-6)
    for p in every:
        operator.kernel(p, kernel)
        operator.apply(kernel, whole[p])
        if p < 2:
            operator.apply(kernel, halves[p])
        else:
            operator.convolve(kernel, (half_port(halves[p]), half_port(halves[p], 1 / 4)))
    expected, found = np.empty((2, *rows.shape), np.float32)
    z.adjoint(whole, expected)
    z.adjoint(HalfPlanes(halves, 2, np.where(every < 2, 1 / 8, 1 / 2)), found)
    assert_close(found, expected, 1e-3)


def test_half_floats_are_rounded_as_by_numpy():
    values = np.arange(1 << 16, dtype=np.uint16).view(np.float16)
    values = values[np.isfinite(values)].astype(np.float32)
    values = np.r_[values, (values[1:] + values[:-1]) / 2, 0, values * 0.9997].astype(np.float32)
    values, plane = values.reshape(1, -1, 128), np.empty((len(values) // 128, 2, 64), np.float32)
    codes = Codes(values.view(np.uint8), 128, WHOLE)
    pass_rows(values, codes.reader(), half_port(plane, 1.0), write=False)
    np.testing.assert_array_equal(plane[:, 0].view(np.float16), values[0].astype(np.float16))
    pass_rows(found := np.empty_like(values), codes.reader(), half_port(plane), write=True)
    np.testing.assert_array_equal(found, values.astype(np.float16))


def test_lines_of_any_length_are_transformed_as_by_numpy():
    lengths = {1, 2, 33, 625, 2560, *map(Fft.next_length, range(1200))}
    assert {*np.concatenate([Fft(n).radices for n in lengths if n % 8 == 0])} >= {9, 10, 12, 16}
    for n in lengths:
        rng = np.random.default_rng(n)
        lines, factors = rng.standard_normal((6, 3, 2, n), np.float32), np.exp(1j * rng.random(n))
        dft, whole = LineDft(factors), np.zeros((6, 4, n + 1), np.complex64)
        dft.forward(lines, found := whole[:, :3, :n])
        assert_close(found, factors * np.fft.fft(lines[:, :, 0] + 1j * lines[:, :, 1]), 1e-6)
        assert not whole[:, 3].any() and not whole[..., n].any()
        dft.adjoint(found, back := np.empty_like(lines))
        assert_close(back, n * lines, 1e-6)


def rounded_case(n, slices=6):
    geometry = make_geometry(np.arange(7.0), 20, 20, n, slices=slices)
    volume = np.random.default_rng(n).standard_normal((n, slices, n), np.float32)
    return geometry, volume, np.zeros((geometry.planes, n, 2, n), np.float32)


def new_codes(geometry, bits, chosen=None):
    chosen = np.arange(geometry.planes) if chosen is None else chosen
    width = piece_width(geometry.n)
    array = np.zeros((len(chosen), geometry.n, code_bytes(width, bits)), np.uint8)
    return Codes(array, width, bits, slots_of(chosen, geometry.planes))


def one_of(codes, slot):
    return Codes(codes.array[slot][None], codes.width, codes.bits)


def decoded(codes):
    """As planes, with zeros for those that the codes lack."""
    pieces = np.zeros((len(codes.slots), codes.array.shape[1], codes.width), np.float32)
    pass_rows(pieces, codes.reader(), write=True)
    return np.array([from_pieces(each) for each in pieces])


@pytest.mark.parametrize("scale", [1e-20, 1, 1e20])
@pytest.mark.parametrize("bits", [16, WHOLE])
@pytest.mark.parametrize("n", [2, 16, 22, 64, 66, 150])
def test_planes_that_pass_through_ports_follow_plain_ones(n, bits, scale):
    geometry, volume, planes = rounded_case(n)
    z, operator, every = ZTransform(geometry), Planes(geometry), np.arange(geometry.planes)
    inputs, answers = new_codes(geometry, bits), new_codes(geometry, bits)
    kernel, close = np.empty(operator.kernel_shape, np.float32), 2e-4 if bits == 16 else 2e-6
    for stack in (planes, inputs.writer()):
        z.forward(volume * np.float32(scale), every, stack)
    assert_close(decoded(inputs) / scale, planes / scale, close)
    spectrum = operator.project(1, one_of(inputs, 1).reader())
    assert_close(spectrum / scale, operator.project(1, planes[1]) / scale, close)
    for p in every:
        operator.kernel(p, kernel)
        operator.apply(kernel, planes[p])
        operator.convolve(kernel, (one_of(inputs, p).reader(), one_of(answers, p).writer()))
    assert_close(decoded(answers) / scale, planes / scale, close)
    results = np.zeros((2, *volume.shape), np.float32)
    for stack, result in zip((planes, answers.reader()), results, strict=True):
        z.descend(stack, np.zeros_like(volume), result, 1 / scale)
    assert_close(results[1], results[0], close)


@pytest.mark.parametrize("n", [260, 400])
def test_a_large_convolution_between_ports_follows_the_plain_one(n):
    geometry, volume, _ = rounded_case(n, slices=2)
    operator, codes = Planes(geometry), one_of(new_codes(geometry, WHOLE, np.array([0])), 0)
    operator.kernel(1, kernel := np.empty(operator.kernel_shape, np.float32))
    to_pieces(volume, codes.array[0].view(np.float32))
    operator.convolve(kernel, (codes.reader(), codes.writer()))
    operator.apply(kernel, volume)
    assert_close(decoded(codes)[0], volume, 2e-6)


def large_plane(n, seed=0):
    operator = Planes(make_geometry(np.arange(7.0), 20, 20, n, slices=2))
    operator.kernel(1, kernel := np.empty(operator.kernel_shape, np.float32))
    return operator, kernel, np.random.default_rng(seed).standard_normal((n, 2, n), np.float32)


@pytest.mark.parametrize(("n", "scale", "bead"), [(384, 1, 0), (410, 1e-24, 1e4), (386, 1e20, 1e4)])
def test_a_change_is_convolved_to_a_ten_thousandth_at_any_scale(n, scale, bead):
    operator, kernel, plane = large_plane(n)
    plane[5, 0, 9] += bead
    operator.apply(kernel, change := plane * np.float32(scale), is_change=True)
    operator.apply(kernel, plane)
    assert 1e-6 < np.linalg.norm(change / scale - plane) / np.linalg.norm(plane) < 1e-4


@pytest.mark.parametrize("value", [0, np.nan, np.inf])
def test_a_change_keeps_zeros_and_what_is_not_finite(value):
    operator, kernel, plane = large_plane(384)
    plane[...] = 0
    plane[200, 1, 7] = value
    operator.apply(kernel, plane, is_change=True)
    assert not (np.isfinite(plane) if value else plane).any()


@pytest.mark.parametrize(("n", "is_change"), [(392, False), (590, False), (590, True)])
def test_threads_that_share_a_plane_give_the_bits_of_one(n, is_change):
    geometry, volume, _ = rounded_case(n, slices=2)
    operator, codes = Planes(geometry), one_of(new_codes(geometry, WHOLE, np.array([0])), 0)
    operator.kernel(1, kernel := np.empty(operator.kernel_shape, np.float32))
    to_pieces(volume, codes.array[0].view(np.float32))

    def outcome(pool):
        reply = one_of(new_codes(geometry, 6, np.array([0])), 0)
        kept = (
            np.zeros((n, Table(1, codes.width, owed.OWED).row_bytes), "u1"),
            np.zeros(owed.notes_shape(n)),
        )
        convolve = partial(operator.convolve, kernel, pool=pool, is_change=is_change)
        owed.answer(lambda *ports: convolve(ports), codes, reply, *kept, True, owed.Repayment())
        operator.apply(kernel, whole := volume.copy(), pool, is_change)
        return [each.tobytes() for each in (whole, reply.array, *kept)]

    with ThreadPoolExecutor(3) as pool:
        assert parallel_map(outcome, [pool] * 4, pool) == [outcome(None)] * 4
        assert outcome(pool) == outcome(None)


@pytest.mark.parametrize("n", [22, 130, 260])
def test_a_total_adds_up_the_answers_of_some_planes_and_of_two_trips(n):
    geometry, volume, _ = rounded_case(n)
    z, table, expected = ZTransform(geometry), Table(n, n, WHOLE), -volume
    kept = np.zeros((n, geometry.nz, table.row_bytes), np.uint8)
    with ThreadPoolExecutor(3) as pool:
        for data_term, trips in (volume, ([3, 0], [0, 1])), (None, ([2],)), (None, ([],)):
            reader, rows, change = None, np.zeros_like(volume), np.empty_like(volume)
            for bits, chosen in zip((3, 8), map(np.int32, trips), strict=False):
                codes = new_codes(geometry, bits, chosen)
                z.forward(volume, chosen, codes.writer(), pool)
                z.adjoint(decoded(codes), change)
                reader, expected = codes.reader(reader), expected + change
            update = table.update()
            z.descend(reader, data_term, rows, 0.5, update.adder(kept), pool)
            update.check("the total")
            assert_close(rows, -0.5 * expected, 2e-6)


@pytest.mark.parametrize("value", [0, np.nan, np.inf, -np.inf])
def test_rounding_keeps_zeros_and_hides_nothing_that_is_not_finite(value):
    geometry, volume, _ = rounded_case(32)
    volume[3], codes = 0, new_codes(geometry, 16)
    volume[3, 2, 5] = value
    ZTransform(geometry).forward(volume, np.arange(geometry.planes), codes.writer())
    found = decoded(codes)[1]
    assert not found[3].any() if value == 0 else not np.isfinite(found[3, :, 5]).any()
    assert np.isfinite(np.delete(found, 3, 0)).all()


def test_ports_of_another_shape_are_refused():
    geometry, volume, _ = rounded_case(16)
    z, operator, codes = ZTransform(geometry), Planes(geometry), new_codes(geometry, 4)
    short = one_of(codes._replace(array=codes.array[:, 1:]), 0)
    kernel, table = np.zeros(operator.kernel_shape, "f"), Table(15, 16, WHOLE)
    total = table.update().adder(np.zeros((15, geometry.nz, table.row_bytes), np.uint8))
    for call in (
        lambda: z.forward(volume[1:], np.array([0]), codes.writer()),
        lambda: z.forward(volume, np.array([0]), one_of(codes, 0).writer()),
        lambda: z.adjoint(codes.reader(), volume[1:]),
        lambda: z.descend(codes.reader(), None, volume, 1.0, total),
        lambda: operator.convolve(kernel, (short.reader(), one_of(codes, 0).writer())),
        lambda: operator.convolve(kernel, (one_of(codes, 0).reader(), short.writer())),
        lambda: operator.project(0, short.reader()),
    ):
        with pytest.raises(ValueError, match="wrong shape"):
            call()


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
