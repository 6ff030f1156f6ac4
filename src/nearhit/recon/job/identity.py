"""What makes two commands ask for the same job: their options, outputs and raw scan.

Nothing that is worked out from those takes part, so screening, checks and grids may change between
releases without orphaning a stored job. Every option is in one of the three tables here, and
whatever a reader finds in the files counts unless `NOT_AS_READ` exempts it.
"""

import dataclasses
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import asdict

from nearhit.cache.policy.gates import DEFAULT_TOLERANCE
from nearhit.errors import NearhitError
from nearhit.lamino.solver.survey import DEFAULT_WEIGHTING
from nearhit.recon.job.options import Options, parse_region
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import Identity, Initial, digest
from nearhit.scans.content import content_at
from nearhit.scans.corrections import Corrections
from nearhit.scans.exclusions import blocks_text, parse_blocks, projections_text, says_no_others
from nearhit.scans.frames import Frames
from nearhit.scans.listed_shifts import given_shifts
from nearhit.scans.phase_filter import phase_filter
from nearhit.scans.read.layout import Instrument, Layout, Quantity
from nearhit.scans.sample_width import outline_of, slices_in
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource
from nearhit.scans.translations import Unsettled, moving
from nearhit.scans.volumes.spec import SaveFormat, format_for

IN_IDENTITY: dict[str, Any] = {
    "lamino_angle": None,
    "reconstruction_type": "full",
    "rotation_axis": None,
    "rotation_axis_roll": None,
    "slices": None,
    "thickness": None,
    "sample_width": None,
    "lamino_start_row": 0,
    "lamino_end_row": -1,
    "iterations": 80,
    "tv_weight": (1.0,),
    "weighting": None,
    "allow_negative": False,
    "no_checks": False,
    "no_cache": False,
    "tolerance": None,
    "out_on_nodes": False,
    "beam": None,
    "air": None,
    "phase_sign": None,
    "shifts_file": None,
    "mask": None,
    "dead_blocks": None,
    "skip_proj": None,
    "retrieve_phase_method": "none",
    "align": False,
    "detector_blur": 0.0,
    "ray_weights": "none",
    "initial": None,
    "region": None,
    "approximate_region": False,
}
"""Options that count by their value. Each is left out at the value given here, which means what
happened before the option existed. Never change such a value, even if the default changes."""

IN_SCAN_OR_OUTPUTS = (
    "out", "save_format", "path", "flat_file_name", "dark_file_name", "data_path", "flat_path",
    "dark_path", "angles_path", "image_key_path", "angles_file", "angles_column", "angle_units",
    "angle_step", "skip_angles", "normalised", "binning", "start_row", "end_row", "start_proj",
    "end_proj", "remove_stripe_method", "bright_ratio", "flip", "retrieve_phase_delta_beta",
    "energy", "propagation_distance",
)  # fmt: skip
"""Options that count by their effect on `scan_digests` or `outputs`, so a copied scan is alike."""

IRRELEVANT = (
    "pixel_size", "overwrite", "nodes", "cluster", "memory", "cache_memory", "save_every",
    "copies", "work_dir", "interface", "report", "restart", "device", "dark_current", "cache",
    "priority", "dtype", "compress",
)  # fmt: skip
"""Options that change no more than the voxels' rounding. A command that resumes may change them.
`--cache off` counts as `no_cache`."""

NOT_AS_READ: dict[type, tuple[str, ...]] = {
    # These count by their effect, in `scan_digests`:
    Frames: ("stack", "indices", "rows", "exposures", "monitor"),
    Instrument: ("translations",),
    Layout: (
        "angles", "invalid", "read_mask", "pixel_size",
        # These only confirm the angles, and grow with a scan that is still being written:
        "frame_numbers", "missing_file",
        # These are words for the user, and may name paths:
        "format", "notes",
    ),
    Quantity: ("origin", "fault"),
}  # fmt: skip
"""Fields of a scan's `Layout`. Every other one has a digest of its own, a new one too."""

KNOWN = "compared"
"""A volume's label: the names of the `scan_digests` that its release took."""

_IDLE_IN_FBP = ("iterations", "tv_weight", "allow_negative", "no_cache", "tolerance")
_SAMPLED_FRAMES = 16


def identity_of(scan: Scan, options: Options, initial: Initial | None = None) -> Identity:
    """Any corrections that `scan` has are ignored. A small scan is read through, if not yet."""
    raw = scan.with_corrections(Corrections()) if scan.source.corrections else scan
    files = digest(ScanStamp(raw).text, frame_choice(raw.source)) if raw.is_large else ""
    given = asdict(raw.source) | asdict(options) | _by_effect(raw)
    outline = outline_of(options.sample_width, raw.pixel_size, raw.source.bin_factor)
    given["sample_width"] = outline or None
    if options.thickness is not None:
        given["thickness"] = slices_in(options.thickness, raw.pixel_size, raw.source.bin_factor)
    if options.region:
        given["region"] = parse_region(options.region)
    if options.initial:
        assert initial, "`given_initial` makes it"
        given["initial"] = initial.content
    return Identity(canonical(given), scan_digests(raw), files)


def _by_effect(raw: Scan) -> dict[str, Any]:
    """Shifts and masks count by their values, and phase retrieval by its filter."""
    length, _ = phase_filter(raw.source, raw.layout)
    shifts = _digest_arrays(given_shifts(raw))
    source = raw.source
    blocks = sorted(set(parse_blocks(source.dead_blocks)))
    return {
        "shifts_file": shifts or None,
        "retrieve_phase_method": length or "none",
        "mask": source.mask and (_mask_digest(raw) or "empty"),
        "dead_blocks": blocks_text(blocks, says_no_others(source.dead_blocks)) or None,
        "skip_proj": projections_text(source.skipped(raw.chosen)) or None,
    }


def _mask_digest(raw: Scan) -> str:
    return digest(np.packbits(raw.mask.marks).tobytes()) if raw.mask else ""


def _translations(raw: Scan) -> str:
    """In pixels, and only if they can be used."""
    with suppress(Unsettled):
        return "" if raw.source.shifts_file else _digest_arrays(*moving(raw).values())
    return ""


def job_id(identity: Identity, options: Options) -> str:
    """The id of a new job. A stored job keeps its own, so only `Asked` says what is the same."""
    return request_digest(identity, outputs(options))


def request_digest(identity: Identity, *more: object) -> str:
    """Without the outputs, it stays the same when they are moved."""
    scan = {name: value for name, value in identity.scan.items() if value}
    parts = identity.options, scan, identity.files, *more
    return digest(msgspec.msgpack.encode(parts, order="sorted"))


def canonical(given: Mapping[str, Any]) -> dict[str, Any]:
    """The options that count, with one spelling for each meaning."""
    asked = {name: given[name] for name, before in IN_IDENTITY.items() if given[name] != before}
    as_if_left_out = {
        "rotation_axis": "auto",
        "weighting": DEFAULT_WEIGHTING,
        "approximate_region": not given["region"],
        "tolerance": given["tolerance"] if given["no_cache"] else DEFAULT_TOLERANCE,
    }
    idle = _IDLE_IN_FBP if given["reconstruction_type"] == "fbp" else ()
    return {
        name: _plain(value)
        for name, value in asked.items()
        if name not in idle and (name, value) not in as_if_left_out.items()
    }


def outputs(options: Options) -> list[tuple[str, SaveFormat]]:
    return [(str(path), format_for(str(path), options.save_format)) for path in options.outputs]


def scan_digests(raw: Scan) -> dict[str, str]:
    """One for each thing that the files hold, which is empty if they lack it.

    A stored job is compared only in the things that its release knew, so more may be added.
    """
    layout = raw.layout
    stacks = layout.projections, layout.flats, layout.darks
    monitors = [frames.monitor if frames else None for frames in stacks]
    if raw.source.bright_ratio:
        monitors[1] = None  # as in the digests of stored jobs
    found = {
        "exposures": _digest_arrays(*(frames.exposures if frames else None for frames in stacks)),
        "monitor": _digest_arrays(*monitors),
        "translations": _translations(raw),
        "invalid": _digest_arrays(np.array(layout.invalid) if len(layout.invalid) else None),
    }
    found |= {name: digest(value) if value else "" for name, value in _as_read(layout).items()}
    with suppress(NearhitError):  # screening says why, but an earlier release's job needs no mask
        found["pixel_mask"] = _mask_digest(raw)
    if not raw.is_large:
        return found | {"frames": raw.fingerprint()}
    source, frames = raw.source, raw.projections
    preparation = source.normalised, source.binning, source.remove_stripe_method
    return found | {
        "sample": sample_digest(raw),
        "references": digest([each.digest() if each else b"" for each in (raw.flats, raw.darks)]),
        "angles": _digest_arrays(raw.angles),
        "preparation": digest(preparation, frames.stack.dtype.str, frames.frame_shape),
    }


def _as_read(found: Any, prefix: str = "") -> dict[str, object]:
    """A layout's fields, by names such as `flats.dates`. One at its default is None."""
    values: dict[str, object] = {}
    for field in dataclasses.fields(found):
        if field.name in NOT_AS_READ.get(type(found), ()):
            continue
        if isinstance(value := getattr(found, field.name), Frames | Instrument):
            values |= _as_read(value, f"{prefix}{field.name}.")
        else:
            plain = _storable(value)
            values[prefix + field.name] = None if plain == _storable(field.default) else [plain]
    return values


def _storable(value: Any) -> object:
    if dataclasses.is_dataclass(value):
        return {name: each for name, each in _as_read(value).items() if each}
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    return [*map(_storable, value)] if isinstance(value, list | tuple) else value


def sample_digest(scan: Scan) -> str:
    """Of a few projections that are evenly spread in time."""
    chosen = {len(scan.angles) * index // _SAMPLED_FRAMES for index in range(_SAMPLED_FRAMES)}
    return content_at(scan, chosen)


def frame_choice(source: ScanSource) -> tuple[object, ...]:
    """The options that say which projections of the files are read, and which way round."""
    ranges = source.start_row, source.end_row, source.start_proj, source.end_proj
    return source.data_path, source.image_key_path, source.flip, *ranges


def _digest_arrays(*arrays: np.ndarray | None) -> str:
    parts = [None if each is None else np.asarray(each, "<f8").tobytes() for each in arrays]
    return digest(parts) if any(parts) else ""


def _plain(value: Any) -> Any:
    """As it comes back from JSON. Numbers that are equal get the same bytes."""
    if isinstance(value, list | tuple):
        return [_plain(each) for each in value]
    is_number = isinstance(value, int | float) and not isinstance(value, bool)
    return float(value) + 0.0 if is_number else value
