"""Whether `detail=` holds however a volume is cut up, with the cost rule off.

    python -m benchmarks.reuse.details [--solves 1000] [--seed 0]

Each solve draws its volume, operator, solver and the cut by which it reaches the cache. Part of the
volume is 10 to 1,000 times lighter than the rest, and the detail is a share of that part's density.
Fails if a solve drifts by over 1%, gets the closing error, or changes the contrast of any square of
two by two values by over 10% of the detail.
"""

import logging
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any, NamedTuple

import numpy as np
from scipy import fft
from scipy.ndimage import gaussian_filter, uniform_filter

import nearhit
from benchmarks.reuse.light_parts import SOLVERS, Apply, campaign, iterate
from nearhit.cache.client import Cache
from nearhit.scans.volumes.drift import CONTRAST_LIMIT, DRIFT_LIMIT

SAMPLES = ("light slice", "dense slice", "light half", "beads", "grain in air")
OPERATORS = ("blur", "halo", "tomography", "missing cone")
CUTS = (
    "whole", "flat", "pair", "spectrum", "planes", "chunks", "two clients", "two split operators",
    "unblended",
)  # fmt: skip
SHAPES = ((2, 48), (4, 64), (12, 32), (16, 64), (48, 32), (64, 48), (2, 256), (8, 128))


class Setting(NamedTuple):
    """One solve."""

    sample: str = "light slice"
    cut: str = "planes"
    ratio: float = 1000.0
    faintness: float = 0.3  # the detail, as a share of the light part's density
    operator: str = "blur"
    solver: str = "FISTA"
    prior: str = "none"
    shape: tuple[int, int] = (12, 32)  # slices, and the side of each
    iterations: int = 80
    seed: int = 0

    @classmethod
    def drawn(cls, seed: int) -> "Setting":
        rng = np.random.default_rng(seed)
        choices = (
            SAMPLES, CUTS, (round(10 ** rng.uniform(1, 3)),), (0.1, 0.3, 1.0), OPERATORS, SOLVERS,
            ("positive", "positive", "box", "L1", "none"), SHAPES, (40, 60, 80, 80, 120, 200),
        )  # fmt: skip
        return cls(*(each[rng.integers(len(each))] for each in choices), seed)


class Outcome(NamedTuple):
    hits: float
    drift: float
    contrast: float  # the largest change of any small square's, as a share of the detail
    refused: bool  # whether closing the cache raised an error about the declaration

    @property
    def on_course(self) -> bool:
        return self.drift <= DRIFT_LIMIT and self.contrast <= CONTRAST_LIMIT and not self.refused


def _sample(setting: Setting, rng: np.random.Generator) -> np.ndarray:
    """Its dense part has a density of about 1."""
    (count, n), smooth = setting.shape, (0, *[rng.uniform(1.2, 3)] * 2)
    z, y, x = np.indices((count, n, n))
    grains = gaussian_filter(rng.normal(size=z.shape), smooth) > 0
    texture = 0.7 + 0.5 * grains + rng.choice([0, 0.1]) * rng.random(z.shape)
    chosen, beads = rng.integers(count), np.zeros(z.shape, bool)
    for at, (row, column) in enumerate(rng.integers(n // 4, 3 * n // 4, (rng.integers(1, 4), 2))):
        beads |= (z == (chosen + at) % count) & (np.hypot(y - row, x - column) < rng.uniform(1, 4))
    dense = {"light slice": z != chosen, "dense slice": z == chosen, "light half": x < n // 2}
    truth = np.where(dense.get(setting.sample, beads), texture, texture / setting.ratio)
    radius = 12 if setting.sample == "grain in air" else rng.choice([0.45, 1]) * n
    return truth * (beads | (np.hypot(y - n / 2, x - n / 2) < radius))


def _responses(setting: Setting, rng: np.random.Generator) -> np.ndarray:
    """The normal operator's, on the spectrum of each plane of a cosine transform along z."""
    count, n = setting.shape
    along = np.arange(count)[:, None, None] / (2 * count)
    across = np.hypot(fft.fftfreq(n)[:, None], fft.rfftfreq(n)) + 0 * along
    radius = np.hypot(across, along * rng.integers(2))
    responses = {
        "blur": np.exp(-((2 * np.pi * rng.uniform(0.5, 1.5) * radius) ** 2)),
        "halo": 1 / (1 + (radius / rng.uniform(0.05, 0.12)) ** 2) ** 2,
        "tomography": 1 / (1 + n * radius),
        "missing cone": (across >= 0.4 * along) / np.sqrt(1 + n * radius),
    }[setting.operator]
    return (0.95 * responses).astype("f")


def to_planes(x: np.ndarray) -> np.ndarray:
    return fft.dct(x, axis=0, norm="ortho")


def to_slices(planes: Any) -> np.ndarray:
    return fft.idct(np.asarray(planes), axis=0, norm="ortho")


class Solve:
    """A problem, and its exact answer."""

    def __init__(self, setting: Setting, weights: Any = 1.0) -> None:
        """`weights` are factors on the operator's planes."""
        self.setting, rng = setting, np.random.default_rng([setting.seed, 1])
        unit = 10 ** rng.uniform(-3, 3)
        self._truth = unit * _sample(setting, rng)
        self._responses = (weights * _responses(setting, rng)).astype("f")
        self.detail = unit * setting.faintness / setting.ratio
        self.add(0.0)

    def add(self, features: Any) -> None:
        """Change the sample, and solve exactly."""
        self._truth = truth = self._truth + features
        self._data = self._normal(truth.astype("f"))
        self._scales = truth.max((1, 2), keepdims=True).astype("f")
        self._exact = self._solve(self._normal, lambda: None)

    def outcome(self, detail: float | None = None) -> Outcome:
        """With this `detail`, or else the setting's."""
        setting, detail, refused = self.setting, detail or self.detail, False
        solver = "plain-fista" if setting.solver == "FISTA" else "fixed-step"
        options = {"tolerance": 0.1, "iterations": setting.iterations, "cost_rule": False}
        try:
            with ExitStack() as stack:
                caches = [
                    stack.enter_context(
                        nearhit.connect(None, job="j", geometry=setting, memory="64M", **options)
                    )
                    for _ in range(1 + (setting.cut == "two clients"))
                ]
                apply = self._through(caches, {"solver": solver, "detail": detail})
                error = self._solve(apply, lambda: [*map(Cache.next_iteration, caches)])
                stats = [cache.stats() for cache in caches]
        except nearhit.NearhitError:
            refused = True
        error -= self._exact
        hits, lookups = (sum(each[name] for each in stats) for name in ("hits_local", "lookups"))
        around = uniform_filter(error, (1, 8, 8), mode="wrap")
        contrast = np.abs(uniform_filter(error, (1, 2, 2), mode="wrap") - around).max() / detail
        drift = np.linalg.norm(error) / np.linalg.norm(self._exact)
        return Outcome(hits / lookups, float(drift), float(contrast), refused)

    def _on_planes(self, planes: np.ndarray, location: Any = np.s_[:]) -> np.ndarray:
        which = slice(*location) if isinstance(location, tuple) else location
        return fft.irfft2(fft.rfft2(planes) * self._responses[which])

    def _normal(self, x: np.ndarray) -> np.ndarray:
        return to_slices(self._on_planes(to_planes(x)))

    def _solve(self, normal: Apply, tick: Callable[[], Any]) -> np.ndarray:
        how = self.setting.solver, self.setting.prior, self.setting.iterations
        return iterate(normal, tick, self._data, self._scales, *how)

    def _through(self, caches: list[Cache], declared: dict[str, Any]) -> Apply:
        cut, shape, half = self.setting.cut, self._data.shape, len(self._data) // 2
        if cut in ("two split operators", "unblended"):
            declared = declared | {"blend": cut != "unblended"}
            one, other = (
                caches[0]
                .split_operator(f"from {first}", None, **declared)
                .wrap(lambda plane, z, first=first: self._on_planes(plane, first + z))
                for first in (0, half)
            )
            return lambda x: to_slices([*one((p := to_planes(x))[:half]), *other(p[half:])])
        operators = [cache.operator("normal", linear=True, **declared) for cache in caches]
        if cut in ("planes", "two clients"):
            each = [operator.wrap(self._on_planes) for operator in operators]
            return lambda x: to_slices(
                [each[z % len(each)](plane, location=z) for z, plane in enumerate(to_planes(x))]
            )
        wrap = operators[0].wrap
        if cut == "chunks":
            on_chunk, ends = wrap(self._on_planes), [(z, z + 3) for z in range(0, shape[0], 3)]
            return lambda x: to_slices(
                np.concatenate(
                    [on_chunk(p[a:b], location=(a, b)) for p in [to_planes(x)] for a, b in ends]
                )
            )
        if cut == "flat":
            flat = wrap(lambda planes: self._on_planes(planes.reshape(shape)).ravel())
            return lambda x: to_slices(flat(to_planes(x).ravel()).reshape(shape))
        if cut == "pair":
            pair = wrap(lambda both: tuple(np.split(self._normal(np.concatenate(both)), [1])))
            return lambda x: np.concatenate(pair((x[:1], x[1:])))
        if cut == "spectrum":
            weigh = wrap(lambda spectrum: spectrum * self._responses)
            return lambda x: to_slices(
                fft.irfft2(weigh(fft.rfft2(to_planes(x), norm="ortho")), norm="ortho")
            )
        return wrap(self._normal)


def measure(setting: Setting) -> Outcome:
    logging.getLogger("nearhit").setLevel(logging.ERROR)
    return Solve(setting).outcome()


def main() -> None:
    def kind_of(setting: Setting) -> str:
        return "100–1,000" if setting.ratio > 100 else "10–100"

    campaign(__doc__, 1000, Setting.drawn, measure, kind_of, ("Times lighter", "Worst contrast"))


if __name__ == "__main__":
    main()
