"""Small 2-D inverse problems for `benchmarks.reuse.families`. Each operator has a norm of one."""

from functools import cache

import numpy as np
import scipy.sparse
from scipy.sparse.linalg import LinearOperator, aslinearoperator, svds

KINDS = ("blur", "tomography", "ramp-weighted", "undersampled", "background")


class Problem:
    """`data = forward(truth) + noise`, on flattened images. The seed also varies the operator."""

    def __init__(self, kind: str, seed: int) -> None:
        rng = np.random.default_rng([KINDS.index(kind), seed])
        self.kind, self.n = kind, int(rng.choice([32, 40, 48]))
        n = self.n
        y, x = np.indices((n, n)) / n
        discs = rng.uniform((0.25, 0.25, 0.03, 0.3), (0.75, 0.75, 0.2, 1), (10, 4))
        truth = sum(c * (np.hypot(y - cy, x - cx) < r) for cy, cx, r, c in discs).ravel()
        radius = np.hypot(np.fft.fftfreq(n)[:, None], np.fft.rfftfreq(n))
        if kind in ("blur", "background"):
            operator = _filter(n, 1 / (1 + (radius / rng.uniform(0.05, 0.12)) ** 2))
        elif kind == "undersampled":
            kept = (rng.random(radius.shape) < 0.35) | (radius < 0.06)
            kept[1:, [0, -1]] |= kept[:0:-1, [0, -1]]  # as the spectrum of a real image is
            coil = scipy.sparse.diags((0.4 + np.exp(-3 * np.hypot(x - 0.2, y))).ravel())
            operator = _filter(n, kept) @ aslinearoperator(coil)
        else:
            angles = np.linspace(0, rng.uniform(0.7, 1) * np.pi, n, endpoint=False)
            operator = projection(n, angles, ramp=kind == "ramp-weighted")
        start = rng.random(min(operator.shape))
        operator = operator * (1 / svds(operator, 1, tol=1e-3, v0=start)[1][0] / 1.001)
        self.forward, self.adjoint = operator.matvec, operator.rmatvec
        self.shape = operator.shape
        signal = self.forward(truth)
        self.data = signal + rng.uniform(0.003, 0.02) * signal.std() * rng.normal(size=len(signal))
        self.weight = rng.uniform(1e-3, 3e-3) * self.adjoint(signal).max()  # of a regulariser
        if kind == "background":
            self.data += self.forward(np.full(n * n, rng.uniform(30, 100)))
        self.data_term = self.adjoint(self.data)

    def normal(self, x: np.ndarray) -> np.ndarray:
        return self.adjoint(self.forward(x))

    def drift(self, x: np.ndarray, exact: np.ndarray) -> float:
        """The larger of the relative distances with the means left in and removed."""
        whole = np.linalg.norm(x - exact) / np.linalg.norm(exact)
        return float(max(whole, np.std(x - exact) / np.std(exact)))


problem = cache(Problem)


def _filter(n: int, response: np.ndarray) -> LinearOperator:
    def apply(x: np.ndarray) -> np.ndarray:
        return np.fft.irfft2(np.fft.rfft2(x.reshape(n, n)) * response).ravel()

    return LinearOperator((n * n, n * n), apply, apply, dtype=float)


def projection(n: int, angles: np.ndarray, ramp: bool) -> LinearOperator:
    """Each pixel is shared between its two nearest detector bins."""
    y, x = np.indices((n, n)).reshape(2, -1) - (n - 1) / 2
    bins = 3 * n // 2
    at = np.outer(np.cos(angles), x) + np.outer(np.sin(angles), y) + (bins - 1) / 2
    rows = (np.floor(at).astype(int) + bins * np.arange(len(angles))[:, None]).ravel()
    share, columns = (at % 1).ravel(), np.tile(np.arange(n * n), len(angles))
    where = (np.r_[rows, rows + 1], np.r_[columns, columns])
    size = len(angles) * bins
    matrix = scipy.sparse.csr_array((np.r_[1 - share, share], where), (size, n * n))
    if not ramp:
        return aslinearoperator(matrix)
    root = np.sqrt(np.fft.rfftfreq(bins) + 0.5 / bins)

    def weigh(projections: np.ndarray) -> np.ndarray:
        return np.fft.irfft(np.fft.rfft(projections.reshape(-1, bins)) * root).ravel()

    return LinearOperator((size, size), weigh, weigh, dtype=float) @ aslinearoperator(matrix)
