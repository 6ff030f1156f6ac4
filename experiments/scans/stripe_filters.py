"""How much error stripe filters of each reach leave, as a fraction of the stripes' own.

python experiments/scans/stripe_filters.py
"""

from functools import partial

import numpy as np
from algotom.prep import removal

from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.scans.prepare.stripes import remove_stripes

SCANS = [(256, "chip", None), (256, "tissue", 2.5), (1024, "tissue", None), (1024, "chip", 2.5)]


def as_used(method, sinogram):
    remove_stripes(method, sinogram[:, None])
    return sinogram


titarenko = partial(removal.remove_stripe_based_regularization, apply_log=False, sort=False)
wavelet = partial(removal.remove_stripe_based_wavelet_fft, size=2)
FILTERS = {f"ti, alpha {alpha}": partial(titarenko, alpha=alpha) for alpha in (0.0005, 0.005, 0.05)}
FILTERS |= {f"fw, {level} levels": partial(wavelet, level=level) for level in (2, 3, 5)}
FILTERS |= {f"{method}, as used": partial(as_used, method) for method in ("ti", "fw", "vo-all")}


def ramp_norm(error):
    width = error.shape[1]
    return np.linalg.norm(np.fft.rfft(error * np.hanning(width)) * np.arange(width // 2 + 1) ** 0.5)


def errors_left(width, phantom, sample_width):
    fields = {"height": 2, "angles": width // 2, "slices": width // 8, "sample_width": sample_width}
    clean = Simulator(Simulation(phantom=phantom, size=width, **fields)).attenuation()[:, 1]
    rng = np.random.default_rng(0)
    stripes = rng.normal(0, 0.005, width) + (rng.random(width) < 0.03) * rng.normal(0, 0.08, width)
    striped = clean + stripes.astype(np.float32)
    before = ramp_norm(striped - clean)
    return [ramp_norm(apply(striped.copy()) - clean) / before for apply in FILTERS.values()]


if __name__ == "__main__":
    print(SCANS)
    for name, *row in zip(FILTERS, *(errors_left(*scan) for scan in SCANS), strict=True):
        print(f"{name:<18}", *(f"{error:6.2f}" for error in row))
