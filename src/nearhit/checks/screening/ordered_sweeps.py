"""Screening's passes, as a process makes them that reads frames for another."""

from nearhit.checks.screening.levels import Patches
from nearhit.checks.screening.line_sums import LineSums
from nearhit.checks.screening.outages import Search
from nearhit.checks.screening.sweep import Sweep, SweepOrder, unpacked_marks
from nearhit.scans.corrections import Corrections
from nearhit.scans.scan import Scan


def sweep_for(order: SweepOrder, scan: Scan) -> Sweep | None:
    """None if this machine's sums would differ in any bit from those of the one that asks."""
    shape = scan.projections.frame_shape
    sums = LineSums(scan, usable := unpacked_marks(order.usable, shape))
    if sums.proof != order.proof:
        return None
    if order.kind == "levels and sums":
        return sums.sweep_with(Patches(usable))
    if order.kind == "sums":
        return sums.sweep()
    search = Search(
        scan.with_corrections(Corrections(order.left_out)), sums, unpacked_marks(order.died, shape)
    )
    boxes = [(slice(*block[:2]), slice(*block[2:])) for block in order.boxes]
    return search.sweep(order.kind, boxes)
