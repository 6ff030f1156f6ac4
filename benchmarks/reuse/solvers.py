"""Solvers as users have them, for `benchmarks.reuse.families`. None knows of the cache.

Each takes a problem and a `Run`, and returns the image. It calls `run.tick` after each iteration.
"""

from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import pylops
import pyproximal
import scipy.optimize
import sigpy
from pyproximal.optimization import primal, primaldual
from scipy.ndimage import gaussian_filter
from scipy.sparse import linalg

from benchmarks.reuse.problems import Problem

Function = Callable[[np.ndarray], np.ndarray]


class Run(NamedTuple):
    """What a solver is given besides its problem."""

    wrap: Callable[..., Function]  # (name, function, linear=True)
    tick: Callable[..., None]
    iterations: int  # to run, or the most that it may


def _operator(p: Problem, run: Run) -> pylops.LinearOperator:
    return pylops.FunctionOperator(run.wrap("A", p.forward), run.wrap("AH", p.adjoint), *p.shape)


def _differences(p: Problem) -> pylops.LinearOperator:
    return pylops.Gradient((p.n, p.n), kind="forward")


def _shrink(p: Problem, x: np.ndarray, step: float = 1.0) -> np.ndarray:
    return np.maximum(x - step * p.weight, 0)


def _settled(x: np.ndarray, last: np.ndarray, limit: float) -> bool:
    return bool(np.linalg.norm(x - last) < limit * np.linalg.norm(x - x.mean()))


def _proximal_gradient(p: Problem, run: Run, **options: Any) -> np.ndarray:
    normal, size = run.wrap("AHA", p.normal), p.shape[1]
    smooth = pyproximal.Quadratic(pylops.FunctionOperator(normal, normal, size, size), -p.data_term)
    options = {"tau": 1.0, "niter": run.iterations, "callback": run.tick} | options
    return primal.ProximalGradient(smooth, pyproximal.L1(sigma=p.weight), np.zeros(size), **options)


def ista(p: Problem, run: Run) -> np.ndarray:
    return _proximal_gradient(p, run)


def fista(p: Problem, run: Run) -> np.ndarray:
    return _proximal_gradient(p, run, acceleration="fista")


def backtracking(p: Problem, run: Run) -> np.ndarray:
    """FISTA whose step is halved until the objective falls enough."""
    return _proximal_gradient(p, run, acceleration="fista", tau=8.0, backtracking=True)


def sigpy_fista(p: Problem, run: Run) -> np.ndarray:
    normal, x = run.wrap("AHA", p.normal), np.zeros(p.shape[1])
    method = sigpy.alg.GradientMethod(
        lambda v: normal(v) - p.data_term,
        x,
        1.0,
        proxg=lambda step, v: _shrink(p, v, step),
        accelerate=True,
        max_iter=run.iterations,
    )
    while not method.done():
        method.update()
        run.tick()
    return x


def restarted_fista(p: Problem, run: Run, restarts: bool = True, limit: float = 2e-4) -> np.ndarray:
    """Drops its momentum when that points uphill, and stops when the image has settled."""
    normal, since = run.wrap("AHA", p.normal), 0
    x = ahead = np.zeros(p.shape[1])
    for _ in range(run.iterations):
        last, x = x, _shrink(p, ahead - normal(ahead) + p.data_term)
        since = 0 if restarts and (ahead - x) @ (x - last) > 0 else since + 1
        ahead = x + since / (since + 3) * (x - last)
        run.tick()
        if _settled(x, last, limit):
            break
    return x


def heavy_ball(p: Problem, run: Run, step: float = 1.0, momentum: float = 0.97) -> np.ndarray:
    """Projected gradient descent with Polyak's momentum."""
    normal = run.wrap("AHA", p.normal)
    x = last = np.zeros(p.shape[1])
    for _ in range(run.iterations):
        move = momentum * (x - last) - step * (normal(x) - p.data_term)
        x, last = _shrink(p, x + move, step), x
        run.tick()
    return x


def sirt(p: Problem, run: Run) -> np.ndarray:
    """With row and column sums where the operator has no negative entries, otherwise Landweber."""
    operator, x, rows, columns = _operator(p, run), np.zeros(p.shape[1]), 1.0, 1.0
    if p.kind in ("tomography", "blur", "background"):
        rows = 1 / np.maximum(p.forward(np.ones(p.shape[1])), 1e-3)
        columns = 1 / p.adjoint(np.ones(p.shape[0]))
    for _ in range(run.iterations):
        x = np.maximum(x + columns * operator.rmatvec(rows * (p.data - operator.matvec(x))), 0)
        run.tick()
    return x


def primal_dual(p: Problem, run: Run) -> np.ndarray:
    """Chambolle and Pock's method, with total variation."""
    operator = pylops.VStack([_operator(p, run), 0.3 * _differences(p)])
    terms = pyproximal.VStack(
        [pyproximal.L2(b=p.data), pyproximal.L21(ndim=2, sigma=p.weight)],
        nn=[p.shape[0], 2 * p.shape[1]],
    )
    start, options = np.zeros(p.shape[1]), {"niter": run.iterations, "callback": run.tick}
    return primaldual.PrimalDual(pyproximal.Box(0), terms, operator, start, 3.0, 0.18, **options)


def _admm(p: Problem, run: Run, inner: Callable[..., np.ndarray]) -> np.ndarray:
    """Total variation. `inner(system, right side, x)` improves `x`."""
    normal, differences, penalty = run.wrap("AHA", p.normal), _differences(p), 0.03
    x, split, dual = np.zeros(p.shape[1]), *np.zeros((2, 2 * p.shape[1]))

    def system(v: np.ndarray) -> np.ndarray:
        return normal(v) + penalty * differences.rmatvec(differences.matvec(v))

    for _ in range(run.iterations):
        x = inner(system, p.data_term + penalty * differences.rmatvec(split - dual), x)
        edges = differences.matvec(x) + dual
        split = np.sign(edges) * np.maximum(np.abs(edges) - p.weight / penalty, 0)
        dual = edges - split
        run.tick()
    return x


def admm_cg(p: Problem, run: Run) -> np.ndarray:
    """Four steps of SciPy's conjugate gradients, which transform their directions."""

    def inner(system: Function, right: np.ndarray, x: np.ndarray) -> np.ndarray:
        operator = linalg.LinearOperator((len(x), len(x)), system, dtype=float)
        return linalg.cg(operator, right, x, rtol=0, maxiter=4)[0]

    return _admm(p, run, inner)


def admm_recomputing(p: Problem, run: Run) -> np.ndarray:
    """Four steps of Dai and Yuan's conjugate gradients, each with the gradient at the iterate."""

    def inner(system: Function, right: np.ndarray, x: np.ndarray) -> np.ndarray:
        last = direction = None
        for _ in range(4):
            gradient = system(x) - right
            if last is None:
                direction = -gradient
            else:
                direction = (
                    gradient @ gradient / (direction @ (gradient - last)) * direction - gradient
                )
            x, last = (
                x
                + 0.4
                * direction
                * min(1, 2 * np.linalg.norm(gradient) / np.linalg.norm(direction)),
                gradient,
            )
        return x

    return _admm(p, run, inner)


def admm_descending(p: Problem, run: Run) -> np.ndarray:
    """Four plain gradient steps."""

    def inner(system: Function, right: np.ndarray, x: np.ndarray) -> np.ndarray:
        for _ in range(4):
            x = x - (system(x) - right) / 1.24
        return x

    return _admm(p, run, inner)


def linearized_admm(p: Problem, run: Run) -> np.ndarray:
    terms = pyproximal.L1(sigma=p.weight), pyproximal.L2(b=p.data)
    start, options = np.zeros(p.shape[1]), {"niter": run.iterations, "callback": run.tick}
    return primal.LinearizedADMM(*terms, _operator(p, run), start, 3.0, 2.9, **options)[0]


def lsqr(p: Problem, run: Run) -> np.ndarray:
    wrapped = _operator(p, run)

    def adjoint(y: np.ndarray) -> np.ndarray:  # SciPy's LSQR has no callback
        x = wrapped.rmatvec(y)
        run.tick()
        return x

    operator = linalg.LinearOperator(p.shape, wrapped.matvec, adjoint, dtype=float)
    return linalg.lsqr(operator, p.data, 0.02, 1e-7, 1e-7, iter_lim=run.iterations)[0]


def _objective(p: Problem, run: Run) -> Callable[[np.ndarray], tuple[float, np.ndarray]]:
    """Damped least squares from the normal operator, and its gradient."""
    normal = run.wrap("AHA", p.normal)

    def objective(x: np.ndarray) -> tuple[float, np.ndarray]:
        gradient = normal(x) + 2e-3 * x - p.data_term
        return x @ (gradient - p.data_term) / 2, gradient

    return objective


def lbfgs(p: Problem, run: Run) -> np.ndarray:
    return scipy.optimize.minimize(
        _objective(p, run),
        np.zeros(p.shape[1]),
        jac=True,
        method="L-BFGS-B",
        callback=run.tick,
        options={"maxiter": run.iterations, "ftol": 1e-14, "gtol": 1e-6},
    ).x


def barzilai_borwein(p: Problem, run: Run) -> np.ndarray:
    objective, x, step = _objective(p, run), np.zeros(p.shape[1]), 1.0
    gradient = objective(x)[1]
    for _ in range(run.iterations):
        move, last = -step * gradient, gradient
        x = x + move
        gradient = objective(x)[1]
        step = move @ move / (move @ (gradient - last))
        run.tick()
        if np.linalg.norm(gradient) < 1e-6 * np.std(p.data_term) * p.n:
            break
    return x


def armijo(p: Problem, run: Run) -> np.ndarray:
    """Gradient descent that halves its step until the objective falls, and stops if it never does.

    The first trial is always accepted in an exact solve, so nothing shows that there is a search.
    """
    objective, x = _objective(p, run), np.zeros(p.shape[1])
    value, gradient = objective(x)
    for _ in range(run.iterations):
        for step in 0.5 ** np.arange(20):
            trial = objective(x - step * gradient)
            if trial[0] <= value - 1e-4 * step * (gradient @ gradient):
                break
        x, (value, gradient) = x - step * gradient, trial
        run.tick()
    return x


def frugal_backtracking(p: Problem, run: Run, step: float = 8.0) -> np.ndarray:
    """ISTA whose step is halved for good when a test fails. It never transforms an image twice."""
    operator, x, residual = _operator(p, run), np.zeros(p.shape[1]), -p.data
    for _ in range(run.iterations):
        gradient = operator.rmatvec(residual)
        for _ in range(30):
            move = _shrink(p, x - step * gradient, step) - x
            trial = operator.matvec(x + move) - p.data
            if trial @ trial <= residual @ residual + 2 * gradient @ move + move @ move / step:
                break
            step /= 2
        x, residual = x + move, trial
        run.tick()
    return x


def monotone_descent(p: Problem, run: Run, step: float = 8.0) -> np.ndarray:
    """Gradient descent whose step is halved for good when the objective falls too little."""
    objective, x = _objective(p, run), np.zeros(p.shape[1])
    value, gradient = objective(x)
    for _ in range(run.iterations):
        for _ in range(30):
            trial = objective(x - step * gradient)
            if trial[0] <= value - step / 2 * (gradient @ gradient):
                break
            step /= 2
        x, (value, gradient) = x - step * gradient, trial
        run.tick()
    return x


def denoiser(p: Problem, run: Run) -> np.ndarray:
    """Plug-and-play: a gradient step, then a wrapped edge-keeping filter, until it settles."""

    def denoise(v: np.ndarray) -> np.ndarray:
        detail = v - gaussian_filter(v.reshape(p.n, p.n), 1.0).ravel()
        return v - 0.01 * np.tanh(detail / 0.1)

    wrapped, x = run.wrap("denoise", denoise, linear=False), np.zeros(p.shape[1])
    for _ in range(run.iterations):
        last, x = x, wrapped(x - p.normal(x) + p.data_term)
        run.tick()
        if _settled(x, last, 3e-4):
            break
    return x


class Family(NamedTuple):
    """A solver, and how it is run."""

    solve: Callable[[Problem, Run], np.ndarray]
    iterations: int
    declared: str | None = None  # as `solver=`


FAMILIES = {
    "ISTA": Family(ista, 200, "fixed-step"),
    "FISTA": Family(fista, 150),
    "FISTA, declared": Family(fista, 150, "plain-fista"),
    "SigPy's FISTA": Family(sigpy_fista, 150),
    "SigPy's FISTA, declared": Family(sigpy_fista, 150, "plain-fista"),
    "FISTA with restarts": Family(restarted_fista, 600),
    "FISTA with restarts, never stopping": Family(partial(restarted_fista, limit=0), 150),
    "FISTA with a stopping rule": Family(partial(restarted_fista, restarts=False), 600),
    "FISTA with backtracking": Family(backtracking, 80),
    "Heavy ball": Family(heavy_ball, 150),
    "Heavy ball, short steps": Family(partial(heavy_ball, step=0.03, momentum=0.99), 150),
    "ISTA with backtracking": Family(frugal_backtracking, 150),
    "ISTA with backtracking, never needed": Family(partial(frugal_backtracking, step=1.0), 150),
    "SIRT": Family(sirt, 150, "fixed-step"),
    "Primal-dual": Family(primal_dual, 150, "fixed-step"),
    "ADMM, inner CG": Family(admm_cg, 40),
    "ADMM, inner CG at the iterate": Family(admm_recomputing, 40),
    "ADMM, inner gradient steps": Family(admm_descending, 50, "fixed-step"),
    "Linearized ADMM": Family(linearized_admm, 150, "fixed-step"),
    "LSQR": Family(lsqr, 300),
    "L-BFGS": Family(lbfgs, 300),
    "Barzilai-Borwein": Family(barzilai_borwein, 600),
    "Armijo line search": Family(armijo, 150),
    "Line search that only shortens": Family(monotone_descent, 150),
    "Line search that only shortens, never needed": Family(
        partial(monotone_descent, step=0.9), 150
    ),
    "Plug-and-play denoiser": Family(denoiser, 1500),
}
