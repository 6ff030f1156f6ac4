"""Bands of neighbouring planes, mixed so that what lies in the padding need not travel.

    python -m experiments.iteration.bands [--size 192] [--phantom chip] [--bands 1 4 16 32]

A slab's planes hold twice as many values as it has voxels. An owner of a band can undo any rotation
of its planes, and the singular vectors of their z transform put half of them near zero. This solves
one scan in NumPy, without hits, with the product's steps, trends and repayments, and counts the
bytes of its coder. A band of 1 is the product. It also times the four rotations.
"""

import argparse
import math
import time

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.reuse.trials import Case, Trial
from nearhit.backends.cpu.tv import Prox
from nearhit.backends.host.state import State, in_memory
from nearhit.cache.local.codes import Codes, code_bytes, pass_rows, squeeze
from nearhit.cache.turns.allowance import Moment
from nearhit.cache.turns.ledger import Momenta, Turn
from nearhit.engine import error_limits
from nearhit.lamino.solver.momentum import momentum
from nearhit.lamino.solver.survey import tv_threshold
from tests.engine.repacked import solves_operator

_WEAKEST_REACH = 1e-3


def rotation(rows):
    """For a band's rows of the z transform: its mixes, and how much of each reaches the slab."""
    vectors, reach, _ = np.linalg.svd(rows.astype(float))
    reach = np.pad(reach, (0, len(rows) - len(reach))) / reach[0]
    inside = vectors[:, reach > 0.9]
    profiles = inside.T @ rows
    heights = np.einsum("az,z,bz->ab", profiles, np.arange(rows.shape[1]), profiles)
    vectors[:, reach > 0.9] = inside @ np.linalg.eigh(heights).eigenvectors
    return vectors.astype("f"), np.maximum(reach, _WEAKEST_REACH).astype("f")


def coded_bytes(counts):
    """Of `[real or imaginary part of a plane, pixel]`, whose width is a multiple of 64."""
    n = math.isqrt(counts.shape[1])
    rows = counts.reshape(-1, 2, n, n // 64, 64).transpose(0, 2, 3, 1, 4).reshape(1, -1, 2 * n)
    array = np.empty((1, rows.shape[1], code_bytes(2 * n, 16)), np.uint8)
    pass_rows(rows, Codes(array, 2 * n, 16, units=np.ones(1, "f")).writer(), write=False)
    return len(squeeze([array], 16, 2 * n))


def solve(trial, band):
    """The volume, and the bits for each value, iteration and direction."""
    g, problem, operator = trial.geometry, trial.problem(), solves_operator(trial.geometry)
    count, matrix = g.convolved_planes, operator.z.matrix.reshape(-1, g.nz)
    mixing, reach = np.eye(2 * count, dtype="f"), np.ones((2 * count, 1), "f")
    for planes in np.array_split(np.arange(count), max(count // band, 1)) if band > 1 else ():
        rows = slice(2 * planes[0], 2 * planes[-1] + 2)
        mixing[rows, rows], reach[rows, 0] = rotation(matrix[rows])
    norm = operator.planes.lipschitz
    gain, weight = np.float32(1 / (norm * math.cos(g.tilt))), tv_threshold(g, trial.survey, norm, 1)
    allowance = error_limits.allowance(problem, trial.survey, 1)
    density = np.quantile(trial.exact, 0.99)
    allowance.detail = error_limits.detail_for_rounding(problem, trial.survey, 1, density)

    def mixed():
        return mixing.T @ operator.work.swapaxes(1, 2).reshape(2 * count, -1)

    def unmix(mixes):
        operator.work[...] = (mixing @ mixes).reshape(count, 2, g.n, g.n).swapaxes(1, 2)

    entry, owed, debt, *trends = np.zeros((5, 2 * count, g.n**2), "f")
    state, total = State(trial.data_term.shape, in_memory), -trial.data_term / np.float32(norm)
    change, sent, none = np.empty_like(total), 0, np.zeros(1, bool)
    for k in range(problem.iterations):
        turn = Turn(none, none, none, none, Momenta.at(k, momentum), 0.0)
        errors = allowance.errors(np.array([np.inf]), Moment(k, problem.iterations - 1 - k), np.inf)
        steps = errors[:, 0] * math.sqrt(6) / g.n

        def carry(way, wanted, step, turn=turn):
            nonlocal sent
            _, kept, learned = turn.trend_factors(False)[way, 0]
            trends[way] *= kept
            counts = np.rint((wanted - trends[way]) / step).astype("f")
            sent += coded_bytes(counts)
            arrived = trends[way] + counts * step
            trends[way] += learned * counts * step
            return arrived

        if k:
            operator.z.forward(state.ahead, operator.every_plane, operator.work)
            unmix(moved := carry(0, mixed() - entry, np.float32(steps[0])))
            entry += moved
            for kernel, plane in zip(operator.kernels, operator.work, strict=True):
                operator.planes.apply(kernel, plane)
            share, fading, _ = turn.repayment(0)
            owed += gain * mixed()
            debt *= fading
            unmix(answer := carry(1, owed + share * debt, np.float32(steps[1]) / reach**0.8))
            owed -= answer
            debt += owed
            operator.z.adjoint(operator.work, change)
            total += change * np.float32(math.cos(g.tilt))
        state.ahead -= total
        Prox(state, weight, momentum(k), True).step(slice(0, g.n), None, {})
    return trial.output(state.volume), 4 * sent / (entry.size * (problem.iterations - 1))


def rotating_ns(band):
    """For each value, in the nearest caches: twice at its holder and twice at its owner."""
    matrix, values = np.ones((2 * band, 2 * band), "f"), np.ones((2 * band, 1024), "f")
    began = time.thread_time()
    for _ in range(2000):
        matrix @ values
    return 4e9 * (time.thread_time() - began) / (2000 * values.size)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=int, default=192)
    parser.add_argument("--phantom", default="chip")
    parser.add_argument("--bands", type=int, nargs="+", default=[1, 4, 16, 32])
    options = parser.parse_args()
    threadpool_limits(1)
    trial = Trial(Case(options.phantom, options.size, slices=options.size // 4))
    for band in options.bands:
        volume, bits = solve(trial, band)
        outcome = trial.judge(volume, 0, 0)
        print(f"{band:3} planes: {bits:.2f} bits, {rotating_ns(band):.1f} ns to rotate, {outcome}")


if __name__ == "__main__":
    main()
