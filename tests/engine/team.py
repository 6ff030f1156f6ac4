"""The engine on several nodes, which are threads of this process."""

import weakref
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.reuse.one_node import budget_of, on_mesh
from nearhit.backends.host.hardware import Hardware
from nearhit.engine.tally import Tally
from nearhit.team.mesh import MeshBroken
from tests.recon.hooks import spent
from tests.team.ranks import on_each_rank

CORES = 2
WAYS = ("shared", "streamed", "stacked", "offloaded", "offloaded and streamed")
SPEEDS = np.array([[1, 0.01, 1], [0.01, 0.01, 1], [1, 0.3, 0.01]])


class Solved(NamedTuple):
    volumes: np.ndarray
    """`[weight, y, z, x]`"""
    tally: Tally


def on_team(trial, way, nodes=3, each=None, **changes):
    """Solve a trial's problem, with `changes`. Every node calls `each(engine, iteration)`
    before the first iteration, with 0, and after each."""
    problem = msgspec.structs.replace(trial.problem(), **changes)
    budget = spent(budget_of(problem, nodes, CORES), way)
    hardware = Hardware([CORES] * nodes, is_limited=way != "shared")

    def node(mesh):
        with on_mesh(mesh, hardware, problem, trial.survey, trial.data_term, budget) as engine:
            try:
                after = (lambda iteration: each(engine, iteration)) if each else (lambda _: None)
                after(0)
                tally = engine.run(after)
                tally.iteration_seconds.clear()  # all that may differ between the nodes
                mesh.barrier()
            except BaseException as error:
                mesh.end(repr(error))
                return error
            return [volume.copy() for volume in engine.backend.volumes], tally

    results = on_each_rank(nodes, node)
    errors = [each for each in results if isinstance(each, BaseException)]
    for error in (error for error in errors if not isinstance(error, MeshBroken)):
        raise error
    if errors:
        raise MeshBroken("; ".join(map(str, errors)))
    volumes, tallies = zip(*results, strict=True)
    assert all(tally == tallies[0] for tally in tallies)
    return Solved(np.concatenate(volumes, 1), tallies[0])


def moving_after(iterations, held=None):
    """What every node does after each iteration. It notes whether its old rows are still `held`."""
    due = {}

    def each(engine, iteration):
        backend, rank = engine.backend, engine.team.rank
        if iteration in iterations:
            due[rank] = SPEEDS[iterations.index(iteration) % len(SPEEDS)]
        if rank in due and engine.wind_down():
            old, speeds = backend.local.partition, due.pop(rank)
            before = [weakref.ref(a.base) for a in (backend.data_term, *backend.arrays().values())]
            engine.stop()
            new = old.with_counts(old.rows_for(speeds, 3), old.planes_for(speeds, 3))
            backend.reshare(new, backend.store.budget)
            if held is not None:
                held.extend(each() is not None for each in before)

    return each
