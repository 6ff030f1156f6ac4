"""The length of a scan's Paganin filter, from the options and from what its files declare."""

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.read.layout import Layout, Quantity
from nearhit.scans.source import ScanSource
from nearhit.stages.phase import paganin_length

_STEADY = 0.02  # the share by which a declared energy or distance may vary


def phase_filter(source: ScanSource, layout: Layout) -> tuple[float, list[tuple[str, str]]]:
    """Paganin's length in unbinned pixels or 0, and what the file declared, with its origin."""
    instrument, taken = layout.instrument, []
    if source.retrieve_phase_method == "none":
        return 0.0, []

    def declared(quantity: Quantity | None, option: str, unit: str, scale: float) -> float:
        why = f"{source.path} doesn't declare it"
        if quantity and quantity.fault:
            why = quantity.fault
        elif quantity:
            values = quantity.values[np.isfinite(quantity.values)]
            if quantity.unit is None:
                why = f"{quantity.origin} names no known units"
            elif not values.min() > (1 - _STEADY) * values.max() > 0:
                why = f"{quantity.origin} runs from {values.min():g} to {values.max():g}"
            else:
                value = float(np.median(values)) * quantity.unit / scale
                taken.append((f"{option} {value:g}", quantity.origin))
                return value
        raise NearhitError(f"Paganin's filter needs {option} in {unit}, since {why}")

    energy = source.energy or declared(instrument.energy, "--energy", "keV", 1)
    distance = source.propagation_distance or declared(
        instrument.distance, "--propagation-distance", "mm", 1000
    )
    if not (pixel_size := source.pixel_size or layout.pixel_size):
        raise NearhitError(
            f"Paganin's filter needs --pixel-size in µm, since {source.path} doesn't declare it"
        )
    if not source.pixel_size:
        taken.append((f"--pixel-size {pixel_size:g}", source.path))
    assert source.retrieve_phase_delta_beta
    length = paganin_length(energy, distance, pixel_size, source.retrieve_phase_delta_beta)
    if length > layout.projections.stack.shape[2]:
        raise NearhitError(
            f"Paganin's filter would blur over {length:.3g} pixels, more than the frame; check "
            "that --energy is in keV, --propagation-distance in mm and --pixel-size in µm"
        )
    return float(f"{length:.6g}"), taken
