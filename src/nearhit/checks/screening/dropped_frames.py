"""Frames that the camera took but that were never stored, as its own frame numbers show.

In a fly scan the stage turns on meanwhile, so even angles would be wrong for every later frame.
"""

import numpy as np

from nearhit.questions import Answer, ask
from nearhit.scans.read.layout import FrameNumbers
from nearhit.scans.scan import Scan

_EACH_ANGLE = "with one angle for each stored projection"


def check(scan: Scan) -> None:
    """Stop if the chosen projections' angles go on evenly where frames were lost."""
    layout, source = scan.layout, scan.source
    listed = layout.angles if source.angle_step is None else None
    counts = len(layout.projections), layout.projections.stack.shape[0]
    is_complete = listed is not None and len(listed.values) in counts
    if layout.frame_numbers is None or (is_complete and source.skip_angles is not None):
        return
    turned = np.abs((np.diff(scan.angles) + np.pi) % (2 * np.pi) - np.pi)
    if fault := layout.frame_numbers.fault:
        if len(turned) and np.ptp(turned) < np.median(turned) / 4:
            ask(
                f"{fault}, so nothing shows whether the camera dropped frames",
                Answer({"angles_file": "FILE", "skip_angles": 0}, _EACH_ANGLE),
                advice="Or restore the frame numbers",
            )
        return
    if is_complete and (np.diff(np.sort(layout.frame_numbers.values)) == 1).all():
        return  # all are there, though they may be stored in the order of their angles
    lost = _lost_after(layout.frame_numbers, scan.projections.indices)
    if is_complete and 2 * np.count_nonzero(lost) > len(lost):
        return  # a camera that ran freely, and was read at each angle
    usual = np.median(turned[lost == 0] if (lost == 0).any() else turned)
    if not len(ignored := np.flatnonzero((lost > 0) & (np.abs(turned - usual) < usual / 4))):
        return
    at, others = ignored[0], int(lost.sum() - lost[ignored[0]])
    ask(
        f"the camera's frame numbers in {source.path} show {lost[at]} dropped after projection "
        f"{scan.numbers[at]}{f', and {others} elsewhere' * bool(others)}, but the angles "
        f"({scan.angles_origin}) go on evenly there, so the later ones would be wrong",
        Answer({"angles_file": "FILE"}, _EACH_ANGLE),
        *[Answer({"skip_angles": 0}, "if the stage did not turn meanwhile")] * is_complete,
    )


def _lost_after(numbers: FrameNumbers, indices: np.ndarray) -> np.ndarray:
    """How many frames are missing between each of the stack's frames at `indices` and the next."""
    steps = np.diff(numbers.values[indices[0] : indices[-1] + 1])
    # A camera may sum several exposures into each frame, and its counter may start again.
    stride = steps.min(where=steps > 0, initial=np.inf)
    lost = np.where(steps > 0, np.rint(steps / stride) - 1, 0).astype(int)
    # The stage waits for flats and darks, whatever else the camera takes meanwhile.
    paused = np.diff(np.searchsorted(numbers.pauses, indices)) > 0
    return np.where(paused, 0, np.add.reduceat(lost, indices[:-1] - indices[0]))
