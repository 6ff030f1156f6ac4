"""Records every worker's phases and planes. Put this folder on the nodes' PYTHONPATH.

Each worker writes $TRACE/RANK.json when it has iterated. `summary.py` reads those.

With $WITHOUT, one of the `CHANGES` is undone in every other run of six iterations. Machines that
share a host change speed within minutes, so only such runs within one job can be compared.
The first two iterations of each run pay for the change, and must be left out.
$BANDS likewise lists ways to cut a node's rows, which take turns. $NO_HITS holds for a whole job.
"""

import importlib.machinery
import json
import os
import threading
import time
from contextlib import contextmanager

EVENTS = []
CHANGES = "streaming", "late answers", "leading", "normal priority", "equal quotas"
SECONDS = []


def deal_by_speed(mesh, wanted):
    """A slow owner puts off more of the planes that are just due; a fast one does more early."""
    import numpy as np

    from nearhit.cache.split import owners, planner

    speeds = np.zeros(mesh.size)
    speeds[mesh.rank] = 1 / np.mean(SECONDS[-30:] or [1])
    speeds = mesh.allreduce(speeds)

    def by_speed(load, owner):
        load = np.where(np.isnan(load), np.inf, load)
        quota = np.round(np.count_nonzero(load > 1) * speeds / speeds.sum())
        order = np.lexsort((-load, owner))
        turn = np.empty_like(order)
        turn[order] = np.arange(len(order)) - np.searchsorted(owner[order], owner[order])
        return load <= np.where(turn < quota[owner], 0.7, owners.MOST_LOAD)

    planner.evened_hits = by_speed if wanted else owners.evened_hits


class HeldRows:
    """The held inputs in one array, so that their bands can change."""

    def __init__(self, shape, cuts):
        import numpy as np

        self.array, self.cuts = np.zeros(shape, np.uint8), cuts

    def bands(self, order=None, **_):
        return (self.array[:, self.cuts[band]] for band in order or range(len(self.cuts)))


def cut_again(solver, done, way):
    """`way` is a number of inner bands, or 0 for one band in all, and with `u` unbinds threads."""
    import numpy as np

    from nearhit.recon.partition import shifted, split

    local, solve = solver._workspace.local, solver.solves[0]
    if done == 0:
        solve.entries.held_rows = HeldRows(solve.entries.held_rows.shape, local.cuts)
    count, mesh, bands = local.cuts[-1].stop, local.mesh, int(way.rstrip("u"))
    first, stop = int(mesh.rank > 0), count - (mesh.rank < mesh.size - 1)
    inner = [shifted(band, first) for band in split(stop - first, bands or 1)]
    cuts = [slice(0, first), *inner, slice(stop, count)] if bands else [slice(0, count)]
    local.cuts[:] = [cut for cut in cuts if cut.start < cut.stop]
    if coming := solve._coming:
        coming._added = np.zeros((len(local.cuts), len(coming.planes)), bool)
    threads = [thread for thread in threading.enumerate() if thread.name.startswith("solver")]
    for core, thread in enumerate(threads):
        os.sched_setaffinity(thread.native_id, range(len(threads)) if "u" in way else [core])


def never_hit(solver):
    """Leaves only the rounding and the narrow state."""
    solver._begin()
    policy = solver.solves[0].planner._policy
    decide = policy.decide

    def missing(*arguments):
        decision = decide(*arguments)
        return decision._replace(reuse=decision.reuse & False, load=decision.load + 9)

    policy.decide = missing


def alternate(solver, done):
    from nearhit.recon.solve import solves

    without = os.environ.get("WITHOUT") if done // 6 % 2 else None
    solves.MOST_LATE = 0 if without == "late answers" else 0.1
    for solve in solver.solves:
        solve._room = (without != "streaming") * solver._workspace.budget.streams
        leader = solve.fista._leader
        run = type(leader).run.__get__(leader)
        leader.run = lambda *task, later, run=run: run(*task, later and without != "leading")
    if os.environ.get("NO_HITS") and not done:
        never_hit(solver)
    if ways := os.environ.get("BANDS", "").split():
        solves.MOST_LATE = 0
        solver._begin()
        cut_again(solver, done, ways[done // 3 % len(ways)])
    if os.environ.get("WITHOUT") == "equal quotas" and done:
        deal_by_speed(solver._workspace.mesh, bool(without))
    if os.environ.get("WITHOUT") == "normal priority":  # needs root
        for thread in threading.enumerate():
            if thread.name.startswith("solver"):
                os.setpriority(os.PRIO_PROCESS, thread.native_id, 10 * bool(without))


def watch(epoch):
    from nearhit.recon.solve import misses, phases, solver

    timed, operate, step, solve = (
        phases.PhaseTimer.timed, misses.Misses._work, solver.Solver.step, epoch.Epoch._solve
    )  # fmt: skip

    @contextmanager
    def timing(self, phase):
        began = time.time()
        with timed(self, phase):
            yield
        EVENTS.append((phase, began, time.time(), 0))

    def working(self, *arguments):
        began, used = time.time(), time.thread_time()
        operate(self, *arguments)
        SECONDS.append(time.time() - began)
        EVENTS.append(("plane", began, time.time(), time.thread_time() - used))

    def stepping(self, *arguments, **options):
        alternate(self, arguments[0])
        with open("/proc/stat") as file:
            ticks = list(map(int, file.readline().split()[1:9]))
        bits = [
            getattr(getattr(vars(s).get("_coming"), "plan", None), "bits", None)
            for s in self.solves
        ]
        share = [getattr(getattr(s, "planner", None), "contrast", None) for s in self.solves]
        EVENTS.append(("step", time.time(), time.process_time(), [ticks, bits, share]))
        return step(self, *arguments, **options)

    def solving(self):
        try:
            return solve(self)
        finally:
            with open(f"{os.environ['TRACE']}/{self._mesh.rank}.json", "w") as file:
                json.dump(EVENTS, file)
            EVENTS.clear()

    phases.PhaseTimer.timed, misses.Misses._work = timing, working
    solver.Solver.step, epoch.Epoch._solve = stepping, solving


def exec_module(self, module, load=importlib.machinery.SourceFileLoader.exec_module):
    load(self, module)
    if module.__name__ == "nearhit.recon.worker.epoch":
        watch(module)


if os.environ.get("TRACE"):
    importlib.machinery.SourceFileLoader.exec_module = exec_module
