"""Finding views that have settled in the wrong place, as a lattice's period away.

The volume has taken such a view in, so it seems to fit where it is. Each half of the views is
therefore compared, at every shift, with the shadows of a volume that only the other half gave.
"""

import math
from concurrent.futures import Executor

import numpy as np
from msgspec.structs import replace
from scipy import fft

from nearhit.alignment.matching import Views, add_fit
from nearhit.alignment.repeats import without_repeats
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.spectra import pad, unpad
from nearhit.lamino.operators.whole import Operator
from nearhit.parallel import parallel_map
from nearhit.spans import batches

_REACH = 1 / 3  # of the frame, each way
_BETTER = 0.8  # of a view's misfit, which is the most that another place may leave
_UNUSUAL = 0.2  # how much a shift's misfit grows with the logarithm of its size among the others
_TRUSTED = 0.85  # of a half's views, since neighbours that stray alike would vouch for each other
_EXACT = 0.01  # a misfit, below which all places are alike
_PIXELS_PER_TASK = 1 << 15  # with fewer, the threads only queue for the interpreter


def cross_checked(
    frames: np.ndarray, shifts: np.ndarray, geometry: Geometry, pool: Executor | None
) -> np.ndarray:
    """The shifts, but for views that fit clearly better somewhere else."""
    checked, usual = shifts.copy(), np.median(shifts, axis=0)
    spread = max(3 * float(np.median(np.abs(shifts - usual))), 1)
    reaches = (math.ceil(2 * _REACH * size) for size in frames.shape[1:])
    down, across = (np.arange(-reach, reach + 1) for reach in reaches)
    places = np.stack(np.meshgrid(across, down), axis=-1) / 2
    prior = 1 + _UNUSUAL * np.log1p(np.sum((places - usual) ** 2, axis=-1) / spread**2)

    def check(numbers: np.ndarray, pairs: np.ndarray) -> None:
        """`pairs` are `[view or shadow, number, row, col]`."""
        pairs = pairs - pairs.mean(axis=(2, 3), keepdims=True)
        unique = without_repeats(pairs.reshape(-1, *pairs.shape[2:])).reshape(pairs.shape)
        misfits = (prior * _misfits(unique, down, across)).reshape(len(numbers), -1)
        near = np.abs(places.reshape(-1, 2) - shifts[numbers, None]).max(axis=2) <= 1
        best, least[numbers] = misfits.argmin(axis=1), misfits.min(axis=1)
        here, checked[numbers] = misfits.min(axis=1, where=near, initial=1.0), shifts[numbers]
        for at in np.flatnonzero(np.maximum(least[numbers], _EXACT) < _BETTER * here):
            # The filter also cuts a pillar's outline, which may show that the view fits.
            plain = _misfits(pairs[:, at, None], down, across).ravel()
            if plain[near[at]].min(initial=1.0) > min(_EXACT, plain[best[at]] / 2):
                checked[numbers[at]] = places.reshape(-1, 2)[best[at]]

    even, odd = (np.argsort(geometry.angles)[start::2] for start in (0, 1))
    least = np.zeros(len(shifts))
    for others, held in (even, odd), (odd, even), (even, odd):
        used = others[least[others] <= np.quantile(least[others], _TRUSTED)]
        g, other = (
            replace(geometry, angles=tuple(geometry.angles[at] for at in half))
            for half in (used, held)
        )
        volume = np.zeros((g.n, g.nz, g.n), np.float32)
        placed = Views(frames[used], g, pool).misfits(checked[used], np.zeros_like(frames[used]))
        add_fit(Operator(g, pool), pad(g, placed), volume)
        shadows = unpad(other, Operator(other, pool).project(volume))
        pairs = np.stack([Views(frames[held], other, pool).unmoved(), shadows])
        parts = batches(len(held), max(_PIXELS_PER_TASK // frames[0].size, 1))
        parallel_map(lambda task: check(*task), [(held[at], pairs[:, at]) for at in parts], pool)
    return checked


def _misfits(pairs: np.ndarray, down: np.ndarray, across: np.ndarray) -> np.ndarray:
    """1 less each view's correlation with its shadow, if it has moved by so many half pixels."""
    a = pairs[0]
    shape = rows, columns = [
        fft.next_fast_len(size + int(moves[-1]) // 2 + 1, real=True)
        for size, moves in zip(a.shape[1:], (down, across), strict=True)
    ]
    views, shadows = (fft.rfft2(np.stack([each, each * each]), shape) for each in pairs)
    ones, shadows = fft.rfft2(np.ones_like(a[0]), shape), shadows.conj()
    spectra = np.stack([views[0] * shadows[0], views[1] * ones.conj(), ones * shadows[1]])
    sums = fft.ifft(fft.fftshift(spectra, 2), 2 * rows, 2)[:, :, down]
    sums *= np.exp(-1j * np.pi * down * (rows // 2) / rows).astype(sums.dtype)[:, None]
    both, of_view, of_shadow = fft.irfft(sums, 2 * columns)[..., across]
    energy = of_view * of_shadow
    floor = 0.01 * energy.max(axis=(1, 2), keepdims=True)
    return np.asarray(1 - both / np.sqrt(np.maximum(energy, np.where(floor, floor, 1))))
