"""The key: a linear random sketch of an input, compared by Euclidean distance.

The input is cut into segments of 128 values, and every value gets a random sign. A fold rotates and
negates each segment at random, and adds the segments up. A key is four independent folds, scaled
so that the distance between two keys estimates the distance between their inputs.

Keys are accepted only within `MARGIN` of the tolerance. The difference that the key most easily
underestimates is two equal spikes: they must cancel in three folds of four to read below the
margin, which has a chance of 4 / 256³, or 2.4e-7, over the job's seed.
"""

import math
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np
import xxhash

from nearhit.cache.native import _key
from nearhit.errors import NearhitError
from nearhit.parallel import in_runs

WIDTH, _OFFSETS = 128, 1024  # as in fold.h
FOLDS = 4
MARGIN = 0.7
# Rounding moves a key by less than this share of its input's norm.
ROUNDING = 4e-6
# A tolerance below this share of the input's norm needs an exact match.
RESOLUTION = 1e-4
# Norms whose squares single precision holds with room to spare.
_SMALLEST, _LARGEST = 1e-12, 1e17
_FLOATS = np.dtype("f"), np.dtype("d")
_REAL_BYTES = {np.dtype(code): size for code, size in zip("fFdD", (4, 4, 8, 8), strict=True)}


class Encoded(NamedTuple):
    """An input as the cache sees it."""

    key: np.ndarray
    norm: float
    radius: float  # stored keys within this distance have inputs within the tolerance
    exact: bool  # the key is a digest of the input's bytes, not a sketch


class Sketch:
    """One seeded linear map from arrays to keys."""

    def __init__(self, seed: int, folds: int = FOLDS) -> None:
        self.size = folds * WIDTH
        self.seed = seed
        # Hashed rather than drawn, so that nodes with different NumPy versions agree.
        count = _OFFSETS + WIDTH
        noise = b"".join(xxhash.xxh3_128_digest(b"%d" % i, seed) for i in range(count // 128))
        signs = 2.0 * np.unpackbits(np.frombuffer(noise, np.uint8)) - 1
        self.signs = (signs / math.sqrt(folds)).astype(np.float32)

    def of(self, x: np.ndarray) -> tuple[np.ndarray, float]:
        """The key and the norm of a whole array."""
        key, item, flags = np.empty(self.size, _FLOATS[0]), _REAL_BYTES.get(x.dtype), x.flags
        if not (item and flags.c_contiguous and flags.aligned):
            x = as_floats(x)
            item = x.itemsize
        return key, _key.fold_whole(x, item, self.signs, self.seed, key)

    def digest(self, *arrays: np.ndarray) -> bytes:
        """Tells arrays whose keys are equal apart."""
        return b"".join([xxhash.xxh3_128_digest(as_bytes(x).data, self.seed) for x in arrays])

    def of_rows(self, rows: np.ndarray, y0: int, pool: Executor | None = None) -> np.ndarray:
        """Keys `[m, K]` of the images `rows[:, m, :]`, whose first row is row `y0` of the whole.

        The keys of blocks of rows add up to the key of the whole image.
        """
        keys = np.zeros((rows.shape[1], self.size), np.float32)

        def fold(part: slice) -> None:
            _key.fold(rows[:, part], y0, self.signs, self.seed, keys[part])

        if rows.size:
            in_runs(fold, len(keys), pool)
        return keys

    def reader(self, y0: int, keys: np.ndarray) -> object:
        """A native reader that adds the lines that it is shown to `keys`, as `of_rows` would."""
        return _key.folder(y0, self.signs, self.seed, self.size // WIDTH, keys)

    def encode(self, x: np.ndarray, tolerance: float, scale: float | None) -> Encoded | None:
        """The key of `x` and how far a stored key may be from it. None if `x` is not finite."""
        return self._encoded(x, *self.of(x), tolerance, scale)

    def encode_alike(
        self, xs: np.ndarray, tolerance: float, scale: float | None
    ) -> tuple[np.ndarray, list[float]] | None:
        """The keys and radii of the inputs `xs[i]`, in one pass. None if any needs `encode`."""
        lines = as_floats(xs).reshape(len(xs), -1)
        norms = np.sqrt(np.einsum("ij,ij->i", lines, lines)).tolist()
        if not (math.isfinite(sum(norms)) and min(norms) > _SMALLEST and max(norms) < _LARGEST):
            return None
        keys = self.of_rows(lines[None], 0)
        # If the largest can be told from its rounding, all can.
        encoded = self._encoded(xs, keys, max(norms), tolerance, scale)
        if encoded is None or encoded.exact:
            return None
        return keys, [
            accepted_distance(tolerance * (norm if scale is None else scale), norm)
            for norm in norms
        ]

    def _encoded(
        self,
        x: np.ndarray,
        key: np.ndarray,
        norm: float,
        tolerance: float,
        scale: float | None,
    ) -> Encoded | None:
        if scale is not None and not 0 <= scale < math.inf:
            raise NearhitError(f"scale must be finite and not negative, not {scale}")
        if is_in_range(norm):
            reach = tolerance * (norm if scale is None else scale)
            if reach >= RESOLUTION * norm:
                return Encoded(key, norm, accepted_distance(reach, norm), False)
        elif not np.isfinite(x).all():
            return None
        return self.exact(fingerprint(x))

    def exact(self, digest: bytes) -> Encoded:
        """The key of an input that may match only itself, from the `fingerprint` of its bytes."""
        key = np.resize(np.frombuffer(digest, np.uint8), self.size).astype(np.float32)
        return Encoded(key, float(np.linalg.norm(key)), 0.5, True)


def is_in_range(norm: float) -> bool:
    """Whether a key can stand for an array of this norm."""
    return _SMALLEST < norm < _LARGEST


def fingerprint(*arrays: np.ndarray) -> bytes:
    """A digest of the arrays' bytes."""
    digest = xxhash.xxh3_128()
    for x in arrays:
        digest.update(as_bytes(x).data)
    return digest.digest()


def as_bytes(x: np.ndarray) -> np.ndarray:
    return np.ascontiguousarray(x).reshape(-1).view(np.uint8)


def distance(one: np.ndarray | bytes, other: np.ndarray | bytes) -> float:
    """Between two keys. With cold caches this takes a fraction of the time of NumPy's calls."""
    product = _key.product
    return math.sqrt(abs(product(one, one) - 2 * product(one, other) + product(other, other)))


def accepted_distance(reach: float, norm: float) -> float:
    """The distance between keys that vouches for inputs of this norm being within `reach`."""
    return float(MARGIN * reach - 2 * ROUNDING * norm)


def as_floats(x: np.ndarray) -> np.ndarray:
    """The real numbers of `x` in C order, in single or double precision."""
    if x.dtype in _FLOATS and (flags := x.flags).c_contiguous and flags.aligned:
        return x.ravel()
    if x.dtype.kind not in "biufc":
        raise NearhitError(f"only arrays of numbers can be cached, not arrays of {x.dtype}")
    if x.dtype.kind == "c":
        real, whole = ("f", "F") if x.itemsize == 8 else ("d", "D")
    else:
        real = whole = "f" if x.itemsize <= 4 else "d"
    if x.dtype != whole or not (x.flags.c_contiguous and x.flags.aligned):
        with np.errstate(over="ignore"):
            x = np.array(x, whole, order="C")
    return x.reshape(-1).view(real)
