"""The engine in the calling process, with a team of one."""

from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from nearhit.backends.choice import backend_for
from nearhit.backends.host.backend import HostBackend
from nearhit.backends.host.hardware import Hardware
from nearhit.engine.budget import Budget
from nearhit.engine.iteration import Engine
from nearhit.engine.problem import Problem
from nearhit.engine.store import BandStore
from nearhit.lamino.solver.survey import Survey
from nearhit.team.alone import Alone


@contextmanager
def engine_alone(
    problem: Problem,
    survey: Survey,
    cores: int = 1,
    store: BandStore | None = None,
    device: str = "cpu",
) -> Iterator[tuple[Engine, HostBackend]]:
    """An engine and its backend, whose data term is still zero. By default it solves exactly."""
    if store is None:  # this one never opens a file or starts a thread
        store = BandStore(Budget.unlimited(cores), Path())
    new_backend = backend_for(device, team := Alone(), [""])
    with closing(new_backend(problem.geometry, team, store, Hardware([cores]))) as backend:
        yield Engine(problem, survey, backend, team), backend
