"""`nearhit.solve`: the solver of `recon` on arrays, in the calling process."""

import os
from collections.abc import Sequence
from contextlib import closing
from functools import partial
from pathlib import Path

import numpy as np
import psutil
from numpy.typing import ArrayLike

from nearhit.arrays.geometry import Geometry
from nearhit.arrays.instrument import (
    Frames,
    check_geometry,
    checked_shifts,
    phase_chain,
    shifts_left,
    with_half_photon,
)
from nearhit.arrays.problem import make_problem
from nearhit.backends.alone import engine_alone
from nearhit.backends.host.backend import HostBackend
from nearhit.backends.host.data_term import DataTerm
from nearhit.backends.host.levelling import fit_levels
from nearhit.backends.host.refill import Distrust
from nearhit.blas import one_blas_thread
from nearhit.checking import BadArgument, count, finite_array
from nearhit.cluster.resources import machine_cores, machine_memory, parse_size, size_text
from nearhit.engine.payoff import choose_form
from nearhit.engine.problem import Problem
from nearhit.engine.store import BandStore
from nearhit.errors import NearhitError
from nearhit.lamino import geometry as model
from nearhit.lamino.solver.levels import Levels
from nearhit.lamino.solver.placing import OnGrid, Place
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT, DEFAULT_WEIGHTING, Survey
from nearhit.recon.job.memory import Instrument, MemoryNeeds, form_on_one_machine
from nearhit.recon.job.options import Auto
from nearhit.recon.job.volume_rows import Rows
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.scans.volumes.writing import Block
from nearhit.spans import length
from nearhit.stages.rays import distrust
from nearhit.stages.shifts import FOUND_DECIMALS


def solve(
    frames: ArrayLike,
    geometry: Geometry,
    iterations: int | Auto = 80,
    tv_weight: float | Auto = DEFAULT_TV_WEIGHT,
    initial: ArrayLike | None = None,
    device: str = "cpu",
    *,
    sample_width: float | str | None = None,
    weighting: float = DEFAULT_WEIGHTING,
    allow_negative: bool = False,
    cache: str = "auto",
    no_cache: bool = False,
    tolerance: float | None = None,
    shifts: ArrayLike | None = None,
    align: bool = False,
    retrieve_phase_method: str = "none",
    retrieve_phase_delta_beta: float | None = None,
    energy: float | None = None,
    propagation_distance: float | None = None,
    pixel_size: float | None = None,
    photons: float | None = None,
    detector_blur: float = 0.0,
    ray_weights: str = "none",
    memory: int | str | None = None,
    work_dir: str | os.PathLike[str] | None = None,
) -> np.ndarray:
    """The float32 volume `[z, y, x]` that explains `frames`, attenuations `[angle, row, col]`.

    It takes `iterations` steps of FISTA on `|W (A x - frames)|² / 2 + weight TV(x)` with `x >= 0`,
    from zero or from the volume `initial`. `W²` is the ramp filter to the power `weighting`, and
    TV's weight is `tv_weight` times one that follows the frames' noise. Either may be "auto".

    The keywords mean what `recon`'s options do, and the volume is the one that `recon` writes.
    `shifts` is an array `[view, (columns, rows)]` in place of `--shifts-file`.
    `photons` is what a pixel counts in the open beam, and removes the bias of their logarithm.
    Under 5° of tilt, a wide sample raises `OpenQuestions` unless it has its `sample_width`.
    Neither the frames nor the geometry are screened. The solve uses all of this process's cores.
    What does not fit in `memory`, by default all that is free, is kept in files in `work_dir`.
    With `device="cuda"` it also uses the first GPU.
    """
    if device not in ("cpu", "cuda"):
        raise BadArgument(f'device must be "cpu" or "cuda", not {device!r}')
    if ray_weights not in ("none", "counts"):
        raise BadArgument(f'ray_weights must be "none" or "counts", not {ray_weights!r}')
    check_geometry(geometry)
    chain = phase_chain(
        retrieve_phase_method, energy=energy, propagation_distance=propagation_distance,
        pixel_size=None if sample_width and retrieve_phase_method == "none" else pixel_size,
        retrieve_phase_delta_beta=retrieve_phase_delta_beta,
    )  # fmt: skip
    chain = with_half_photon(chain, photons)
    views = Frames(frames, geometry, chain.shifted(shifts := checked_shifts(shifts, geometry)))
    if align:
        views.chain = chain.shifted((shifts + shifts_left(views)).round(FOUND_DECIMALS))
    cores = machine_cores()
    store_for = partial(_new_store, device, cores, memory, work_dir)
    problem, survey = make_problem(
        views, iterations, tv_weight, weighting, allow_negative, cache, no_cache, tolerance,
        detector_blur, sample_width, pixel_size, partial(store_for, Instrument()),
    )  # fmt: skip
    weighs = ray_weights == "counts"
    instrument = Instrument(views.chain, bool(views.chain.moves), weighs_rays=weighs)
    starved = Distrust(np.ones(geometry.detector, bool), lambda _, frame: distrust(frame))
    start = None if initial is None else _on_grid(problem.geometry, initial)
    store = store_for(instrument, problem, survey)
    with (
        one_blas_thread(),
        closing(store),
        engine_alone(problem, survey, cores, store, device) as (engine, backend),
    ):
        data_term = DataTerm(backend, distrusted=starved if weighs else None)
        data_term.transform(views)
        refills = data_term.backproject()
        del data_term  # it holds the spectra
        engine.sharpen(refills)
        del refills
        if start is not None:
            engine.start_from(start)
        engine.run()
        return _result(backend, fit_levels(backend, engine.problem, backend.volumes[0]))


def _volume_shape(g: model.Geometry) -> tuple[int, int, int]:
    return g.nz - 2 * g.rim, length(g.crop), length(g.crop)


def _on_grid(g: model.Geometry, initial: ArrayLike) -> OnGrid:
    volume = finite_array("initial", initial, _volume_shape(g), "[z, y, x]")
    return OnGrid(
        g,
        Place.centred(g.nz - 2 * g.rim, length(g.crop)),
        lambda box: np.asarray(volume[box], np.float32),
    )


class _ArraySink:
    connections = 0

    def __init__(self, shape: tuple[int, int, int]) -> None:
        self.volume = np.empty(shape, np.float32)

    def write(self, block: Block) -> None:
        y0, z0, values = block
        self.volume.swapaxes(0, 1)[y0 : y0 + len(values), z0 : z0 + values.shape[1]] = values

    def commit(self, _: Sequence[int]) -> None:
        pass


def _result(backend: HostBackend, levels: Levels | None) -> np.ndarray:
    g = backend.geometry
    rows = Rows(backend, backend.volumes[0], levels, (g.crop, g.crop), range(g.rim, g.nz - g.rim))
    rows.write(VolumeSpec("", "h5", shape := _volume_shape(g)), 0, [], sink := _ArraySink(shape))
    return sink.volume


def _new_store(
    device: str,
    cores: int,
    memory: int | str | None,
    work_dir: str | os.PathLike[str] | None,
    instrument: Instrument,
    problem: Problem,
    survey: Survey,
) -> BandStore:
    """Its budget carries the kind of solve."""
    g = problem.geometry
    if memory is None:
        unused = machine_memory() - psutil.Process().memory_info().rss
        result = 4 * g.nz * length(g.crop) ** 2
        limit, whose = min(psutil.virtual_memory().available, unused) - result, "the free memory"
    else:
        limit = parse_size(memory) if isinstance(memory, str) else count("memory", memory)
        whose = "`memory`"
    needs_in = partial(MemoryNeeds.of, g, 1, cores, len(problem.tv_weights), instrument=instrument)
    fastest = form_on_one_machine(needs_in, limit, is_limited=False)
    needs = needs_in(choose_form(problem, survey, fastest, device))
    budget = needs.budget(max(limit, 0), whose)
    if work_dir is None and budget.window:
        raise NearhitError(
            f"this solve needs {size_text(needs.memory)}, and {whose} is "
            f"{size_text(limit, is_room=True)}. Pass a folder on a local disk as work_dir, to keep "
            "the rest there, or bin the frames"
        )
    return BandStore(budget, Path(work_dir or ".").expanduser())
