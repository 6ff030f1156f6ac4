"""Scans that are too large for any disk: a JSON recipe, whose frames any process can generate.

A recipe holds the fields of `Simulation`, such as `{"phantom": "chip", "size": 2048}`, and gives
the same frames as the file that `nearhit simulate` would write.
"""

from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import numpy as np

from nearhit import waits
from nearhit.errors import NearhitError
from nearhit.scans import open_scan
from nearhit.scans.frames import Frames, Stack
from nearhit.scans.read.layout import AngleList, Layout
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource

if TYPE_CHECKING:
    from nearhit.lamino.simulation.scan import Simulation

_MOST_BYTES = 1 << 16


class _GeneratedStack(Stack):
    def __init__(
        self,
        name: str,
        simulation: "Simulation",
        shape: tuple[int, int, int],
        make: Callable[[int], np.ndarray],
    ) -> None:
        self.name, self.shape, self.dtype = name, shape, np.dtype(np.uint16)
        self.simulation, self._make = simulation, make

    def read_into(self, out: np.ndarray, first: int, first_row: int) -> None:
        for index, frame in enumerate(out, first):
            frame[:] = self._make(index)[first_row : first_row + len(frame)]

    def stored_digest(self) -> bytes:
        return self.simulation.record()


@waits.on(waits.SCAN)
def is_recipe(source: ScanSource) -> bool:
    return source.path.lower().endswith(".json")


def is_plain_absorption(scan: Scan) -> bool:
    """Whether it is a recipe that asks for no phase fringes, so that no frame need show that."""
    stack = scan.layout.projections.stack
    return isinstance(stack, _GeneratedStack) and not stack.simulation.propagation_distance


@waits.on(waits.SCAN)
def open_any(source: ScanSource) -> Scan:
    """Open a recipe or a scan's files."""
    if not is_recipe(source):
        return open_scan(source)
    from nearhit.lamino.simulation.scan import REFERENCE_FRAMES, Simulation, Simulator

    source = source.checked()
    if source.flat_file_name or source.dark_file_name or source.angles_file:
        raise NearhitError(f"the recipe {source.path} brings its own flats, darks and angles")
    fields = _read_fields(Path(source.path))
    if unknown := fields.keys() - Simulation.__struct_fields__:
        raise NearhitError(
            f"{source.path} has the field {min(unknown)!r}; "
            f"a recipe's are {', '.join(Simulation.__struct_fields__)}"
        )
    try:
        simulator = Simulator(msgspec.convert(fields, Simulation))
    except msgspec.ValidationError as error:
        raise NearhitError(f"{source.path} is not a recipe for a scan: {error}") from None

    def frames(count: int, make: Callable[[int], np.ndarray]) -> Frames:
        shape = (count, simulator.height, simulator.width)
        return Frames.of(_GeneratedStack(source.path, simulator.simulation, shape, make))

    layout = Layout(
        "recipe",
        frames(len(simulator.angles), simulator.frame),
        frames(REFERENCE_FRAMES, simulator.flat),
        frames(REFERENCE_FRAMES, simulator.dark),
        AngleList(simulator.degrees, "degrees", source.path),
    )
    return Scan(source, layout)


def _read_fields(path: Path) -> dict[str, object]:
    try:
        if path.stat().st_size > _MOST_BYTES:
            raise NearhitError(f"{path} is too large to be a recipe for a scan")
        return msgspec.json.decode(path.read_bytes(), type=dict[str, object])
    except OSError as error:
        raise NearhitError(f"cannot read {path}: {error.strerror}") from None
    except msgspec.DecodeError as error:
        raise NearhitError(f"{path} is not a recipe for a scan: {error}") from None
