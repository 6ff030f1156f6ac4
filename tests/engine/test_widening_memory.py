"""A state that widens gives back whatever the wide budget has no room for."""

import weakref
from dataclasses import replace

import numpy as np
import pytest

from benchmarks.reuse.one_node import budget_of, on_mesh
from benchmarks.reuse.trials import Case, Trial
from nearhit.backends.host.hardware import Hardware
from nearhit.state.offload.first_touch import touching
from nearhit.state.saves.staging import Snapshots
from nearhit.team.mesh import Mesh
from tests.recon.hooks import spent
from tests.recon.jobs import distance

pytestmark = pytest.mark.usefixtures("one_blas_thread")


def test_an_array_that_was_touched_ahead_can_be_freed_before_the_block_ends():
    array = np.zeros(0)
    alive = weakref.ref(array)
    with touching([array], 1):
        del array
        assert alive() is None


def test_snapshots_that_shrink_free_their_memory_once_it_is_back():
    snapshots = Snapshots(1 << 20)
    memory = weakref.ref(snapshots.reserve().obj)
    loan = snapshots.borrow(1 << 20, 0)
    snapshots.resize(0)
    loan[:4] = b"kept"
    del loan
    snapshots.give_back()
    assert memory() is None and snapshots.borrow(1 << 12, 0) is None


def test_the_data_term_and_the_kernels_go_where_the_wide_budget_has_them(monkeypatch):
    monkeypatch.setattr("nearhit.engine.error_limits.has_room", lambda *_: True)
    trial = Trial(Case("tissue", 48, width=3, contrast=0.01, plate=1.25, dose=1e7, iterations=14))
    budget = budget_of(trial.problem(), 1, 1)
    budget = replace(budget, wide=spent(budget.wide, "offloaded"))
    mesh, hardware, told = Mesh(0, ["one"]), Hardware([1], is_limited=True), []
    with on_mesh(mesh, hardware, trial.problem(), trial.survey, trial.data_term, budget) as engine:
        backend, store = engine.backend, engine.backend.store
        store.on_widening = told.append
        engine.run(lambda iteration: setattr(engine, "bears_narrow", iteration < 9))
        assert told == [budget.wide]
        assert all(map(store.pager.is_offloaded, [backend.data_term, backend.planes.kernels[0]]))
        assert distance(backend.volumes[0].values, trial.solve_all([1])[0][0]) < 1e-3
    mesh.end("done")
