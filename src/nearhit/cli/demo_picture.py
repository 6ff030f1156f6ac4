"""The demo's picture: volumes side by side, each as a layer, a detail and a cut across layers."""

import io
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from matplotlib.axes import Axes
from matplotlib.colorbar import Colorbar
from matplotlib.figure import Figure
from matplotlib.image import AxesImage
from matplotlib.patches import Rectangle
from matplotlib.ticker import MaxNLocator

from nearhit.outputs import PICTURE_MARK

_MARK = "#ffb000"
_FINER = 100
_DETAIL = 192  # pixels
_ROWS = "One layer", "The marked square", "The dashed\ncut"


class _Views(NamedTuple):
    layer: np.ndarray
    detail: np.ndarray
    cut: np.ndarray


def draw(volumes: Mapping[str, Any], exact: Any, difference_title: str) -> bytes:
    """A PNG with a column for each titled `volume[z, y, x]`, and one for the last less `exact`.

    The first volume is the truth. It alone decides which parts are shown, and the one grey scale.
    """
    truth = next(iter(volumes.values()))
    depth, _, width = truth.shape
    side = min(_DETAIL, width // 2)
    box = slice((width - side) // 2, (width + side) // 2)
    z = int(truth[:, box, box].std(axis=(1, 2)).argmax())
    rows = slice(box.start + side // 4, box.stop - side // 4)
    y = rows.start + int(truth[:, rows, box].std(axis=(0, 2)).argmax())

    def views(volume: Any) -> _Views:
        layer = volume[z : z + 1][0]
        return _Views(layer, layer[box, box], volume[:, y : y + 1, box][:, 0])

    shown = [views(volume) for volume in volumes.values()]
    difference = _Views(*(a - b for a, b in zip(shown[-1], views(exact), strict=True)))
    top = float(shown[0].layer.max())
    # Filtered backprojection goes below zero, so the scale does too.
    grey: dict[str, Any] = {"cmap": "gray", "vmin": -top / 4, "vmax": top}
    fine = {"cmap": "RdBu_r", "vmin": -top / _FINER, "vmax": top / _FINER}

    heights = 1, 1, depth / side, 0.04  # the last row holds the scales
    figure = Figure(figsize=(14, 3.3 * sum(heights) + 1.4), layout="constrained")
    grid = figure.add_gridspec(len(heights), len(shown) + 1, height_ratios=heights)
    titles = [*volumes, difference_title]
    for column, (title, images) in enumerate(zip(titles, [*shown, difference], strict=True)):
        panels = [figure.add_subplot(grid[row, column], xticks=[], yticks=[]) for row in range(3)]
        panels[0].set_title(title, fontsize=13)
        for axes, image in zip(panels, images, strict=True):
            drawn = axes.imshow(image, **(fine if images is difference else grey))
        if column == 0:
            _mark(panels, box, y)
            _scale(drawn, figure.add_subplot(grid[-1, :-1]), "attenuation per pixel", 10)
    _scale(drawn, figure.add_subplot(grid[-1, -1]), f"on a scale {_FINER} times finer", 3)
    figure.savefig(file := io.BytesIO(), format="png", dpi=120, metadata=PICTURE_MARK)
    return file.getvalue()


def _mark(panels: list[Axes], box: slice, y: int) -> None:
    """Name the rows, and show where each lies in the one above."""
    for axes, label in zip(panels, _ROWS, strict=True):
        axes.set_ylabel(label, fontsize=12)
    corner, side = (box.start - 0.5, box.start - 0.5), box.stop - box.start
    panels[0].add_patch(Rectangle(corner, side, side, fill=False, color=_MARK, linewidth=1.5))
    panels[1].axhline(y - box.start, color=_MARK, linestyle="--", linewidth=1.2)


def _scale(image: AxesImage, axes: Axes, label: str, ticks: int) -> None:
    bar = Colorbar(axes, image, orientation="horizontal", ticks=MaxNLocator(ticks))
    bar.set_label(label, fontsize=12)
