"""Whether an earlier run has made a scan's volumes, from the same content and options."""

import os
from contextlib import suppress
from importlib.metadata import version
from pathlib import Path
from typing import NamedTuple

from nearhit.cluster.cluster_folder import holds_cluster
from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError
from nearhit.jobs.records import JobRecords
from nearhit.recon.batch import answers
from nearhit.recon.batch.folder import OutputFolder
from nearhit.recon.batch.messages import Outcome
from nearhit.recon.command import conflicts, found_shifts
from nearhit.recon.command.begun_work import with_begun_work
from nearhit.recon.command.choose_cluster import work_folder
from nearhit.recon.command.companions import Companion
from nearhit.recon.command.same_request import has_length_of, is_made_from, is_volume_of
from nearhit.recon.job.identity import identity_of, job_id, outputs, request_digest
from nearhit.recon.job.initial import given_initial
from nearhit.recon.job.options import Options
from nearhit.recon.job.run_report import DoubtfulVolume, RunReport, report_in
from nearhit.recon.job.spec import Identity, Initial
from nearhit.recon.job.synthetic import open_any
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes.reading import Volume, open_volume
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.scans.volumes.target import Origin, doubtful_places
from nearhit.state.ledger import Ledger


class _Volume(NamedTuple):
    path: str
    is_doubtful: bool
    is_whole: bool
    labels: Volume
    """Closed."""

    @property
    def job(self) -> str:
        return str(self.labels.parameters.get("job"))


def note_request(options: Options, job: str, identity: Identity) -> None:
    """Before the job begins. Its id would not do, since that changes if the folder moves."""
    OutputFolder(Path(options.out).parent).note_request(job, request_digest(identity))


def earlier_outcome(source: ScanSource, options: Options) -> Outcome | None:
    """None if there is work to do. Raises if another volume is in the way."""
    found = [_volumes(VolumeSpec(path, kind, (0, 0, 0))) for path, kind in outputs(options)]
    if not any(found) or (options.restart and options.overwrite):
        return None
    folder = OutputFolder(Path(options.out).parent)
    with open_any(source) as scan, given_initial(scan, options) as start:
        identity = identity_of(scan, options, initial := start[0] if start else None)

        def is_asked_for(volume: _Volume) -> bool:
            if options.overwrite and volume.labels.parameters.get("release") != version("nearhit"):
                return False  # it may have a fault that has been mended since
            if not volume.is_whole:
                return False
            request = request_digest(identity)
            noted = (
                request if folder.is_alike(volume.job, request) else folder.request_of(volume.job)
            )
            if is_volume_of(volume.labels, scan, options, identity, noted):
                return True
            if is_alike := _differs_in_idle_answers(volume, scan, options, initial, noted):
                folder.note_alike(volume.job, request)  # or each batch would screen it again
            return is_alike

        made = [[*filter(is_asked_for, each)] for each in found]
    if any(made) and (cluster := _cluster_of(options)):
        if any(_has_steps_left(cluster, volume) for each in made for volume in each):
            return None
        conflicts.check_none_will_replace(cluster, options, but=next(filter(None, made))[0].job)
    as_long = ([each for each in place if has_length_of(each.labels, options)] for place in made)
    own = [place[0] for place in as_long if place]
    if len(own) == len(found):
        outcome = _outcome(source, options, own)
        if found_shifts.restore(outcome.volumes, outcome.report, source, options):
            return outcome
        if not options.overwrite:
            raise NearhitError(
                f"{own[0].path} is finished, but its list of shifts and its report have gone; "
                "pass --overwrite to solve it again"
            )
    for volume in () if options.overwrite else (volume for each in found for volume in each):
        if not (volume.is_doubtful or volume in own):
            why = "was made with other options, or the scan has changed since"
            if any(volume in each for each in made):
                count = volume.labels.parameters.get("iterations")
                why = f"has {count} iterations, since its job's length was changed as it ran"
            elif not volume.is_whole:
                why = "already exists, but some of its files are missing or have another length"
            raise NearhitError(
                f"{volume.path} {why}; pass --overwrite to replace it, or choose another folder"
            )
    return None


def _differs_in_idle_answers(
    volume: _Volume, scan: Scan, options: Options, initial: Initial | None, noted: str | None
) -> bool:
    """Whether it is this request's volume, but for answers that change nothing for this scan."""
    labels = volume.labels.parameters
    source, then = answers.as_labelled(labels, scan.source, options)
    asked = [*answers.leaving_open(labels, then)]
    if (source, asked) == (scan.source, [options]):
        return False
    with suppress(NearhitError), open_any(source) as earlier:
        identities = ((each, identity_of(earlier, each, initial)) for each in asked)
        if any(is_volume_of(volume.labels, earlier, *pair, noted) for pair in identities):
            return answers.decide_alike((earlier, then), (scan, options), initial)
    return False


def has_made(source: ScanSource, options: Options) -> bool:
    """Whether a volume in one of these places came from this very request, or else a job."""
    folder = OutputFolder(Path(options.out).parent)
    found = (_volumes(VolumeSpec(path, kind, (0, 0, 0))) for path, kind in outputs(options))
    with suppress(NearhitError):
        noted = [(v.labels, folder.request_of(v.job)) for each in found for v in each]
        with open_any(source) as scan, given_initial(scan, options) as start:
            identity = identity_of(scan, options, start[0] if start else None)
            if not noted:
                return folder.request_of(job_id(identity, options)) == request_digest(identity)
            return any(is_made_from(v, scan, options, identity, own) for v, own in noted)
    return False


def report_file(volumes: list[str], options: Options) -> Companion:
    return Companion(
        options, volumes, ".json", lambda path: (report_in(path) or RunReport()).volumes
    )


def _volumes(spec: VolumeSpec) -> list[_Volume]:
    """Those that lie under this name, or under the names for a doubtful one."""
    found = []
    for place in (spec, *doubtful_places(spec)):
        if Origin.at(place.path).run:
            # A folder that can't be opened has lost slices. A file is open for writing elsewhere.
            damage = [NearhitError] if os.path.isdir(place.path) else []
            with suppress(*damage), open_volume(place.path) as volume:
                found.append(_Volume(place.path, place is not spec, volume.is_whole(), volume))
    return found


def _cluster_of(options: Options) -> Cluster | None:
    folder = work_folder(with_begun_work(options))
    if not (options.cluster or holds_cluster(folder)):
        return None
    return Cluster.open(options.cluster or folder, as_it_is=True)


def _has_steps_left(cluster: Cluster, volume: _Volume) -> bool:
    """Whether its command ended before it could write the report and delete the saves."""
    record = Ledger(cluster.registry, volume.job).read()
    if not record or record.run != volume.labels.run or record.status == "cancelled":
        return False
    return not JobRecords(cluster.registry, volume.job).collected(record).peek()


def _outcome(source: ScanSource, options: Options, volumes: list[_Volume]) -> Outcome:
    outcome = Outcome(source.path, "skipped", [volume.path for volume in volumes])
    report = report_in(report_file(outcome.volumes, options).path())
    outcome.report = report if report and report.job == volumes[0].job else None
    if doubted := [volume.path for volume in volumes if volume.is_doubtful]:
        outcome.state, outcome.problem = "doubtful", f"an earlier run doubted {doubted[0]}"
        if outcome.report and outcome.report.doubts:
            outcome.problem = str(DoubtfulVolume(outcome.report))
    return outcome
