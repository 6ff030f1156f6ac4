"""The stage before the solve, which fixes the geometry for every epoch of a run."""

from nearhit.cluster.handle import Cluster, Member
from nearhit.recon.findings import Findings
from nearhit.recon.mesh import Mesh
from nearhit.recon.relay import Files
from nearhit.recon.spec import JobSpec, Settled


def settle(
    cluster: Cluster,
    job: str,
    spec: JobSpec,
    findings: Findings,
    files: Files,
    team: list[Member],
    mesh: Mesh,
) -> JobSpec:
    """Collective. The job as it is to be solved."""
    if spec.request is None:
        return spec
    g = spec.problem.geometry
    default = Settled(g.axis, spec.request.roll or 0.0, (g.nz, g.z_offset))
    return spec.settle(mesh.share(None if mesh.rank else findings.settled.keep(default), Settled))
