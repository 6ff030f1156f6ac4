"""Darks that are missing, or that were exposed for another time than the frames."""

import numpy as np

from nearhit.checks.screening.odd_darks import SAME_EXPOSURE, exposures_of
from nearhit.questions import Answer, ask
from nearhit.scans.read.layout import NO_DARKS
from nearhit.scans.scan import Scan

_LEAST_DENSITY_ERROR = 0.02


def ask_if_missing(scan: Scan) -> None:
    """Nothing in a scan's counts tells a camera's offset from light that passed the sample."""
    source, darks = scan.source, scan.layout.darks
    if not scan.flats or source.dark_path or source.dark_file_name:
        return
    # Writers leave one frame of zeros, or a level of 0, where no darks were taken.
    if darks and (len(darks) > 1 or darks.read(0, 1).any()):
        return
    only = f", only the zeros in {darks.stack.name}" if darks else ""
    in_file = [Answer({"dark_path": "DATASET"}, "if the scan's file holds them or their level")]
    ask(
        f"found no darks for {source.path}{only}, and a camera's offset would make the sample "
        "too light",
        Answer({"dark_file_name": "PATH"}, "with their TIFF or HDF5 file or TIFF folder"),
        *in_file * (scan.layout.format != "TIFF"),
        Answer({"dark_path": NO_DARKS}, "if the detector has no offset, or it was subtracted"),
    )


def ask_if_exposed_otherwise(
    scan: Scan, views: np.ndarray, dark: float, signals: np.ndarray, attenuation: float
) -> None:
    """Darks of one exposure don't tell an offset from a current, which grows with the exposure.

    Their level, `dark`, and the `signals` of the sound `views` are shares of the flats' signal.
    Nothing is asked if the sample's mean `attenuation` would hold even were all of it a current.
    """
    if not (scan.darks and scan.flats) or scan.source.dark_current:
        return
    projections = scan.projections.only(views)
    on_darks, on_flats, own = map(exposures_of, (scan.darks, scan.flats, projections))
    if not len(on_flats) or len(own) != len(signals):
        return
    dark_time = np.median(on_darks if len(on_darks) else own)
    if len(on_darks) and np.ptp(on_darks) > 2 * SAME_EXPOSURE * on_darks.max():
        return  # such darks measure the current

    def excess(times: np.ndarray) -> np.ndarray:
        return np.where(np.isclose(times, dark_time, SAME_EXPOSURE, 0), 0, times / dark_time - 1)

    error = np.abs(dark * (excess(own) / signals - excess(on_flats).mean())).mean()
    if error > _LEAST_DENSITY_ERROR * abs(attenuation):
        ask(
            f"the darks in {scan.darks.stack.name} can't suit both flats of {_seconds(on_flats)} "
            f"and projections of {_seconds(own)} if the camera has a dark current, which could "
            f"put the attenuation off by up to {error:.2g}",
            Answer({"dark_current": "none"}, "if its darks don't grow with the exposure"),
            Answer({"dark_file_name": "FILE"}, "with NXtomo darks of each exposure"),
            advice="Or correct the frames yourself, and pass them with --normalised",
        )


def _seconds(times: np.ndarray) -> str:
    return " to ".join(dict.fromkeys(f"{time:.3g}" for time in (times.min(), times.max()))) + " s"
