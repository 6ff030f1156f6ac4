"""The whole projector, against its adjoint, exact line integrals and another code's projections."""

import h5py
import msgspec
import numpy as np
import pytest

from benchmarks.exact import solve_padded
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators import spectra
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.operators.whole import Operator
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.simulation import projector
from nearhit.lamino.solver.survey import Survey, tv_threshold

ANGLES = {
    "full turn": np.arange(48) * 2 * np.pi / 48,
    "odd count": np.arange(45) * 2 * np.pi / 45,
    "half turn": np.arange(40) * np.pi / 40,
    "uneven and unsorted": np.random.default_rng(1).uniform(-7, 7, 37),
}
SCANS = {
    "even": dict(tilt_degrees=20, height=32, width=48, slices=12),
    "odd": dict(tilt_degrees=-30, height=41, width=51, slices=11, axis=23.3),
    "two rows": dict(tilt_degrees=0, height=2, width=40, axis=17.5),
    "one row": dict(tilt_degrees=0, height=1, width=20),
    "wide": dict(tilt_degrees=25, height=10, width=21, slices=6, grid=35),
    "thin slab": dict(tilt_degrees=10, height=60, width=34, slices=4),
    "blurred": dict(tilt_degrees=20, height=32, width=48, slices=12, blur=0.8),
    "blurred and level": dict(tilt_degrees=0, height=8, width=30, blur=0.8),
}


def error(found, expected):
    return np.linalg.norm(found - expected) / np.linalg.norm(expected)


def noise(*shape):
    return np.random.default_rng(shape).standard_normal(shape, np.float32)


def blobs(radius, half_depth):
    rng = np.random.default_rng(2)
    centres = rng.uniform(-1, 1, (12, 3)) * [radius, radius, half_depth]
    return projector.shapes(projector.Kind.BLOB, centres, rng.uniform(5, 8, (12, 3)), 1.0)


@pytest.mark.parametrize("angles", ANGLES)
@pytest.mark.parametrize("scan", SCANS)
def test_backproject_is_the_adjoint_and_normal_the_product(scan, angles):
    geometry = make_geometry(ANGLES[angles], weighting=0.5, **SCANS[scan])
    operator = Operator(geometry)
    volume = noise(geometry.n, geometry.nz, geometry.n)
    padded = operator.project(volume)
    data = padded + padded.std() * noise(*padded.shape)
    weighted = np.fft.ifft(np.fft.fft(data) * spectra.misfit_weights(geometry)).real
    assert np.vdot(volume, operator.backproject(data)) == pytest.approx(
        np.vdot(padded, weighted), rel=1e-5
    )

    normal, expected = operator.normal(volume), np.empty_like(volume)
    operator.z.forward(volume, operator.every_plane, operator.work)
    for p, plane in enumerate(operator.work):
        operator.planes.backproject(p, operator.planes.project(p, plane), plane)
    operator.z.adjoint(operator.work, expected)
    assert error(normal, expected) < 1e-4


@pytest.mark.parametrize("tilt", [0, 5, 20, -45])
def test_the_truth_fits_its_own_projections(tilt):
    geometry = make_geometry(ANGLES["odd count"], tilt, 64, 64, 31.3, 30, weighting=0.5)
    operator, (y, z, x) = Operator(geometry), np.ogrid[:64, :30, :64]
    volume = np.exp(-((y - 25) ** 2 + (z - 17) ** 2 + (x - 40) ** 2) / 8).astype(np.float32)
    assert error(operator.normal(volume), operator.backproject(operator.project(volume))) < 1e-4


@pytest.mark.parametrize("tilt", [0, 20, -20, 45])
@pytest.mark.parametrize(
    ("height", "width", "slices", "axis"), [(64, 64, 30, None), (63, 67, 31, 31.3)]
)
def test_matches_line_integrals(tilt, height, width, slices, axis):
    geometry = make_geometry(ANGLES["uneven and unsorted"], tilt, height, width, axis, slices)
    table = blobs(14, 6)
    expected = projector.project(table, geometry.angles, geometry.tilt, height, width, axis)
    volume = projector.sample_rows(table, geometry.n, geometry.nz)
    found = spectra.unpad(geometry, Operator(geometry).project(volume))
    assert error(found, expected) < 0.01
    # The test can tell: a tenth of a pixel is a larger error.
    shifted = msgspec.structs.replace(geometry, axis=geometry.axis + 0.1)
    assert error(spectra.unpad(shifted, Operator(shifted).project(volume)), expected) > 0.01


def test_reproduces_the_projections_of_tike(outside_data):
    with h5py.File(outside_data / "tike_chip_lamino_64.h5") as file:
        volume, expected = file["volume"][()], file["projections"][()]
        theta, tilt = file["theta"][()], float(file["tilt"][()])
    # tike's y points the other way, its angles turn the other way, and its detector has period 64.
    geometry = make_geometry(-theta, 90 - np.degrees(tilt), 64, 64, slices=64)
    geometry = msgspec.structs.replace(geometry, padded_height=64, padded_width=64, period=64)
    rows = volume[:, ::-1].transpose(1, 0, 2)
    found = np.empty((58, 64, 64), complex)
    # Its volume is complex, so all 64 planes are needed: the negative ones are conjugate in z, and
    # have the opposite tilt.
    for sign in (1, -1):
        operator = Operator(msgspec.structs.replace(geometry, tilt=sign * geometry.tilt))
        parts = np.empty((2, *operator.work.shape), np.float32)
        for part, out in zip((rows.real, rows.imag), parts, strict=True):
            operator.z.forward(part.copy(), operator.every_plane, out)
        parts[:, :, :, 1] *= sign
        planes = parts[0] + parts[1, :, :, ::-1] * np.float32([[-1], [1]])
        for p, scale in enumerate(spectra.plane_scales(geometry)):
            found[:, sign * p] = operator.planes.project(p, planes[p]) / (8 * scale)
    found = np.fft.fftshift(np.fft.ifft2(found, norm="ortho"), (1, 2))
    assert error(found, expected) < 1e-3

    # Real projections have no phase at the Nyquist frequencies, but agree on all the others.
    difference = np.fft.fft2(Operator(geometry).project(rows.real.copy()) - expected.real)
    difference[:, 32], difference[:, :, 32] = 0, 0
    assert np.linalg.norm(difference) / 64 < 1e-3 * np.linalg.norm(expected.real)


@pytest.mark.parametrize("axis", [3.4, 25.8])
@pytest.mark.parametrize(("tilt", "angles"), [(25, "full turn"), (0, "odd count")])
def test_an_offset_scan_ignores_the_columns_that_it_lacks(tilt, angles, axis):
    geometry = make_geometry(ANGLES[angles], tilt, 40, 32, axis, 8, 0.5, offset_scan=True)
    operator = Operator(geometry)
    volume, other = noise(2, geometry.n, geometry.nz, geometry.n)
    padded, normal = operator.project(volume), operator.normal(volume)
    expected = operator.backproject(padded)
    padded[..., spectra.column_shares(geometry) == 0] = 7
    assert (padded == 7).mean() > 0.3
    assert error(operator.backproject(padded), expected) < 1e-4
    assert np.vdot(other, normal) == pytest.approx(np.vdot(volume, operator.normal(other)), 1e-2)


@pytest.mark.parametrize("weighting", [0, 0.25, 0.5, 1])
@pytest.mark.parametrize("angles", ANGLES)
@pytest.mark.parametrize("scan", SCANS)
def test_lipschitz_bounds_the_norm(scan, angles, weighting):
    geometry = make_geometry(ANGLES[angles], weighting=weighting, **SCANS[scan])
    operator = Operator(geometry)
    volume = noise(geometry.n, geometry.nz, geometry.n) + 0.1
    for _ in range(30):
        volume = operator.normal(volume / np.linalg.norm(volume))
    least, most = (0.9, 3.5) if weighting else (0.99, 1.15)  # FISTA is stable above 0.75
    assert least < operator.planes.lipschitz / np.linalg.norm(volume) < most


@pytest.mark.parametrize(("tilt", "height", "slices"), [(20, 48, 28), (0, 2, None), (0, 40, 9)])
def test_inverts_line_integrals(tilt, height, slices):
    geometry = make_geometry(np.arange(90) * np.pi / 45, tilt, height, 64, 30.7, slices, 0.5)
    table = blobs(14, 5)
    data = projector.project(table, geometry.angles, geometry.tilt, height, 64, 30.7)
    found = Survey(None, noise=1, peak=1)
    weight = 1e-4 / tv_threshold(geometry, found, Operator(geometry).planes.lipschitz, 1)
    volume = solve_padded(geometry, spectra.pad(geometry, data), found, weight)
    assert error(volume, projector.sample_rows(table, geometry.n, geometry.nz)) < 0.08


def test_the_largest_planes_and_depths():
    geometry = make_geometry(np.arange(8) * np.pi / 4, 20, 2160, 2560, slices=2048)
    planes, p = Planes(geometry), geometry.planes // 2
    plane, expected = noise(2, 2560, 2, 2560)
    kernel = np.empty(planes.kernel_shape, np.float32)
    planes.kernel(p, kernel)
    planes.backproject(p, planes.project(p, plane), expected)
    planes.apply(kernel, plane)
    assert error(plane, expected) < 1e-4

    z, rows = ZTransform(geometry), noise(1, 2048, 40)
    found = np.empty((geometry.planes, 1, 2, 40), np.float32)
    z.forward(rows, np.arange(geometry.planes), found)
    assert error(found[:, 0], z.matrix @ rows[0]) < 1e-5


@pytest.mark.parametrize(("tilt", "z_offset"), [(0, 9), (25, -11), (-40, 14)])
def test_a_slab_off_the_centre(tilt, z_offset):
    geometry = make_geometry(ANGLES["odd count"], tilt, 81, 64, slices=30, z_offset=z_offset)
    table = blobs(14, 6)
    volume = projector.sample_rows(table, geometry.n, geometry.nz)
    table[:, projector.CENTRE] += [0, 0, z_offset]
    expected = projector.project(table, geometry.angles, geometry.tilt, 81, 64)
    assert error(spectra.unpad(geometry, Operator(geometry).project(volume)), expected) < 0.01
