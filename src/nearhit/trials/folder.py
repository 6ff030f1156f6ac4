"""What a geometry trial leaves behind: labelled slices, a contact sheet and their scores."""

import fcntl
import io
import os
import re
import shutil
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from importlib import import_module
from pathlib import Path
from typing import Any, Self

import msgspec
import numpy as np
import tifffile

from nearhit import outputs
from nearhit.errors import NearhitError
from nearhit.scans.volumes.spec import bare_name
from nearhit.trials.options import TrialOptions

SHEET = "contact_sheet.png"
RECORD = "trials.json"

_OWN_NAME = re.compile(rf"(axis|tilt|roll)_-?[0-9]+\.[0-9]{{2}}\.tiff|{SHEET}|{RECORD}")
_KINDS: dict[str, outputs.Kind] = {SHEET: "picture", RECORD: "trial record"}
_COLUMNS, _TILES, _TILE_PIXELS = 6, 24, 256


class Trial(msgspec.Struct, frozen=True):
    """One candidate and its slice. `misfit` is None if the projections can't tell it."""

    value: float
    sharpness: float
    file: str
    misfit: float | None = None


class Trials(msgspec.Struct, frozen=True):
    """`suggestion` is the best value of `option`, and `doubt` any reason to distrust it."""

    option: str
    suggestion: float
    doubt: str | None
    folder: str
    z: int
    trials: list[Trial]
    parameters: dict[str, Any]


def folder_beside(out: str | os.PathLike[str], options: TrialOptions) -> Path:
    """Where trials go, given the path that the full volume will have."""
    if not (out := Path(out).absolute()).name:
        raise NearhitError(f"--out {out} names no file; add a name such as volume.h5")
    return out.with_name(f"{bare_name(out)}_{options.varied.folder}")


class TrialFolder:
    """The folder of one trial. Checks at once that `size` bytes can be written to it.

    The files are made in a hidden folder within, so that an earlier trial stays until all exist.
    """

    def __init__(self, path: Path, options: TrialOptions, size: int) -> None:
        self.path, self._unfinished = path, path / ".unfinished"
        self._name = options.varied.file
        with self._explained(), ExitStack() as held:
            path.mkdir(exist_ok=True)
            held.enter_context(_alone_in(path))
            self._earlier()
            shutil.rmtree(self._unfinished, ignore_errors=True)
            free = shutil.disk_usage(path).free
            if size > free:
                raise NearhitError(
                    f"the trials need {size / 1e9:.3g} GB, but {path} has {free / 1e9:.3g} GB "
                    "free; pass --binning or try fewer candidates"
                )
            self._unfinished.mkdir()
            self._held = held.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        shutil.rmtree(self._unfinished, ignore_errors=True)
        self._held.close()

    @contextmanager
    def _explained(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            cause = outputs.cause(error)
            raise NearhitError(f"cannot write trials to {self.path}: {cause}") from None

    def _earlier(self) -> list[Path]:
        """An earlier trial's files. Raises if one only has the name of such a file."""
        files = [file for file in self.path.iterdir() if _OWN_NAME.fullmatch(file.name)]
        for file in files:
            if file.name != SHEET or self.path / RECORD not in files:  # which vouches for it
                outputs.refuse_another_kind(file, _KINDS.get(file.name, "trial slice"), "--out")
        return files

    def write(self, value: float, image: np.ndarray) -> str:
        file, content = self._unfinished / self._name.format(value), io.BytesIO()
        tifffile.imwrite(content, image, imagej=True, metadata={"Labels": [file.stem]})
        with self._explained():
            file.write_bytes(content.getbuffer())  # NumPy's own writing loses an error's cause
        return file.name

    def finish(self, result: Trials) -> None:
        """Replace the earlier trial. A folder that has a record has that record's slices."""
        with self._explained():
            content = msgspec.json.format(msgspec.json.encode(result))
            (self._unfinished / RECORD).write_bytes(content)
            _draw_sheet(result, self._unfinished)
            for file in sorted(self._earlier(), key=lambda f: (f.name != SHEET, f.name != RECORD)):
                file.unlink()
            for name in [*(trial.file for trial in result.trials), SHEET, RECORD]:
                (self._unfinished / name).rename(self.path / name)


@contextmanager
def _alone_in(folder: Path) -> Iterator[None]:
    """Two trials would mix their slices. Where locks don't work, each goes on without one."""
    path = folder / ".lock"
    with open(path, "ab") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            is_free = os.path.samestat(os.fstat(lock.fileno()), path.stat())
        except OSError as error:
            is_free = not isinstance(error, BlockingIOError | FileNotFoundError)
        if not is_free:
            raise NearhitError(
                f"another trial is writing to {folder}; wait for it, or choose another --out"
            )
        try:
            yield
        finally:
            with suppress(OSError):
                path.unlink()


def _shown(count: int, best: int) -> list[int]:
    """The best candidate's neighbours, then others spread over the whole range."""
    nearest = sorted(range(count), key=lambda index: abs(index - best))
    spread = np.linspace(0, count - 1, _TILES // 2).round().astype(int).tolist()
    return sorted(list(dict.fromkeys([*nearest[:9], *spread, *nearest]))[:_TILES])


def _busiest_window(image: np.ndarray) -> tuple[slice, slice]:
    """The tile near the centre with the most edges, which is where a wrong geometry shows."""
    size = min(_TILE_PIXELS, len(image))
    reach = min(len(image) // 4, (len(image) - size) // 2)
    starts = (len(image) - size) // 2 + np.linspace(-reach, reach, 7).astype(int)
    windows = [np.s_[y : y + size, x : x + size] for y in starts for x in starts]
    return max(windows, key=lambda window: float(np.diff(image[window][::2, ::2]).var()))


def prepare_to_draw() -> None:
    """Import Matplotlib, which takes as long as the drawing, while other threads work."""
    for module in ("matplotlib.figure", "matplotlib.backends.backend_agg"):
        import_module(module)


def _draw_sheet(result: Trials, folder: Path) -> None:
    from matplotlib.figure import Figure
    from matplotlib.patches import Rectangle

    trials = result.trials
    values = [trial.value for trial in trials]
    best = values.index(result.suggestion)
    whole = tifffile.imread(folder / trials[best].file)
    window = _busiest_window(whole)
    low, high = np.quantile(whole[window], [0.002, 0.998])
    shown = _shown(len(trials), best)
    size, rows = len(whole[window]), -(-len(shown) // _COLUMNS)
    pitch = size + max(1, size // 64)
    mosaic = np.full((rows * pitch, _COLUMNS * pitch), np.nan, np.float32)

    height = 4.4 + 2.6 * rows
    figure = Figure(figsize=(2.6 * _COLUMNS, height), dpi=100)
    tiles = figure.add_axes((0, 0, 1, 2.6 * rows / height))
    for place, index in enumerate(shown):
        y, x = (pitch * part for part in divmod(place, _COLUMNS))
        image = tifffile.memmap(folder / trials[index].file, mode="r")
        mosaic[y : y + size, x : x + size] = image[window]
        box = {"color": "gold" if index == best else "white", "pad": 2}
        tiles.text(x + size * 0.03, y + size * 0.03, f"{values[index]:.2f}", va="top", bbox=box)
    tiles.imshow(
        mosaic,
        cmap="gray",
        vmin=low,
        vmax=high,
        interpolation="nearest",
        interpolation_stage="data",
    )
    tiles.set_axis_off()

    overview = figure.add_axes((0.01, 1 - 4.3 / height, 4 / 2.6 / _COLUMNS, 4 / height))
    step, edge = max(1, len(whole) // 800), len(whole)
    overview.imshow(
        whole[::step, ::step],
        "gray",
        vmin=low,
        vmax=high,
        extent=(0, edge, edge, 0),
        interpolation_stage="data",
    )
    corner = (window[1].start, window[0].start)
    overview.add_patch(Rectangle(corner, size, size, fill=False, edgecolor="gold"))
    overview.set_axis_off()

    curve = figure.add_axes((0.34, 1 - 3.8 / height, 0.64, 3.3 / height))
    measure = "sharpness" if trials[best].misfit is None else "misfit"
    scores = [getattr(trial, measure) for trial in trials]
    curve.plot(values, scores, ".-")
    curve.plot(values[best], scores[best], "o", color="goldenrod", markersize=10)
    title = f"Best: {result.option} {result.suggestion:.2f}"
    curve.set(xlabel=result.option, ylabel=measure)
    curve.set_title(f"{title}, but {result.doubt}" if result.doubt else title)
    figure.savefig(folder / SHEET, metadata=outputs.PICTURE_MARK, pil_kwargs={"compress_level": 1})
