"""Darks that are missing, or that were exposed for another time than the frames."""

import numpy as np
from msgspec.structs import replace

from nearhit.checks.screening.blank_darks import count_photons
from nearhit.checks.screening.odd_darks import SAME_EXPOSURE, exposures_of
from nearhit.questions import Answer, ask
from nearhit.scans.frames import Frames, LevelStack
from nearhit.scans.prepare.repair import noise_of
from nearhit.scans.read.layout import NO_DARKS
from nearhit.scans.scan import Scan

_LEAST_DENSITY_ERROR = 0.02
_ODD_PIXELS = 0.01  # of a frame


def ask_if_missing(scan: Scan) -> None:
    """Nothing in a scan's counts tells a camera's offset from light that passed the sample.

    Where no darks were taken, writers leave frames of one value. Those count only if named.
    """
    source, darks = scan.source, scan.layout.darks
    if not scan.flats or source.dark_path or source.dark_file_name:
        return
    level = _constant_level(darks) if darks else 0.0
    if level is None or (darks and _is_stated(darks, level, scan.flats)):
        return
    answers = [Answer({"dark_file_name": "PATH"}, "with their TIFF or HDF5 file or TIFF folder")]
    if scan.layout.format != "TIFF":
        answers += [Answer({"dark_path": "DATASET"}, "if its file holds them or their level")]
    only = f", only the zeros in {darks.stack.name}" if darks else ""
    if darks and level:
        only = f", only the constant {level:g} in {darks.stack.name}"
        home = darks.stack.paths[0] if scan.layout.format == "TIFF" else source.path
        answers += [Answer({"dark_file_name": home}, "if that is the true offset")]
    ask(
        f"found no darks for {source.path}{only}, and a camera's offset would make the sample "
        "too light",
        *answers,
        Answer({"dark_path": NO_DARKS}, "if the detector has no offset, or it was subtracted"),
    )


def with_a_counters_darks_named(scan: Scan) -> Scan:
    """For a job that can no longer be asked: its stack of zeros stands if the flats allow that."""
    flats, darks = scan.flats, scan.layout.darks
    if not (flats and darks) or min(len(flats), len(darks)) < 2 or _constant_level(darks) != 0:
        return scan
    named = replace(scan.source, dark_path=darks.stack.name)
    return Scan(named, scan.layout) if count_photons(flats) else scan


def _constant_level(darks: Frames) -> float | None:
    """The largest of their values, if each frame has only one, but for a counter or bad pixels."""
    levels = [0.0]
    for at in range(len(darks)):
        frame = darks.read(at, at + 1)
        if len(values := frame[np.isfinite(frame)]):
            levels.append(float(np.median(values)))
            if np.mean(values != levels[-1]) > _ODD_PIXELS:
                return None
    return max(levels, key=abs)


def _is_stated(darks: Frames, level: float, flats: Frames) -> bool:
    """Whether it is in a field for the offset, or the scan was computed without noise."""
    if not level and len(darks) == 1:
        return False
    if isinstance(darks.stack, LevelStack):
        return True
    return not (isinstance(flats.stack, LevelStack) or noise_of(flats.read(0, 1)[0].astype("f4")))


def ask_if_exposed_otherwise(
    scan: Scan,
    views: np.ndarray,
    darks: np.ndarray,
    signals: np.ndarray,
    attenuation: float,
    has_air: bool,
) -> None:
    """Darks of one exposure don't tell an offset from a current, which grows with the exposure.

    The patches of the `darks`, and the `signals` of the sound `views`, are shares of the flats'
    signal. Nothing is asked if the sample's mean `attenuation` would hold even were all of it a
    current. Air shows what is added to a whole frame, so that part does no harm.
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

    added = darks.mean() * excess(own) / signals
    error = np.abs(added - darks.mean() * excess(on_flats).mean()).mean()
    uneven = darks.std() * abs(excess(on_flats).mean())
    beside_air = min(error, np.abs(added).mean() * -np.expm1(-abs(attenuation)) + uneven)
    harmless = _LEAST_DENSITY_ERROR * abs(attenuation)
    if (beside_air if has_air else error) > harmless:
        air = Answer({"air": "X0:X1"}, "with columns that the sample never enters")
        ask(
            f"the darks in {scan.darks.stack.name} can't suit both flats of {_seconds(on_flats)} "
            f"and projections of {_seconds(own)} if the camera has a dark current, which could "
            f"put the attenuation off by up to {error:.2g}",
            Answer({"dark_current": "none"}, "if its darks don't grow with the exposure"),
            Answer({"dark_file_name": "FILE"}, "with NXtomo darks of each exposure"),
            *[air] * bool(beside_air <= harmless),
            advice="Or correct the frames yourself, and pass them with --normalised",
        )


def _seconds(times: np.ndarray) -> str:
    return " to ".join(dict.fromkeys(f"{time:.3g}" for time in (times.min(), times.max()))) + " s"
