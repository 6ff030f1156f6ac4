"""Every kernel against the CPU's operators."""

import math
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from nearhit.backends.cpu.backend import CpuBackend
from nearhit.backends.cuda import programs
from nearhit.backends.cuda.codec import Codec
from nearhit.backends.cuda.depth import CardDft
from nearhit.backends.cuda.gridding import CardGridder
from nearhit.backends.cuda.normal import Normal
from nearhit.backends.cuda.placement import Placement
from nearhit.backends.cuda.programs import row_bytes
from nearhit.backends.cuda.spectra import CardSpectra
from nearhit.cache.local.codes import Codes, code_bytes, pass_rows
from nearhit.cache.policy.rounding import WHOLE, WIDTHS
from nearhit.cache.turns.ungated import strict_turns
from nearhit.engine.backend import Step
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.planes import Planes, from_pieces, piece_width
from nearhit.lamino.operators.spectra import to_spectra
from nearhit.lamino.operators.ztransform import z_matrix
from nearhit.lamino.solver.momentum import momentum
from tests.cuda.rig import on_card, opened, to_host
from tests.recon.jobs import distance

TURN, ARC = np.arange(24) * np.pi / 12, np.arange(19) / 7
GEOMETRIES = {
    "an arc, odd sizes, blurred": make_geometry(ARC, -30, 30, 38, 19.3, 15, 0.5, blur=0.7),
    "paired angles": make_geometry(TURN + 0.1, -30, 30, 38, 19.3, 15),
    "mirrored angles": make_geometry(ARC - ARC[9], -30, 30, 38, 19.3, 15),
    "thin, an arc, blurred": make_geometry(ARC, -30, 30, 38, 19.3, 5, 0.5, blur=0.7),
    "thin, paired": make_geometry(TURN + 0.1, 30, 30, 38, 19.3, 6),
    "thin, mirrored": make_geometry(ARC - ARC[9], 30, 30, 38, 19.3, 7),
    "untilted, a prime depth": make_geometry(TURN[:12], 0, 17, 32, 15.8, None, 0.5, blur=0.5),
    "one slice, two segments": make_geometry(ARC, 0, 1, 132),
    "offset": make_geometry(TURN, 25, 20, 24, 7.4, 8, 0.5, offset_scan=True),
    "offset and untilted": make_geometry(TURN, 0, 17, 24, 7.4, None, 0.5, offset_scan=True),
}
each_geometry = pytest.mark.parametrize("g", GEOMETRIES.values(), ids=GEOMETRIES)


def random(*shape):
    return np.random.default_rng(len(shape)).standard_normal(shape, np.float32)


@each_geometry
def test_a_plane_is_projected_and_backprojected_as_on_the_cpu(card, g):
    scale = 1e-20 if g.tilt else 1e15
    cpu, p, plane = Planes(g), g.planes - 1, random(g.n, 2, g.n)
    gridder, spectrum = CardGridder(card, cpu), cpu.project(p, plane)
    assert distance(gridder.project(p, plane * scale) / scale, spectrum) < 5e-5
    cpu.backproject(p, spectrum, plane)
    gridder.backproject(p, spectrum * scale, found := np.empty_like(plane))
    assert distance(found / scale, plane) < 5e-5
    gridder.backproject(p, spectrum * scale, again := np.empty_like(plane))
    assert np.array_equal(found, again)


@pytest.mark.parametrize("width", [40, 45])
def test_spectra_are_the_cpus(card, width):
    g = replace(next(iter(GEOMETRIES.values())), padded_width=width, z_offset=3)
    expected = to_spectra(g, frames := random(3, g.padded_height, width))
    CardSpectra(card, g)(frames, found := np.empty_like(expected))
    assert distance(found, expected) < 2e-6


@pytest.mark.parametrize("value", [0, np.nan, np.inf])
def test_gridding_in_integers_keeps_zeros_and_what_is_not_finite(card, value):
    g = next(iter(GEOMETRIES.values()))
    spectrum, plane = np.zeros((len(g.angles), g.padded_width), "F"), random(g.n, 2, g.n)
    spectrum[3, 5] = value
    with np.errstate(all="ignore"):
        CardGridder(card, Planes(g)).backproject(1, spectrum, plane)
    assert not (np.isfinite(plane) if value else plane).any()


def some_steps(kind, g):
    """Everything that the passes give the engine, and the state that they leave."""
    with opened(kind, g) as backend:
        backend.allocate(1)
        backend.data_term[...] = random(g.n, g.nz, g.n) * backend.lipschitz
        backend.prepare(cached=True)
        step, found = Step(1 / backend.lipschitz, 0.05, nonnegative=bool(g.tilt)), {}
        exact = backend.exact(0, step)
        exact.step(0, 1.0)
        exact.convolve()
        found["sums"] = np.array(exact.step(1, 0.8))
        cached = backend.cached(0, step)
        found["loaded keys"] = cached.measure().keys
        for done, plan in strict_turns(g.convolved_planes, range(2, 6), WHOLE, momentum):
            cached.convolve(plan)
            cached.step(done, 1.0, None)
            measures = cached.measure()
        found |= {"keys": measures.keys, "answers": measures.answers[0]}
        found |= {name: array.astype("f") for name, array in backend.arrays().items()}
        return found


@each_geometry
def test_steps_are_the_cpus(g):
    found, expected = some_steps(on_card(), g), some_steps(CpuBackend, g)
    assert np.allclose(found["sums"], expected["sums"], rtol=1e-4)
    for name in expected:
        assert distance(found[name], expected[name]) < 2e-4, name


def test_a_wide_plane_is_convolved_as_on_the_cpu(card):
    """Its blocks have one line, and each thread several butterflies."""
    g = make_geometry(ARC, 20, 2, 330, slices=2)
    operator, plane = Planes(g), random(g.n, 2, g.n)
    card.shared_bytes, placement = 8 << 10, Placement(False, [], 1, {"kernels": 1}, True, 0, 0)
    with opened(CpuBackend, g) as backend, patch.object(programs, "_MOST_FFT_THREADS", 40):
        normal = Normal(card, backend.local, operator, np.array([9]), placement, {})
        normal.of_plane(array := card.array(plane.swapaxes(1, 2), "f"), 9)
    operator.backproject(9, operator.project(9, plane), plane)
    assert distance(to_host(card, array).swapaxes(1, 2), plane) < 5e-5


def test_the_norm_is_the_cpus():
    def norm(kind):
        with opened(kind, g := next(iter(GEOMETRIES.values()))) as backend:
            backend.allocate(1)
            backend.data_term[...] = random(g.n, g.nz, g.n)
            backend.prepare(cached=False)
            return backend.measure_norm()

    assert norm(on_card()) == pytest.approx(norm(CpuBackend), rel=1e-4)


@pytest.mark.parametrize(("nz", "period"), [(600, 1792), (2047, 2047), (30, 41.37)])
def test_the_transform_along_z_takes_any_period(card, nz, period):
    g = make_geometry(TURN, 20, 8, 6, slices=nz)
    g = replace(g, period=period * math.cos(g.tilt), offset_scan=True)  # so it is not repacked
    depth, row, matrix = CardDft.along_z(card, g), random(nz, g.n), z_matrix(g, g.planes)
    rows, planes = card.zeros((1, row_bytes(g))), card.empty((g.planes, g.n, 2), "f")
    card.upload(rows[0, : row.nbytes], row)
    depth.forward(rows, planes, card.array(np.arange(g.planes), "i"))
    assert distance(to_host(card, planes).swapaxes(1, 2), matrix @ row) < 3e-6
    depth.descend(planes, rows, card.array(row, "f"), 1)
    found = to_host(card, rows[0, : row.nbytes]).view("f").reshape(row.shape)
    assert distance(found, 2 * row - np.tensordot(matrix, matrix @ row, [(0, 1), (0, 1)])) < 3e-6


@pytest.mark.parametrize("bits", WIDTHS)
def test_codes_are_those_of_the_cpu(card, bits):
    g = GEOMETRIES["one slice, two segments"]
    codec, width = Codec(card, g), piece_width(g.n)
    plane, zero = random(g.n, g.n, 2), card.zeros((1,), "i")
    codes = card.empty((1, g.n, code_bytes(width, bits)))
    ledgers, taken, checks = (card.zeros((g.n, g.n, size), "f") for size in (4, 2, 2))
    terms = card.array(next(strict_turns(1, range(1), bits, momentum))[1].turn.terms(), "f")
    grid, shared = codec.grid(g.n, 1), (0, g.n, 1, zero, codes, bits)
    codec.pay(grid, card.array(plane, "f"), *shared, None, terms, ledgers, True, checks)
    codec.take(grid, taken, *shared, True, None, None)
    pieces = np.empty((1, g.n, width), "f")
    pass_rows(pieces, Codes(to_host(card, codes), width, bits).reader(), write=True)
    decoded = from_pieces(pieces[0]).swapaxes(1, 2)
    assert distance(decoded, plane) < 1.8 / 2**bits
    assert all(np.array_equal(to_host(card, each)[..., :2], decoded) for each in (ledgers, taken))


def test_copies_take_any_strides_and_size(card):
    values = random(3, 1200, 2000)[::-1, :, ::2]
    card.download(card.array(values, "f"), out := np.empty_like(values, order="F"))
    assert np.array_equal(out, values)
