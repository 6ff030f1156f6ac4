"""The report of a finished job whose own was lost."""

import dataclasses
from pathlib import Path
from typing import cast

from msgspec.structs import replace

from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.run_report import RunReport
from nearhit.scans.volumes import staging
from nearhit.scans.volumes.reading import read_description
from nearhit.state.records import JobRecord


def report_without_figures(job: str, prepared: PreparedJob, record: JobRecord) -> RunReport:
    """From the volumes alone. A registry that is restored can lose a report."""
    paths = [
        staging.published_path(volume, record.run) or volume.path
        for volume in prepared.spec.volumes
    ]
    doubted = set(paths) - {volume.path for volume in prepared.spec.volumes}
    parameters = read_description(Path(paths[0])).get("parameters", {})
    prepared = dataclasses.replace(prepared, length=cast(int, parameters.get("iterations")))
    return replace(report_of_paths(job, prepared, record, paths, doubted), parameters=parameters)


def report_of_paths(
    job: str, prepared: PreparedJob, record: JobRecord, paths: list[str], doubted: set[str]
) -> RunReport:
    return RunReport(
        job=job,
        scan=prepared.spec.source.path,
        volumes=paths,
        doubts=dict.fromkeys(sorted(doubted), "the reason was lost with the job's record"),
        iterations=prepared.problem.iterations,
        saved=record.saves,
        cache=prepared.problem.tolerance is not None,
        parameters=dict(prepared.volumes[0].parameters),
        notices=["the job had finished, but the figures of its run were lost"],
    )
