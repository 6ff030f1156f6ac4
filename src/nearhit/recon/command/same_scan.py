"""Finding a large scan's job after the scan's files have been touched or copied.

The command doesn't read such a scan through, so the job's id follows from the files' stamp. The
nodes, which read it anyway, store a digest of its content before the job's first save.
"""

from functools import cache

from msgspec.structs import replace

from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.spec import JobSpec, read_spec
from nearhit.recon.queue import endings
from nearhit.scans.content import content
from nearhit.scans.scan import Scan
from nearhit.state.ledger import Ledger, list_jobs


def job_for_content(cluster: Cluster, scan: Scan, job: str, spec: JobSpec) -> tuple[str, JobSpec]:
    """The job that the same command made from the same content, or else `job` and `spec`."""
    if not spec.outline:
        return job, spec
    registry, read_through = cluster.registry, cache(lambda: content(scan))
    records = {name: record for name, record in list_jobs(registry).items() if not record.discarded}
    specs = {name: read_spec(Ledger(registry, name).spec()) for name in records}
    alike = [name for name in records if specs[name].outline == spec.outline]
    for name in alike:
        if name == job or specs[name].scan_stamp == spec.scan_stamp:
            return name, _renamed(spec, name)
    for name in alike:
        if stored := Findings(registry, records[name].run).content.get():
            if stored == read_through():
                return name, _renamed(spec, name)
        elif not records[name].saved and name not in jobs.active(cluster):
            endings.cancel(cluster, name)  # it never read the files, which are now gone
    return job, spec


def _renamed(spec: JobSpec, job: str) -> JobSpec:
    volumes = (replace(v, parameters=v.parameters | {"job": job}) for v in spec.volumes)
    return replace(spec, volumes=tuple(volumes))
