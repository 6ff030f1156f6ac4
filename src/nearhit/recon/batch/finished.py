"""Whether an earlier run has made a scan's volumes, from the same content and options."""

import os
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from nearhit.cluster.cluster_folder import holds_cluster
from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError
from nearhit.recon.batch.folder import OutputFolder
from nearhit.recon.batch.messages import Outcome
from nearhit.recon.command import found_shifts
from nearhit.recon.command.choose_cluster import work_folder
from nearhit.recon.job.identity import identity_of, job_id, outputs
from nearhit.recon.job.initial import given_initial
from nearhit.recon.job.options import Options
from nearhit.recon.job.records import JobRecords
from nearhit.recon.job.run_report import DoubtfulVolume, RunReport
from nearhit.recon.job.spec import Identity, digest
from nearhit.recon.job.synthetic import open_any
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes.reading import open_volume
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.scans.volumes.target import doubtful_places
from nearhit.state.ledger import Ledger


class _Volume(NamedTuple):
    path: str
    is_doubtful: bool
    run: str
    job: str
    pixel_size: float | None
    is_whole: bool


def note_request(options: Options, job: str, identity: Identity) -> None:
    """Before the job begins. Its id would not do, since that changes if the folder moves."""
    OutputFolder(Path(options.out).parent).note_request(job, _request(identity))


def earlier_outcome(source: ScanSource, options: Options) -> Outcome | None:
    """None if there is work to do. Raises if another volume is in the way."""
    found = [_volumes(VolumeSpec(path, kind, (0, 0, 0))) for path, kind in outputs(options)]
    if not any(found) or (options.restart and options.overwrite):
        return None
    with open_any(source) as scan, given_initial(scan, options) as start:
        identity = identity_of(scan, options, start[0] if start else None)
    job, folder = job_id(identity, options), OutputFolder(Path(options.out).parent)

    def is_asked_for(volume: _Volume) -> bool:
        is_alike = volume.job == job or folder.request_of(volume.job) == _request(identity)
        return is_alike and volume.pixel_size == source.pixel_size and volume.is_whole

    own = [volume for each in found if (volume := next(filter(is_asked_for, each), None))]
    if own and _has_steps_left(options, own[0]):
        return None
    if len(own) == len(found):
        outcome = _outcome(source, options, own)
        if found_shifts.restore(outcome.report, options):
            return outcome
        if not options.overwrite:
            raise NearhitError(
                f"{own[0].path} is finished, but its list of shifts and its report have gone; "
                "pass --overwrite to solve it again"
            )
    for volume in () if options.overwrite else (volume for each in found for volume in each):
        if not (volume.is_doubtful or volume in own):
            why = "was made with other options, or the scan has changed since"
            if not volume.is_whole:
                why = "already exists, but some of its files are missing or have another length"
            raise NearhitError(
                f"{volume.path} {why}; pass --overwrite to replace it, or choose another --out-dir"
            )
    return None


def _request(identity: Identity) -> str:
    scan = {name: value for name, value in identity.scan.items() if value}
    return digest(msgspec.msgpack.encode((identity.options, scan, identity.files), order="sorted"))


def _volumes(spec: VolumeSpec) -> list[_Volume]:
    """Those that lie under this name, or under the names for a doubtful one."""
    found = []
    for place in (spec, *doubtful_places(spec)):
        if os.path.isfile(place.path) or os.path.isdir(place.path):
            with suppress(NearhitError), open_volume(place.path) as volume:
                job, size = volume.parameters.get("job"), volume.parameters.get("pixel_size")
                if volume.run:
                    facts = volume.run, str(job), size, volume.is_whole()
                    found.append(_Volume(place.path, place is not spec, *facts))
    return found


def _has_steps_left(options: Options, volume: _Volume) -> bool:
    """Whether its command ended before it could write the report and delete the saves."""
    if not (options.cluster or holds_cluster(work_folder(options))):
        return False
    registry = Cluster.open(options.cluster or work_folder(options), as_it_is=True).registry
    record = Ledger(registry, volume.job).read()
    if not record or record.run != volume.run or record.status == "cancelled":
        return False
    return not JobRecords(registry, volume.job).collected(record).peek()


def _outcome(source: ScanSource, options: Options, volumes: list[_Volume]) -> Outcome:
    outcome = Outcome(source.path, "skipped", [volume.path for volume in volumes])
    with suppress(OSError, ValueError, msgspec.DecodeError):
        report = msgspec.json.decode(Path(str(options.report)).read_bytes(), type=RunReport)
        outcome.report = report if report.job == volumes[0].job else None
    if doubted := [volume.path for volume in volumes if volume.is_doubtful]:
        outcome.state, outcome.problem = "doubtful", f"an earlier run doubted {doubted[0]}"
        if outcome.report and outcome.report.doubts:
            outcome.problem = str(DoubtfulVolume(outcome.report))
    return outcome
