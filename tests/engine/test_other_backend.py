"""The engine on a backend that shares none of the CPU's passes, state, entries or exchange.

It keeps the planes' ledgers as it keeps those of their keys, and leaves a hit's result in place.
"""

import msgspec
import numpy as np
import pytest

from benchmarks.reuse.trials import Case, Trial
from nearhit.cache.keys.key import Sketch
from nearhit.cache.turns.ledger import KeyLedger
from nearhit.engine.backend import Measures, Sums
from nearhit.engine.form import Form
from nearhit.engine.iteration import Engine
from nearhit.engine.phases import PhaseTimer
from nearhit.lamino.solver.momentum import momentum
from nearhit.team.alone import Alone
from tests.engine.repacked import solves_operator
from tests.engine.states import plain_prox
from tests.recon.jobs import distance

pytestmark = pytest.mark.usefixtures("one_blas_thread", "early_hits")
SKETCH = Sketch(1)


def nothing(*_, **__):
    pass


class PlainBackend:
    steps_on_host = True
    allocate = prepare = release = nothing

    def __init__(self, trial, form):
        self.trial, self.timer, self.form = trial, PhaseTimer(), form
        self.lipschitz = trial.operator.planes.lipschitz

    def sample(self, heights):
        return (self.passes.x[line] for line in heights.items())

    def exact(self, solve, step):
        self.passes = Exact(self.trial, step)
        return self.passes

    def cached(self, solve, step):
        self.passes = InPlace(self.trial, step)
        return self.passes


class Exact:
    def __init__(self, trial, step):
        self.operator = solves_operator(trial.geometry)
        self.data_term, self.constants = trial.data_term, step
        self.x = self.ahead = self.last = np.zeros_like(trial.data_term)
        self.dual, self.convolved = np.zeros((3, *self.x.shape)), 0
        self.operator.work[...] = 0

    def convolve(self):
        self.compute(self.operator.every_plane)

    def compute(self, planes):
        self.operator.convolve(self.ahead, planes)
        self.convolved += len(planes)

    def step(self, done, shortening, early=None):
        (size, threshold, _), beta, normal = self.constants, momentum(done), np.empty_like(self.x)
        self.operator.z.adjoint(self.operator.work, normal)
        v = self.ahead - shortening * size * (normal - self.data_term)
        x, self.dual = plain_prox(v, beta * self.x, self.dual, shortening * threshold, 0)
        x = x.astype(np.float32)
        step, last = x - self.x, self.last
        self.x, self.ahead, self.last = x, x + beta * step, step
        pairs = (step, step), (x, x), (step, last), (last, last)
        return Sums(*(float(np.vdot(*pair)) for pair in pairs))


class InPlace(Exact):
    key_size = 2 * SKETCH.size
    rounds = crosses_links = has_trends = sends_early = False
    drain, inputs = nothing, 0

    def convolve(self, more):
        operator, work = self.operator, self.operator.work
        self.answers = np.zeros((4, len(work)))
        if not more:
            return
        operator.z.forward(self.ahead, operator.every_plane, inputs := np.empty_like(work))
        last, self.inputs = self.inputs, inputs.reshape(len(work), -1)
        if not more.turn:
            return self.compute(more.missed)
        if more.fresh:
            self.ledger, self.results = KeyLedger(self.inputs.shape), np.zeros_like(work)
        before = self.ledger.entries.copy()
        self.ledger.settle(more.turn, self.inputs, self.inputs - last)
        changes = (self.ledger.entries - before).reshape(work.shape)
        for plane in more.missed:
            operator.planes.apply(operator.kernels[plane], changes[plane])
        self.convolved += len(more.missed)
        self.results += changes
        work[...] = self.results + more.turn.transient * changes

    def are_sound(self):
        return True

    def measure(self):
        slices = SKETCH.of_rows(self.ahead, 0)
        keys = self.operator.z.of_row(slices)
        return Measures(keys.reshape(len(keys), -1), self.answers)


@pytest.mark.parametrize("tolerance", [None, 0.1], ids=["exact", "cached"])
def test_it_reaches_the_cpus_volume_and_computes_only_the_misses(tolerance):
    trial = Trial(Case("particles", 64, iterations=50))
    problem = msgspec.structs.replace(trial.problem(), tolerance=tolerance)
    backend = PlainBackend(trial, Form.LEDGERS if tolerance else Form.EXACT)
    tally = Engine(problem, trial.survey, backend, Alone()).run()
    assert distance(trial.output(backend.passes.x), trial.exact) < (0.005 if tolerance else 0.001)
    assert backend.passes.convolved == 49 * trial.geometry.convolved_planes - tally.hits_local
    assert (tally.hit_rate > 0.2) == bool(tolerance)
