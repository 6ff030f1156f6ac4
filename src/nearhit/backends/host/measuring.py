"""Passes over a finished volume, for the checks on it."""

from collections.abc import Callable

import numpy as np

from nearhit.backends.host.backend import HostBackend
from nearhit.cache.local.codes import WHOLE, Codes, code_bytes, slots_of
from nearhit.lamino.operators.planes import Planes, piece_width
from nearhit.lamino.solver.misfit import Probe
from nearhit.lamino.solver.view_lines import ViewLines
from nearhit.team.base import Team
from nearhit.team.mesh import Mesh

_BITS, _STRONG = (16, 8), 8
"""The misfit's planes travel rounded: the first eighth, which has most of the volume, less so."""
_LEAST_ROUNDED = 128
_FLOOR_ROWS = 16


def project_columns(
    backend: HostBackend, probe: Probe, lines: ViewLines, volume: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Collective. The `[plane, view, column]` of the volume's spectra that the probe looks at,
    as its `with_slopes` gives them, and the values of the `lines`. Only the leader gets them."""
    projector = backend.projector(Planes(probe.geometry))
    project_all, (views, _, count) = backend.projector(backend.planes.operator), probe.shape
    columns, samples = dict[int, np.ndarray](), dict[int, np.ndarray]()

    def project(plane: int, coded: Codes) -> None:
        columns[plane] = probe.with_slopes(projector(plane, coded))
        if plane in lines.planes:
            samples[plane] = lines.sample(project_all(plane, coded))

    g = backend.geometry
    parts = np.split(np.arange(g.planes), [g.planes // _STRONG + 1])
    for planes, bits in zip(parts, _BITS, strict=True):
        each_plane_of(backend, volume, planes, project, bits if g.n >= _LEAST_ROUNDED else WHOLE)
    values = np.zeros(lines.shape, np.complex64)
    found = at_leader(backend.team, samples, lines.shape[1:])
    for plane, sample in zip(lines.planes, found, strict=False):
        lines.add(values, plane, sample)
    return at_leader(backend.team, columns, (views, 2 * count)), values


def at_leader(team: Team, mine: dict[int, np.ndarray], shape: tuple[int, ...]) -> np.ndarray:
    """Collective. All nodes' complex arrays in the order of their numbers, and elsewhere none.

    In a sum, every node of a large team would send and get megabytes of zeros.
    """
    assert isinstance(team, Mesh)
    own = {int(number): np.asarray(each, np.complex64).tobytes() for number, each in mine.items()}
    found = {k: v for each in team.gather(own, dict[int, bytes]) for k, v in each.items()}
    joined = b"".join(found[number] for number in sorted(found))
    return np.frombuffer(joined, np.complex64).reshape(len(found), *shape)


def each_plane_of(
    backend: HostBackend,
    volume: np.ndarray,
    planes: np.ndarray,
    work: Callable[[int, Codes], None],
    bits: int = WHOLE,
) -> None:
    """Collective. Some node gives `work` each of these planes of the volume.

    Fewer `bits` are only for figures about the volume, and never for what sets its values.
    """
    if not len(planes):
        return
    g, width, stacks = backend.geometry, piece_width(backend.geometry.n), backend.planes.stacks

    def transform(codes: np.ndarray, rows: np.ndarray) -> None:
        port = Codes(codes, width, bits, slots_of(planes, g.planes)).writer()
        backend.local.detector_z.forward(rows, planes, port)

    def receive(plane: int, codes: np.ndarray, _: np.ndarray) -> None:
        work(plane, Codes(codes[None], width, bits))

    backend.use_threads(backend.store.budget.threads.misfit)
    stack = stacks.of_rows(len(planes), (code_bytes(width, bits),), np.uint8)
    backend.local.each_tile(transform, stack, [volume], write=True)
    stacks.each_plane(stack, receive, stacks.nothing(stack), planes)


def share_of_zeros(backend: HostBackend, volume: np.ndarray) -> np.ndarray:
    """Collective. Each slice's share of zeros, in a few rows of the middle half of the field."""
    g = backend.geometry
    middle = slice(g.n // 2 - g.width // 4, g.n // 2 + g.width // 4 + 1)
    rows, total = np.linspace(middle.start, middle.stop - 1, _FLOOR_ROWS, dtype=int), np.zeros(g.nz)
    for row in (
        rows[(rows >= backend.local.rows.start) & (rows < backend.local.rows.stop)]
        - backend.local.rows.start
    ):
        with backend.store.pager.using([values := volume[row : row + 1]]):
            total += (values[0, :, middle] == 0).mean(axis=1)
    return backend.team.allreduce(total) / len(rows)
