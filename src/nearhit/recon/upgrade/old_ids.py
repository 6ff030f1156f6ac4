"""Recognising the jobs of formats 1 and 2.

| Format | Written by | The job's id |
|---|---|---|
| 1 | 0.1.0 | A digest of the outputs, the scan and the whole `Problem` |
| 2 | 0.2.0 and before, without a `family` | The same, with the corrections and the survey's edges |
| 2 | 0.3.0 | A digest of that `family` and a few options |

They don't hold the options as they were typed, nor a digest of the raw scan. So such a job opens at
once, but waits for a command from which its old digest comes out again. That command stores it in
today's format, with the grid, axis, roll and corrections that it began with.

The rules below are frozen copies of 0.3.0's. They must not follow changes elsewhere.
"""

import math
from typing import Any

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from nearhit.cluster.registry.base import Registry
from nearhit.lamino.geometry import Geometry, default_slices
from nearhit.lamino.native.fft import Fft, fast_length
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.identity import frame_choice, sample_digest
from nearhit.recon.job.options import Options
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.slab_rows import rows_as_binned
from nearhit.recon.job.spec import Identity, JobSpec, Settled, digest
from nearhit.recon.upgrade.formats import read_spec
from nearhit.scans.content import content
from nearhit.scans.corrections import Corrections
from nearhit.scans.prepare.references import measure_references
from nearhit.scans.scan import Scan
from nearhit.scans.slab import choose_slab
from nearhit.state.ledger import finding_key
from nearhit.state.records import JobRecord

_OPTIONS = {
    "lamino_angle", "reconstruction_type", "rotation_axis", "rotation_axis_roll", "slices",
    "lamino_start_row", "lamino_end_row", "iterations", "tv_weight", "weighting", "allow_negative",
    "no_checks", "no_cache", "tolerance", "out_on_nodes", "beam",
}  # fmt: skip
_WEIGHTING, _TOLERANCE = 0.5, 0.1
_Json = dict[str, Any]
_Slab = tuple[int, int]


class OldJob:
    """A job of format 1 or 2, beside a command that may have made it. `scan` is uncorrected."""

    def __init__(
        self,
        stored: bytes,
        registry: Registry,
        run: str,
        scan: Scan,
        options: Options,
        identity: Identity,
    ) -> None:
        self._old: _Json = msgspec.json.decode(stored)
        self._spec, self._findings = read_spec(stored), Findings(registry, run)
        self._was_refused = bool(registry.get(finding_key(run, "refused")))
        self._scan, self._options, self._identity = scan, options, identity
        self._corrections = self._spec.source.corrections or Corrections()

    def is_this_commands(self, job: str, record: JobRecord) -> bool:
        """Apart from the outputs, `--no-checks` and `--out-on-nodes`, which are stored plainly."""
        if self._identity.options.keys() - _OPTIONS:
            return False
        if self._spec.format == 1:
            return job == self._id_of_format_1()
        theirs, ours = self._spec.source, self._scan.source
        if (theirs.beam, theirs.bright_ratio) != (ours.beam, ours.bright_ratio):
            return False
        is_untouched = self._spec.scan_stamp == ScanStamp(self._scan).text
        if bool(self._old.get("outline")) != self._scan.is_large:
            return False
        if not (self._has_same_family(job) and (is_untouched or self._declares_the_same())):
            return False
        return not self._scan.is_large or self._has_same_frames(record, is_untouched)

    @property
    def has_checks(self) -> bool:
        """0.1.0 had no `--no-checks`, and 0.3.0 gave a refused job to either command."""
        suits_either = self._spec.format == 1 or self._was_refused
        return not self._options.no_checks if suits_either else self._spec.request.checks

    def completed(self, record: JobRecord) -> JobSpec:
        """With the identity, the request and the grid that those formats lack."""
        spec = self._as_solved()
        checks = (spec.format == 1 or spec.request.checks) and self.has_checks
        columns = self._scan.column(0), self._scan.column(1)
        return replace(
            spec,
            identity=self._identity,
            request=replace(spec.request, columns=columns, checks=checks),
            doubt=_refusal(record) if self._was_refused and checks else "",
            notices=self._notices(spec),
        )

    def _notices(self, spec: JobSpec) -> tuple[str, ...]:
        asked = spec.request
        is_guessed = asked.checks and asked.tilt and not (asked.slab or self._options.slices)
        guessed = (
            f"an earlier release chose the {spec.problem.geometry.nz} slices that this job goes on "
            "with. The density depends on them, so give the true thickness as --slices N if it "
            "matters"
        )
        return (guessed,) if is_guessed and not spec.problem.direct else ()

    def _as_solved(self) -> JobSpec:
        """Those releases stored the axis, the roll and the slab, and worked out the grid anew."""
        spec, g = self._spec, self._spec.problem.geometry
        if spec.format == 1:
            return _with_settled(spec, Settled(g.axis, 0.0, (g.nz, g.z_offset)), g)
        if not (settled := self._findings.settled.get()):
            return spec
        grid = self._geometry(settled.axis, settled.roll, settled.slab, is_settled=True)
        return _with_settled(spec, settled, msgspec.convert(grid, Geometry))

    def _id_of_format_1(self) -> str:
        """It took the middle column and the whole depth, and corrected nothing."""
        scan, options = self._scan, self._options
        if options.rotation_axis_roll or options.reconstruction_type != "full":
            return ""
        if scan.source.bright_ratio or scan.source.beam == "changing":
            return ""
        tilt = math.radians(options.lamino_angle)
        depth = 2 * math.ceil(scan.height / math.cos(tilt) / 2)
        rows = options.lamino_start_row, options.lamino_end_row
        nz, z_offset = choose_slab(depth, scan.source.bin_factor, options.slices, *rows)
        g = self._old["problem"]["geometry"]
        g = {name: value for name, value in g.items() if name not in ("roll", "offset_scan")}
        g |= {"tilt": tilt, "axis": scan.axis(self._identity.options.get("rotation_axis"))}
        g |= {"nz": nz, "weighting": self._weighting, "z_offset": z_offset}
        problem = self._problem(g, not options.allow_negative)
        return digest(*self._outputs, scan.fingerprint(), problem)

    def _has_same_family(self, job: str) -> bool:
        scan, options, survey = self._scan, self._options, self._old["survey"]
        tilt, roll = options.lamino_angle, options.rotation_axis_roll
        if tilt != self._spec.request.tilt:
            return False
        depth = default_slices(scan.height, tilt)
        rows = options.lamino_start_row, options.lamino_end_row
        binned = rows_as_binned(scan, tilt, *rows)
        written = choose_slab(depth, scan.source.bin_factor, options.slices, *binned)
        solves_all = options.slices == "all" or not (options.no_checks or options.slices)
        has_window = rows != (0, -1) and tilt and solves_all
        slab = (depth, 0) if has_window else written
        is_open = options.slices is None and (has_window or rows == (0, -1))
        slabs = [None if is_open else slab]
        if options.slices == "all" and (settled := self._findings.settled.get()):
            slabs += [None] * (settled.slab == slab)  # before --slices all, that was the default
        axis = scan.axis(column := self._identity.options.get("rotation_axis"))
        is_wide = survey["cut_at"] and not survey.get("is_barely_cut")
        has_floor = not (options.allow_negative or (options.slices == "all" and tilt and is_wide))
        problem = self._problem(
            self._geometry(axis, roll or 0.0, slab, is_settled=False), has_floor
        )
        start = *self._outputs, self._frames_digest(), problem
        given = [(None if column is None else axis, roll, each) for each in slabs]
        family = self._old.get("family") or self._old.get("outline") or job
        return any(family == digest(*start, each, survey["cut_at"], written) for each in given)

    @property
    def _outputs(self) -> tuple[list[str], list[str]]:
        volumes = self._spec.volumes
        return [volume.path for volume in volumes], [volume.format for volume in volumes]

    @property
    def _weighting(self) -> float:
        return float(_WEIGHTING if self._options.weighting is None else self._options.weighting)

    def _problem(self, geometry: _Json, has_floor: bool) -> _Json:
        asked = self._options
        tolerance = _TOLERANCE if asked.tolerance is None else asked.tolerance
        solver = asked.tv_weight, asked.iterations, has_floor, None if asked.no_cache else tolerance
        if asked.reconstruction_type == "fbp":
            solver = (0.0,), 0, False, None
        names = "geometry", "tv_weights", "iterations", "nonnegative", "tolerance"
        return dict(zip(names, (geometry, *solver), strict=True))

    def _geometry(self, axis: float, roll: float, slab: _Slab, is_settled: bool) -> _Json:
        """With its fields in the order in which they were digested."""
        g, degrees, (nz, z_offset) = self._old["problem"]["geometry"], self._spec.request.tilt, slab
        direct, tilt = self._spec.problem.direct, g["tilt"]
        n, wide, offset_scan = _grid(self._old["survey"], g, degrees, axis, direct, is_settled)
        diameter = n * math.sqrt(2) if wide else n
        across = n * abs(math.tan(tilt)) * (1 if wide else 0.85)
        if direct:
            across = diameter * abs(math.tan(tilt)) + 2
        period = Fft.next_length(math.ceil(nz + across)) * math.cos(tilt) if tilt else nz
        return dict(
            g,
            axis=float(axis),
            n=n,
            nz=nz,
            padded_height=math.ceil(diameter * abs(math.sin(tilt)) + nz * math.cos(tilt)),
            padded_width=fast_length(math.ceil(diameter) + 1, (2, 3, 5, 7, 11)),
            period=float(period),
            weighting=self._weighting,
            wide=wide,
            z_offset=z_offset,
            roll=math.radians(roll),
            offset_scan=offset_scan,
        )

    def _frames_digest(self) -> str:
        """Of the scan with the job's corrections. A large one's lacks the projections' values."""
        scan, source, corrections = self._scan, self._scan.source, self._corrections
        if scan.is_large:
            down, across = (slice(None, None, -1 if flip else 1) for flip in scan.layout.flips)
            corrected = scan.with_corrections(corrections)
            frames = corrected.projections, corrected.flats, corrected.darks
            means = measure_references(*frames, (down, across), corrections.dead, "none")
            fields = {name: getattr(means, name) for name in ("dark", "response", "shape", "noise")}
            values = scan.projections.stack.dtype.str.encode() + msgspec.msgpack.encode(fields)
        else:
            values = scan.stored_digest()
        preparation = source.normalised, source.binning, source.remove_stripe_method
        found = xxhash.xxh3_128(repr(preparation).encode() + scan.angles.tobytes() + values)
        for value in filter(None, (corrections.dark_light, corrections.dead)):
            found.update(repr(value).encode())
        left_out = (self._old["source"].get("mends") or {}).get("left_out", ())
        if any(changes := (left_out, corrections.beam, corrections.gap_values, *scan.layout.flips)):
            found.update(msgspec.msgpack.encode(changes))
        return found.hexdigest()

    def _declares_the_same(self) -> bool:
        """Of exposures and monitors. That digest ended with the reader's share of the notes."""
        layout, notes = self._scan.layout, self._corrections.notes
        start = self._scan.angles.tobytes()
        for frames in layout.projections, layout.flats, layout.darks:
            for values in (frames.indices, frames.exposures, frames.monitor) if frames else ():
                start += b"none" if values is None else values.tobytes()
        ends = ((layout.flips, list(layout.invalid), notes[:n]) for n in range(len(notes) + 1))
        digests = (xxhash.xxh3_128_hexdigest(start + repr(end).encode()) for end in ends)
        return not self._old.get("declared") or self._old["declared"] in digests

    def _has_same_frames(self, record: JobRecord, is_untouched: bool) -> bool:
        """Of a large scan. Before 0.3.0, a command for other frames could replace a specification.

        So for a job without a digest of sampled frames, only what the nodes have read is proof.
        """
        scan, sample = self._scan.with_corrections(self._corrections), self._old.get("glimpse")
        if sample and sample != sample_digest(scan):
            return False
        is_untouched &= frame_choice(self._spec.source) == frame_choice(scan.source)
        if is_untouched and sample:
            return True
        if read := self._findings.content.get():
            return read == content(scan)
        return is_untouched and not record.saved


def _with_settled(spec: JobSpec, settled: Settled, grid: Geometry) -> JobSpec:
    settled = replace(settled, grid=replace(grid, angles=()))
    return replace(spec, problem=replace(spec.problem, geometry=grid), settled=settled)


def _refusal(record: JobRecord) -> str:
    said = f", and said: {record.message}" if record.status == "failed" else ""
    return f"nearhit 0.3.0 refused it{said}"


def _grid(
    survey: _Json, g: _Json, degrees: float, axis: float, direct: bool, is_settled: bool
) -> tuple[int, bool, bool]:
    """A geometry's `n`, `wide` and `offset_scan`."""
    width, cut_at, grid = g["width"], survey["cut_at"], survey["grid"]
    turn = np.sort(np.mod(g["angles"], 2 * np.pi))
    gap = np.diff(turn, append=turn[0] + 2 * np.pi).max()
    is_full_turn = gap <= max(math.radians(10), min(3 * 2 * np.pi / len(turn), np.pi / 2))
    to_far_edge = 2 * round(max(axis, width - 1 - axis))
    offset_scan = bool(
        ("left" if 2 * axis < width else "right") in cut_at
        and gap <= math.radians(125)
        and abs(axis - (width - 1) / 2) > max((0.08 if degrees else 0.03) * width, 2)
    )
    if offset_scan:
        wider = (1.25 if abs(degrees) >= 8 else 2.0) * to_far_edge
        fits = len(cut_at) == 1 and (not direct or is_full_turn)
        grid = None if fits else 16 * fast_length(math.ceil(wider / 16))
    reach = max(abs(column - axis) for column in survey.get("shadow") or (axis,))
    far_side = is_settled and grid is None and reach > width / 2 and not is_full_turn
    n = to_far_edge if offset_scan or far_side else width - width % 2
    return n if grid is None else max(n, grid + grid % 2), grid is not None, offset_scan
