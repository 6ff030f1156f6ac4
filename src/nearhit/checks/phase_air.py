"""Finding the air in views of phase. It lies in one plane, and nothing in it turns with the sample.

See journal/decisions/instruments/evidence-for-air-and-sound-views.md.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from nearhit.checks.phase_views import Sample, levelled
from nearhit.errors import NearhitError
from nearhit.questions import Answer, ask
from nearhit.scans.scan import Scan
from nearhit.scans.source import parse_air

_SIDE_CELLS = 2  # deep, so that a wide sample's own slope shows in them
_LEAST_AIR_SHARE = 0.6  # of the cells at each side
_AIR_OVER_PEAK = 0.02
_ROUNDING_OVER_PEAK = 1e-4
_DEVIATIONS = 4.5
_LEAST_PEAK_OVER_AIR = 4
_FITS = 4
_LEAST_AIR_REACH = 0.2  # of the frame, each way
_LEAST_TURNING = 0.1  # the correlation of neighbouring views
_MOST_MOVE = 6  # cells, from one view to the next
_PARTS = 4  # of each side, in which the texture moves alike
_HALO, _HALO_CELLS = 0.2, 7  # of the densest cell in a square of this side
_HOLLOW_SHARE = 0.002  # of the cells
_MOST_LEVEL_JUMP = 0.5  # of the spread of the sample's own changes


def find_air(scan: Scan, sample: Sample, checks: bool) -> np.ndarray | None:
    """The cells that are like those at both sides, or like the named ones, if those are air."""
    known = np.isfinite(sample.phases).mean(axis=(0, 1)) > 0.5
    if is_named := scan.source.air is not None:
        seeds = [(sample.grid.means(_named_air(scan)) > 0) & known]
    else:
        seeds = [known & (known.cumsum(axis=1) <= _SIDE_CELLS)]
        seeds += [known & (known[:, ::-1].cumsum(axis=1)[:, ::-1] <= _SIDE_CELLS)]
    flat = _flat_cells(sample, known, np.any(seeds, axis=0), is_named)
    air = _like_the_seeds(sample, flat, flat & np.any(seeds, axis=0))
    is_air = all(seed.any() and flat[seed].mean() >= _LEAST_AIR_SHARE for seed in seeds)
    is_air = is_air and bool(air.any())
    is_air = is_air and (is_named or not _turns(levelled(sample.phases, air), flat, seeds))
    is_air = is_air and all(
        np.ptp(places) + 1 >= _LEAST_AIR_REACH * size
        for places, size in zip(np.nonzero(air), air.shape, strict=True)
    )
    if is_named and not is_air:
        if seeds[0].any() and not checks:
            return np.asarray(seeds[0])
        raise NearhitError(
            f"--air {scan.source.air} can't level the phase of {scan.source.path}. It must be air "
            f"in every view, and air must reach over {_LEAST_AIR_REACH:.0%} of the frame each way. "
            "Leave it out for relative densities, or pass --no-checks to level on it as it is"
        )
    if is_air and checks and _has_its_own_level(sample, air, known & ~flat):
        ask(
            f"the rim of the frames in {scan.source.path} looks like air, but the rest of each "
            "view has an offset that it lacks, as if it had not been lit",
            Answer({"mask": "FILE"}, "that marks the unlit rim"),
            Answer({"no_checks": True}, "if it is air"),
        )
    return _without_rim(air, known) if is_air else None


def has_hollows(sample: Sample, views: np.ndarray, air: np.ndarray) -> bool:
    """Whether parts of these levelled views are lighter than the air, beyond a halo of matter's."""
    from scipy import ndimage  # slow to import

    views = np.nan_to_num(views) / sample.loudness
    nearby = ndimage.maximum_filter(views.clip(0), _HALO_CELLS, axes=(1, 2))
    noise = np.maximum(sample.noise, views[:, air].std())
    return bool(np.mean(-views > _HALO * nearby + _DEVIATIONS * noise) > _HOLLOW_SHARE)


def _flatness(sample: Sample, views: np.ndarray) -> np.ndarray:
    """For each cell of these levelled views, how far from 0 it may be and still pass for flat."""
    peak = np.fmax.reduce(np.abs(views), axis=None)
    return np.asarray(_AIR_OVER_PEAK * peak + _DEVIATIONS * sample.noise)


def _flat_cells(sample: Sample, known: np.ndarray, seeds: np.ndarray, is_named: bool) -> np.ndarray:
    """Those that lie in one plane with most of the seeds, in every view. None if all nearly do."""
    flat = seeds
    for remaining in reversed(range(_FITS)):
        views = levelled(sample.phases[:, 1], flat) / sample.loudness
        worst = np.fmax.reduce(np.abs(views), axis=0)
        limit = _flatness(sample, views)
        if remaining == _FITS - 1 and not is_named and flat.any():  # a holder may cross the sides
            limit = np.maximum(limit, np.median(worst[flat]))
        flat = known & (worst <= limit)
    # The mean view has far less noise, and so shows a smooth sample's slope at the sides.
    lasting = np.abs(np.nansum(views, axis=0)) / len(views)
    flat &= lasting <= limit - _DEVIATIONS * sample.noise * (1 - len(views) ** -0.5)
    peak = np.fmax.reduce(worst, axis=None)
    return np.asarray(flat & (flat.any() and peak > _LEAST_PEAK_OVER_AIR * np.median(limit[flat])))


def _like_the_seeds(sample: Sample, flat: np.ndarray, seeds: np.ndarray) -> np.ndarray:
    """Beside a dense part, light matter looks flat too. But it is further from 0 than the seeds."""
    air = seeds
    for _ in range(_FITS * seeds.any()):
        views = np.nan_to_num(levelled(sample.phases[:, 1], air))
        rounding = _ROUNDING_OVER_PEAK * np.abs(views).max()
        air = flat.copy()
        # Half of the seeds lie within two thirds of a deviation, and a spread varies far less.
        for size, times in (np.abs(views.mean(axis=0)), 1.5 * _DEVIATIONS), (views.std(axis=0), 2):
            air &= size <= times * np.median(size[seeds]) + rounding
    return air


def _turns(views: np.ndarray, flat: np.ndarray, seeds: list[np.ndarray]) -> bool:
    """Whether a texture moves through most parts of the seeds, from each view to the next.

    Noise is new in each view and a fixed pattern stays, so views that follow one another are then
    no more alike than distant ones, at any shift.
    """
    views = np.nan_to_num(views).astype(float)
    rounding = _ROUNDING_OVER_PEAK * np.abs(views).max()
    views = (views - views.mean(axis=(0, 1))) * flat
    spread = np.median(views.std(axis=(0, 1))[flat])
    if spread <= rounding or len(views) < 3:
        return False
    views = views.clip(-3 * spread, 3 * spread) / spread
    earlier, later = (each.reshape(-1, *flat.shape) for each in (views[:, :2], views[:, 1:]))
    shifted = sliding_window_view(
        np.pad(later, [(0, 0), *[(_MOST_MOVE,) * 2] * 2]), flat.shape, (1, 2)
    )
    places, found = np.arange(len(earlier)) // 2, []
    is_distant = np.abs(places - places[:, None]) > 1
    for seed in seeds:
        for part in np.array_split(np.argwhere(seed & flat), _PARTS):
            one, other = earlier[:, *part.T], shifted[..., *part.T]
            products = np.einsum("ac,byxc->abyx", one, other, optimize=True) / max(len(part), 1)
            distant = products[is_distant]
            likeness = np.trace(products) / len(places) - distant.mean(axis=0)
            chance = _DEVIATIONS * distant.std(axis=0) / len(places) ** 0.5
            found.append((likeness > np.maximum(chance, _LEAST_TURNING)).any())
    return bool(np.mean(found) >= 0.5)


def _has_its_own_level(sample: Sample, air: np.ndarray, matter: np.ndarray) -> bool:
    """Whether all the matter jumps against it from view to view. A turning sample doesn't."""
    views = levelled(sample.phases, air)
    bends = views[:, 0] - 2 * views[:, 1] + views[:, 2]
    inner, outer = (np.ma.masked_invalid(bends[:, cells]) for cells in (matter, air))
    jumps = np.abs(middles := np.ma.median(inner, axis=1))
    spreads = np.ma.median(np.abs(inner - middles[:, None]), axis=1)
    return bool(np.ma.median(jumps - np.maximum(_MOST_LEVEL_JUMP * spreads, outer.std())) > 0)


def _named_air(scan: Scan) -> np.ndarray:
    columns, rows = parse_air(scan.source.air or "")
    marks = np.zeros(scan.projections.frame_shape, bool)
    marks[np.isin(scan.projections.rows, rows or scan.projections.rows), columns] = True
    return marks


def _without_rim(air: np.ndarray, known: np.ndarray) -> np.ndarray:
    """Less the cells beside the sample, which it may touch in other views, if that leaves most."""
    sample = np.pad(known & ~air, 1)
    inner = air & ~(sample[:-2, 1:-1] | sample[2:, 1:-1] | sample[1:-1, :-2] | sample[1:-1, 2:])
    return inner if 2 * inner.sum() >= air.sum() else air
