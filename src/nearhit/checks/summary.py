"""What a scan holds, for a person to check before solving."""

from typing import Any

import msgspec
import numpy as np

from nearhit import waits
from nearhit.checks.instrument import corrected
from nearhit.errors import NearhitError
from nearhit.scans.corrections import Corrections
from nearhit.scans.frames import Frames
from nearhit.scans.log_bias import without_log_bias
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan

_SAMPLED_PROJECTIONS = 5


@waits.on(waits.SCAN)
def summarise(scan: Scan) -> dict[str, Any]:
    """Plain values, from the files' structure, a job's screening and a few prepared projections."""

    def origin(frames: Frames | None) -> dict[str, Any] | None:
        return None if frames is None else {"count": len(frames), "from": frames.stack.name}

    try:
        scan, fault = corrected(scan), None
    except NearhitError as error:
        scan, fault = corrected(scan, checks=False), str(error)
    scan = without_log_bias(scan)
    corrections = scan.source.corrections or Corrections()
    preparer = Preparer(scan.source, scan.references())
    picks = np.unique(np.linspace(0, len(scan.angles) - 1, _SAMPLED_PROJECTIONS).astype(int))
    prepared = [preparer.prepare(scan.read_raw(at, at + 1), at) for at in picks.tolist()]
    frames = np.concatenate([preparer.in_band(frame) for frame, _ in prepared])
    stack = scan.projections.stack
    return {
        "format": scan.layout.format,
        "projections": origin(scan.projections),
        "flats": origin(scan.flats),
        "darks": origin(scan.darks),
        "normalised": scan.source.normalised,
        "frame_shape": stack.shape[1:],
        "dtype": stack.dtype.name,
        "prepared_shape": (scan.height, scan.width),
        "pixel_size_um": scan.pixel_size,
        "angles_from": scan.angles_origin,
        "angles_degrees": np.rad2deg(scan.angles).round(9).tolist(),
        "sampled_projections": len(picks),
        "attenuation": [float(frames.min()), float(frames.mean()), float(frames.max())],
        "repaired_pixels": sum(count for _, count in prepared),
        "left_out": msgspec.to_builtins(corrections.left_out),
        "mended": corrections.describe(),
        "fault": fault,
    }


def describe(summary: dict[str, Any]) -> str:
    def origin(part: str, otherwise: str = "") -> str:
        found = summary[part]
        return f"{found['count']} from {found['from']}" if found else otherwise

    unused = summary["normalised"] and f"not used: the frames are {summary['normalised']}"
    size, sampled = summary["pixel_size_um"], f"in {summary['sampled_projections']} projections"
    low, mean, high = summary["attenuation"]
    lines = {
        "Format": summary["format"],
        "Projections": origin("projections"),
        "Flats": origin("flats", unused),
        "Darks": origin("darks", unused or "none found, so taken as zero"),
        "Frames": "{} rows × {} columns of {}".format(*summary["frame_shape"], summary["dtype"]),
        "Prepared": "{} rows × {} columns".format(*summary["prepared_shape"]),
        "Pixel size": f"{size:g} µm" if size else "unknown; pass --pixel-size to record it",
        "Angles": _describe_angles(np.array(summary["angles_degrees"])),
        "Angles from": summary["angles_from"],
        "Attenuation": f"{low:.3g} to {high:.3g}, mean {mean:.3g}, {sampled}",
        "Repaired": f"{summary['repaired_pixels']} pixels {sampled}",
    }
    rows = [*lines.items(), *(("Mended", line) for line in summary["mended"])]
    if summary["fault"]:
        rows.append(("Fault", summary["fault"]))
    return "\n".join(f"{label:<13}{text}" for label, text in rows)


def _describe_angles(degrees: np.ndarray) -> str:
    steps = np.diff(degrees)
    gaps = np.diff(np.sort(degrees))
    even = np.ptp(gaps) <= 0.02 * gaps.mean()
    spacing = f"{gaps.mean():.4g}°" if even else f"{gaps.min():.4g}° to {gaps.max():.4g}°"
    order = "" if (steps >= 0).all() else ", falling" if (steps <= 0).all() else ", unsorted"
    return f"{degrees.min():.6g}° to {degrees.max():.6g}° in steps of {spacing}{order}"
