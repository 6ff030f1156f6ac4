"""Finishing an `--out-on-nodes` job while the registry is down.

A team that can't reach the registry can't know that no other has begun. So before the user is told
of its parts, each node notes that they are to be kept, and then the report. Any later team with one
of those nodes records that report in place of solving again. A team without them can't touch them.
"""

from collections import ChainMap

import msgspec

from nearhit.cluster.handle import Cluster
from nearhit.jobs.records import JobRecords
from nearhit.jobs.team import Team
from nearhit.recon.job.parts import Parts
from nearhit.recon.job.run_report import RunReport
from nearhit.state.ledger import finding_key, job_of
from nearhit.state.records import JobRecord
from nearhit.team.mesh import Mesh


def keep(
    mesh: Mesh, record: JobRecord, team: Team, report: RunReport | None, has_parts: bool
) -> None:
    """Collective, with the leader's `report`. Afterwards no epoch replaces or deletes the parts."""
    parts = Parts(team.members[mesh.rank].data_dir)
    for content in (b"", mesh.share(msgspec.json.encode(report), bytes)):
        if has_parts:  # a node's rows may all lie outside the volume
            parts.keep(record.run, record.epoch, content)
        mesh.barrier()


def has_finished(cluster: Cluster, mesh: Mesh, record: JobRecord, team: Team) -> bool:
    """Collective, as an epoch begins. If so, the job is now recorded as done."""
    mine = Parts(team.members[mesh.rank].data_dir).reports(record.run)
    found = dict(ChainMap(*mesh.gather(mine, dict[int, bytes])))
    return bool(mesh.share(mesh.rank == 0 and _record(cluster, record, team, found), bool))


def _record(cluster: Cluster, record: JobRecord, team: Team, found: dict[int, bytes]) -> bool:
    """If only some nodes had got a report, a team of the others may have replaced their parts."""
    registry, prefix = cluster.registry, finding_key(record.run, "writers/")
    for epoch in sorted(found, reverse=True):
        report = msgspec.json.decode(found[epoch], type=RunReport)
        later = (key for key in registry.keys(prefix) if int(key.removeprefix(prefix)) > epoch)
        teams = (msgspec.json.decode(each.value) for each in map(registry.get, later) if each)
        if {part.partition(":")[0] for part in report.volumes}.isdisjoint(set().union(*teams)):
            job_records = JobRecords(registry, job_of(record.run))
            job_records.report(record, RunReport).post(report)
            job_records.ledger.set_status(record.epoch, "done", run=record.run)
            return True
    names = [node.name for node in team.members]
    registry.swap(f"{prefix}{record.epoch}", 0, msgspec.json.encode(names))
    return False
