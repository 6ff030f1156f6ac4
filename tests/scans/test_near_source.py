"""A file that declares a source too near for a parallel beam."""

import h5py
import pytest

from nearhit import NearhitError
from tests.scans.making import write_exchange
from tests.scans.screened import scan_with
from tests.scans.staged import corrections_of, nxtomo

USUAL = "entry/instrument/source/distance"


def declaring(scan, distance, units, path=USUAL, **attributes):
    with h5py.File(scan, "a") as file:
        file[path] = distance
        file[path].attrs.update(attributes | ({"units": units} if units else {}))
    return scan


@pytest.mark.parametrize(("distance", "units"), [(-2.0, "mm"), (2.0, "mm"), (-0.002, "m")])
def test_a_near_source_stops_the_run_unless_checks_are_off(tmp_path, distance, units):
    scan = declaring(nxtomo(tmp_path, 0), distance, units)
    with pytest.raises(NearhitError, match=r"source 2 mm from .* cone.* by 1\.2 pixels"):
        corrections_of(scan)
    assert not corrections_of(scan, checks=False).left_out


def test_a_near_source_is_found_among_the_transformations_of_any_nxsource(tmp_path):
    path = "entry/instrument/tube/transformations/z"
    scan = declaring(nxtomo(tmp_path, 0), 2.0, "mm", path, vector=[0, 0, -1])
    with h5py.File(scan, "a") as file:
        file["entry/instrument/tube"].attrs["NX_class"] = "NXsource"
    with pytest.raises(NearhitError, match=f"{path} puts the source 2 mm"):
        corrections_of(scan)


def test_a_near_source_is_found_in_data_exchange_without_a_pixel_size(tmp_path):
    scan = write_exchange(tmp_path / "scan.h5", scan_with())
    declaring(scan, 80.0, "mm", "measurement/instrument/source/distance")
    with pytest.raises(NearhitError, match=r"cone.*Pass --pixel-size"):
        corrections_of(scan)
    assert not corrections_of(scan, pixel_size=1.0).left_out


def test_distances_without_units_show_a_cone_by_their_magnification(tmp_path):
    scan = declaring(nxtomo(tmp_path, 0), -0.05, None)
    with h5py.File(scan, "a") as file:
        del file["entry/instrument/detector/distance"].attrs["units"]
    with pytest.raises(NearhitError, match=r"0\.05, in no known units"):
        corrections_of(scan)


@pytest.mark.parametrize(
    ("distance", "units", "options"),
    [
        (-50.0, "m", {}),
        (-50.0, None, {}),
        (0.0, "mm", {}),
        (float("nan"), "mm", {}),
        ("unknown", None, {}),
        (-2.0, "mm", {"pixel_size": 0.05}),
        (-6.0, "mm", {"binning": 1}),
    ],
)
def test_a_far_source_or_a_placeholder_passes(tmp_path, distance, units, options):
    assert not corrections_of(declaring(nxtomo(tmp_path, 0), distance, units), **options).left_out
