"""The engine in the calling process, with a team of one."""

import tempfile
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from nearhit.backends.cpu.backend import CpuBackend
from nearhit.backends.cpu.hardware import Hardware
from nearhit.engine.budget import Budget
from nearhit.engine.error_limits import starts_narrow
from nearhit.engine.iteration import Engine
from nearhit.engine.problem import Problem
from nearhit.engine.store import BandStore
from nearhit.lamino.solver.survey import Survey
from nearhit.team.alone import Alone


@contextmanager
def engine_alone(
    problem: Problem, survey: Survey, cores: int = 1
) -> Iterator[tuple[Engine, CpuBackend]]:
    """An engine whose arrays are all in memory, and its backend. The data term is still zero."""
    narrow = starts_narrow(problem.tolerance, problem.tv_weights)
    store, team = BandStore(Budget.unlimited(cores, narrow), Path(tempfile.gettempdir())), Alone()
    with (
        closing(store),
        closing(CpuBackend(problem.geometry, team, store, Hardware([cores]))) as backend,
    ):
        yield Engine(problem, survey, backend, team), backend
