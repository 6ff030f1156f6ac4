"""The path that a solver's inputs take, as seen through their keys."""

import math
from collections import deque
from collections.abc import Iterable
from typing import Annotated, Any

import msgspec
import numpy as np

from nearhit.cache.native import _vectors
from nearhit.cache.policy.each import MANY, ONE, Each
from nearhit.cache.policy.gates import CAUTIOUS
from nearhit.cache.policy.motion import Motion

_MEMORY = 0.75  # of the heading, from one call to the next
_SMOOTH_STEPS = 6  # in a row; inner loops and quasi-Newton methods take a few by chance
_UNMISTAKABLE = 0.05  # a bend so slight that one step is enough
_OBTUSE = 1.2  # at 1, two steps are at right angles
_SIDES = [[-1.0, 1.0, 0.0], [0.0, -1.0, 1.0], [-1.0, 0.0, 1.0]]  # of a triangle of keys
_STRAIGHT_BACK = 0.99  # a cosine
_LEAST_BACK = 0.02  # a smaller return is no trial, and one nearly in full is another sequence
# Numbers of a key that carry a step. Each value of an input adds to four, and many give about 170.
_FEW = 80
_NARROW_MEMORY = 0.9  # it must outlast the eight steps that a restart takes to show


class PathState(msgspec.Struct, array_like=True):
    """A `SolverPath` of one location, as it travels to another client."""

    last: bytes  # these two are of float32, and empty where they are not known
    vectors: bytes
    counts: tuple[int, int]
    numbers: Annotated[tuple[float, ...], msgspec.Meta(min_length=14, max_length=14)]
    flags: tuple[bool, bool, bool, bool]
    recent: list[tuple[float, bool]]
    speeds: list[float]
    motions: list[Motion]

    def fits(self, key: np.ndarray) -> bool:
        return len(self.last) in (0, key.nbytes) and len(self.vectors) in (0, 3 * key.nbytes)


_COUNTS = "seen_steps", "_smooth_steps"
_NUMBERS = (
    "step",
    "weakest",
    "since_drop",
    "narrowness",
    "step_at_restart",
    "bend",
    "gain",
    "slope",
    "last_slope",
    "result_size",
    "run",
    "stretch",
    "first_norm",
    "coasting",
)
_FLAGS = "reused", "has_reused", "cautious", "searching"


class SolverPath:
    """What is known of the solver's path at some locations. Each array has a row for each."""

    def __init__(self, locations: int | None = None) -> None:
        """Without `locations` there is one, and no axis for it."""
        self.each = each = ONE if locations is None else MANY
        self.locations = locations = locations or 1
        self.last: np.ndarray | None = None  # the keys of the last inputs
        self.change: np.ndarray | None = None  # the step that led there
        # That step; the heading, which is a fading mean of the steps' directions; and the momentum.
        # FISTA's input is about `x + momentum`, so its momentum is a fading mean of its steps.
        self._vectors: np.ndarray | None = None
        self.seen_steps = 0  # in a row, each of one call
        # The rest is the policy's record of these locations.
        self.step = each.full(locations, 0.0)
        self.recent: list[tuple[float, bool]] = []  # steps, and whether each followed a hit
        self._smooth_steps = 0  # in a row
        self.since_drop = math.inf  # calls since it lost its momentum as plain FISTA can't
        self.motions: list[Motion] = []  # the latest
        self.narrowness = 0.0  # the fading share of its steps that a few values alone have made
        self.speeds: list[float] = []  # the latest sizes of the momentum
        self.sizes: list[float] = []  # the latest norms of the inputs
        self.step_at_restart = 0.0  # of the first that came after a hit
        self.bend = each.full(locations, 1.0)  # the sharpest of late, fading
        self.gain = each.full(locations, np.nan)  # error over residual, from the last misses
        self.slope = each.full(locations, np.nan)  # change of result over that of input, lately
        self.last_slope = each.full(locations, np.nan)  # at the last miss, even on a straight path
        self.result_size = each.full(locations, 0.0)
        self.weakest = each.full(locations, 1.0)  # the `weakest_share` of the last computed result
        self.reused = each.full(locations, False)  # whether the last results were approximate
        self.run = each.full(locations, 0.0)  # how many in a row were
        self.norm = self.first_norm = 0.0  # of the last inputs, and of the first, fading
        self.stretch = each.full(locations, 1.0)  # its longest step, over the inverse norm
        self.coasting = 0.0  # calls in a row whose results it has ignored; infinite once too many
        self.has_reused = False  # under the gates for FISTA
        self.searching = False  # whether its solver has been seen to search along a line
        self.cautious = False  # whether its solver has shown that it is not the one declared

    def follow(self, keys: np.ndarray, calls: int = 1) -> Each:
        """Take in the next inputs' keys, which the solver reached in this many `calls`.

        Returns five rows of squares, which add up over the parts of an input: the step, the part
        of it that continues the recent heading, its difference from the step before, the momentum
        that FISTA would now have, and the step's difference from that.
        """
        each, before = self.each, self._vectors
        last, self.last = self.last, keys
        self.seen_steps = self.seen_steps + 1 if last is not None and calls == 1 else 0
        if last is None:
            return each.rows([[0.0] * 5] * self.locations)
        after, memory = np.empty((3, *keys.shape), keys.dtype), _MEMORY
        if before is None:
            before, memory = np.zeros_like(after), 0.0
        squares = _vectors.follow(keys, last, before, after, keys.shape[-1], calls, memory)
        self._vectors, self.change = after, after[0]
        for own in squares if calls > 1 else ():
            own[2] = own[0]  # how the path bent on the way is not known
        return each.rows(squares)

    @property
    def is_smooth(self) -> bool:
        """Whether enough steps in a row have each been like the one before."""
        return self._smooth_steps >= _SMOOTH_STEPS

    def turns_back(self, travel: Each) -> bool:
        """Whether the step in `travel` goes against the last, as FISTA's first steps never do."""
        step, _, turn = map(self.each.total, travel[:3])
        return bool(turn > _OBTUSE * (step + self.each.total(self.step * self.step)))

    def count_smooth_steps(self, travel: Each) -> None:
        """Take in what `follow` last returned, summed over the parts of an input."""
        step, _, turn = (self.each.total(row) ** 0.5 for row in travel[:3])
        if not step or self.seen_steps == 1:  # there is no step before it to compare
            return
        if self.seen_steps and not turn <= CAUTIOUS.bend * step:
            self._smooth_steps = 0
        else:  # a step across unseen calls gets the benefit of the doubt
            self._smooth_steps += _SMOOTH_STEPS if turn < _UNMISTAKABLE * step else 1

    def count_spread(self, moments: Iterable[float]) -> None:
        """Take in the latest step's `moments`, summed over the parts of an input."""
        squares, fourths = map(float, moments)
        is_narrow = squares * squares < _FEW * fourths
        self.narrowness = is_narrow + _NARROW_MEMORY * (self.narrowness - is_narrow)

    def interrupt(self) -> None:
        """Forget the path, as the solver goes on unseen."""
        self.last = self.change = self._vectors = None

    def last_two(self) -> list[np.ndarray]:
        """The keys of the last two inputs, as far as they are known."""
        if self.last is None or self.change is None:
            return [] if self.last is None else [self.last]
        return [self.last - self.change, self.last]

    def state(self) -> PathState:
        def each(kind: Any, names: tuple[str, ...]) -> Any:
            return tuple([kind(getattr(self, name)) for name in names])

        return PathState(
            b"" if self.last is None else self.last.tobytes(),
            b"" if self._vectors is None else self._vectors.tobytes(),
            each(int, _COUNTS),
            each(float, _NUMBERS),
            each(bool, _FLAGS),
            self.recent,
            self.speeds,
            self.motions,
        )

    def restore(self, state: PathState) -> None:
        self.interrupt()
        if state.last:
            self.last = np.frombuffer(state.last, np.float32)
        if state.vectors:
            self._vectors = np.frombuffer(state.vectors, np.float32).reshape(3, -1)
            self.change = self._vectors[0]
        values = *state.counts, *state.numbers, *state.flags
        for name, value in zip(_COUNTS + _NUMBERS + _FLAGS, values, strict=True):
            setattr(self, name, value)
        self.recent, self.speeds, self.motions = state.recent, state.speeds, state.motions


class LineSearchWatch:
    """Notices a solver that takes back part of a step, as a line search does after a failed trial.

    Such a solver compares values of its objective that differ by the square of the step. Any
    approximate result can fail that test, and many searches never lengthen their step again.
    """

    def __init__(self) -> None:
        self.seen = False
        self._keys: deque[np.ndarray] = deque(maxlen=2)

    def follow(self, key: np.ndarray) -> None:
        self.judge(self.measure(key))

    def resume(self, keys: Iterable[np.ndarray]) -> None:
        """Go on after calls that it was not shown, the last two of which had these keys."""
        self._keys.clear()
        self._keys.extend(keys)

    def measure(self, key: np.ndarray) -> list[float]:
        """Take in the next key. Returns squares that add up over the parts of an input.

        They are those of the last step, of this one, and of both together.
        """
        squares = [0.0] * 3
        if not self._keys:  # a solver that starts from zero need not transform it
            self._keys.append(np.zeros_like(key))
        elif len(self._keys) == 2 and not self.seen:
            squares = _vectors.squares_of_sums([*self._keys, key], _SIDES)
        self._keys.append(key)
        return squares

    def judge(self, squares: Iterable[float]) -> None:
        trial, back, across = map(float, squares)
        there, returned, both = trial**0.5, back**0.5, (trial + back - across) / 2
        partly = _LEAST_BACK * there < returned < (1 - _LEAST_BACK) * there
        self.seen |= partly and both > _STRAIGHT_BACK * there * returned
