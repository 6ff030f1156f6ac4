"""`recon`'s own solver in this process, on a node that can act as if it had others."""

import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np

from nearhit.cluster.membership.member import Member
from nearhit.engine.budget import Budget
from nearhit.engine.error_limits import starts_narrow
from nearhit.engine.partition import tile_count
from nearhit.engine.tally import Tally
from nearhit.recon.job.memory import MemoryNeeds
from nearhit.recon.job.spec import Problem
from nearhit.recon.solve import solves
from nearhit.recon.solve.misses import NearMisses
from nearhit.recon.solve.solver import Solver
from nearhit.recon.solve.workspace import Workspace
from nearhit.team.mesh import Mesh

OWNERS = 8  # among which streamed misses are evened out


@contextmanager
def on_mesh(
    mesh: Mesh, team: list[Member], problem: Problem, survey, data_term: np.ndarray, budget: Budget
) -> Iterator[Solver]:
    """Collective. This node's solver, given the whole data term."""
    spec = SimpleNamespace(problem=problem, survey=survey, tiles=tile_count(problem.geometry))
    with tempfile.TemporaryDirectory() as folder:
        workspace = Workspace(spec, budget, mesh, team, Path(folder) / "job")
        with closing(workspace):
            solver = Solver(workspace)
            solver.data_term[...] = data_term[workspace.rows]
            yield solver


def budget_of(
    problem: Problem, nodes: int, cores: int, memory: int | None = None, narrow: bool | None = None
) -> Budget:
    weights, cached = problem.tv_weights, problem.tolerance is not None
    narrow = starts_narrow(problem.tolerance, weights) if narrow is None else narrow
    needs = MemoryNeeds.of(problem.geometry, nodes, cores, len(weights), cached, narrow=narrow)
    return needs.budget(memory or 4 * needs.useful_memory, "memory")


@contextmanager
def one_node(
    problem: Problem,
    survey,
    data_term: np.ndarray,
    streamed: bool = False,
    memory: int | None = None,
    narrow: bool | None = None,
    cores: int = 1,
) -> Iterator[Solver]:
    """With `streamed`, misses are decided early and sent from within the step."""
    node = Member(name="one", cores=cores, memory=1 if streamed else memory)
    mesh, budget = Mesh(0, [node.name]), budget_of(problem, 1, cores, memory, narrow)
    with ExitStack() as stack:
        stack.callback(mesh.end, "done")
        solver = stack.enter_context(on_mesh(mesh, [node], problem, survey, data_term, budget))
        solver._workspace.is_streaming = streamed
        solver.entries()
        for solve in solver.solves if streamed and problem.tolerance is not None else ():
            solve.planner.owners = np.arange(problem.geometry.planes) % OWNERS
        yield solver


def iterate(solver: Solver, iterations: int, each=lambda iteration: None) -> Tally:
    """As a worker does, without saves. `each` is called after every iteration."""
    tally, iteration = Tally(), 0
    while iteration < iterations + tally.discarded:
        iteration += 1
        mine = solver.step(iteration - tally.discarded - 1, iterations, tally.shortening or 1.0)
        solver.check_step(iteration, solver.agree(mine)[0], tally)
        each(iteration)
    solver.stop()
    return solver.added_to(tally)


@contextmanager
def latest_answers() -> Iterator[None]:
    """The worst case: every answer that may be late is, on all rows, as far as a node allows."""
    answered, results = solves.CachedSolve._answered, NearMisses.results

    def holding_back(self):
        used = answered(self)
        if (early := self._coming) and early.trip:
            early.trip.wait()
            allowed = np.flatnonzero(self._verdict.may_be_late[early.planes])
            early.withheld = allowed[: int(solves.MOST_LATE * len(early.planes))]
        for misses in self._overdue:
            misses.withheld = []
        return used

    def without_them(self, *arguments):
        withheld = getattr(self, "withheld", [])
        if not len(withheld):
            return results(self, *arguments)
        self.trip.arrived[withheld] = False
        try:
            return results(self, *arguments)
        finally:
            self.trip.arrived[withheld] = True

    with (
        mock.patch.object(solves.CachedSolve, "_answered", holding_back),
        mock.patch.object(NearMisses, "results", without_them),
    ):
        yield
