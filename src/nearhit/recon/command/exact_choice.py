"""Where the cache isn't covered or can't pay, a new job is stored as an exact one."""

from msgspec.structs import replace

from nearhit.cluster.membership.member import Member
from nearhit.engine.coverage import ROUNDING, first_outside, values_of
from nearhit.engine.form import Form
from nearhit.recon.job.options import Options
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue.capacity import form_of

_NO_GAIN = (
    "the cache would gain too little on this job, so it is solved exactly; --cache on keeps the "
    "cache on in a new job"
)


def exact_unless_reuse_pays(spec: JobSpec, options: Options, nodes: list[Member]) -> JobSpec:
    """The job keeps its id, so a stored run of the same command goes on as it began."""
    team = nodes[: options.nodes][: spec.most_nodes]
    spec = replace(spec, problem=replace(spec.problem, cache_must_pay=options.cache != "on"))
    if form_of(PreparedJob.expected(spec), team, options.device) is Form.EXACT:
        return replace(spec, problem=replace(spec.problem, tolerance=None))
    return spec


def notices(spec: JobSpec, options: Options) -> list[str]:
    is_exact = spec.problem.tolerance is None and not spec.problem.direct
    if not is_exact or options.no_cache or spec.iterates_again:
        return []
    values = values_of(spec.problem, spec.survey, bool(spec.request.region))
    if span := first_outside(ROUNDING, values):
        return [
            f"the cache could change faint features {span.others}, so this job is solved exactly"
        ]
    return [_NO_GAIN]
