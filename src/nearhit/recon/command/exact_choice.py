"""Where the cache can't pay, a new job is solved exactly. No clock takes part in that choice."""

import os

from msgspec.structs import replace

from nearhit.cluster.membership.member import Member
from nearhit.engine import error_limits
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT
from nearhit.recon.job.options import Options
from nearhit.recon.job.spec import JobSpec

ALWAYS_CACHE_VARIABLE = "NEARHIT_ALWAYS_CACHE"
"""For tests, whose small scans stand in for large ones."""
_LEAST_WIDTH, _LEAST_VOXELS = 256, 256 * 256 * 64
"""Under both, planning an iteration takes longer than its hits save."""
_NOTICE = (
    "this scan is too small or too noisy for the cache to pay, so it is solved exactly; "
    "--tolerance keeps the cache on in a new job"
)


def exact_unless_reuse_pays(spec: JobSpec, options: Options, nodes: list[Member]) -> JobSpec:
    """The job keeps its id, so a stored run of the same command goes on as it began."""
    if options.tolerance is not None or os.environ.get(ALWAYS_CACHE_VARIABLE):
        return spec
    g, survey = spec.problem.geometry, spec.survey
    is_small = g.n < _LEAST_WIDTH and g.n**2 * g.nz < _LEAST_VOXELS
    has_few_hits = error_limits.is_too_noisy(survey, [DEFAULT_TV_WEIGHT])
    # Where planes cross sockets, even a few hits and near misses pay.
    share_memory = len({n.host for n in nodes}) == 1 and not any(n.memory for n in nodes)
    if is_small or (has_few_hits and share_memory):
        return replace(spec, problem=replace(spec.problem, tolerance=None))
    return spec


def notices(spec: JobSpec, options: Options) -> list[str]:
    is_exact = spec.problem.tolerance is None and not spec.problem.direct
    return [_NOTICE] if is_exact and not options.no_cache else []
