"""Looking into a solve's state, and TV's step by its formulas."""

import numpy as np


def contents(state):
    return state.dual, state.volume, state.ahead


def plain_prox(v, anchor, p, weight, floor):
    def primal(p):
        return np.maximum(
            v + weight * sum(np.diff(p[a], axis=a, prepend=0) for a in range(3)), floor
        )

    u = primal(p) - anchor
    p = p + np.stack([np.diff(u, axis=a, append=u.take([-1], a)) for a in range(3)]) / (12 * weight)
    p /= np.maximum(1, np.linalg.norm(p, axis=0))
    return primal(p), p
