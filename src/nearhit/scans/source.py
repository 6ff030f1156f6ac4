"""Where a scan is and how to read it. Light to import, and small enough to send to every node."""

import os
import re
from pathlib import Path
from typing import Literal

import msgspec

from nearhit import waits
from nearhit.errors import NearhitError, check_recordable, refusing_other_encodings
from nearhit.scans.corrections import Corrections
from nearhit.scans.exclusions import NO_MASK, parse_blocks, parse_projections, projections_text

AngleUnits = Literal["degrees", "radians"]
Normalised = Literal["transmission", "attenuation", "phase", "complex"]
Flip = Literal["none", "left-right", "up-down", "both"]
Beam = Literal["steady", "changing"]
PhaseMethod = Literal["none", "paganin"]
StripeMethod = Literal["none", "fw", "ti", "vo-all"]

FILE_FIELDS = ("path", "flat_file_name", "dark_file_name", "angles_file", "shifts_file", "mask")
IN_PLACE_OF_ARRAYS = {
    "scan": ("data_path", "image_key_path", "angles_path"),
    "angles": ("angles_file", "angles_column", "angle_step", "skip_angles"),
    "flats": ("flat_file_name", "flat_path", "normalised"),
    "darks": ("dark_file_name", "dark_path", "normalised"),
}
"""For each array that a program may give, the options under which it would not be used."""


@waits.on(waits.SCAN)
class ScanSource(msgspec.Struct, frozen=True):
    """A scan's path with every reading and preparation option, named as on the command line."""

    path: str
    flat_file_name: str | None = None
    dark_file_name: str | None = None
    data_path: str | None = None
    flat_path: str | None = None
    dark_path: str | None = None
    angles_path: str | None = None
    image_key_path: str | None = None
    angles_file: str | None = None
    angles_column: int | None = None
    angle_units: AngleUnits | None = None
    angle_step: float | None = None
    skip_angles: int | None = None
    normalised: Normalised | None = None
    pixel_size: float | None = None
    binning: int = 0
    start_row: int = 0
    end_row: int = -1
    start_proj: int = 0
    end_proj: int = -1
    remove_stripe_method: StripeMethod = "none"
    corrections: Corrections | None = msgspec.field(default=None, name="mends")  # as jobs store it
    """Not an option: `screening.screen` sets it, so that every node reads the corrected scan."""
    bright_ratio: float | None = None
    flip: Flip | None = None
    beam: Beam | None = None
    shifts_file: str | None = None
    retrieve_phase_method: PhaseMethod = "none"
    retrieve_phase_delta_beta: float | None = None
    energy: float | None = None
    propagation_distance: float | None = None
    dark_current: Literal["none"] | None = None
    mask: str | None = None
    dead_blocks: str | None = None
    skip_proj: str | None = None
    air: str | None = None
    phase_sign: Literal["positive", "negative"] | None = None

    @property
    def holds_phase(self) -> bool:
        return self.normalised in ("phase", "complex")

    @property
    def holds_light(self) -> bool:
        """Whether the frames are counts or transmission, whose logarithm is solved."""
        return self.normalised in (None, "transmission")

    @property
    def bin_factor(self) -> int:
        return 1 << self.binning

    @property
    def files(self) -> list[str]:
        """The files and folders that the user named."""
        given = ((field, getattr(self, field)) for field in FILE_FIELDS)
        return [path for field, path in given if path and not is_no_mask(field, path)]

    def skipped(self, chosen: range) -> list[int]:
        """The numbers of those `chosen` projections that `--skip-proj` names, in order."""
        named = parse_projections(self.skip_proj)
        cut = (range(max(own.start, chosen.start), min(own.stop, chosen.stop)) for own in named)
        return sorted({number for own in cut for number in own})

    def checked(self) -> "ScanSource":
        """The same source with absolute paths, once its options are known to make sense."""
        fields = msgspec.structs.asdict(self)
        fields["mends"] = msgspec.to_builtins(fields.pop("corrections"))
        for field in FILE_FIELDS:
            if (path := fields[field]) is not None and not is_no_mask(field, path):
                fields[field] = absolute(os.path.expanduser(as_path(field, path)))
        check_recordable(
            *(
                text
                for name, text in fields.items()
                if name.endswith("_path") and isinstance(text, str)
            )
        )
        if not isinstance(self.skip_proj, str | None):
            fields["skip_proj"] = projections_text(self.skip_proj)
        try:
            source = msgspec.convert(fields, ScanSource)
        except msgspec.ValidationError as error:
            raise NearhitError(f"bad scan option: {error}") from None
        parse_projections(source.skip_proj), parse_blocks(source.dead_blocks)
        if not 0 <= source.binning <= 8:
            raise NearhitError(
                f"--binning is an exponent from 0 to 8 (2 means 4×), not {source.binning}"
            )
        of_phase = {
            "--retrieve-phase-delta-beta": source.retrieve_phase_delta_beta,
            "--energy": source.energy,
            "--propagation-distance": source.propagation_distance,
        }
        sizes = of_phase | {
            "--pixel-size": source.pixel_size,
            "--bright-ratio": source.bright_ratio,
        }
        if source.retrieve_phase_method == "none" and source.propagation_distance == 0:
            del sizes["--propagation-distance"]  # which says that there are no fringes
        for option, size in sizes.items():
            if size is not None and not 0 < size < float("inf"):
                raise NearhitError(f"{option} must be positive, not {size}")
        if source.retrieve_phase_method == "none":
            if given := [option for option, value in of_phase.items() if value]:
                raise NearhitError(f"{given[0]} needs --retrieve-phase-method paganin")
        elif not source.retrieve_phase_delta_beta:
            raise NearhitError("Paganin's filter needs the sample's --retrieve-phase-delta-beta")
        elif not source.holds_light:
            raise NearhitError(
                "--retrieve-phase-method needs counts or transmission, not --normalised "
                f"{source.normalised}"
            )
        if source.phase_sign and not source.holds_phase:
            raise NearhitError("--phase-sign needs --normalised phase or complex")
        if source.beam == "changing" and source.holds_phase:
            raise NearhitError("phase doesn't depend on the beam, so leave out --beam changing")
        if source.air is not None:
            parse_air(source.air)
            if source.beam == "steady":
                raise NearhitError("--air follows a changing beam, so leave out --beam steady")
        origins = (source.angles_file, source.angles_path, source.angle_step)
        if sum(origin is not None for origin in origins) > 1:
            raise NearhitError("pass only one of --angles-file, --angles-path and --angle-step")
        return source


def parse_air(text: str) -> tuple[slice, range | None]:
    """The columns of `--air`, and its rows if it names any."""
    span = r"\s*([0-9]{1,9})\s*:\s*([0-9]{1,9})\s*"
    if found := re.fullmatch(f"{span}(?:,{span})?", text):
        x0, x1, *rows = (int(each) for each in found.groups() if each)
        if x0 < x1 and (not rows or rows[0] < rows[1]):
            return slice(x0, x1), range(*rows) if rows else None
    raise NearhitError(
        f"--air takes columns X0:X1, or with rows X0:X1,Y0:Y1, such as 0:40, not {text!r}"
    )


def is_no_mask(field: str, value: object) -> bool:
    """Whether this is `--mask none`, which names no file."""
    return field == "mask" and isinstance(value, str) and value == NO_MASK


def as_path(field: str, value: object) -> str:
    """A program's argument that must name a file."""
    if isinstance(value, str | bytes | os.PathLike):
        with refusing_other_encodings():
            return os.fsdecode(os.fsencode(value))
    name = "scan" if field == "path" else field
    raise NearhitError(
        f"{name} must be a file's path, not {type(value).__name__}. Only reconstruct takes "
        "arrays, as its scan, angles, flats and darks"
    )


def absolute(path: str | os.PathLike[str]) -> str:
    """Unlike `os.path.abspath`, it takes `LINK/..` as the system does. Other links stay."""
    found = ""
    for part in Path(path).absolute().parts:
        found = os.path.join(found, part)
        if part == os.pardir:
            found = os.path.realpath(found)
    return found


def selected_range(start: int, end: int, count: int, option: str, things: str) -> range:
    """The range that `--start-OPTION` and `--end-OPTION` choose. An end of -1 means all."""
    stop = count if end == -1 else end
    if not 0 <= start < stop <= count:
        raise NearhitError(
            f"{option.format('start')} {start} and {option.format('end')} {end} "
            f"don't choose a range within the {count} {things}"
        )
    return range(start, stop)
