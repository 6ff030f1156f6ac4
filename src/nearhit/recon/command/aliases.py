"""Finding a job that the registry has lost, from the `Alias` in its saves' receipts."""

from collections.abc import Iterable
from importlib.metadata import version

import msgspec
from msgspec.structs import replace

from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError
from nearhit.recon.command.same_request import Asked
from nearhit.recon.job.findings import Alias
from nearhit.recon.job.identity import outputs
from nearhit.recon.job.migration import read_spec
from nearhit.recon.job.options import Options
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue.capacity import solving_nodes
from nearhit.scans.corrections import Corrections
from nearhit.scans.volumes import staging
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.state.ledger import ALIAS, Ledger, job_of
from nearhit.state.saves.recall import Recall


def alias_of(asked: Asked, spec: JobSpec) -> Alias:
    return Alias(asked.job, msgspec.json.encode(_with_angles(spec, ())))


def restore(cluster: Cluster, asked: Asked, lost: Iterable[str]) -> bool:
    """Record again those of the `lost` jobs that this command may have run. False if none.

    A job keeps its id through an upgrade, a move of its folder or a copy of its scan.
    """
    restored = False
    for job in sorted(lost):
        disks = Recall(cluster, job, solving_nodes(cluster))
        for record in disks.later_runs(None)[:1]:
            alias = _alias(disks, record.run)
            if alias and (alias.job == asked.job or asked.resembles(read_spec(alias.spec))):
                restore_spec(cluster, asked, disks, record.run)
                disks.adopt(record.run, None)
                restored = True
    return restored


def stranded(cluster: Cluster, options: Options, lost: Iterable[str]) -> list[str]:
    """Saved runs for this output that only their lost records could explain.

    Only `--restart` may begin again beside one, and then gives it up.
    """
    is_own_folder, found = not (options.cluster or options.work_dir), []
    volumes = [VolumeSpec(path, kind, (0, 0, 0)) for path, kind in outputs(options)]
    for job in sorted(lost):
        disks = Recall(cluster, job, solving_nodes(cluster))
        for run in disks.runs:
            saved = disks.furthest_unexplained(run)
            if not (saved and (is_own_folder or any(staging.was_begun(v, run) for v in volumes))):
                continue
            if not options.restart:
                raise NearhitError(
                    f"an earlier release saved iteration {saved} of job {job} for {options.out}, "
                    f"but the registry of {cluster.spec} has lost what it solves. Restore the "
                    "registry from any backup that lists the job, or pass --restart to delete "
                    "that save and begin again"
                )
            found.append(run)
    return found


def restore_spec(cluster: Cluster, asked: Asked, disks: Recall, run: str) -> None:
    """Store the specification with which one of the disks' `later_runs` was saved."""
    if alias := _alias(disks, run):
        spec, encoded = read_spec(alias.spec), alias.spec
        if not spec.problem.geometry.angles:
            angles = asked.scan.with_corrections(spec.source.corrections or Corrections()).angles
            encoded = msgspec.json.encode(_with_angles(spec, tuple(angles.tolist())))
        Ledger(cluster.registry, job_of(run)).store_spec(encoded)


def solves(disks: Recall, run: str, spec: JobSpec) -> bool:
    """Whether workers that have read `spec` can go on from one of the disks' `later_runs`."""

    def solved(each: JobSpec) -> tuple[object, ...]:
        problem, corrections = _with_angles(each, ()).problem, each.source.corrections
        return each.release, problem, corrections, each.survey, each.request, each.settled

    alias = _alias(disks, run)
    return bool(alias and solved(read_spec(alias.spec)) == solved(spec))


def is_reviewed(disks: Recall, run: str) -> bool:
    """Whether this release began one of the disks' `later_runs`, or has found no fault in it."""
    alias = _alias(disks, run)
    return bool(alias and read_spec(alias.spec).read_by == version("nearhit"))


def _alias(disks: Recall, run: str) -> Alias | None:
    stored = disks.finding(run, ALIAS)
    return msgspec.msgpack.decode(stored, type=Alias) if stored else None


def _with_angles(spec: JobSpec, angles: tuple[float, ...]) -> JobSpec:
    geometry = replace(spec.problem.geometry, angles=angles)
    return replace(spec, problem=replace(spec.problem, geometry=geometry))
