"""Finding a job that the registry has lost, from the `Alias` in its saves' receipts."""

from collections.abc import Iterable

import msgspec

from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError
from nearhit.jobs.queue.room import solving_nodes
from nearhit.recon.command.same_request import Asked
from nearhit.recon.job.findings import Alias
from nearhit.recon.job.identity import outputs
from nearhit.recon.job.options import Options
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue.lost_runs import alias_in, with_angles
from nearhit.recon.upgrade.formats import read_spec
from nearhit.scans.corrections import Corrections
from nearhit.scans.volumes import staging
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.state.ledger import Ledger, job_of
from nearhit.state.records import JobRecord
from nearhit.state.saves.recall import Recall


def alias_of(asked: Asked, spec: JobSpec) -> Alias:
    return Alias(asked.job, msgspec.json.encode(with_angles(spec, ())))


def restore(cluster: Cluster, asked: Asked, lost: Iterable[str]) -> bool:
    """Record again those of the `lost` jobs that this command may have run. False if none.

    A job keeps its id through an upgrade, a move of its folder or a copy of its scan.
    """
    restored = False
    for job in sorted(lost):
        disks = Recall(cluster, job, solving_nodes(cluster))
        for record in disks.later_runs(None)[:1]:
            alias = alias_in(disks, record.run)
            if alias and (alias.job == asked.job or asked.resembles(read_spec(alias.spec))):
                restore_spec(cluster, asked, disks, record)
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


def restore_spec(cluster: Cluster, asked: Asked, disks: Recall, lost: JobRecord) -> bool:
    """Store the specification of one of the disks' `later_runs`. False if its receipts lack it."""
    if not (alias := alias_in(disks, lost.run)):
        return False
    spec, fields = read_spec(alias.spec), msgspec.json.decode(alias.spec)  # a conversion reads all
    if not spec.problem.geometry.angles:
        angles = asked.scan.with_corrections(spec.source.corrections or Corrections()).angles
        fields["problem"]["geometry"]["angles"] = angles.tolist()
    Ledger(cluster.registry, job_of(lost.run)).store_spec(msgspec.json.encode(fields), lost)
    return True
