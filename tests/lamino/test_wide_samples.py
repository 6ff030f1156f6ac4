"""The survey, the margin fill and the solver together, against the truth and a slow reference."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks import wide_samples
from benchmarks.exact import solve_padded
from benchmarks.truth import Case, Truth
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.simulation import projector
from nearhit.lamino.simulation.scan import Simulation, Simulator


def tissue(**options):
    return Simulation(**{"phantom": "tissue", "size": 48, "dose": 1e5, "angles": 71} | options)


def centre_errors(simulator, *volumes):
    centre = Truth(simulator, within=simulator.width / 4)
    return [centre.errors(volume).detail for volume in volumes]


@pytest.mark.parametrize(("phantom", "tilt"), [("tissue", 20), ("chip", -30)])
def test_the_centre_is_as_good_as_with_the_true_detector_extent(phantom, tilt):
    simulator = Simulator(tissue(phantom=phantom, tilt=tilt, sample_width=2.5))
    case = Case(simulator)
    volumes = wide_samples.solve(case), wide_samples.reference(case, 80)
    ours, reference = centre_errors(simulator, *volumes)
    assert ours < wide_samples.CENTRE_SLACK * reference


def test_a_long_strip_is_not_mistaken_for_a_disc():
    spec = tissue(sample_width=2.5)
    disc = Simulator(spec).phantom
    strip = projector.shapes(projector.Kind.BOX, [0, 0, 0], [56, 18, disc.thickness / 2], 1)
    strip[:, projector.DENSITY] = disc.shapes[0, projector.DENSITY]
    features = disc.shapes[abs(disc.shapes[:, 2]) + disc.shapes[:, 4] < 18]
    phantom = replace(disc, shapes=np.concatenate([strip, features]), faint=disc.faint[:0])
    case = Case(Simulator(spec, phantom))
    ours, reference = wide_samples.solve(case), wide_samples.reference(case, 80)
    assert case.truth.errors(ours).detail < 1.15 * case.truth.errors(reference).detail


@pytest.mark.parametrize("width", [None, 1.05, 1.5])
def test_untilted_a_tall_sample_keeps_its_attenuation(width):
    tall = Simulator(tissue(slices=40, sample_width=width)).phantom
    case = Case(Simulator(tissue(slices=12, tilt=0), replace(tall, faint=tall.faint[:0])))
    assert (case.survey.grid is None) == (width is None)
    crop = case.geometry(0).crop
    middle = np.s_[12:36, :, 12:36]
    found, expected = wide_samples.solve(case)[crop, :, crop][middle], case.truth.volume[middle]
    np.testing.assert_allclose(found.mean(axis=(0, 2)), expected.mean(axis=(0, 2)), rtol=0.1)


def test_a_slab_off_the_detectors_centre_is_filled_in_its_place():
    spec = tissue(sample_width=2.5, height=44)
    centred = Simulator(spec)
    raised = centred.phantom.shapes.copy()
    raised[:, 3] += 7
    volumes = []
    for offset, phantom in [(0, None), (7, replace(centred.phantom, shapes=raised))]:
        case = Case(Simulator(spec, phantom))
        geometry = make_geometry(centred.angles, 20, 44, 48, None, 12, 0.5, 64, offset)
        volumes.append(solve_padded(geometry, case.padded(geometry), case.survey))
    usual, moved = centre_errors(centred, *volumes)
    assert moved < 1.05 * usual < 0.3
