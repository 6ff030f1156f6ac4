"""Where the cache can't pay, a new job is solved exactly. No clock takes part in that choice."""

from msgspec.structs import replace

from nearhit.cluster.membership.member import Member
from nearhit.engine.error_limits import has_few_hits, is_short
from nearhit.engine.payoff import reuse_pays
from nearhit.recon.job.options import Options
from nearhit.recon.job.spec import JobSpec

_SCAN = "this scan is too small, too plain or too uneven in density"
_SHORT = "this job has too few iterations"
_EXACT = "so it is solved exactly; --tolerance keeps the cache on in a new job"


def exact_unless_reuse_pays(spec: JobSpec, options: Options, nodes: list[Member]) -> JobSpec:
    """The job keeps its id, so a stored run of the same command goes on as it began."""
    over_sockets = len({n.host for n in nodes}) != 1 or any(n.memory for n in nodes)
    solved = (zoom.coarse, zoom.fine) if (zoom := spec.zoom) else (spec.problem.geometry,)
    pays = any(reuse_pays(g, spec.survey, spec.problem.iterations, over_sockets) for g in solved)
    if pays or options.tolerance is not None:
        return spec
    return replace(spec, problem=replace(spec.problem, tolerance=None))


def notices(spec: JobSpec, options: Options) -> list[str]:
    is_exact = spec.problem.tolerance is None and not spec.problem.direct
    geometry, length = spec.problem.geometry, spec.problem.iterations
    why = _SHORT if is_short(length) and has_few_hits(geometry, spec.survey, length) else _SCAN
    return [f"{why} for the cache to pay, {_EXACT}"] if is_exact and not options.no_cache else []
