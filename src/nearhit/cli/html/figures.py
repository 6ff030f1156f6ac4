"""The pictures on a run's page, and a running job's preview, as PNG."""

import io
from collections.abc import Iterable

import numpy as np
from matplotlib.axes import Axes
from matplotlib.colors import ListedColormap
from matplotlib.figure import Figure
from matplotlib.image import imsave
from matplotlib.patches import Circle
from matplotlib.ticker import MaxNLocator, NullFormatter, StrMethodFormatter

from nearhit.mosaic.report import MosaicReport
from nearhit.outputs import PICTURE_MARK
from nearhit.recon.job.preview import Preview
from nearhit.recon.job.run_report import RunReport

_BLUE, _GREEN, _RED, _GREY = "#1f5fa8", "#2a8a57", "#c2402a", "#e6e8eb"
_FEW = 50


def grey_scale(images: Iterable[np.ndarray]) -> tuple[float, float]:
    """The values of black and white."""
    values = np.concatenate([np.nan_to_num(image).ravel() for image in images])
    low, high = np.quantile(values, [0.001, 0.999]).tolist()
    return low, high


def grey(image: np.ndarray, low: float, high: float) -> bytes:
    imsave(file := io.BytesIO(), image, vmin=low, vmax=high, cmap="gray", format="png")
    return file.getvalue()


def draw_preview(preview: Preview) -> bytes:
    depth, width = preview.shape
    low, high = grey_scale(preview.slices)
    figure = Figure(figsize=(15, 5), layout="constrained")
    panels = figure.subplots(1, 3)
    shown = zip(panels, preview.slices, preview.through, ("zyx", "yzx", "xzy"), strict=True)
    for axes, image, at, names in shown:
        extent = (0, width, width if names[1] == "y" else depth, 0)
        drawn = axes.imshow(image, "gray", vmin=low, vmax=high, extent=extent)
        axes.set(title=f"{names[0]} = {at}", ylabel=names[1], xlabel=names[2])
    figure.colorbar(drawn, ax=panels, shrink=0.8, label="attenuation per pixel")
    figure.suptitle(f"The solved slab after iteration {preview.iteration}")
    figure.savefig(file := io.BytesIO(), format="png", dpi=120, metadata=PICTURE_MARK)
    return file.getvalue()


def by_depth(profiles: dict[str, np.ndarray], label: str) -> bytes:
    axes = _axes("slice (z)", label)
    for name, values in profiles.items():
        axes.plot(values, label=name, marker="." if len(values) < _FEW else "")
    axes.set_ylim(bottom=min(0, *(values.min() for values in profiles.values())))
    if len(profiles) > 1:
        for text in axes.legend(frameon=False).get_texts():
            text.set_parse_math(False)
    return _png(axes)


def tile_places(mosaic: MosaicReport) -> bytes:
    """Each tile's circle, with an arrow from where the motors put it."""
    axes = _axes("x", "y", (6.4, 6.4))
    centres = {t.name: (np.add(t.corner, np.divide(t.shape, 2)))[:0:-1] for t in mosaic.tiles}
    for overlap in mosaic.overlaps:
        color = _RED if overlap.misfit is None else _GREEN
        axes.plot(*np.transpose([centres[name] for name in overlap.tiles]), lw=1, color=color)
    longest = max(1.0, *(np.hypot(*tile.correction[1:]) for tile in mosaic.tiles))
    factor = max(round(mosaic.tiles[0].shape[2] / (4 * longest)), 1)
    for tile in mosaic.tiles:
        centre = tuple(centres[tile.name])
        axes.add_patch(Circle(centre, tile.shape[2] / 2, color=_BLUE, alpha=0.15, lw=0))
        tail = tuple(centre - factor * np.array(tile.correction[:0:-1]))
        axes.annotate("", centre, tail, arrowprops={"arrowstyle": "->", "lw": 1.5})
        if len(centres) < _FEW:
            axes.text(centre[0], centre[1], f" {tile.name}", va="top", size=8, parse_math=False)
    axes.set(xlim=(0, mosaic.shape[2]), ylim=(mosaic.shape[1], 0), aspect=1)
    axes.set_title(f"Arrows are {factor} times as long as the corrections", fontsize=10)
    return _png(axes)


def residuals(run: RunReport) -> bytes:
    axes = _axes("angle in degrees", "RMS residual of a pixel")
    angles, values = np.transpose(run.residuals)
    axes.plot(angles, values, ".", color=_BLUE, markersize=3)
    axes.set_ylim(0, 1.1 * values.max() or 1)
    return _png(axes)


def convergence(run: RunReport) -> bytes:
    axes = _chart(run, "change in the volume")
    axes.plot(np.arange(1, len(run.change) + 1), run.change, color=_BLUE, marker=".")
    _logarithmic(axes, run.change)
    return _png(axes)


def shifts(run: RunReport) -> bytes:
    axes = _chart(run, "shift in unbinned pixels")
    axes.set(xlabel="projection", xlim=(0, len(run.shifts)))
    across, down = np.transpose(run.shifts)
    axes.plot(across, color=_BLUE, linewidth=0.8, label="columns")
    axes.plot(down, color=_RED, linewidth=0.8, label="rows")
    axes.legend(ncols=2, frameon=False)
    return _png(axes)


def timeline(run: RunReport) -> bytes:
    axes = _chart(run, "seconds")
    seconds = run.iteration_seconds
    edges = np.arange(len(seconds) + 1) + 0.5
    axes.stairs(seconds, edges, fill=True, color=_BLUE, label="iteration")
    top = 1.1 * max(seconds) or 1
    for marks, level, style, colour, label in (
        (run.saved, top, "v", _GREEN, "saved"),
        (run.resumed_from, 1.08 * top, "X", _RED, "resumed from"),
    ):
        if marks:
            axes.plot(marks, [level] * len(marks), style, color=colour, label=label, clip_on=False)
    axes.set_ylim(0, 1.4 * top)
    axes.legend(ncols=3, loc="upper center", frameon=False)
    return _png(axes)


def hits(run: RunReport) -> bytes:
    planes = max(map(len, run.hits))
    grid = np.array([[mark == "1" for mark in row.ljust(planes)] for row in run.hits])
    axes = _chart(run, "plane (0 is the lowest frequency)")
    axes.imshow(
        grid.T,
        ListedColormap([_GREY, _GREEN]),
        vmin=0,
        vmax=1,
        aspect="auto",
        origin="lower",
        interpolation="nearest",
        extent=(0.5, len(grid) + 0.5, -0.5, planes - 0.5),
    )
    axes.grid(False)
    return _png(axes)


def audits(run: RunReport) -> bytes:
    axes = _chart(run, "change of a reused result")
    errors = [audit[-1] for audit in run.audits]
    axes.plot([audit[0] for audit in run.audits], errors, ".", color=_BLUE)
    _logarithmic(axes, errors)
    return _png(axes)


def _chart(run: RunReport, label: str) -> Axes:
    axes = _axes("iteration", label)
    axes.set_xlim(0, run.iterations + 1)
    return axes


def _axes(across: str, up: str, size: tuple[float, float] = (5.6, 3.2)) -> Axes:
    axes = Figure(figsize=size, dpi=160, layout="constrained").subplots()
    axes.set(xlabel=across, ylabel=up, axisbelow=True)
    axes.xaxis.set_major_locator(MaxNLocator(integer=True, steps=[1, 2, 5, 10]))
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(color=_GREY)
    return axes


def _logarithmic(axes: Axes, values: list[float]) -> None:
    positive = [value for value in values if value > 0]
    if positive and max(positive) > 20 * min(positive):
        axes.set_yscale("log")
        axes.yaxis.set_major_formatter(StrMethodFormatter("{x:g}"))
        axes.yaxis.set_minor_formatter(NullFormatter())


def _png(axes: Axes) -> bytes:
    file = io.BytesIO()
    figure = axes.get_figure(root=True)
    assert figure is not None
    figure.savefig(file, format="png")
    return file.getvalue()
