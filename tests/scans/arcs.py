"""Wide scans under changing beams, and their errors after screening."""

import numpy as np
import pytest

from nearhit.checks.screening.screen import screen
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.solver import margin
from nearhit.questions import OpenQuestions
from nearhit.scans import open_scan
from nearhit.scans.corrections import Corrections
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.source import ScanSource
from tests.scans.making import Made
from tests.scans.screened import (
    COUNT,
    HEIGHT,
    TRUTH,
    WIDTH,
    scan_with,
)

TILT = -30
TIME = np.linspace(0, 1, COUNT)
BEAMS = {
    "steady": np.ones(COUNT),
    "straight": 1 - 0.2 * TIME,
    "fast at first": 0.7 + 0.3 * np.exp(-4 * TIME),
    "refilled": 1 - 0.12 * (2.6 * TIME % 1),
    "a step": np.where(TIME < 0.6, 1, 0.9),
    "rising": 1 + 0.12 * TIME,
}


def wide_scan(arc, beam=1.0, flats=(1.0,) * 6, base=0.2):
    """A sheet with spots, seen under the `TILT`. `base` may change from view to view."""
    rng, degrees = np.random.default_rng(2), TIME * arc
    spots = rng.uniform(-40, 40, (300, 2)) @ [1, 1j] * np.exp(1j * np.radians(degrees))[:, None]
    across = np.exp(-((np.arange(WIDTH) - WIDTH / 2 - spots.real[..., None]) ** 2) / 6)
    down = np.exp(-((np.arange(HEIGHT) - HEIGHT / 2 - spots.imag[..., None] / 2) ** 2) / 6)
    truth = 0.05 * down.swapaxes(1, 2) @ across + np.reshape(base, (-1, 1, 1))
    made = scan_with(np.reshape(beam, (-1, 1, 1)) * np.exp(TRUTH - truth), flats)
    return Made(made.frames, made.flats, made.darks, degrees, truth), truth


def for_a_job(path, tilt=TILT, checks=True, **options):
    """The corrections. Only a job asks about its beam."""
    with open_scan(ScanSource(str(path), **options)) as scan:
        return screen(scan, checks, tilt=tilt).source.corrections or Corrections()


def assert_asks(path, **options):
    with pytest.raises(OpenQuestions, match=r"--beam steady .* --beam changing .* --air"):
        for_a_job(path, **options)


def errors(path, truth, **options):
    """Each chosen view's mean error in attenuation, after screening and the nodes' fit."""
    with open_scan(ScanSource(str(path), **options)) as opened:
        scan = screen(opened, tilt=TILT)
        corrections, raw = (
            scan.source.corrections or Corrections(),
            scan.read_raw(0, len(scan.angles)),
        )
        assert not corrections.left_out
        found = Preparer(scan.source, scan.references()).prepare(raw, 0)[0]
    g = make_geometry(scan.angles, TILT, HEIGHT, WIDTH, slices=4, grid=64)
    beam = corrections.level_views
    if beam and (means := margin.solve_coarse(g, found, beam=beam).steady):
        means.restore(found, g.angles)
    return (found - truth[scan.numbers]).mean(axis=(1, 2))


def offset_once_asked(path, truth, **options):
    """The run must ask, and is told that the beam changed."""
    assert_asks(path, **options)
    return offset(path, truth, beam="changing", **options)


def offset(path, truth, **options):
    return np.sqrt(np.mean(errors(path, truth, **options) ** 2))
