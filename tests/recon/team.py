"""`recon`'s own solver on several nodes, which are threads of this process."""

from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.reuse.one_node import budget_of, iterate, on_mesh
from nearhit.cluster.membership.member import Member
from nearhit.engine.tally import Tally
from nearhit.team.mesh import MeshBroken
from tests.recon.hooks import spent
from tests.recon.test_mesh import on_each_rank

CORES = 2
WAYS = ("shared", "streamed", "stacked", "offloaded", "offloaded and streamed")


class Solved(NamedTuple):
    volumes: np.ndarray
    """`[weight, y, z, x]`"""
    tally: Tally
    narrow: bool


def on_team(trial, way, nodes=3, each=None, narrow=None, **changes):
    """Solve a trial's problem, with `changes`. Every node calls `each(solver, iteration)`
    before the first iteration, with 0, and after each."""
    problem = msgspec.structs.replace(trial.problem(), **changes)
    budget = spent(budget_of(problem, nodes, CORES, narrow=narrow), way)
    apart = {} if way == "shared" else {"memory": 1}  # nodes with a limit share no memory
    team = [Member(name=f"node{n}", cores=CORES, **apart) for n in range(nodes)]

    def node(mesh):
        with on_mesh(mesh, team, problem, trial.survey, trial.data_term, budget) as solver:
            try:
                after = (lambda iteration: each(solver, iteration)) if each else (lambda _: None)
                after(0)
                tally = iterate(solver, problem.iterations, after)
                mesh.barrier()
            except BaseException as error:
                mesh.end(repr(error))
                return error
            return (
                [volume.floats(slice(None)).copy() for volume in solver.volumes],
                tally,
                solver.narrow,
            )

    results = on_each_rank(nodes, node)
    errors = [each for each in results if isinstance(each, BaseException)]
    for error in (error for error in errors if not isinstance(error, MeshBroken)):
        raise error
    if errors:
        raise MeshBroken("; ".join(map(str, errors)))
    volumes, tallies, widths = zip(*results, strict=True)
    assert len({*widths}) == 1 and all(tally == tallies[0] for tally in tallies)
    return Solved(np.concatenate(volumes, 1), tallies[0], widths[0])
