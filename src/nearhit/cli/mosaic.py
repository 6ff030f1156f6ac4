"""`nearhit mosaic`."""

import sys
from contextlib import closing
from typing import Annotated, Any

import typer

from nearhit.cli.batch import with_options_of_recon
from nearhit.cli.options.config import with_config
from nearhit.cli.recon import as_keywords
from nearhit.recon.job.options import AT_ONCE


def _option(metavar: str, help: str, default: str | bool = False) -> Any:
    return typer.Option(metavar=metavar, help=help, show_default=default, rich_help_panel="Tiles")


_POSITIONS = _option("FILE", "A table of each tile's name, x and y.", "the scans' motors")
_PATHS = _option("X,Y", "The two datasets in each scan that hold the motors' positions.")
_UNIT = _option("UNIT", "Of the positions: px, um or mm.", "as declared, or else px")
_AXES = _option("A,B", "Where each motor moves the view in the volume, such as x,-y.", "found")
_TILE_DIR = _option("DIR", "Where the tiles' own volumes are kept.", "OUT.tiles")
_AT_ONCE = _option("N", "The most tiles to solve at a time, if they are small.", True)
_TRUST = "Leave a tile where the motors put it, if its overlaps are plain or don't agree."


@with_config()
@with_options_of_recon
def mosaic(
    scans: Annotated[list[str], typer.Argument(metavar="SCAN", help="One scan for each tile.")],
    out: Annotated[str, typer.Option(help="The joined volume: .h5, .zarr or a .tiff folder.")],
    positions: Annotated[str | None, _POSITIONS] = None,
    position_paths: Annotated[str | None, _PATHS] = None,
    position_unit: Annotated[str | None, _UNIT] = None,
    motor_axes: Annotated[str | None, _AXES] = None,
    trust_motors: Annotated[
        bool, typer.Option("--trust-motors", help=_TRUST, rich_help_panel="Tiles")
    ] = False,
    tile_dir: Annotated[str | None, _TILE_DIR] = None,
    at_once: Annotated[int, _AT_ONCE] = AT_ONCE,
    report: Annotated[
        str | None, typer.Option(metavar="RUN.json", help="Write the tiles' places here.")
    ] = None,
    **options: Any,
) -> None:
    """Solve overlapping scans of a flat sample, and join them. Run it again to do what is left."""
    from nearhit.cli.batch_display import BatchDisplay
    from nearhit.mosaic.api import Mosaic

    work = Mosaic(
        scans, positions, position_paths, position_unit, motor_axes, trust_motors, tile_dir,
        at_once, **as_keywords(options | {"out": out, "report": report}),
    )  # fmt: skip
    with closing(BatchDisplay(work.batch.names)) as display:
        work.solve(display.show_progress, display.show_outcome)
    if not (done := work.join()):
        return
    for notice in done.notices:
        print(f"note: {notice}", file=sys.stderr)
    largest = max(abs(part) for tile in done.tiles for part in tile.correction)
    print(f"wrote {done.volume}")
    print(
        f"{len(done.tiles)} tiles in {' × '.join(map(str, done.shape))} voxels, motor axes "
        f"{done.motor_axes}, corrected by up to {largest:.1f} pixels"
    )
    print(f"The tiles' own volumes are in {work.batch.folder}")
