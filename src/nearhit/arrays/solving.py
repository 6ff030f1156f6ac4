"""`nearhit.solve`: the solver of `recon` on arrays, in the calling process."""

import os
from contextlib import closing
from pathlib import Path

import numpy as np
import psutil
from numpy.typing import ArrayLike
from threadpoolctl import threadpool_limits

from nearhit.arrays.geometry import Geometry
from nearhit.arrays.problem import make_problem
from nearhit.backends.cpu.alone import engine_alone
from nearhit.backends.cpu.backend import CpuBackend
from nearhit.backends.cpu.data_term import DataTerm
from nearhit.checking import BadArgument, count, finite_stack
from nearhit.cluster.resources import machine_cores, machine_memory, parse_size
from nearhit.engine.error_limits import starts_narrow
from nearhit.engine.problem import Problem
from nearhit.engine.store import BandStore
from nearhit.errors import NearhitError
from nearhit.lamino import geometry as model
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT, DEFAULT_WEIGHTING
from nearhit.parallel import parallel_map
from nearhit.recon.job.memory import MemoryNeeds, size_text
from nearhit.spans import length


def solve(
    frames: ArrayLike,
    geometry: Geometry,
    iterations: int = 80,
    tv_weight: float = DEFAULT_TV_WEIGHT,
    initial: ArrayLike | None = None,
    device: str = "cpu",
    *,
    weighting: float = DEFAULT_WEIGHTING,
    allow_negative: bool = False,
    no_cache: bool = False,
    tolerance: float | None = None,
    memory: int | str | None = None,
    work_dir: str | os.PathLike[str] | None = None,
) -> np.ndarray:
    """The float32 volume `[z, y, x]` that explains `frames`, attenuations `[angle, row, col]`.

    It takes `iterations` steps of FISTA on `|W (A x - frames)|² / 2 + weight TV(x)` with `x >= 0`,
    from zero or from the volume `initial`. `W²` is the ramp filter to the power `weighting`, and
    TV's weight is `tv_weight` times one that follows the frames' noise.

    The keywords mean what `recon`'s options do, and the volume is the one that `recon` writes.
    Neither the frames nor the geometry are screened. The solve uses all of this process's cores.
    What does not fit in `memory`, by default all that is free, is kept in files in `work_dir`.
    """
    if device != "cpu":
        raise BadArgument(f'device must be "cpu", not {device!r}: nearhit has no other backend')
    if not isinstance(geometry, Geometry):
        raise BadArgument(f"geometry must be a nearhit.Geometry, not {type(geometry).__name__}")
    frames = finite_stack("frames", frames, geometry.frames_shape, "[angle, row, col]")
    problem, survey = make_problem(
        frames, geometry, iterations, tv_weight, weighting, allow_negative, no_cache, tolerance
    )
    start, cores = None if initial is None else _on_grid(problem.geometry, initial), machine_cores()
    with (
        threadpool_limits(1, "blas"),  # as in a worker: the engine's own threads use the cores
        closing(_new_store(problem, cores, memory, work_dir)) as store,
        engine_alone(problem, survey, cores, store) as (engine, backend),
    ):
        data_term = DataTerm(backend)
        data_term.transform(_Frames(frames))
        refills = data_term.backproject()
        del data_term  # it holds the spectra
        engine.sharpen(refills)
        del refills
        if start is not None:
            engine.start_from(start)
        engine.run()
        return _result(backend)


class _Frames:
    """`Views` of an array, which is upright as it is."""

    def __init__(self, frames: np.ndarray) -> None:
        self._frames, self.raw_pixels = frames, frames[0].size

    def read(self, batch: slice) -> np.ndarray:
        return self._frames[batch]

    def upright(self, frames: np.ndarray, span: slice) -> np.ndarray:
        return frames

    def __getitem__(self, index: int) -> np.ndarray:
        return self._frames[index]


def _volume_shape(g: model.Geometry) -> tuple[int, int, int]:
    return g.nz, length(g.crop), length(g.crop)


def _on_grid(g: model.Geometry, initial: ArrayLike) -> np.ndarray:
    """As the solver's rows. A wide sample goes on beyond the result, so its rim is continued."""
    rows = finite_stack("initial", initial, _volume_shape(g), "[z, y, x]").swapaxes(0, 1)
    rim = g.crop.start, g.n - g.crop.stop
    return np.pad(rows, (rim, (0, 0), rim), "edge") if any(rim) else rows


def _result(backend: CpuBackend) -> np.ndarray:
    local, crop, solved = backend.local, backend.geometry.crop, backend.volumes[0]
    volume = np.empty(_volume_shape(backend.geometry), np.float32)

    def copy(y: int) -> None:
        volume[:, y - crop.start] = solved.floats(y)[:, crop]

    for band in local.stream(local.cuts, lambda band: [each[band] for each in solved.arrays]):
        rows = range(max(band.start, crop.start), min(band.stop, crop.stop))
        parallel_map(copy, rows, local.pool)
    return volume


def _new_store(
    problem: Problem, cores: int, memory: int | str | None, work_dir: str | os.PathLike[str] | None
) -> BandStore:
    g, cached = problem.geometry, problem.tolerance is not None
    narrow = starts_narrow(problem.tolerance, problem.tv_weights)
    needs = MemoryNeeds.of(g, 1, cores, cached=cached, narrow=narrow)
    if memory is None:
        unused = machine_memory() - psutil.Process().memory_info().rss
        result = 4 * g.nz * length(g.crop) ** 2
        limit, whose = min(psutil.virtual_memory().available, unused) - result, "the free memory"
    else:
        limit = parse_size(memory) if isinstance(memory, str) else count("memory", memory)
        whose = "`memory`"
    budget = needs.budget(max(limit, 0), whose)
    if work_dir is None and (budget.wide or budget).window:
        raise NearhitError(
            f"this solve needs {size_text((needs.wide or needs).memory)}, and {whose} is "
            f"{size_text(limit, is_room=True)}. Pass a folder on a local disk as work_dir, to keep "
            "the rest there, or bin the frames"
        )
    return BandStore(budget, Path(work_dir or ".").expanduser())
