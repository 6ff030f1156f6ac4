"""Whether a stored job or a volume is what a command asks for. Nothing else decides that.

A command may resume, join or collect only such a job, and takes its specification as it is stored.

The command takes no digest of a large scan, so the files' stamp stands in for their content. The
nodes, which read it anyway, store a digest of it before the job's first save. That finds the job
after the files have been touched or copied.
"""

import os
from collections.abc import Mapping
from contextlib import suppress
from functools import partial

import msgspec
from msgspec.structs import asdict, replace

from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError
from nearhit.jobs.records import JobRecords
from nearhit.recon.command import rows_beside
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.identity import KNOWN, job_id, outputs, request_digest
from nearhit.recon.job.options import Options
from nearhit.recon.job.read_frames import LABEL, ReadFrames
from nearhit.recon.job.scan_stamp import ScanStamp, change_times
from nearhit.recon.job.spec import FORMAT, Identity, Initial, JobSpec, digest
from nearhit.recon.upgrade import formats, rescreening
from nearhit.recon.upgrade.convert import converted, suits_any_checks
from nearhit.recon.upgrade.formats import read_spec
from nearhit.recon.upgrade.old_ids import OldJob
from nearhit.scans.from_arrays import lasting_name
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes.reading import Volume
from nearhit.scans.volumes.spec import STEERED, STORAGE, Present, storage_of
from nearhit.state.errors import UnknownJob
from nearhit.state.ledger import Ledger, job_of
from nearhit.state.records import JobRecord

OTHER = "another scan or other options"
_DATES = "flat_dates"  # a label, since stored jobs and batches are known by ids that lack it
_KNOWN_UNTIL_0_6 = (
    "exposures", "monitor", "translations", "invalid", "frames", "sample", "references", "angles",
    "preparation",
)  # fmt: skip


def named(spec: JobSpec, job: str) -> JobSpec:
    volumes = (replace(v, parameters=v.parameters | {"job": job}) for v in spec.volumes)
    return replace(spec, volumes=tuple(volumes))


def _as_given(source: ScanSource) -> dict[str, object]:
    return asdict(source) | {"corrections": None, "path": lasting_name(source.path)}


def _flat_dates(scan: Scan) -> str:
    dates = scan.layout.flats.dates if scan.layout.flats else None
    return "none" if dates is None else digest(dates.tolist())


def _is_redated(labels: Mapping[str, object], scan: Scan) -> bool:
    return _DATES in labels and labels[_DATES] != _flat_dates(scan)


def is_made_from(
    volume: Volume, scan: Scan, options: Options, identity: Identity, noted: str | None
) -> bool:
    """By the digests that the volume's release took. `noted` is as in `is_volume_of`."""
    if noted == request_digest(identity):
        return True
    labels = volume.parameters
    known = labels.get(KNOWN, _KNOWN_UNTIL_0_6)
    then = replace(identity, scan={name: v for name, v in identity.scan.items() if name in known})
    if labels.get("job") != job_id(then, options) and noted != request_digest(then):
        return False
    return KNOWN in labels or not _may_have_a_later_mask(volume, scan, identity)


def _may_have_a_later_mask(volume: Volume, scan: Scan, identity: Identity) -> bool:
    """Up to 0.6.0 a volume didn't say which mask its scan's file had, so only the dates can."""
    if scan.source.mask or not (identity.scan.get("pixel_mask") and scan.layout.read_mask):
        return False
    made = os.path.getmtime(volume.paths[0])
    return bool(scan.layout.read_mask()) and max(map(os.path.getmtime, scan.paths())) > made


def has_length_of(volume: Volume, options: Options) -> bool:
    """`jobs set` and `jobs finish` change a job's length, but not its id."""
    if options.iterations == "auto":
        return not volume.parameters.get(STEERED)
    is_direct = options.reconstruction_type == "fbp"
    return is_direct or volume.parameters.get("iterations") == options.iterations


def is_volume_of(
    volume: Volume, scan: Scan, options: Options, identity: Identity, noted: str | None
) -> bool:
    """Whether this request's job made the volume, labels included. See also `has_length_of`.

    `noted` is the `request_digest` of the volume's job, if that was kept.
    """
    labels = volume.parameters
    if not is_made_from(volume, scan, options, identity, noted):
        return False
    if (volume.pixel_size, labels.get("pixel_size")) != (scan.pixel_size, scan.source.pixel_size):
        return False
    if storage_of(labels) != storage_of(asdict(options)):
        return False
    if labels.get("no_checks") and not options.no_checks:  # an upgraded job keeps its id
        return False
    if formats.is_unasked_approximation(labels) and not options.approximate_region:
        return False
    if labels.get("initial") != identity.options.get("initial") or _is_redated(labels, scan):
        return False
    if rows_beside.differ(labels, scan):
        return False
    read = msgspec.convert(labels.get(LABEL), ReadFrames | None)
    return not read or read.change_times == change_times(scan) or bool(read.are_in(scan))


class Asked:
    """What one command asks for. `scan` is as it was opened, without corrections."""

    def __init__(
        self,
        cluster: Cluster,
        scan: Scan,
        options: Options,
        identity: Identity,
        initial: Initial | None = None,
        present: Mapping[str, Present] | None = None,
    ) -> None:
        """`present` has the volumes that `--overwrite` was given for."""
        self._present = present or {}
        self._cluster, self._registry, self._initial = cluster, cluster.registry, initial
        self.scan, self._options, self._identity = scan, options, identity
        self._stamp, self._home = ScanStamp(scan).text, str(cluster.folder or "")
        self._change_times = change_times(scan)
        self.job = job_id(identity, options)
        """The id of a new job."""
        self._differences: dict[str, str | None] = {}
        self._rescreened: dict[str, rescreening.Rescreened] = {}

    def find(self, records: dict[str, JobRecord]) -> str:
        """The id of the stored job that is this one, or else the id for a new job."""
        unfinished = [job for job, record in records.items() if record.needs_state]
        if self.job in unfinished:
            return self.job
        # Another id for the same request is an earlier release's, or from other copies of files.
        finished = [job for job, record in records.items() if record.status == "done"]
        for job in unfinished + ([] if self.job in finished else finished):
            with suppress(UnknownJob):
                if not self.difference(job, records[job]):
                    return job
        return self.job

    def difference(self, job: str, record: JobRecord) -> str | None:
        """What the stored job has instead, in words for the user. None if it is this one."""
        if job not in self._differences:
            self._differences[job] = self._compare(job, record)
        return self._differences[job]

    def resuming(self, job: str, record: JobRecord) -> JobSpec | None:
        """The specification with which a run of that same job goes on.

        None if the run stopped before it had a geometry, so that a new one loses nothing.
        """
        spec = read_spec(encoded := Ledger(self._registry, job).spec(record))
        is_old = spec.format < FORMAT
        in_use = record.status == "done" or (record.status == "running" and not is_old)
        if not (in_use or record.saved or Findings(self._registry, record.run).settled.get()):
            return None
        if spec.format < formats.WITH_IDENTITY:
            spec = self._old_job(encoded, record).completed(record)
        else:
            self._check_not_rewritten(spec, record)
        spec = replace(spec, identity=self._identity)
        spec = converted(spec, encoded, self._registry, record, partial(self._rescreen, record.run))
        # The finished volumes of a release that dated no flats are still the ones asked for.
        is_dated = record.status != "done" or _DATES in spec.volumes[0].parameters
        return self.placed(spec, job, is_dated)

    def _rescreen(self, run: str, spec: JobSpec) -> rescreening.Rescreened:
        if run not in self._rescreened:
            self._rescreened[run] = rescreening.rescreened(self.scan, spec)
        return self._rescreened[run]

    def placed(self, spec: JobSpec, job: str, is_dated: bool = True) -> JobSpec:
        """With all that a later command may change: the files' places, storage and pixel size."""
        source, volumes = replace(self.scan.source, corrections=spec.source.corrections), []
        size = {"pixel_size": source.pixel_size} if source.pixel_size else {}
        for volume, (path, kind) in zip(spec.volumes, outputs(self._options), strict=True):
            labels = {
                k: v for k, v in volume.parameters.items() if k not in ("pixel_size", *STORAGE)
            }
            labels |= storage_of(asdict(self._options))
            labels |= {_DATES: _flat_dates(self.scan)} if is_dated else {}
            volume = replace(volume, pixel_size=self.scan.pixel_size, parameters=labels | size)
            volume = replace(volume, path=path, format=kind, overwrite=self._options.overwrite)
            volumes.append(
                volume if spec.out_on_nodes else volume.in_place_of(self._present.get(path))
            )
        spec = replace(spec, source=source, scan_stamp=self._stamp, identity=self._identity)
        spec = replace(spec, change_times=self._change_times)
        spec = replace(spec, home=self._home, decoding=self.scan.decoding_bytes)
        initial = self._initial
        if spec.initial and initial and initial.content != spec.initial.content:
            initial = spec.initial  # the run has replaced it, and must not start from its result
        return named(replace(spec, volumes=tuple(volumes), initial=initial), job)

    def is_for_rewritten_files(self, job: str, record: JobRecord) -> bool:
        """Whether this very command made the job, from files that changed before it read them."""
        stored = read_spec(Ledger(self._registry, job).spec())
        return (
            stored.identity.options == self._identity.options
            and _as_given(stored.source) == _as_given(self.scan.source)
            and self._has_same_outputs(stored)
            and stored.scan_stamp != self._stamp
            and not Findings(self._registry, record.run).samples.get()
        )

    def resembles(self, stored: JobSpec) -> bool:
        """Whether a job may be this one, after its scan was copied or its work folder moved."""
        theirs, ours = stored.identity, self._identity
        if theirs.options != ours.options or theirs.scan.items() - ours.scan.items():
            return False
        places = formats.stored_outputs(stored, self._options)
        return not self._options.cluster or places == outputs(self._options)

    def _compare(self, job: str, record: JobRecord) -> str | None:
        stored = read_spec(encoded := Ledger(self._registry, job).spec())
        old = self._old_job(encoded, record) if stored.format < formats.WITH_IDENTITY else None
        if not self._has_same_outputs(stored):
            return OTHER
        if not (old.is_this_commands(job, record) if old else self._is_alike(stored, record)):
            return OTHER
        checked = old.has_checks if old else "no_checks" not in stored.identity.options
        if checked == self._options.no_checks and not suits_any_checks(self._registry, record.run):
            return "the checks on" if checked else "--no-checks"
        if stored.out_on_nodes != self._options.out_on_nodes:
            return "--out-on-nodes" if stored.out_on_nodes else "no --out-on-nodes"
        return None

    def _old_job(self, encoded: bytes, record: JobRecord) -> OldJob:
        return OldJob(encoded, self._registry, record.run, self.scan, self._options, self._identity)

    def _has_same_outputs(self, stored: JobSpec) -> bool:
        """They may have been moved, copied or mounted elsewhere, with the work folder."""
        theirs, ours = formats.stored_outputs(stored, self._options), outputs(self._options)
        if theirs == ours or self._options.cluster or not stored.home:
            return theirs == ours
        theirs = [(os.path.relpath(path, stored.home), kind) for path, kind in theirs]
        ours = [(os.path.relpath(path, self._home), kind) for path, kind in ours]
        return theirs == ours

    def _is_alike(self, stored: JobSpec, record: JobRecord) -> bool:
        """Apart from the two options that `_compare` names to the user."""
        theirs, ours = stored.identity, self._identity
        apart = dict.fromkeys(("no_checks", "out_on_nodes"))
        if self._has_replaced_its_start(stored, record):
            apart["initial"] = None
        if (
            theirs.options | apart != ours.options | apart
            or theirs.scan.items() - ours.scan.items()
        ):
            return False
        return theirs.files == ours.files or bool(self._has_frames_of(stored, record))

    def _check_not_rewritten(self, stored: JobSpec, record: JobRecord) -> None:
        """A large scan counts by its files' sizes and dates, which can be put back."""
        if rows_beside.differ(stored.volumes[0].parameters, self.scan):
            raise NearhitError(
                f"{self.scan.source.path} has other rows beside the chosen ones than when this job "
                "began to draw on them; give the earlier scan, or pass --restart to begin again"
            )
        if _is_redated(stored.volumes[0].parameters, self.scan):
            raise NearhitError(
                f"the flats of {self.scan.source.path} lie elsewhere among its projections than "
                "when this job began; give the earlier scan, or pass --restart to begin again"
            )
        if changed := dict(stored.identity.scan.items() - self._identity.scan.items()):
            raise NearhitError(  # the ids of earlier releases lack some of those digests
                f"{self.scan.source.path} has changed in its {min(changed)} since this job began; "
                "give the earlier scan, or pass --restart to begin again"
            )
        goes_by_dates = self.scan.is_large and stored.identity.files == self._identity.files
        may_differ = goes_by_dates and stored.change_times != self._change_times
        if may_differ and self._has_frames_of(stored, record) is False:
            raise NearhitError(
                f"{self.scan.source.path} has the same size and date as when this job began, but "
                "other projections; put the earlier ones back, or pass --restart to begin again"
            )

    def _has_frames_of(self, stored: JobSpec, record: JobRecord) -> bool | None:
        """Reads the scan through. None if that run has not."""
        read = ReadFrames.of(stored, Findings(self._registry, record.run))
        return read.are_in(self.scan) if read else None

    def _has_replaced_its_start(self, stored: JobSpec, record: JobRecord) -> bool:
        """Whether `--initial` now holds the result of that run, which no command has had yet."""
        has_start = "initial" in stored.identity.options
        if not (has_start and self._initial and self._initial.run == record.run):
            return False
        written = {os.path.realpath(path) for path, _ in outputs(self._options)}
        if self._options.restart or os.path.realpath(self._initial.path) not in written:
            return False
        return not JobRecords(self._registry, job_of(record.run)).collected(record).peek()
