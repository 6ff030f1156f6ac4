"""The options of every command that reads a scan."""

import functools
import inspect
import sys
from collections.abc import Callable
from typing import Annotated, Any

import msgspec
import typer

from nearhit.errors import NearhitError
from nearhit.recon.job.modes import check_modes
from nearhit.scans.source import ScanSource

Command = Callable[..., None]

INSTRUMENT = "The instrument"
_KEYWORD = inspect.Parameter.KEYWORD_ONLY
_HELP: dict[str, dict[str, tuple[str | None, str]]] = {
    "Reading the scan": {
        "flat_file_name": ("PATH", "Take flats from this HDF5 file, TIFF file or TIFF folder."),
        "dark_file_name": ("PATH", "Take darks from this HDF5 file, TIFF file or TIFF folder."),
        "data_path": ("DATASET", "The HDF5 dataset of frames."),
        "flat_path": ("DATASET", "The HDF5 dataset of flats, or of their one level."),
        "dark_path": ("DATASET", "The HDF5 dataset of darks, or of their one level; none: zero."),
        "angles_path": ("DATASET", "The HDF5 dataset of angles."),
        "image_key_path": ("DATASET", "The NXtomo image key."),
        "angles_file": ("PATH", "Take angles from this text file."),
        "angles_column": ("N", "The column of the text file that holds them; the first is 1."),
        "angle_units": (None, "The units of the angles, if the file doesn't say or is wrong."),
        "angle_step": ("DEG", "Use even angles: 0, DEG, 2 DEG and so on."),
        "skip_angles": ("N", "Match projections to a longer list of angles, from entry N on."),
        "normalised": (None, "The frames are already flat-corrected, and hold this quantity."),
        "phase_sign": (None, "The sign of matter's phase. Most programs' is negative."),
        "bright_ratio": ("RATIO", "The flats' exposure over the projections', if not the file's."),
        "dark_current": (None, "The darks don't grow with the exposure, so suit any."),
        "beam": (None, "Whether the beam changed, if no monitor or air shows that."),
        "air": ("X0:X1[,Y0:Y1]", "Unbinned columns and rows of air, which level the views."),
        "flip": (None, "How the stored frames are flipped, if the file doesn't say or is wrong."),
        "pixel_size": ("MICRONS", "The size of an unbinned pixel at the sample."),
    },
    "Preparing the scan": {
        "binning": ("EXPONENT", "Average 2^EXPONENT pixels each way: 2 means 4×."),
        "start_row": ("ROW", "The first unbinned detector row to use."),
        "end_row": ("ROW", "The row after the last to use; -1 means all."),
        "start_proj": ("N", "The first projection to use."),
        "end_proj": ("N", "The projection after the last to use; -1 means all."),
        "skip_proj": ("LIST", "Leave out these projections, such as 7,30-36. The first is 0."),
        "mask": ("PATH", "A TIFF, NumPy or HDF5 image that is not 0 at bad pixels, or none."),
        "dead_blocks": ("X0:X1,Y0:Y1 …", "Dead columns and rows; none: what is dark is sample."),
        "remove_stripe_method": (None, "Remove stripes, which become rings. Needs algotom."),
    },
    INSTRUMENT: {
        "shifts_file": ("PATH", "Each view's shift in unbinned pixels: along columns, then rows."),
        "retrieve_phase_method": (None, "Turn phase fringes into areas, with Paganin's filter."),
        "retrieve_phase_delta_beta": ("RATIO", "For that filter: the sample's δ/β."),
        "energy": ("KEV", "For that filter, if the file doesn't declare it."),
        "propagation_distance": ("MM", "Likewise: from the sample to the detector."),
    },
}


def options_from(
    struct: type[msgspec.Struct], panel: str, helps: dict[str, tuple[str | None, str]]
) -> list[inspect.Parameter]:
    """Options for some of a struct's fields, with its types and defaults."""
    fields = {field.name: field for field in msgspec.structs.fields(struct)}
    parameters = []
    for name, (metavar, text) in helps.items():
        flag = "--" + name.replace("_", "-")
        option = typer.Option(flag, metavar=metavar, help=text, rich_help_panel=panel)
        parameters.append(parameter(name, fields[name].type, option, fields[name].default))
    return parameters


def parameter(
    name: str, kind: Any, info: Any, default: Any = inspect.Parameter.empty
) -> inspect.Parameter:
    annotation: Any = Annotated[kind, info]
    return inspect.Parameter(name, _KEYWORD, default=default, annotation=annotation)


def extend(
    command: Command, run: Command, added: list[inspect.Parameter], hidden: str = ""
) -> Command:
    """Present `run` to Typer as `command`, with the `added` parameters and without `hidden`."""
    own = inspect.signature(command, eval_str=True).parameters.values()
    parameters = [each.replace(kind=_KEYWORD) for each in own if each.name != hidden] + added
    functools.update_wrapper(run, command)
    run.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    run.__annotations__ = {each.name: each.annotation for each in parameters}
    return run


def scan_options() -> list[inspect.Parameter]:
    return [each for panel in _HELP for each in options_from(ScanSource, panel, _HELP[panel])]


def with_scan_options(command: Command) -> Command:
    """Turn a command's `source: ScanSource` parameter into the SCAN argument and its options.

    If that parameter has a default of None, SCAN may be left out.
    """
    optional = inspect.signature(command).parameters["source"].default is None
    scan = typer.Argument(
        metavar="[SCAN]" if optional else "SCAN",
        help="A Data Exchange or NXtomo file, or a TIFF folder.",
    )
    added = [
        parameter("path", str | None, scan, None) if optional else parameter("path", str, scan)
    ]
    added += scan_options()

    def run(**given: Any) -> None:
        fields = {each.name: given.pop(each.name) for each in added}
        if fields["path"] is not None:
            source, defaults = ScanSource(**fields).checked(), inspect.signature(run).parameters
            asked = {name: v for name, v in given.items() if v != defaults[name].default}
            for notice in check_modes(msgspec.structs.asdict(source) | asked):
                print(f"note: {notice}", file=sys.stderr)
            return command(source=source, **given)
        for each in added:
            if fields[each.name] != each.default:
                raise NearhitError(f"--{each.name.replace('_', '-')} needs a scan; name one")
        return command(**given)

    return extend(command, run, added, hidden="source")
