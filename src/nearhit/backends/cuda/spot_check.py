"""Holding a job's own kernels against the CPU's. They are compiled anew for each size."""

import numpy as np

from nearhit.backends.cpu.tv import Prox
from nearhit.backends.cuda.card import Array, Card
from nearhit.backends.cuda.fista import CardNode
from nearhit.backends.cuda.gridding import CardGridder
from nearhit.backends.cuda.programs import row_bytes
from nearhit.backends.cuda.spectra import CardSpectra
from nearhit.backends.cuda.state import MARGINS
from nearhit.backends.cuda.sums import CardSums
from nearhit.backends.errors import DeviceUnfit
from nearhit.backends.host.state import State, in_memory
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.operators.spectra import column_frequencies, to_spectra

_CLOSE = 1e-3
_TV = 0.2, 0.5, True  # its weight, the momentum, and non-negativity
_LAGS = np.array([(0, 0), (0, 1), (-1, 0), (2, -3)])  # rows and columns


def check_close(card: Card, what: str, found: np.ndarray, expected: np.ndarray) -> None:
    apart, size = np.linalg.norm(found - expected), np.linalg.norm(expected)
    if not apart <= _CLOSE * size:
        raise DeviceUnfit(
            f"GPU {card.number} is not to be trusted: {what} on it differs from the CPU's by "
            f"{apart / size:.1e}. Pass --device cpu, or choose another with CUDA_VISIBLE_DEVICES"
        )


def check_spectra(card: Card, g: Geometry, maker: CardSpectra) -> None:
    shape = 1, g.padded_height, g.padded_width
    expected = to_spectra(g, frame := np.random.default_rng(0).standard_normal(shape, np.float32))
    maker(frame, found := np.empty_like(expected))
    check_close(card, "a frame's spectrum", found, expected)


def check_kernels(node: CardNode, operator: Planes) -> None:
    _check_depth(node)
    _check_tv_and_keys(node)
    if operator.convolves and len(node.normal.owned):
        _check_convolution(node, operator)


def _check_depth(node: CardNode) -> None:
    """One random row, there and back."""
    card, g, z = node.card, node.local.geometry, node.local.z
    row = np.random.default_rng(0).standard_normal((1, g.nz, g.n), np.float32)
    rows, planes = (
        card.empty((1, row_bytes(g))),
        card.empty((g.convolved_planes, g.n, 2), np.float32),
    )
    card.upload(ahead := rows[0, : row.nbytes], row)
    node.depth.forward(rows, planes, card.array(np.arange(g.convolved_planes), np.int32))
    card.clear(rows)
    node.depth.descend(planes, rows, None, -1)
    transformed = z.of_row(row[0])
    z.adjoint(transformed[:, None], row)
    _compare(card, "the transform along z", planes, transformed.swapaxes(1, 2))
    _compare(card, "the gradient step", ahead, row)


def _check_tv_and_keys(node: CardNode) -> None:
    """On the first row of a random volume."""
    card, g, kernels = node.card, node.local.geometry, node.kernels
    state, rng = State((2, g.nz, g.n), in_memory), np.random.default_rng(0)
    old, new = card.zeros((1 + sum(MARGINS), row_bytes(g))), card.empty((1, row_bytes(g)))
    size = 4 * g.nz * g.n
    for part, rows in enumerate((state.ahead, state.volume)):
        for y, row in enumerate(rng.standard_normal(dtype=np.float32, out=rows), MARGINS[0]):
            card.upload(old[y, part * size : (part + 1) * size], row)
    sample = card.zeros((1,), np.int32), card.zeros((1, g.n), np.float32)
    kernels.tv(old, new, 0, *_TV, sample, CardSums(card, (4,)).array)
    kernels.add_keys(new, 0, keys := card.zeros((g.nz, kernels.sketch.size), np.float32))
    Prox(state, *_TV).step(slice(0, 1), None, {})
    ahead = state.ahead[:1]
    _compare(card, "a step of TV", new[0, :size], ahead)
    _compare(card, "a key", keys, kernels.sketch.of_rows(ahead, 0))


def _compare(card: Card, what: str, array: Array, expected: np.ndarray) -> None:
    card.download(array, found := np.empty_like(expected))
    check_close(card, what, found, expected)


def _check_convolution(node: CardNode, operator: Planes) -> None:
    """One pixel's result is the plane's lags."""
    card, g, p = node.card, node.local.geometry, int(node.normal.owned[0])
    lags, middle = _LAGS[abs(_LAGS).max(1) < g.n // 2], g.n // 2
    expected = _by_definition(operator, p, lags := abs(lags) if g.is_repacked else lags)
    if g.is_repacked:
        CardGridder(card, operator).lags(p, 0, made := np.empty(operator.lags_shape, np.float32))
        check_close(card, "a kernel", _values_at(made, lags), expected)
        with node.local.store.pager.using([node.normal.lags[p]]):
            expected = _values_at(node.normal.lags[p][0], lags)
    else:
        expected *= operator.gains[p] ** 2
    plane, found = card.zeros((g.n, g.n), np.complex64), np.empty((len(lags), 1), np.complex64)
    card.upload(plane[middle, middle : middle + 1], np.ones(1, np.complex64))
    node.normal.of_plane(plane, p)
    for (y, x), out in zip((middle + lags).tolist(), found, strict=True):
        card.download(plane[y, x : x + 1], out)
    if abs(expected[0]) > 1e-15:  # a blur may leave nothing of this plane
        check_close(card, "a convolution", found[:, 0], expected)


def _values_at(quadrant: np.ndarray, lags: np.ndarray) -> np.ndarray:
    return quadrant[lags[:, 0], :, lags[:, 1]] @ np.array([1, 1j])[: quadrant.shape[1]]


def _by_definition(operator: Planes, p: int, lags: np.ndarray) -> np.ndarray:
    """`T` of `planes.py`, without the plane's gain for the blur."""
    g = operator.geometry
    weights = operator.kernel_weights / np.sqrt(g.padded_width)
    line, values = column_frequencies(g) + 1j * operator.offsets[p], np.zeros(len(lags), complex)
    for angle in operator.angles:
        k = line * np.exp(1j * angle)
        phases = (np.outer(lags[:, 1], k.real) - np.outer(lags[:, 0], k.imag)).astype(np.float32)
        values += (np.cos(phases) * weights).sum(1) + 1j * (np.sin(phases) * weights).sum(1)
    return values
