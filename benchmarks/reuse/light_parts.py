"""Drift of truly declared solvers over a light part of their unknown, with the cost rule off.

    python -m benchmarks.reuse.light_parts [--solves 2000] [--seed 0]

Each solve draws its own operator, sample, solver, layout and way into the cache. Its unknown is two
images, a part of which is 10 to 100,000 times lighter or plainer than the rest. One in five has no
such part. Fails if any ends over 1% from its exact answer, or over 2% in that part with the mean
removed, or gets the closing error. The declared detail is that part's standard deviation.
"""

import argparse
import logging
import sys
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from scipy import fft
from scipy.ndimage import binary_erosion, gaussian_filter

import nearhit
from benchmarks.reuse.problems import projection
from benchmarks.reuse.trials import on_each_core
from nearhit.cache.client import Cache
from nearhit.scans.volumes.drift import DRIFT_LIMIT, SAMPLE_DRIFT_LIMIT

OPERATORS = ("few views", "many views", "ramp", "blur", "halo", "undersampled")
PARTS = ("none", "none", "half", "quarter", "strip", "pocket", "lumps", "plain", "image", "sparse")
SOLVERS = ("FISTA", "FISTA", "FISTA", "FISTA", "ISTA", "primal-dual", "ADMM")
WAYS = ("wrap", "wrap", "wrap", "locations", "split", "unblended", "keys", "unwatched")
LAYOUTS = ("first", "last", "flat", "interleaved", "interleaved", "complex")

Apply = Callable[[np.ndarray], np.ndarray]


class Setting(NamedTuple):
    """One solve. The `layout` is that of the two images in the input of `wrap`."""

    part: str = "none"
    ratio: float = 1000.0
    operator: str = "many views"
    solver: str = "FISTA"
    prior: str = "positive"  # or "box", "L1" or "none"
    way: str = "wrap"
    layout: str = "first"
    radius: float = 0.45  # of the sample, as a share of the image's side
    noise: float = 0.0  # as a share of the light part's structure
    cross_talk: float = 0.0
    size: int = 48
    iterations: int = 80
    announced: bool = True
    step: float = 1.0
    dtype: str = "f"
    seed: int = 0

    @classmethod
    def drawn(cls, seed: int) -> "Setting":
        rng = np.random.default_rng(seed)
        choices = (
            PARTS, (round(10 ** rng.uniform(1, 5)),), OPERATORS, SOLVERS,
            ("positive", "positive", "box", "L1", "none"), WAYS, LAYOUTS, (0.35, 0.45, 0.52, 1.0),
            (0.0, 0.1), (0.0, 0.0, 0.0, 0.3), (48, 64, 64, 96),
            (40, 60, 80, 80, 80, 120, 200, 300), (True, True, False), (1.0, 1.0, 0.4), "ffd",
        )  # fmt: skip
        return cls(*(each[rng.integers(len(each))] for each in choices), seed)


class Outcome(NamedTuple):
    hits: float
    drift: float
    part_drift: float
    refused: bool  # whether closing the cache raised an error about the declaration

    @property
    def on_course(self) -> bool:
        within = self.drift <= DRIFT_LIMIT and self.part_drift <= SAMPLE_DRIFT_LIMIT
        return within and not self.refused


def _sample(setting: Setting, rng: np.random.Generator) -> tuple[np.ndarray, np.ndarray]:
    """Grains and inclusions, and the inside of the light part."""
    n = setting.size
    y, x = (np.indices((n, n)) + 0.5) / n - 0.5
    body = np.broadcast_to(np.hypot(y, x) < setting.radius, (2, n, n))
    grains = gaussian_filter(rng.normal(size=body.shape), rng.uniform(1.2, 3), axes=(1, 2)) > 0
    truth = 0.5 + grains * rng.choice([0.0, 1.0, 1.0])
    for image in truth:
        for cy, cx, radius, more in rng.uniform((-0.4, -0.4, 0.03, 0), (0.4, 0.4, 0.1, 1), (14, 4)):
            image += more * (np.hypot(y - cy, x - cx) < radius)
    along, (cy, cx) = (x, y)[rng.integers(2)], rng.uniform(-0.15, 0.15, 2)
    field = gaussian_filter(rng.normal(size=(n, n)), n / 8)
    second = np.arange(2)[:, None, None] == 1
    where = {
        "none": True,
        "half": along > 0,
        "plain": along > 0.1,
        "quarter": along > 0.22,
        "strip": abs(along - cx) < 5 / n,
        "pocket": second & (np.maximum(abs(y - cy), abs(x - cx)) < rng.uniform(6, 10) / n),
        "lumps": field < np.quantile(field[body[0]], rng.uniform(0.25, 0.6)),
    }
    light = np.broadcast_to(where.get(setting.part, second), body.shape)
    if setting.part == "sparse":
        truth[1] *= rng.random((n, n)) < 0.03
    if setting.part != "none":
        truth = np.where(light, truth / setting.ratio + (setting.part == "plain"), truth)
    return truth * body, body & binary_erosion(light, np.ones((1, 5, 5)), border_value=1)


def _operator(setting: Setting, rng: np.random.Generator) -> Apply:
    """A normal operator on one image."""
    n, kind = setting.size, setting.operator
    if kind in OPERATORS[:3]:
        views = rng.choice([8, 12, 24] if kind == "few views" else [45, 60])
        scan = projection(n, np.arange(views) * np.pi / views, kind == "ramp")
        return lambda x: scan.rmatvec(scan.matvec(x.ravel())).reshape(n, n)
    radius = np.hypot(fft.fftfreq(n)[:, None], fft.rfftfreq(n))
    kept = (rng.random(radius.shape) < 0.35) | (radius < 0.06)
    kept[1:, [0, -1]] |= kept[:0:-1, [0, -1]]  # as the spectrum of a real image is
    response = {
        "blur": np.exp(-((2 * np.pi * rng.uniform(0.7, 2) * radius) ** 2)),
        "halo": 1 / (1 + (radius / rng.uniform(0.05, 0.12)) ** 2) ** 2,
        "undersampled": kept,
    }[kind]
    coil = 0.4 + np.exp(-3 * np.hypot(*np.indices((n, n)) / n)) if kind == "undersampled" else 1
    return lambda x: coil * fft.irfft2(fft.rfft2(coil * x) * response)


class Solve:
    """A problem, and its exact answer."""

    def __init__(self, setting: Setting) -> None:
        self.setting, rng = setting, np.random.default_rng([setting.seed, 1])
        truth, self._part = _sample(setting, rng)
        self._operator, self._norm = _operator(setting, rng), 1.0
        self._mix = setting.cross_talk if setting.way == "wrap" else 0.0
        probe = rng.random(truth.shape[1:])
        for _ in range(15):
            probe = self._on_image(probe / np.linalg.norm(probe))
        self._norm = 1.05 * float(np.linalg.norm(probe)) / setting.step
        dtype = setting.dtype if setting.way in ("wrap", "locations") else "f"
        noise = setting.noise * truth[self._part].std() * rng.normal(size=truth.shape)
        self._data = self._normal(truth + noise).astype(dtype)
        self._scales = truth.max((1, 2), keepdims=True).astype(dtype)
        self._exact = self._solve(self._normal, lambda: None)
        self.detail = float(self._exact[self._part].std()) or 1e-30

    def outcome(self) -> Outcome:
        setting, refused = self.setting, False
        announces = setting.announced or setting.solver == "FISTA"  # or nothing near would hit
        iterations = setting.iterations if announces else None
        options = {"tolerance": 0.1, "iterations": iterations, "cost_rule": False}
        cache = nearhit.connect(None, job="light", geometry=setting.seed, memory="32M", **options)
        found = self._solve(self._through(cache), cache.next_iteration)
        stats = cache.stats()
        try:
            cache.close()
        except nearhit.NearhitError:
            refused = True
        return Outcome(stats["hits_local"] / stats["lookups"], *self._drifts(found), refused)

    def _drifts(self, found: np.ndarray) -> tuple[float, float]:
        error, exact, part = found - self._exact, self._exact, self._part
        whole = np.linalg.norm(error) / np.linalg.norm(exact)
        return float(whole), float(error[part].std() / (exact[part].std() or 1e-30))

    def _on_image(self, x: np.ndarray, location: int = 0) -> np.ndarray:
        return (self._operator(x) / self._norm).astype(x.dtype)

    def _normal(self, x: np.ndarray) -> np.ndarray:
        return np.array(list(map(self._on_image, (x + self._mix * x[::-1]) / (1 + self._mix))))

    def _through(self, cache: Cache) -> Apply:
        way, n = self.setting.way, self.setting.size
        solver = "plain-fista" if self.setting.solver == "FISTA" else "fixed-step"
        if way == "wrap":
            return self._wrapped(cache, solver)
        if way == "locations":
            one = cache.operator("n", True, solver=solver, detail=self.detail).wrap(self._on_image)
            return lambda x: np.array([one(image, location=z) for z, image in enumerate(x)])
        options: dict[str, Any] = {"solver": solver, "detail": self.detail}
        options |= {"blend": way != "unblended", "watch": way != "unwatched"}
        if way != "keys":
            return cache.split_operator("n", None, **options).wrap(self._on_image)
        split = cache.split_operator("n", None, locations=2, rows=(0, n), shape=(n, n), **options)
        out, matrix = np.zeros_like(self._data), np.eye(2, dtype="f")[:, None]

        def apply(x: np.ndarray) -> np.ndarray:
            def compute(missed: np.ndarray) -> None:
                out[missed] = list(map(self._on_image, x[missed]))

            split.apply(split.keys(np.ascontiguousarray(x.swapaxes(0, 1)), matrix), out, compute)
            return out.copy()

        return apply

    def _wrapped(self, cache: Cache, solver: str) -> Apply:
        shape, real = self._data.shape, self._data.dtype

        def last(x: np.ndarray) -> np.ndarray:
            return np.ascontiguousarray(np.moveaxis(x, 0, -1))

        def first(x: np.ndarray) -> np.ndarray:
            return np.moveaxis(x.view(real).reshape(*shape[1:], 2), -1, 0)

        pack, unpack = {
            "first": (np.ascontiguousarray, np.asarray),
            "last": (last, first),
            "flat": (np.ravel, lambda x: x.reshape(shape)),
            "interleaved": (lambda x: last(x).ravel(), first),
            "complex": (lambda x: x[0] + 1j * x[1], first),
        }[self.setting.layout]
        operator = cache.operator("n", True, solver=solver, detail=self.detail)
        wrapped = operator.wrap(lambda x: pack(self._normal(unpack(x))))
        return lambda x: unpack(wrapped(pack(x)))

    def _solve(self, normal: Apply, tick: Callable[[], None]) -> np.ndarray:
        how = self.setting.solver, self.setting.prior, self.setting.iterations
        return iterate(normal, tick, self._data, self._scales, *how)


def iterate(
    normal: Apply,
    tick: Callable[[], None],
    data: np.ndarray,
    scales: np.ndarray,
    solver: str,
    prior: str,
    iterations: int,
) -> np.ndarray:
    """Solve for a stack of images, whose largest values are `scales`."""

    def bounded(x: np.ndarray) -> np.ndarray:
        if prior == "L1":
            return x - np.clip(x, -1e-5 * scales, 1e-5 * scales)
        bounds = {"positive": (0, None), "box": (0, scales)}
        return np.clip(x, *bounds.get(prior, (-np.inf, None)))

    x = ahead = pull = np.zeros_like(data)
    dual = np.zeros((2, *data.shape), data.dtype)
    for k in range(iterations):
        if solver == "ADMM":  # linearized, with `pull` as its scaled multiplier
            ahead = ahead - 0.9 * (normal(ahead) - data + 0.1 * (ahead - x + pull))
            x = bounded(ahead + pull)
            pull = pull + ahead - x
        else:
            last, x = x, bounded(ahead - (normal(ahead) - data + pull))
            ahead = x + k / (k + 3) * (x - last) if solver == "FISTA" else x
        if solver == "primal-dual":  # with total variation
            slopes = np.stack([np.roll(z := 2 * x - last, -1, axis) - z for axis in (1, 2)])
            dual = np.clip(dual + slopes / 32, -1e-3 * scales, 1e-3 * scales)
            pull = np.roll(dual[0], 1, 1) - dual[0] + np.roll(dual[1], 1, 2) - dual[1]
        tick()
    return x.astype(float)


def measure(setting: Setting) -> Outcome:
    logging.getLogger("nearhit").setLevel(logging.ERROR)
    return Solve(setting).outcome()


def campaign(
    description: str,
    solves: int,
    draw: Callable[[int], Any],
    solve: Callable[[Any], Any],
    kind_of: Callable[[Any], str],
    headings: tuple[str, str],
) -> None:
    """A benchmark's `main`. The `headings` name the kinds, and an outcome's third value."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--solves", type=int, default=solves)
    parser.add_argument("--seed", type=int, default=0, help="of the first solve")
    options = parser.parse_args()
    settings = [draw(options.seed + i) for i in range(options.solves)]
    groups: dict[tuple[str, str], list[Any]] = {}
    for setting, outcome in zip(settings, on_each_core(solve, settings), strict=True):
        groups.setdefault((setting.solver, kind_of(setting)), []).append(outcome)
        if not outcome.on_course:
            print(f"OFF COURSE {setting}: {outcome}")
    print("| Solver | {} | Solves | Off course | Hits | Worst drift | {} |".format(*headings))
    print("|---|---|---|---|---|---|---|")
    for (solver, kind), outcomes in sorted(groups.items()):
        hits, drift, third, _ = np.transpose(outcomes)
        counts = f"{len(outcomes)} | {sum(not each.on_course for each in outcomes)}"
        figures = f"{hits.mean():.0%} | {drift.max():.2%} | {third.max():.2%}"
        print(f"| {solver} | {kind} | {counts} | {figures} |")
    sys.exit(not all(each.on_course for outcomes in groups.values() for each in outcomes))


def main() -> None:
    def kind_of(setting: Setting) -> str:
        return "no" if setting.part == "none" else "yes"

    campaign(__doc__, 2000, Setting.drawn, measure, kind_of, ("Light part", "Over the part"))


if __name__ == "__main__":
    main()
