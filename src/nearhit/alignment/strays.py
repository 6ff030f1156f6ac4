"""Finding views that have settled in the wrong place, as a lattice's period away.

The volume has taken such a view in, so it seems to fit where it is. Each half of the views is
therefore compared, at every shift, with the shadows of a volume that only the other half gave.
"""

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

_REACH = 1 / 3  # of the frame, each way
_BETTER = 0.8  # of a view's misfit, which is the most that another place may leave
_UNUSUAL = 0.2  # how much a shift's misfit grows with the logarithm of its size among the others
_TRUSTED = 0.85  # of a half's views, since neighbours that stray alike would vouch for each other
_EXACT = 0.01  # a misfit, below which all places are alike


def cross_checked(
    frames: np.ndarray, shifts: np.ndarray, geometry: Geometry, pool: Executor | None
) -> np.ndarray:
    """The shifts, but for views that fit clearly better somewhere else."""
    checked, usual = shifts.copy(), np.median(shifts, axis=0)
    spread = max(3 * float(np.median(np.abs(shifts - usual))), 1)
    down, across = (np.arange(-n, n + 1) for n in np.ceil(2 * _REACH * np.array(frames.shape[1:])))
    places = np.stack(np.meshgrid(across, down), axis=-1) / 2
    prior = 1 + _UNUSUAL * np.log1p(np.sum((places - usual) ** 2, axis=-1) / spread**2)

    def check(number: int, view: np.ndarray, shadow: np.ndarray) -> float:
        pair = [each - each.mean() for each in (view, shadow)]
        unique = [without_repeats(each[None])[0, 0] for each in pair]
        misfits = prior * _misfits(unique, down.astype(int), across.astype(int))
        column, row = shifts[number]
        near = np.outer(np.abs(down / 2 - row) <= 1, np.abs(across / 2 - column) <= 1)
        is_stray = max(misfits.min(), _EXACT) < _BETTER * misfits[near].min(initial=1.0)
        if is_stray:  # the filter also cuts a pillar's outline, which may show that the view fits
            plain = _misfits(pair, down.astype(int), across.astype(int))
            is_stray = plain[near].min(initial=1.0) > min(_EXACT, plain.flat[misfits.argmin()] / 2)
        checked[number] = places.reshape(-1, 2)[misfits.argmin()] if is_stray else shifts[number]
        return float(misfits.min())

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
        views = zip(held, Views(frames[held], other, pool).unmoved(), shadows, strict=True)
        least[held] = parallel_map(lambda each: check(*each), list(views), pool)
    return checked


def _misfits(pair: list[np.ndarray], down: np.ndarray, across: np.ndarray) -> np.ndarray:
    """1 less a view's correlation with its shadow, if it has moved by so many half pixels."""
    a, b = pair
    rows, columns = (
        fft.next_fast_len(size + int(moves[-1]) // 2 + 1, real=True)
        for size, moves in zip(a.shape, (down, across), strict=True)
    )
    spectra = fft.rfft2(np.stack([a, a * a, np.ones_like(a), b, b * b]), (rows, columns))
    sums = fft.ifft(fft.fftshift(spectra[:3] * spectra[[3, 2, 4]].conj(), 1), 2 * rows, 1)
    sums = sums[:, down] * np.exp(-1j * np.pi * down * (rows // 2) / rows)[:, None]
    both, of_view, of_shadow = fft.irfft(sums, 2 * columns)[..., across]
    energy = of_view * of_shadow
    return np.asarray(1 - both / np.sqrt(np.maximum(energy, 0.01 * energy.max() or 1)))
