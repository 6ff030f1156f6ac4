"""The measurements that an examination makes of a scan's small copy.

Each is a task that any node with the copy can do, and gives the same numbers on each. Tilts and
rolls are in degrees, and axes in columns of the copy.
"""

import math
from collections.abc import Callable
from concurrent.futures import Executor
from functools import cached_property
from typing import Literal

import msgspec
import numpy as np

from nearhit.checks.geometry import guards, order, outline, overlap, span
from nearhit.checks.geometry.agreement import (
    Agreement,
    Curve,
    Pairs,
    Rises,
    ends_of_a_half_turn,
    opposite_views,
    stripes,
)
from nearhit.checks.geometry.depth import Focus
from nearhit.checks.geometry.filled_rows import measured_rows
from nearhit.checks.geometry.floored_fit import floored_misfit
from nearhit.checks.geometry.levels import (
    is_negative,
    moves_across,
    shows_broad_shapes,
    shows_only_edges,
    shows_only_rods,
)
from nearhit.checks.geometry.refit import Refit
from nearhit.checks.geometry.sampling import (
    Sampling,
    around_the_arc,
    choose_views,
    is_arc,
    usual_step,
)
from nearhit.checks.geometry.shadow import Shadow
from nearhit.checks.geometry.spectra import Spectra
from nearhit.checks.geometry.still_stripes import remove_still_stripes
from nearhit.lamino.solver.survey import SURVEY_FRAMES, edges_cut
from nearhit.parallel import parallel_map

PAIRS = 24_000
_SIDEWAYS_VIEWS, _SIDEWAYS_PAIRS = 24, 6000  # more would pass the memory of an examination

Sign = Literal[
    "overlap",
    "lean",
    "levels",
    "balance",
    "negative",
    "degrees",
    "order",
    "turns",
    "repeats",
    "likeness",
    "stretch",
    "cut",
    "cut sides",
    "edges",
    "rods",
    "across",
    "end",
    "broad",
]


class Compare(msgspec.Struct, frozen=True, tag=True):
    """Gives a `Fit`, and then the agreement about `axis`."""

    tilt: float
    roll: float
    axis: float
    rival: int | None = None
    """Which of `order.rival_angles` to take for the scan's."""
    mean_view: bool = False
    """Whether to compare the mean view with its own mirror image, and not the views."""
    pairs: int = PAIRS
    whole: bool = False
    """Whether tilted views keep their mean."""
    lift: float = 0.0
    """The rows by which the sample drifts in half a turn."""
    steadied: bool = False
    """Whether each view's rise above the mean view is taken out."""


class Depths(msgspec.Struct, frozen=True, tag=True):
    """Gives one of `parts` shares of a `depth.Energy`, for a slab between these rows."""

    tilt: float
    roll: float
    axis: float
    rows: tuple[float, float]
    part: int
    parts: int
    beyond: bool = False


class Outline(msgspec.Struct, frozen=True, tag=True):
    """Gives `Shadow.rings` or `Shadow.plate`, if the shadow can judge a slab between these rows."""

    tilt: float
    roll: float
    axis: float
    rows: tuple[float, float]
    plate: bool


class Sharpness(msgspec.Struct, frozen=True, tag=True):
    """Gives `Focus.strength`."""

    tilt: float
    roll: float
    axis: float


class Foretell(msgspec.Struct, frozen=True, tag=True):
    """Gives `Refit.misfits`, if the copy is large enough. `rows` are those of `Depths`."""

    tilt: float
    roll: float
    axis: float
    given_tilt: float
    rows: tuple[float, float] | None


class Floored(msgspec.Struct, frozen=True, tag=True):
    """Gives the `floored_misfit`. `rows` are those of `Depths`, or None for the whole depth."""

    tilt: float
    roll: float
    axis: float
    rows: tuple[float, float] | None


class Guards(msgspec.Struct, frozen=True, tag=True):
    """Gives the `guards.overhang` of a slab between these rows from the pivot's."""

    tilt: float
    roll: float
    axis: float
    rows: tuple[float, float]
    must_fade: bool


class Sideways(msgspec.Struct, frozen=True, tag=True):
    """Like `Compare`, for a few views with their rows and columns swapped, if they are enough."""

    tilt: float


class Ends(msgspec.Struct, frozen=True, tag=True):
    """Gives the `Fit` of a half turn's untilted ends without the air beside them, if there is any.

    Its axis counts from the first column that is kept. The fields are those of `Compare`.
    """

    roll: float
    mean_view: bool
    lift: float


class LeanNear(msgspec.Struct, frozen=True, tag=True):
    """Gives the `Lean` of an untilted turn about an axis near this one, if the views show it."""

    axis: float


class Look(msgspec.Struct, frozen=True, tag=True):
    """Gives an `Estimate`, a `Lean`, a `Likeness` or a 1, if the views show what is looked for."""

    at: Sign


SmallSolve = Foretell | Floored | Guards
Task = Compare | Depths | Outline | Sharpness | SmallSolve | Sideways | Ends | LeanNear | Look
Ask = Callable[[list[Task]], list[list[float]]]
"""Has the tasks done, in any order and anywhere, and gives their results in order."""


class Examiner:
    """`copy` holds `sampling.shrink` of each frame in `sampling.views`, and loses its stripes."""

    def __init__(
        self, sampling: Sampling, copy: np.ndarray, pool: Executor | None = None, pairs: int = PAIRS
    ) -> None:
        self._sampling, self._pool = sampling, pool
        views = np.asarray(copy, np.float32).reshape(-1, *sampling.shape)
        remove_still_stripes(views)
        self._views = views[:, rows := measured_rows(views)]
        self._row = sampling.binned(sampling.height // 2) - rows.start
        self._pairs = min(pairs, self._views.size // 4)
        # What stands still on the detector, such as rings, would agree with itself anywhere.
        self._mean = self._views.mean(axis=0)
        self._rivals = order.rival_angles(sampling)
        self._facing: dict[int | None, tuple[Agreement, Pairs]] = {}
        self._has_spectra = False
        self._transform()

    def do(self, tasks: list[Task]) -> list[list[float]]:
        """Small solves come in rounds of their own. Each needs the memory of the spectra."""
        if tasks and all(isinstance(task, SmallSolve) for task in tasks):
            if self._has_spectra:
                del self._moving, self._agreement
                self._facing, self._has_spectra = {}, False
            return [self._do(task, self._pool) for task in tasks]
        if not self._has_spectra:
            self._transform()
        return parallel_map(self._do, tasks, self._pool)

    def pairs(
        self, tilt: float, count: int, rival: int | None = None, mean_view: bool = False
    ) -> tuple[Agreement, Pairs]:
        """Up to `count` pairs, and what compares them. The other arguments are `Compare`'s."""
        if tilt and not mean_view:
            angles = self._angles(rival)
            return self._agreement, self._agreement.tilted(math.radians(tilt), angles, count)
        agreement, pairs = self._mirror if mean_view else self._untilted(rival)
        return agreement, pairs.take(slice(None, None, max(len(pairs.first) // count, 1)))

    def curve(
        self,
        tilt: float,
        roll: float,
        count: int,
        rival: int | None = None,
        mean_view: bool = False,
        whole: bool = False,
        lift: float = 0.0,
        steadied: bool = False,
    ) -> Curve:
        agreement, pairs = self.pairs(tilt, count, rival, mean_view)
        still = self._subtracted if whole else None
        rises = self._rises if steadied else None
        return agreement.compare(pairs, math.radians(tilt), math.radians(roll), still, lift, rises)

    def _transform(self) -> None:
        self._moving = Spectra(self._views, self._mean, self._pool)
        self._agreement = Agreement(self._moving, self._row, self._pairs)
        self._has_spectra = True

    def _do(self, task: Task, idle: Executor | None = None) -> list[float]:
        """A task that runs alone may use the `idle` pool."""
        if isinstance(task, Look):
            return self._look(task.at)
        if isinstance(task, LeanNear):
            lean = overlap.lean_near(self._views, self._sampling.angles, self._row, task.axis)
            return list(map(float, lean or ()))
        if isinstance(task, Sideways):
            return self._sideways(task.tilt)
        if isinstance(task, Ends):
            return self._ends(task)
        if isinstance(task, Foretell):
            return self._foretell(task)
        if isinstance(task, Floored | Guards):
            turns = math.radians(task.tilt), math.radians(task.roll)
            scan = self._views, self._sampling.angles, *turns, task.axis, self._faces(task.rows)
            if isinstance(task, Guards):
                return [guards.overhang(*scan, task.must_fade, idle)]
            return [floored_misfit(*scan)]
        if isinstance(task, Compare):
            how = task.pairs, task.rival, task.mean_view, task.whole, task.lift, task.steadied
            curve = self.curve(task.tilt, task.roll, *how)
            return [*curve.fit, curve.at(task.axis)]
        where = math.radians(task.tilt), math.radians(task.roll), complex(task.axis, self._row)
        if isinstance(task, Outline):
            shadow = Shadow(self._views, self._sampling.angles, *where)
            if not shadow.can_judge(*task.rows):
                return []
            fit = shadow.plate(*task.rows) if task.plate else [shadow.rings(*task.rows)]
            return list(map(float, fit))
        if isinstance(task, Sharpness):
            return [Focus(self._moving, None, self._sampling.angles, *where).strength()]
        still = None if self._cut_at or is_arc(self._sampling.angles) else self._still
        focus = Focus(self._moving, still, self._sampling.angles, *where, task.beyond)
        return list(np.ravel(focus.energy(*task.rows, task.part, task.parts)).tolist())

    def _faces(self, rows: tuple[float, float] | None) -> tuple[float, float]:
        """The rows of the copy that lie so far from the pivot's, or else its first and last."""
        if rows is None:
            return 0, self._views.shape[1] - 1
        return self._row + rows[0], self._row + rows[1]

    def _foretell(self, task: Foretell) -> list[float]:
        tilt, is_cut = math.radians(task.given_tilt), bool(self._cut_at)
        refit = Refit(self._views, self._sampling.angles, self._faces(task.rows), is_cut, tilt)
        if not refit.is_enough:
            return []
        found = refit.misfits(math.radians(task.tilt), math.radians(task.roll), task.axis)
        return list(found.tolist())

    def _sideways(self, tilt: float) -> list[float]:
        some = choose_views(self._sampling.angles, _SIDEWAYS_VIEWS)
        views = self._views[some].swapaxes(1, 2)
        sampling = Sampling(self._sampling.angles[some], *views.shape[1:])
        if not sampling.is_enough or sampling.factor > 1:
            return []
        turned = Examiner(sampling, views, pairs=_SIDEWAYS_PAIRS)
        return turned._do(Compare(tilt, 0.0, sampling.width / 2))

    def _ends(self, task: Ends) -> list[float]:
        step = usual_step(self._sampling.scan_angles)
        ends = ends_of_a_half_turn(self._views, self._sampling.angles, step)
        if ends is None or self._cut_at & {"left", "right"}:
            return []
        if (shaded := outline.shaded_columns(ends[:2])) is None:
            return []
        still = stripes(self._mean) if task.mean_view else self._mean
        spectra = Spectra(ends[..., shaded], still[:, shaded], by_rows=task.mean_view)
        agreement, pairs = self._one_pair(spectra, 1)
        return list(agreement.compare(pairs, 0.0, math.radians(task.roll), lift=task.lift).fit)

    def _look(self, sign: Sign) -> list[float]:
        views, sampling = self._views, self._sampling
        match sign:
            case "overlap":
                return list(map(float, overlap.overlap_axis(views, sampling.angles) or ()))
            case "lean":
                lean = overlap.overlap_lean(views, sampling.angles, self._row)
                return list(map(float, lean or ()))
            case "levels":
                return list(map(float, self._mean.mean(axis=0)))
            case "balance":
                return list(map(float, outline.balance_axis(views, sampling.angles) or ()))
            case "cut":
                return [1.0] * bool(self._cut_at)
            case "cut sides":
                return [1.0] * bool(self._cut_at & {"left", "right"})
            case "end":
                return [1.0] * bool(Shadow(views, sampling.angles, 0.0, 0.0, 0j).ends)
            case "broad":
                return [1.0] * shows_broad_shapes(views)
            case "edges":
                return [1.0] * shows_only_edges(views)
            case "across":
                return [1.0] * moves_across(views[around_the_arc(sampling.angles)[0]])
            case "rods":
                return [1.0] * shows_only_rods(views)
            case "degrees":
                return [1.0] * order.runs_smoother_in_degrees(views, sampling)
            case "order":
                return [1.0] * order.is_out_of_order(views, sampling)
            case "turns":
                return [1.0] * order.circles_several_times(views, sampling)
            case "likeness":
                return list(span.facing_likeness(views, sampling))
            case "stretch":
                return [factor] if (factor := span.stretch(views, sampling)) else []
            case "repeats":
                return [1.0] * order.repeats_out_of_step(views, sampling)
        return [1.0] * is_negative(views)

    def _angles(self, rival: int | None) -> np.ndarray:
        return self._sampling.angles if rival is None else self._rivals[rival][1]

    def _untilted(self, rival: int | None) -> tuple[Agreement, Pairs]:
        if rival not in self._facing:
            angles, agreement = self._angles(rival), self._agreement
            step = usual_step(self._sampling.scan_angles if rival is None else angles)
            if (ends := ends_of_a_half_turn(self._views, angles, step)) is None:
                self._facing[rival] = agreement, agreement.mirrored(*opposite_views(angles, step))
            else:
                self._facing[rival] = self._one_pair(Spectra(ends, self._mean), 1)
        return self._facing[rival]

    @cached_property
    def _cut_at(self) -> set[str]:
        """The detector's edges that cut the sample's shadow."""
        some = self._views[:: max(len(self._views) // SURVEY_FRAMES, 1)]
        return edges_cut(some)

    @cached_property
    def _subtracted(self) -> Spectra:
        return Spectra(self._mean[None])

    @cached_property
    def _rises(self) -> Rises:
        return Rises.of(self._views, self._mean)

    @cached_property
    def _still(self) -> Spectra:
        return Spectra(self._mean[None], by_rows=True)

    @cached_property
    def _mirror(self) -> tuple[Agreement, Pairs]:
        """The mean view of a full turn, or else the two ends of a half turn with all they show."""
        step = usual_step(self._sampling.scan_angles)
        if (ends := ends_of_a_half_turn(self._views, self._sampling.angles, step)) is None:
            agreement, pairs = self._one_pair(self._still, 0)
            # The mean of under half a turn has no mirror image.
            is_short = around_the_arc(self._sampling.angles)[1][-1] < np.pi
            return agreement, pairs.take(slice(0)) if is_short else pairs
        return self._one_pair(Spectra(ends, stripes(self._mean), by_rows=True), 1)

    def _one_pair(self, spectra: Spectra, second: int) -> tuple[Agreement, Pairs]:
        agreement = Agreement(spectra, self._row, min(self._pairs, self._mean.size // 2))
        return agreement, agreement.mirrored(np.array([[0, second]]))
