"""The stage before the solve: the nodes make a small copy of the scan, and the leader examines it.

The job either stops with what is wrong, or goes on with the axis, roll and slab that were settled.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from msgspec.structs import replace

from nearhit.cluster.handle import Cluster, Member
from nearhit.errors import NearhitError
from nearhit.lamino.checks.examine import Given, examine
from nearhit.lamino.checks.finding import Finding
from nearhit.lamino.checks.sampling import Sampling
from nearhit.lamino.sheets import is_sheet
from nearhit.parallel import parallel_map
from nearhit.recon.comm.mesh import Mesh
from nearhit.recon.job.admission import Queue
from nearhit.recon.job.capacity import check_nodes
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.relay import Files, FrameSource
from nearhit.recon.job.spec import JobSpec, Settled
from nearhit.scans.prepare.preparer import Preparer


def settle(
    cluster: Cluster,
    job: str,
    spec: JobSpec,
    findings: Findings,
    files: Files,
    team: list[Member],
    mesh: Mesh,
) -> JobSpec:
    """Collective. The job as it is to be solved. Only one epoch of a run examines the scan."""
    if spec.request is None:
        return spec
    leads = mesh.rank == 0
    settled = mesh.share(findings.settled.get() if leads else None, Settled | None)
    if settled is None:
        g = spec.problem.geometry
        sampling = Sampling(np.array(g.angles), g.height, g.width)
        with ThreadPoolExecutor(team[mesh.rank].cores, "examine") as pool:
            with files.frames() as frames:
                copy = _small_copy(spec, sampling, frames, mesh, pool)
            if leads:
                settled = _examine(spec, sampling, copy, pool)
                _check_room(cluster, job, spec, spec.settle(settled), team)
                settled = findings.settled.keep(settled)
        settled = mesh.share(settled, Settled)
    return spec.settle(settled)


def _small_copy(
    spec: JobSpec, sampling: Sampling, frames: FrameSource, mesh: Mesh, pool: ThreadPoolExecutor
) -> np.ndarray:
    """Collective. The views are dealt out in turn, and only the leader gets them all."""
    views = [int(view) for view in sampling.views]
    mine = views[mesh.rank :: mesh.size]
    preparer = Preparer(spec.source, frames.references()) if mine else None

    def shrink(view: int) -> bytes:
        assert preparer
        mesh.check()
        frame = preparer.prepare(frames.read_raw(view, view + 1), view)[0][0]
        return np.asarray(sampling.shrink(frame), np.float32).tobytes()

    parts = mesh.gather(b"".join(parallel_map(shrink, mine, pool)), bytes)
    copy = np.zeros((len(views) if parts else 0, sampling.size), np.float32)
    for rank, part in enumerate(parts):
        copy[rank :: mesh.size] = np.frombuffer(part, np.float32).reshape(-1, sampling.size)
    return copy


def _examine(
    spec: JobSpec, sampling: Sampling, copy: np.ndarray, pool: ThreadPoolExecutor
) -> Settled:
    asked, g = spec.request, spec.problem.geometry
    assert asked
    given = Given(
        tilt=asked.tilt,
        axis=asked.axis,
        roll=asked.roll,
        slab=asked.slab,
        nonnegative=spec.problem.nonnegative,
    )
    verdict = examine(sampling, copy, given, pool)
    if verdict.finding and asked.checks:
        raise NearhitError(verdict.finding.message(asked.column))
    slab = g.nz, g.z_offset
    if verdict.slab and not asked.slab:
        slab = _within(verdict.slab, g.nz)
    elif verdict.slab and asked.checks:  # the chosen slices may cut the sample, so solve all of it
        slab = verdict.slab

    def cuts_the_sample(slab: tuple[int, int]) -> bool:
        again = examine(sampling, copy, given._replace(slab=slab), pool)
        return bool(again.finding or again.slab)

    views = copy.reshape(-1, *sampling.shape)
    if asked.checks and spec.slab_is_open and sampling.is_enough and is_sheet(views):
        # A sample that fills the depth has no slab either, but is known to overflow a single slice.
        unknown = not verdict.slab and not cuts_the_sample((1, 0))
        # A sheet's faces don't show, so slices that the user chose around it are the best guide.
        if asked.window and (unknown or (verdict.slab and not cuts_the_sample(asked.window))):
            slab = asked.window
        elif unknown:
            raise NearhitError(Finding("sheet").message())
    return Settled(float(verdict.axis), float(verdict.roll), slab)


def _check_room(
    cluster: Cluster, job: str, asked: JobSpec, solved: JobSpec, team: list[Member]
) -> None:
    """The command could check only the smallest job that this might be."""
    before, after = asked.problem.geometry, solved.problem.geometry
    if asked.slab_is_open or after.n > before.n or after.nz > before.nz:
        # It has checked its own disk, which the nodes may not see.
        solved = replace(solved, volumes=solved.solved_volumes if solved.out_on_nodes else ())
        check_nodes(cluster, solved, team, Queue(cluster).holdings(but=job), resumes=False)


def _within(slab: tuple[int, int], depth: int) -> tuple[int, int]:
    """The part of a slab that lies in a centred volume of `depth` slices."""
    nz, z_offset = slab
    start = depth // 2 + z_offset - nz // 2
    first, stop = max(start, 0), min(start + nz, depth)
    if stop <= first:
        return depth, 0
    return int(stop - first), int(first + (stop - first) // 2 - depth // 2)
