"""Removing the stripes in sinograms that become rings in slices, through algotom."""

import importlib.util
from contextlib import suppress

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.source import StripeMethod

_FEWEST_ANGLES = 16
_FEWEST_COLUMNS = 32
_MOST_ATTENUATION = 10  # larger values are phase


def check_usable(method: StripeMethod, angles: int, width: int) -> None:
    if method == "none":
        return
    if importlib.util.find_spec("algotom") is None:
        raise NearhitError(f"--remove-stripe-method {method} needs `pip install algotom`")
    if angles < _FEWEST_ANGLES or width < _FEWEST_COLUMNS:
        raise NearhitError(
            f"--remove-stripe-method needs at least {_FEWEST_ANGLES} projections of "
            f"{_FEWEST_COLUMNS} columns, not {angles} of {width}"
        )


def remove_stripes(
    method: StripeMethod, block: np.ndarray, angles: np.ndarray | None = None
) -> None:
    """Clean attenuation `[every angle, rows, col]` in place, each row by itself.

    The filters take neighbouring projections to be alike, so pass `angles` if they may be unsorted.
    """
    if method == "none":
        return
    check_usable(method, len(block), block.shape[2])
    order = np.arange(len(block)) if angles is None else np.argsort(angles, kind="stable")
    for row in range(block.shape[1]):
        sinogram = block[order, row]
        if np.ptp(sinogram) > 0:
            block[order, row] = _clean(method, sinogram)


def _clean(method: StripeMethod, sinogram: np.ndarray) -> np.ndarray:
    from algotom.prep import removal

    # Each filter's reach shrinks with the frame. At full reach on a narrow or binned one, it
    # would take the sample's own mean profile for stripes.
    width = sinogram.shape[1]
    if method == "fw":
        level = min(max(width.bit_length() - 8, 2), 4)
        return removal.remove_stripe_based_wavelet_fft(sinogram, level=level, size=2)
    if method == "ti":
        return removal.remove_stripe_based_regularization(
            sinogram, alpha=max(12.8 / width, 0.005), apply_log=False, sort=False
        )
    large, small = (min(size, max(5, width // part | 1)) for size, part in ((51, 16), (21, 48)))
    peak = np.abs(sinogram).max()
    scale = peak if peak > _MOST_ATTENUATION else np.float32(1)
    transmission = np.exp(-sinogram / scale)
    darkest = transmission.min()
    # The steps of `remove_all_stripe`. Two raise if most columns are just like their neighbours'
    # median, as on any smooth slope, and so give no scale by which to tell a stripe.
    with suppress(ValueError):
        transmission = removal.remove_dead_stripe(transmission, 3.0, large, residual=False)
    with suppress(ValueError):
        transmission = removal.remove_large_stripe(transmission, 3.0, large)
    transmission = removal.remove_stripe_based_sorting(transmission, small)
    return -scale * np.log(np.maximum(transmission, darkest))
