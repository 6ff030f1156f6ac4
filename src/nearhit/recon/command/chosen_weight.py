"""`--tv-weight auto` in the command, before the nodes have settled the axis and the roll."""

import math
from functools import partial

from msgspec.structs import replace

from nearhit.checks.geometry.examine import Given
from nearhit.engine.problem import Problem
from nearhit.recon.command.small_copies import small_copies
from nearhit.recon.job.spec import Request
from nearhit.recon.start.held_out import choose_weight
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan


def with_chosen_weight(scan: Scan, problem: Problem, request: Request) -> tuple[Problem, str]:
    """The problem with the weight that suits the scan, and a notice."""
    axis, roll = problem.geometry.axis, request.roll or 0.0
    with small_copies(scan) as copies:
        if copies.sampling.is_enough:
            verdict = copies.examine(Given(request.tilt, request.axis, request.roll))
            axis, roll = axis if verdict.axis is None else verdict.axis, verdict.roll
    preparer = Preparer(scan.source, scan.references())
    view = partial(preparer.view, scan, chain=preparer.chain.rolled(axis, math.radians(roll)))
    weight = choose_weight(view, replace(problem.geometry, axis=axis), problem.nonnegative)
    notice = f"chose --tv-weight {weight:g}, by held-out views on a small copy of the scan"
    notice += ". That lowers the noise, but faint features keep more contrast at 1" * (weight > 1)
    return replace(problem, tv_weights=(weight,)), notice
