"""The plan counts what a solve allocates, byte for byte."""

import math
from collections import Counter, defaultdict

import numpy as np
import pytest

from benchmarks.reuse.trials import Case, Trial
from nearhit.recon.job.memory import MemoryNeeds
from nearhit.state.offload.pager import Pager
from tests.engine import team

WEIGHTS = 0.5, 1


@pytest.mark.parametrize("nodes", [1, 2, 3])
def test_the_largest_node_allocates_the_planned_state(nodes, monkeypatch):
    allocated = defaultdict(Counter)

    def noting(allocate):
        def noted(pager, name, shape, dtype, *more, **options):
            allocated[pager][name] += math.prod(shape) * np.dtype(dtype).itemsize
            return allocate(pager, name, shape, dtype, *more, **options)

        return noted

    trial = Trial(Case("chip", 40, iterations=2))
    assert trial.data_term.any()  # which a team of its own makes
    for method in ("array", "banded"):
        monkeypatch.setattr(Pager, method, noting(getattr(Pager, method)))
    team.on_team(trial, "offloaded", nodes, tv_weights=WEIGHTS)
    largest = Counter()
    for sizes in allocated.values():
        largest |= sizes
    del largest["planes"]  # the stacks are scratch, whose width follows each iteration's rounding
    assert largest.pop("notes") < largest["owed"] / 4  # the plan's slack covers them
    needs = MemoryNeeds.of(trial.geometry, nodes, 1, solves=len(WEIGHTS)).offloaded
    assert largest.total() == needs.changing + needs.kernels + needs.volume
