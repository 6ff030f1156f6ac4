"""Where the cache can't pay, a new job is solved exactly."""

from msgspec.structs import replace

from nearhit.cluster.membership.member import Member
from nearhit.engine.payoff import chosen, has_strong_tv
from nearhit.recon.job.options import Options
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.spec import JobSpec

_EXACT = (
    "the cache would not pay on this small, thin, offset, untilted or very uneven job, so it is "
    "solved exactly; --cache on keeps the cache on in a new job"
)
_STRONG_TV = (
    "at a --tv-weight over 1 the cache could change faint features, so this job is solved exactly"
)


def exact_unless_reuse_pays(spec: JobSpec, options: Options, nodes: list[Member]) -> JobSpec:
    """The job keeps its id, so a stored run of the same command goes on as it began."""
    over_sockets = len({n.host for n in nodes}) != 1 or any(n.memory for n in nodes)
    solved = (
        (zoom.coarse, zoom.fine)
        if (zoom := PreparedJob.expected(spec).zoom)
        else (spec.problem.geometry,)
    )
    problems = [replace(spec.problem, geometry=geometry) for geometry in solved]
    is_asked_for = options.cache == "on"
    choices = [chosen(each, spec.survey, is_asked_for, over_sockets) for each in problems]
    choice = next((each for each in choices if each.tolerance is not None), choices[0])
    return replace(spec, problem=replace(choice, geometry=spec.problem.geometry))


def notices(spec: JobSpec, options: Options) -> list[str]:
    is_exact = spec.problem.tolerance is None and not spec.problem.direct
    if not is_exact or options.no_cache or spec.iterates_again:
        return []
    return [_STRONG_TV if has_strong_tv(spec.problem) else _EXACT]
