"""Which of a solve's memory is touched ahead, while the job waits for files and links."""

from contextlib import AbstractContextManager

import psutil

from nearhit import touched_memory
from nearhit.backends.cpu.passes import Cached
from nearhit.backends.host.backend import HostBackend
from nearhit.cluster.membership.member import Member
from nearhit.engine.iteration import Engine
from nearhit.recon.job.held_frames import memory_of
from nearhit.state.offload.first_touch import touching
from nearhit.state.saves.saver import Saver


def touch_ahead(node: Member, size: int) -> None:
    """Before there is a budget, and so within half of what the node has and of what is free."""
    free = memory_of(node) * psutil.virtual_memory().available // psutil.virtual_memory().total
    touched_memory.fill(min(size, free // 2), node.cores)


def touch_state(backend: HostBackend, engine: Engine) -> AbstractContextManager[None]:
    """Collective. For the time of the set-up, in the order of first use."""
    arrays = []
    if backend.steps_on_host and backend.store.budget.roomy:
        engine.make_solves()
        arrays = [backend.data_term, *backend.arrays().values()]
        for solve in engine.solves:
            arrays += solve.passes.entries.memory if isinstance(solve.passes, Cached) else []
    return touching(arrays, max(backend.cores // 2, 1))


def touch_snapshot(backend: HostBackend, saver: Saver) -> AbstractContextManager[None]:
    """For the first iterations, once the spectra are gone."""
    size = sum(array.nbytes for array in backend.arrays().values())
    return touching([saver.reserve_snapshots()[:size]] if backend.store.budget.roomy else [], 1)
