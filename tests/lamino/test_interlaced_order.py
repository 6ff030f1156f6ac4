"""Interlaced turns whose list of angles was sorted."""

import numpy as np
import pytest

from nearhit.lamino.checks.examine import Given
from tests.lamino.test_examine import TURN, sheet, verdict


@pytest.mark.parametrize("turns", [2, 3])
def test_interlaced_frames_with_sorted_angles_stop(turns):
    taken = np.argsort(np.arange(len(TURN)) % turns, kind="stable")
    assert verdict(sheet()[taken], TURN, Given(25, 50.3)).finding.cause == "order"
    assert verdict(sheet()[taken], TURN[taken], Given(25, 50.3)).finding is None
