"""The options of every command that reads a scan."""

import functools
import inspect
from collections.abc import Callable
from typing import Annotated, Any

import msgspec
import typer

from nearhit.scans.source import ScanSource

_HELP: dict[str, dict[str, tuple[str | None, str]]] = {
    "Reading the scan": {
        "flat_file_name": ("PATH", "Take flats from this HDF5 file, TIFF file or TIFF folder."),
        "dark_file_name": ("PATH", "Take darks from this HDF5 file, TIFF file or TIFF folder."),
        "data_path": ("DATASET", "The HDF5 dataset of frames."),
        "flat_path": ("DATASET", "The HDF5 dataset of flats."),
        "dark_path": ("DATASET", "The HDF5 dataset of darks."),
        "angles_path": ("DATASET", "The HDF5 dataset of angles."),
        "image_key_path": ("DATASET", "The NXtomo image key."),
        "angles_file": ("PATH", "Take angles from this text file."),
        "angles_column": ("N", "The column of the text file that holds them; the first is 1."),
        "angle_units": (None, "The units of the angles, if the file doesn't say or is wrong."),
        "angle_step": ("DEG", "Use even angles: 0, DEG, 2 DEG and so on."),
        "skip_angles": ("N", "Match projections to a longer list of angles, from entry N on."),
        "normalised": (None, "The frames are already flat-corrected, and hold this quantity."),
        "pixel_size": ("MICRONS", "The size of an unbinned pixel, to record in the output."),
    },
    "Preparing the scan": {
        "binning": ("EXPONENT", "Average 2^EXPONENT pixels each way: 2 means 4×."),
        "start_row": ("ROW", "The first unbinned detector row to use."),
        "end_row": ("ROW", "The row after the last to use; -1 means all."),
        "start_proj": ("N", "The first projection to use."),
        "end_proj": ("N", "The projection after the last to use; -1 means all."),
        "remove_stripe_method": (None, "Remove stripes, which become rings. Needs algotom."),
    },
}


def _parameters() -> list[inspect.Parameter]:
    fields = {field.name: field for field in msgspec.structs.fields(ScanSource)}
    keyword = inspect.Parameter.KEYWORD_ONLY
    scan = typer.Argument(metavar="SCAN", help="A Data Exchange or NXtomo file, or a TIFF folder.")
    parameters = [inspect.Parameter("path", keyword, annotation=Annotated[str, scan])]
    for panel, options in _HELP.items():
        for name, (metavar, text) in options.items():
            flag = "--" + name.replace("_", "-")
            option = typer.Option(flag, metavar=metavar, help=text, rich_help_panel=panel)
            annotation: Any = Annotated[fields[name].type, option]
            parameters.append(
                inspect.Parameter(
                    name, keyword, default=fields[name].default, annotation=annotation
                )
            )
    return parameters


def with_scan_options(command: Callable[..., None]) -> Callable[..., None]:
    """Turn a command's `source: ScanSource` parameter into the SCAN argument and its options."""
    added = _parameters()
    own = [
        parameter.replace(kind=inspect.Parameter.KEYWORD_ONLY)
        for parameter in inspect.signature(command, eval_str=True).parameters.values()
        if parameter.name != "source"
    ]

    @functools.wraps(command)
    def run(**given: Any) -> None:
        source = ScanSource(**{parameter.name: given.pop(parameter.name) for parameter in added})
        command(source=source.checked(), **given)

    run.__signature__ = inspect.Signature(own + added)  # type: ignore[attr-defined]
    run.__annotations__ = {parameter.name: parameter.annotation for parameter in own + added}
    return run
