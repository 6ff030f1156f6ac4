"""Where the cache can't pay, a new job is solved exactly."""

from msgspec.structs import replace

from nearhit.backends.host.arrays import Form
from nearhit.cluster.membership.member import Member
from nearhit.engine.payoff import Route, chosen, is_too_sensitive, is_too_steep_or_uneven
from nearhit.recon.job.options import Options
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue.capacity import default_form

_ROUTES = {Form.EXACT: Route.CRAMPED, Form.INCREMENTS: Route.NEAR, Form.LEDGERS: Route.LINKS}
_EXACT = (
    "the cache would gain too little on this job, so it is solved exactly; --cache on keeps the "
    "cache on in a new job"
)
_TOO_SENSITIVE = (
    "at a --tv-weight over 1 or under 0.1, a --weighting under 0.5, or in a very noisy scan, the "
    "cache could change faint features, so this job is solved exactly"
)
_TOO_STEEP_OR_UNEVEN = (
    "at a tilt over 45°, or beside parts that are far denser than the rest, the cache could change "
    "faint features, so this job is solved exactly"
)


def exact_unless_reuse_pays(spec: JobSpec, options: Options, nodes: list[Member]) -> JobSpec:
    """The job keeps its id, so a stored run of the same command goes on as it began."""
    team = nodes[: options.nodes][: spec.most_nodes]
    route = _ROUTES[default_form(PreparedJob.expected(spec), team)] if team else Route.LINKS
    solved = (
        (zoom.coarse, zoom.fine)
        if (zoom := PreparedJob.expected(spec).zoom)
        else (spec.problem.geometry,)
    )
    problems = [replace(spec.problem, geometry=geometry) for geometry in solved]
    is_asked_for = options.cache == "on"
    choices = [chosen(each, spec.survey, is_asked_for, route) for each in problems]
    choice = next((each for each in choices if each.tolerance is not None), choices[0])
    return replace(spec, problem=replace(choice, geometry=spec.problem.geometry))


def notices(spec: JobSpec, options: Options) -> list[str]:
    is_exact = spec.problem.tolerance is None and not spec.problem.direct
    if not is_exact or options.no_cache or spec.iterates_again:
        return []
    if is_too_steep_or_uneven(spec.problem.geometry, spec.survey):
        return [_TOO_STEEP_OR_UNEVEN]
    return [_TOO_SENSITIVE if is_too_sensitive(spec.problem, spec.survey) else _EXACT]
