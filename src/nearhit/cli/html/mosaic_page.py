"""A mosaic as one HTML page."""

from pathlib import Path

from nearhit.cli.html import figures
from nearhit.cli.html.markup import Html, document, figure, pair, row_of_cards, section, table, tag
from nearhit.cli.html.sample import find_own, look_at
from nearhit.errors import NearhitError
from nearhit.mosaic.report import MosaicReport, Overlap


def render(mosaic: MosaicReport, folder: Path) -> str:
    """`folder` holds the report, and is searched for a volume that has moved with it."""
    if not mosaic.tiles or {n for o in mosaic.overlaps for n in o.tiles} - {
        t.name for t in mosaic.tiles
    }:
        raise NearhitError("the mosaic's report lacks some of its tiles")
    misfits = [each.misfit for each in mosaic.overlaps if each.misfit is not None]
    cards = [(f"{sum(mosaic.seconds.values()):.1f} s", f"for {len(mosaic.tiles)} tiles")]
    cards.append((f"{len(misfits)} of {len(mosaic.overlaps)}", "overlaps placed the tiles"))
    if misfits:
        cards.append((f"{max(misfits):.2f} pixels", "is the most by which one of them misfits"))
    caption = (
        f"Each tile's view, and its correction from where the motors ({mosaic.motor_axes}) put it. "
        "Green lines are overlaps that agree. Red ones are plain or don't."
    )
    corrections = [
        (tile.name, "x {2:+.2f}, y {1:+.2f}, z {0:+.2f}".format(*tile.correction))
        for tile in mosaic.tiles
    ]
    return document(
        f"Reconstruction of {Path(mosaic.volume).name}",
        row_of_cards(cards),
        *(tag("p", notice, class_="notice") for notice in mosaic.notices),
        section(
            "Tiles",
            pair(
                figure(figures.tile_places(mosaic), caption),
                table([("Tile", "Correction, in voxels"), *corrections]),
            ),
        ),
        section("Slices", *_slices(mosaic, folder)),
        section("Overlaps", table(map(_overlap, mosaic.overlaps))),
    )


def _overlap(overlap: Overlap) -> tuple[str, str]:
    fit = "not used" if overlap.misfit is None else f"misfit {overlap.misfit:.2f} pixels"
    return " with ".join(overlap.tiles), f"correlation {overlap.correlation:.2f}, {fit}"


def _slices(mosaic: MosaicReport, folder: Path) -> list[Html]:
    try:
        with find_own(Path(mosaic.volume), folder, mosaic.job) as volume:
            sample = look_at(volume)
    except NearhitError as error:
        return [tag("p", f"No slices can be shown: {error}", class_="notice")]
    scale = figures.grey_scale(sample.slices.values())
    *slices, cut = (figure(figures.grey(image, *scale), at) for at, image in sample.slices.items())
    row = tag("div", *slices, class_="row slices")
    return [tag("p", sample.size, class_="aside"), row, tag("div", cut, class_="cut")]
