"""`--restart` on a disk so full that no node can start: the job's saves go first."""

import errno
import os
import tempfile
from pathlib import Path

from nearhit.cluster import cluster_folder
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.cluster.launch.stop_signal import Interrupted, StopSignal
from nearhit.errors import NearhitError
from nearhit.recon.job.options import Options
from nearhit.scans.source import ScanSource

_TO_START = 1 << 20


def make_room(folder: Path, source: ScanSource, options: Options, stop: StopSignal) -> None:
    """In a private cluster's folder, before its nodes start."""
    if cluster_folder.holds_cluster(folder) and _is_full(folder) and not local.is_standing(folder):
        try:
            with local.exclusive(folder), stop.interrupting():
                _cancel_own_jobs(Cluster.open(folder), source, options)
        except Interrupted:
            raise NearhitError("stopped before the job began") from None


def _is_full(folder: Path) -> bool:
    """A quota shows only in writing."""
    try:
        with tempfile.TemporaryFile(dir=folder) as probe:
            probe.write(os.urandom(_TO_START))
            probe.flush()
            os.fsync(probe.fileno())
    except OSError as error:
        return error.errno in (errno.ENOSPC, errno.EDQUOT)
    return False


def _cancel_own_jobs(cluster: Cluster, source: ScanSource, options: Options) -> None:
    """A command that is refused for its scan, options or outputs deletes nothing."""
    # Imported only now, since they would delay the start of the nodes.
    from nearhit.engine.error_limits import check_tv_weights
    from nearhit.jobs.queue import endings
    from nearhit.recon.command.new_job import Laps, NewJob
    from nearhit.recon.command.report_place import check_report
    from nearhit.recon.command.same_request import Asked
    from nearhit.recon.job.initial import given_initial
    from nearhit.recon.job.prepared import PreparedJob
    from nearhit.recon.job.scan_stamp import ScanStamp
    from nearhit.recon.job.synthetic import open_any
    from nearhit.recon.queue import capacity
    from nearhit.scans.volumes.target import check_replaceable
    from nearhit.state.ledger import list_jobs

    check_report(source, options)
    with open_any(source) as opened, given_initial(opened, options) as start:
        initial = start[0] if start else None
        spec = NewJob(opened, ScanStamp(opened), options, Laps(0), initial).make()
        spec.check_thickness_is_known()
        if options.memory:
            capacity.check_any_team_fits(PreparedJob.expected(spec), options.memory, options.nodes)
        check_tv_weights(spec.survey, spec.problem.tv_weights)
        for volume in spec.gathered:
            check_replaceable(volume)
        asked = Asked(cluster, opened, options, spec.identity, initial)
        for job, record in list_jobs(cluster.registry).items():
            if record.needs_state and not asked.difference(job, record):
                endings.cancel(cluster, job, record.run)
