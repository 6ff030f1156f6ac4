"""The first of a region's two solves. It needs no save, since the data term holds its effect."""

import math
from statistics import median

from msgspec.structs import replace

from nearhit.backends.host.backend import HostBackend
from nearhit.backends.host.zooming import CoarseTerm, Shadows
from nearhit.engine.iteration import Engine
from nearhit.engine.problem import Problem
from nearhit.lamino.solver.zoom import ROUGH_ITERATIONS
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.start.data_term import reading, stripe_filter
from nearhit.recon.start.inputs import Inputs

_LEAST_ITERATIONS = 80
"""However short the region's own solve is, since that may be lengthened once this one is gone."""


def cast_shadows(
    backend: HostBackend, prepared: PreparedJob, inputs: Inputs, shadows: Shadows
) -> None:
    """Collective. Solve the whole sample on this backend's coarse grid, and fill `shadows`."""
    engine = Engine(_problem(prepared), prepared.spec.survey, backend, backend.team)
    with reading(backend, prepared, inputs, last_use=False) as views:
        term = CoarseTerm(backend, views, views.to_refill(), shadows)
        term.transform(term.views, stripe_filter(prepared), prepared.known_beam)
        refills = term.backproject()
    engine.sharpen(refills, engine.problem.tv_weights[0])
    del refills  # they hold a volume
    engine.run()
    term.cast()


def _problem(prepared: PreparedJob) -> Problem:
    """With the weight that gives TV the same share of the objective as on the whole fine grid."""
    whole, zoom = prepared.problem, prepared.zoom
    assert zoom
    weight = median(whole.tv_weights) / math.pow(zoom.factor, 1 - zoom.coarse.weighting)
    iterations = ROUGH_ITERATIONS if zoom.factor == 1 else max(whole.iterations, _LEAST_ITERATIONS)
    return replace(whole, geometry=zoom.coarse, tv_weights=(weight,), iterations=iterations)
