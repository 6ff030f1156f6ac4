"""The report of a finished job whose own was lost."""

from msgspec.structs import replace

from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.spec import JobSpec
from nearhit.scans.volumes import staging
from nearhit.scans.volumes.reading import open_volume
from nearhit.state.records import JobRecord


def report_without_figures(job: str, spec: JobSpec, record: JobRecord) -> RunReport:
    """From the volumes alone. A registry that is restored can lose a report."""
    paths = [staging.published_path(volume, record.run) or volume.path for volume in spec.volumes]
    doubted = set(paths) - {volume.path for volume in spec.volumes}
    with open_volume(paths[0]) as volume:
        parameters = dict(volume.parameters)
    return replace(report_of_paths(job, spec, record, paths, doubted), parameters=parameters)


def report_of_paths(
    job: str, spec: JobSpec, record: JobRecord, paths: list[str], doubted: set[str]
) -> RunReport:
    return RunReport(
        job=job,
        scan=spec.source.path,
        volumes=paths,
        doubts=dict.fromkeys(sorted(doubted), "the reason was lost with the job's record"),
        iterations=spec.problem.iterations,
        saved=record.saves,
        cache=spec.problem.tolerance is not None,
        parameters=dict(spec.solved_volumes[0].parameters),
        notices=["the job had finished, but the figures of its run were lost"],
    )
