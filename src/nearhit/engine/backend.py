"""What the engine asks of a backend.

A backend owns one node's rows of every large array, and makes whole passes over them. It decides
nothing: the engine tells it which planes to compute, when to step and when to start again, and
sees only small arrays in return. Every method is collective unless it says otherwise.
"""

from collections.abc import Iterator
from typing import NamedTuple, Protocol

import numpy as np

from nearhit.cache.local.codes import Repayment
from nearhit.cache.policy.rounding import WHOLE, Bits
from nearhit.cache.turns.planner import Plan
from nearhit.engine.form import Form
from nearhit.engine.phases import PhaseTimer


class Start(Protocol):
    """A volume to begin with."""

    @property
    def read_per_voxel(self) -> float:
        """How many values it reads to make one, and so has in memory."""

    @property
    def slices_at_once(self) -> int:
        """The fewest that are worth reading together."""

    def __call__(self, rows: slice, slices: slice, /) -> np.ndarray:
        """Those rows and slices of the whole grid, as floats `[y, z, x]`. For any thread."""


class Step(NamedTuple):
    """The constants of one solve's FISTA step."""

    size: float
    threshold: float
    """TV's weight for a step of that size."""
    nonnegative: bool


class Sums(NamedTuple):
    """What one step measured on a node's rows. They add up over the nodes."""

    change: float
    """The squared norm of the step."""
    size: float
    """The squared norm of the volume."""
    along_last: float
    """On a sample of voxels: the inner product of this step and the last."""
    last: float
    """On the same sample: the squared norm of the last step."""


class Measures(NamedTuple):
    """One node's share of what the reuse plan is made from. See `Planner.measure`."""

    keys: np.ndarray
    """`[plane, key_size]`: a linear sketch of each plane's coming input."""
    answers: np.ndarray


class Rounding(NamedTuple):
    """How the planes of an offloaded solve's step travel in one iteration."""

    bits: Bits
    allowed: float = 0.0
    """The norm that a plane's answer could lose if that were carried, in its input's units."""
    stepped: np.ndarray | None = None
    """As in `Plan`."""
    repayment: Repayment = Repayment()

    @property
    def is_refresh(self) -> bool:
        """Whether they are those of the whole volume instead, and set the gradient anew."""
        return self.bits.inputs == WHOLE


class ExactPasses(Protocol):
    """The passes of one solve that computes every plane in every iteration."""

    def convolve(self) -> None:
        """Apply the normal operator to every plane. A step from zero goes without this."""

    def step(self, done: int, shortening: float) -> Sums:
        """After `done` steps: descend by `shortening` times the size, then TV and momentum."""


class IncrementalPasses(Protocol):
    """The passes of one solve that keeps its gradient, and the last step of `ahead`."""

    def convolve(self) -> None:
        """As in `ExactPasses`. The coming step sets the gradient from the results."""

    def convolve_step(self, gain: float) -> None:
        """The same on the kept step, whose norm times `gain` fits a half float.

        The coming step adds the results to the gradient.
        """

    def step(self, done: int, shortening: float, scale: float) -> Sums:
        """As in `ExactPasses`. It keeps the step of `ahead`, times `scale`, in half floats."""


class OffloadedPasses(Protocol):
    """The passes of one solve that keeps its gradient on a disk, and rounds its steps."""

    carries: bool
    """Whether both ends keep what their rounding loses, and send it with the next step."""
    crosses_links: bool
    """As in `CachedPasses`."""

    def convolve(self) -> None:
        """Compute the planes that the last step has made, or else those of a refresh."""

    def is_sound(self) -> bool:
        """Whether this node's rows of the gradient match their checksums."""

    def refresh(self) -> None:
        """After `convolve`: drop its planes, and compute those of a refresh."""

    def step(self, done: int, shortening: float, coming: Rounding | None) -> Sums:
        """As in `ExactPasses`. It makes the planes for any `coming` iteration on its way."""

    def measure(self) -> tuple[np.ndarray, bool]:
        """The last step's `Measures.answers`, and whether this node has met damage."""

    def drain(self) -> None:
        """As in `CachedPasses`."""


class CachedPasses(Protocol):
    """The passes of one solve that keeps entries, and computes only the planes of its plans."""

    @property
    def key_size(self) -> int: ...

    @property
    def rounds(self) -> bool:
        """Whether planes cross a link, a bus or a disk, so that rounding them pays.

        Otherwise they are never rounded, and a plan may go past the entries.
        """

    @property
    def crosses_links(self) -> bool:
        """Whether planes cross links so slow that they are to travel as stepped codes."""

    @property
    def has_trends(self) -> bool:
        """Whether both ends guess those from the changes so far."""

    @property
    def sends_early(self) -> bool:
        """Whether `step` gains from being given the next iteration's plan."""

    def convolve(self, more: Plan | None) -> None:
        """Compute the planes of the last step's `early` plan, and these `more`."""

    def are_sound(self) -> bool:
        """Whether this node's entries match their checksums. Not collective."""

    def replace(self, plan: Plan) -> None:
        """Drop what `convolve` has begun, and compute this fresh plan instead."""

    def wait(self) -> None:
        """Wait for the early plan's answers."""

    def step(self, done: int, shortening: float, early: Plan | None) -> Sums:
        """As in `ExactPasses`. It may begin the next iteration's `early` plan on its way."""

    def measure(self) -> Measures:
        """After a step, or before the first. Not collective."""

    def drain(self) -> None:
        """Wait for the planes that are under way, before the solve is given up."""


class Backend(Protocol):
    """One node's rows of the data term and of each solve's state."""

    timer: PhaseTimer
    steps_on_host: bool
    """Whether it steps the host's arrays, and not copies of them on a device."""
    form: Form
    """The kind of solve that it has room for, once it has allocated."""

    @property
    def lipschitz(self) -> float:
        """An estimate of the normal operator's norm."""

    def allocate(self, solves: int) -> None:
        """Make the data term and so many states, all zero. It is called once, first."""

    def prepare(self, cached: bool) -> None:
        """Get ready to iterate, with or without entries, unless it is ready."""

    def exact(self, solve: int, step: Step) -> ExactPasses:
        """The passes over the state with this number."""

    def incremental(self, solve: int, step: Step, stiff: int) -> IncrementalPasses:
        """The same, for `INCREMENTS`. The first `stiff` planes keep single precision."""

    def offloaded(self, solve: int, step: Step) -> OffloadedPasses:
        """The same, for `STEPS` or `CARRIED_STEPS`."""

    def cached(self, solve: int, step: Step) -> CachedPasses:
        """The same for `LEDGERS`, with new entries."""

    def release(self) -> None:
        """Free what the passes have shared, now that they are given up."""

    def reset(self, start: Start | None) -> None:
        """Set every state to zero, or to this node's rows of `start`."""

    def sample(self, heights: dict[int, np.ndarray]) -> Iterator[np.ndarray]:
        """The first volume's lines at each row's `heights`, if it holds that row."""

    def measure_norm(self) -> float:
        """The normal operator's true norm. This may overwrite the states."""
