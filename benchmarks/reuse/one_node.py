"""The engine in this process, on a node that can act as if it had others."""

import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import replace
from pathlib import Path

import numpy as np
import xxhash

from nearhit.backends.cpu.backend import CpuBackend
from nearhit.backends.host.hardware import Hardware
from nearhit.engine.budget import Budget
from nearhit.engine.form import Form
from nearhit.engine.iteration import Engine
from nearhit.engine.problem import Problem
from nearhit.engine.store import BandStore
from nearhit.recon.job.memory import MemoryNeeds
from nearhit.team.mesh import Mesh

SEED = xxhash.xxh3_64_intdigest(b"job")


@contextmanager
def on_mesh(
    mesh: Mesh, hardware: Hardware, problem: Problem, survey, data_term: np.ndarray, budget: Budget
) -> Iterator[Engine]:
    """Collective. This node's engine, given the whole data term."""
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(BandStore(budget, Path(folder))) as store,
        closing(CpuBackend(problem.geometry, mesh, store, hardware, seed=SEED)) as backend,
    ):
        engine = Engine(problem, survey, backend, mesh)
        backend.data_term[...] = data_term[backend.local.rows]
        yield engine


def budget_of(problem: Problem, nodes: int, cores: int, memory: int | None = None) -> Budget:
    """A cache that must pay takes increments, whether or not a user's job would."""
    form = Form.INCREMENTS if problem.cache_must_pay else Form.LEDGERS
    form = Form.EXACT if problem.tolerance is None else form
    needs = MemoryNeeds.of(problem.geometry, nodes, cores, len(problem.tv_weights), form)
    return needs.budget(memory or 4 * needs.useful_memory, "memory")


@contextmanager
def one_node(
    problem: Problem,
    survey,
    data_term: np.ndarray,
    streamed: bool = False,
    memory: int | None = None,
    cores: int = 1,
    banded: bool = False,
    fast_links: bool = False,
) -> Iterator[Engine]:
    """With `streamed`, misses are decided early and sent from within the step.

    If `banded`, it solves as it would on a disk, but keeps its arrays in memory, which is quicker.
    """
    is_limited = streamed or memory is not None
    hardware = Hardware([cores], is_limited=is_limited, has_fast_links=fast_links)
    mesh, budget = Mesh(0, ["one"]), budget_of(problem, 1, cores, memory)
    if banded:
        thick = {"window": 1 << 24, "band_rows": 64, "stack_block": 1 << 30, "streams": 0}
        budget = replace(budget, **thick, stack=1 << 40, form=budget.form.on_disk)
    with ExitStack() as stack:
        stack.callback(mesh.end, "done")
        engine = stack.enter_context(on_mesh(mesh, hardware, problem, survey, data_term, budget))
        engine.backend.planes.is_streaming = streamed
        engine.make_solves()
        yield engine
