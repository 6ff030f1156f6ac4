"""The options for real instruments, on arrays: shifts, phase retrieval and alignment."""

import math
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import ArrayLike

from nearhit.alignment.plan import Plan, Window
from nearhit.arrays.geometry import Geometry
from nearhit.blas import one_blas_thread
from nearhit.checking import BadArgument, finite_array, number
from nearhit.checks.geometry.sampling import binned_by
from nearhit.cluster.resources import machine_cores
from nearhit.errors import NearhitError
from nearhit.lamino.solver.crossings import with_crossings
from nearhit.lamino.solver.grid import solved_geometry
from nearhit.lamino.solver.survey import Survey, survey, views_to_survey
from nearhit.parallel import parallel_map
from nearhit.stages.chain import MOST_SHIFT, Chain
from nearhit.stages.phase import Paganin, paganin_length
from nearhit.stages.pixels import HalfPhoton, MinusLog, Transmission
from nearhit.stages.shifts import DECIMALS, FOUND_DECIMALS


class Frames:
    """An array's `Views`, which pass through a chain as they are read. The array is left alone."""

    def __init__(self, frames: ArrayLike, geometry: Geometry, chain: Chain | None = None) -> None:
        self._frames = finite_array("frames", frames, geometry.frames_shape, "[angle, row, col]")
        self.geometry, self.chain = geometry, chain or Chain()
        self.detector, self.raw_pixels = geometry.detector, math.prod(geometry.detector)

    def read(self, batch: slice) -> np.ndarray:
        frames = np.require(self._frames[batch], np.float32, ["C", "A"])
        return self.chain.attenuation(frames.copy(), batch.start) if self.chain.filters else frames

    def upright(self, frames: np.ndarray, span: slice) -> np.ndarray:
        return self.chain.place(frames, span.start)

    def __getitem__(self, index: int) -> np.ndarray:
        return self.chain.place(self.read(slice(index, index + 1)), index)[0]

    def survey(self) -> Survey:
        views = views_to_survey(angles := np.radians(self.geometry.angles))
        frames, tilt = np.array([self[view] for view in views]), self.geometry.lamino_angle
        found = survey(frames, tilt, tail=self.chain.phase_length)
        return with_crossings(found, frames, angles, tilt, self.__getitem__)


def check_geometry(geometry: object) -> None:
    if not isinstance(geometry, Geometry):
        raise BadArgument(f"geometry must be a nearhit.Geometry, not {type(geometry).__name__}")


def axis_of(geometry: Geometry) -> float:
    return geometry.detector[1] / 2 if geometry.rotation_axis is None else geometry.rotation_axis


def phase_chain(method: str, **quantities: float | None) -> Chain:
    """For frames of attenuation. The `quantities` are in the order of `paganin_length`."""
    if method not in ("none", "paganin"):
        raise BadArgument(f'retrieve_phase_method must be "none" or "paganin", not {method!r}')
    for name, value in quantities.items():
        if method == "none" and value is not None:
            raise BadArgument(f'{name} needs retrieve_phase_method="paganin"')
        if method != "none" and (value is None or number(name, value) <= 0):
            raise BadArgument(f"Paganin's filter needs a positive {name}, not {value}")
    if method == "none":
        return Chain()
    length = paganin_length(*filter(None, quantities.values()))
    return Chain((Transmission(), Paganin(length), MinusLog()))


def with_half_photon(chain: Chain, photons: float | None) -> Chain:
    """A `phase_chain` that also removes the bias of the logarithm of so many `photons`."""
    if photons is None:
        return chain
    if number("photons", photons) <= 0:
        raise BadArgument(f"photons must be positive, not {photons}")
    half = HalfPhoton(1 / photons / Paganin(chain.phase_length).area)
    return Chain((Transmission(), *chain.filters[1:-1], half, MinusLog()))


def checked_shifts(shifts: ArrayLike | None, geometry: Geometry) -> np.ndarray:
    shape = len(geometry.angles), 2
    table = np.zeros(shape) if shifts is None else np.asarray(shifts)
    if table.shape != shape or table.dtype.kind not in "iuf":
        raise BadArgument(f"shifts must be {shape} numbers, [view, (columns, rows)]")
    if not (np.abs(table) <= MOST_SHIFT * np.array(geometry.detector[::-1])).all():
        raise BadArgument("shifts must be finite, in pixels, and at most a quarter of the frame")
    return table.astype(np.float64).round(DECIMALS)


def find_shifts(frames: ArrayLike, geometry: Geometry) -> np.ndarray:
    """How far each view's image has moved, as `[view, (columns, rows)]` in pixels.

    It does what `recon --align` does, on attenuations `[angle, row, col]`, and `solve` takes the
    result as `shifts`. They leave the sample where it is on average, and put the axis where the
    geometry has it. Raises `NearhitError` if the views can't be aligned.
    """
    check_geometry(geometry)
    return shifts_left(Frames(frames, geometry)).round(FOUND_DECIMALS)


def shifts_left(frames: Frames) -> np.ndarray:
    """Those that remain after the frames' chain."""
    from nearhit.alignment import search  # SciPy is slow to import

    g = frames.geometry
    angles, slab = np.radians(g.angles), (g.slices, 0)
    plan = Plan(angles, *g.detector)
    scan = solved_geometry(frames.survey(), angles, g.lamino_angle, g.detector, axis_of(g), slab, 0)

    def shrink(view: int) -> np.ndarray:
        return binned_by(frames[view], plan.factor)

    with one_blas_thread(), ThreadPoolExecutor(machine_cores()) as pool:
        copies = (np.array(parallel_map(shrink, views.tolist(), pool)) for views in plan.batches())

        def cut(window: Window, views: np.ndarray) -> np.ndarray:
            parts = parallel_map(lambda at: window.of(frames[at]).copy(), views.tolist(), pool)
            return np.array(parts)

        shifts, doubt = search.find_shifts(plan, scan, copies, pool, cut=cut)
    if doubt:
        raise NearhitError(f"the views can't be aligned: {doubt}. Check the geometry")
    return shifts
