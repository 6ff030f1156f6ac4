"""Whether a stored job is the one that a command asks for. Nothing else decides that.

A command may resume, join or collect only such a job. Every field of `JobSpec` and `ScanSource`
takes part, unless it is named here as one that leaves the voxels and their place alone.

The command takes no digest of a large scan, so such a job's id follows from the files' stamp and
the options that select its frames. The nodes, which read it anyway, store a digest of its content
before the job's first save. That finds the job after the files have been touched or copied.
"""

import os
from contextlib import suppress
from functools import cached_property

from msgspec.structs import asdict, replace

from nearhit.cluster.handle import Cluster
from nearhit.recon.command import released
from nearhit.recon.job.findings import Findings, as_solved
from nearhit.recon.job.home import is_a_copy
from nearhit.recon.job.options import Options
from nearhit.recon.job.spec import JobSpec, digest, read_spec
from nearhit.scans.content import content
from nearhit.scans.scan import Scan
from nearhit.scans.source import FILE_FIELDS, ScanSource
from nearhit.state.errors import UnknownJob
from nearhit.state.ledger import Ledger, list_jobs
from nearhit.state.records import JobRecord

KEPT = (
    "problem", "survey", "tiles", "request", "out_on_nodes", "format", "settled", "outline",
    "inherited",
)  # fmt: skip
"""The fields of `JobSpec` that stay as a run's first command gave them."""
RENEWED = (
    "source", "scan_stamp", "glimpse", "family", "unsliced", "placeless", "home", "volumes", "gaps",
    "declared", "darks", "decoding", "cropped", "off_middle",
)  # fmt: skip
"""Those that a later command renews: where the same files now lie, and the volumes' labels."""

_NOT_SELECTING = (*FILE_FIELDS, "pixel_size", "beam", "mends")  # the mends are in the family
OTHER = "another scan or other options"
_OTHER_OR_REREAD = "another scan, other options or an earlier release's reading of them"
MISREAD = "a scan that nearhit 0.1.0 read without today's corrections"
REREAD = "a scan that an earlier release read or corrected differently"
NO_TV = "noise-free air, for which an earlier release turned TV off"
MISFILLED = "a wide sample to which an earlier release gave false layers"
SPOILT = (MISREAD, REREAD, NO_TV, MISFILLED)
"""An earlier release made the job from this very command, but would give another volume."""
_OTHER_FRAMES = "other frames"


def job_id(spec: JobSpec) -> str:
    """Commands that get the same id ask for the same thing."""
    frames = (spec.scan_stamp, spec.glimpse, _selection(spec.source)) if spec.outline else ()
    darks = (spec.darks,) if spec.darks else ()
    return digest(spec.family, spec.out_on_nodes, _has_checks(spec), *frames, *darks)


def named(spec: JobSpec, job: str) -> JobSpec:
    volumes = (replace(v, parameters=v.parameters | {"job": job}) for v in spec.volumes)
    return replace(spec, volumes=tuple(volumes))


def as_screened_before(cluster: Cluster, scan: Scan, stamp: str, options: Options) -> Scan | None:
    """The scan with the mends of an unfinished job for these untouched files, read in this way.

    That spares a command that resumes or joins it from reading every frame again.
    """
    for job, record in list_jobs(cluster.registry).items():
        if not record.needs_state or options.restart:
            continue
        with suppress(UnknownJob):
            stored = read_spec(Ledger(cluster.registry, job).spec())
            is_ours = stored.family and stored.outline and stored.scan_stamp == stamp
            is_alike = replace(stored.source, mends=None) == scan.source
            is_alike &= stored.declared == scan.declared()
            if is_ours and is_alike and _has_checks(stored) != options.no_checks:
                return scan.mended(stored.source.mends) if stored.source.mends else scan
    return None


class Asked:
    """What one command asks for. `spec` is what it submits if no stored job is the same."""

    def __init__(self, cluster: Cluster, scan: Scan, options: Options, spec: JobSpec) -> None:
        self._cluster, self._registry = cluster, cluster.registry
        self._scan, self._options = scan, options
        self.spec = replace(spec, home=str(cluster.folder or ""))
        self.job = job_id(spec)
        self._differences: dict[str, str | None] = {}

    def find(self, records: dict[str, JobRecord]) -> str:
        """The id of the stored job that is this one, or else the id for a new job."""
        unfinished = [job for job, record in records.items() if record.needs_state]
        if self.job in unfinished:
            return self.job
        # Another id for the same request is an earlier release's, or from other copies of files.
        looks_at_all = self.spec.outline or not self._options.cluster
        finished = [
            job
            for job, record in records.items()
            if record.status == "done" and (looks_at_all or job == self.spec.family)
        ]
        for job in unfinished + ([] if self.job in finished else finished):
            record = records[job]
            is_worth_keeping = record.needs_state and record.saved and not self._options.restart
            with suppress(UnknownJob):
                # Format 1 examined nothing, so a new job is better unless there is work to lose.
                if self._stored(job).format == 1 and not is_worth_keeping:
                    continue
                if not self.difference(job, record):
                    return job
        return self.job

    def difference(self, job: str, record: JobRecord) -> str | None:
        """What the stored job has instead, in words for the user. None if it is this one."""
        if job not in self._differences:
            self._differences[job] = self._compare(job, record, _has_checks(self.spec))
        return self._differences[job]

    def is_this_with_checks(self, job: str, record: JobRecord) -> bool:
        return self._compare(job, record, has_checks=True) is None

    def resuming(self, job: str) -> JobSpec:
        """The specification with which an unfinished run of that same job goes on."""
        stored, spec = self._stored(job), named(self.spec, job)
        if stored.format == 1:
            spec = replace(spec, volumes=released.relabelled(stored.volumes, spec.volumes))
        record = Ledger(self._registry, job).read()
        if not stored.family and record and record.saved:
            stored = replace(stored, inherited=record.saved.iteration)
        return replace(stored, **{name: getattr(spec, name) for name in RENEWED})

    def is_for_rewritten_files(self, job: str, record: JobRecord) -> bool:
        """Whether this very command made the job, from files that changed before it read them."""
        stored = self._stored(job)
        return (
            self._is_typed_alike(stored)
            and stored.scan_stamp != self.spec.scan_stamp
            and not Findings(self._registry, record.run).samples.get()
        )

    def spoilt(self) -> dict[str, str]:
        """The jobs that `find` passed over although this very command made them, and why."""
        return {job: why for job, why in self._differences.items() if why and why in SPOILT}

    def _is_typed_alike(self, stored: JobSpec) -> bool:
        def as_typed(spec: JobSpec) -> object:
            solver = replace(spec.problem, geometry=self.spec.problem.geometry, tolerance=None)
            labels = spec.volumes[0].parameters  # they have the tolerance, even if solved exactly
            asked = [labels.get(name) for name in ("tolerance", "weighting")]
            source, outputs = replace(spec.source, mends=None), spec.volumes
            places = [(volume.path, volume.format) for volume in outputs]
            return source, spec.request, solver, asked, places, spec.out_on_nodes

        return as_typed(stored) == as_typed(self.spec)

    def _compare(self, job: str, record: JobRecord, has_checks: bool) -> str | None:
        encoded, spec = Ledger(self._registry, job).spec(), self.spec
        stored = read_spec(encoded)
        if stored.format == 1:
            made_from = released.fingerprint_of(job, encoded, self._scan, self._options, spec)
            if not made_from:
                return OTHER
            if made_from != self._scan.fingerprint():
                return MISREAD
        elif not self._has_same_family(job, stored, record):
            if stored.family:
                return OTHER
            is_this_command = self._is_typed_alike(stored) and stored.scan_stamp == spec.scan_stamp
            return REREAD if is_this_command else _OTHER_OR_REREAD
        elif _has_checks(stored) != has_checks:
            return "the checks on" if _has_checks(stored) else "--no-checks"
        if stored.family and stored.darks != spec.darks:
            return OTHER
        if stored.out_on_nodes != spec.out_on_nodes:
            return "--out-on-nodes" if stored.out_on_nodes else "no --out-on-nodes"
        if stored.outline and not self._has_same_frames(stored, record):
            return _OTHER_FRAMES
        if released.lacks_tv(stored, spec):
            return NO_TV
        solved = as_solved(self._registry, stored, record)
        return MISFILLED if released.has_false_layers(solved) else None

    def _has_same_family(self, job: str, stored: JobSpec, record: JobRecord) -> bool:
        family, spec = stored.family or stored.outline or job, self.spec
        if family == spec.unsliced:  # an earlier release may have guessed other slices
            settled, g = Findings(self._registry, record.run).settled.get(), spec.problem.geometry
            return settled is not None and settled.slab == (g.nz, g.z_offset)
        return family == spec.family or self._has_moved_with_its_outputs(stored, record)

    def _has_moved_with_its_outputs(self, stored: JobSpec, record: JobRecord) -> bool:
        """Whether the work folder has been moved, or is mounted elsewhere on this machine."""
        spec = self.spec
        if self._options.cluster or stored.placeless != spec.placeless:
            return False
        theirs, ours = (os.path.relpath(s.volumes[0].path, s.home) for s in (stored, spec))
        return theirs == ours and not is_a_copy(self._cluster, stored, record.run)

    def _has_same_frames(self, stored: JobSpec, record: JobRecord) -> bool:
        """Of a large scan, which is read through only if nothing quicker settles it.

        A job without a glimpse is of a release that let a command for other frames replace the
        specification, so only what the nodes have read is proof.
        """
        spec = self.spec
        if stored.glimpse and stored.glimpse != spec.glimpse:
            return False
        chosen_alike = _selection(stored.source) == _selection(spec.source)
        untouched = chosen_alike and stored.scan_stamp == spec.scan_stamp
        if untouched and stored.glimpse:
            return True
        if read := Findings(self._registry, record.run).content.get():
            return read == self._content
        return untouched and not record.saved

    def _stored(self, job: str) -> JobSpec:
        return read_spec(Ledger(self._registry, job).spec())

    @cached_property
    def _content(self) -> bytes:
        return content(self._scan)


def _has_checks(spec: JobSpec) -> bool:
    return bool(spec.request and spec.request.checks)


def _selection(source: ScanSource) -> dict[str, object]:
    """The options that were given, so that a new one leaves the ids of stored jobs alone."""
    defaults = asdict(ScanSource(source.path))
    given = {name: value for name, value in asdict(source).items() if value != defaults[name]}
    return {name: value for name, value in given.items() if name not in _NOT_SELECTING}
