"""Layers of float32 or complex64 that travel as multiples of one step, in about 20 bits a float."""

from collections.abc import Sequence

import numpy as np

from nearhit.team import _rounded
from nearhit.team.packing import Packing

_STEPS = 2.0**-100, 2.0**100  # whose inverses are floats too


def rounded_to(step: float) -> Packing | None:
    """None for a step of 0. Values that are too large to be counted keep every bit."""

    def squeeze(pieces: Sequence[np.ndarray], ends: np.ndarray | None = None) -> np.ndarray:
        flat = _floats(pieces)
        values = flat[0] if len(flat) == 1 else np.concatenate([np.empty(0, "f4"), *flat])
        if ends is None:
            ends = np.array([len(values)])
        else:
            ends[:] = np.cumsum([len(each) for each in flat])
        out = np.empty(values.nbytes + len(values) // 128 + len(ends), np.uint8)
        _rounded.squeeze(values, ends, out, step)
        return out[: ends.max(initial=0)]

    def spread(blocks: np.ndarray, into: Sequence[np.ndarray]) -> None:
        flat = _floats(into)
        if len(flat) == 1:
            return _rounded.spread(blocks, flat[0], step)
        ends = np.cumsum([0, *map(len, flat)]).tolist()
        _rounded.spread(blocks, values := np.empty(ends[-1], np.float32), step)
        for piece, start in zip(flat, ends, strict=False):
            piece[:] = values[start : start + len(piece)]

    return Packing(squeeze, spread) if _STEPS[0] < step < _STEPS[1] else None


def _floats(pieces: Sequence[np.ndarray]) -> list[np.ndarray]:
    return [piece.reshape(-1).view(np.float32) for piece in pieces]
