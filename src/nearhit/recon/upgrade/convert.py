"""Converting an earlier release's job, once."""

from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from nearhit.cluster.registry.base import Registry
from nearhit.recon.job.findings import prepared_job
from nearhit.recon.job.spec import FORMAT, JobSpec
from nearhit.recon.upgrade.faults import FAULTS, Remedy
from nearhit.recon.upgrade.rescreening import Rescreened
from nearhit.recon.upgrade.stored import StoredJob
from nearhit.scans.volumes.spec import ITERATED_AGAIN
from nearhit.state.ledger import finding_key
from nearhit.state.records import JobRecord

_REFUSAL = "misread"
"""The finding in which 0.5.0 noted why it would not go on from an earlier release's save."""
_FIRST_TO_CONVERT = 0, 6
"""A job that was converted before has had the remedies for the faults of the releases before."""


def suits_any_checks(registry: Registry, run: str) -> bool:
    """Whether 0.5.0 told the user to go on from this run with `--no-checks`."""
    stored = registry.get(finding_key(run, _REFUSAL))
    return bool(stored and msgspec.msgpack.decode(stored.value))


def converted(
    spec: JobSpec,
    stored: bytes,
    registry: Registry,
    record: JobRecord,
    rescreen: Callable[[JobSpec], Rescreened | None],
    has_files: bool = True,
) -> JobSpec:
    """`spec`, which was read from `stored`, in today's format and with its faults' remedies.

    `rescreen` gives what its scan shows today, or None without the scan. A collect lacks the
    job's files. A finished job's volumes have their names, so it gets notices.
    """
    if (fields := msgspec.json.decode(stored))["format"] == FORMAT:
        return spec
    misread, shades = (seen := rescreen(spec)) or Rescreened("")
    if shades:
        spec = replace(spec, survey=replace(spec.survey, shades=shades))
    prepared = prepared_job(registry, spec, record)
    job = StoredJob(prepared, fields, registry, record, is_measured_anew=bool(shades))
    found = _faults(job, misread, has_files, is_finished=record.status == "done")
    began, notices = f"nearhit {spec.release} began this job", list(spec.notices)
    if seen is None:
        notices.append(f"{began}, and without its scan it can't be checked for all known faults")
    if told := found[Remedy.TELL]:
        notices.append(f"{began}, and {'; and '.join(told)}. Solving it afresh avoids that")
    if cured := found[Remedy.ITERATE_AGAIN]:
        notices.append(f"{began}, and {'; and '.join(cured)}, so its iterations are done again")
        spec = replace(spec, problem=replace(spec.problem, tolerance=None), iterates_again=True)
        spec = replace(spec, sound_format=FORMAT)
        label = {ITERATED_AGAIN: record.run}
        volumes = (replace(each, parameters=each.parameters | label) for each in spec.volumes)
        spec = replace(spec, volumes=tuple(volumes))
    doubts = [spec.doubt] if spec.doubt else []
    if doubted := found[Remedy.DOUBT]:
        doubts.append(f"{began}, and {'; and '.join(doubted)}. Pass --overwrite to solve afresh")
    notices, doubt = list(dict.fromkeys(notices)), ". Also, ".join(doubts)
    return replace(spec, format=FORMAT, is_converted=True, notices=tuple(notices), doubt=doubt)


def _faults(
    job: StoredJob, misread: str, has_files: bool, is_finished: bool
) -> dict[Remedy, list[str]]:
    """By the remedy that can be applied now."""
    release = _FIRST_TO_CONVERT if job.spec.is_converted else job.release
    shown = [(f.remedy, f.what) for f in FAULTS if release <= f.last_release and f.shows(job)]
    refusal = job.finding(_REFUSAL)
    shown += [(Remedy.DOUBT, why) for why in (refusal, job.finding("doubt"), misread) if why]
    instead = {Remedy.START_AGAIN: Remedy.ITERATE_AGAIN if has_files else Remedy.DOUBT}
    if refusal and "no_checks" in job.spec.identity.options:  # the user has accepted it
        instead[Remedy.DOUBT] = Remedy.TELL
    found: dict[Remedy, list[str]] = {remedy: [] for remedy in Remedy}
    for remedy, what in shown:
        found[Remedy.TELL if is_finished else instead.get(remedy, remedy)].append(what)
    return found
