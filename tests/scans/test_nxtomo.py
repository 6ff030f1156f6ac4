import shutil

import h5py
import numpy as np
import pint
import pytest
from nxtomo import NXtomo

from nearhit.errors import NearhitError
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.scans.making import assert_reads_as, make, read, write_exchange


def write_nxtomo(path, made, entry="entry0000"):
    """Flats before, amid and after, with an invalid frame and an alignment frame among them."""
    junk = np.full_like(made.frames[:1], 9)
    parts = [
        (made.darks, 2, None),
        (made.flats[:2], 1, None),
        (made.frames[:5], 0, made.degrees[:5]),
        (made.flats[2:3], 1, None),
        (junk, 3, None),
        (made.frames[5:], 0, made.degrees[5:]),
        (made.flats[3:], 1, None),
        (junk, -1, None),
    ]
    units = pint.get_application_registry()
    scan = NXtomo()
    scan.instrument.detector.data = np.concatenate([frames for frames, _, _ in parts])
    scan.instrument.detector.image_key_control = [key for frames, key, _ in parts for _ in frames]
    angles = [np.zeros(len(frames)) if at is None else at for frames, _, at in parts]
    scan.sample.rotation_angle = np.concatenate(angles) * units.degree
    scan.instrument.detector.x_pixel_size = 0.65 * units.micrometer
    scan.save(str(path), data_path=entry)
    return path


def test_a_file_from_the_nxtomo_package(tmp_path, made):
    path = write_nxtomo(tmp_path / "scan.nx", made)
    assert_reads_as(made, path)
    part, degrees, _ = read(path, start_proj=3, end_proj=8)
    np.testing.assert_allclose(part, made.attenuation[3:8], atol=1e-5)
    np.testing.assert_allclose(degrees, made.degrees[3:8])
    with open_scan(ScanSource(str(path), binning=1)) as scan:
        assert (scan.layout.format, scan.pixel_size) == ("NXtomo", pytest.approx(1.3))


def test_one_of_several_entries_must_be_chosen(tmp_path, made):
    path = write_nxtomo(write_nxtomo(tmp_path / "two.nx", make(seed=1), "first"), made, "second")
    with pytest.raises(NearhitError, match=r"2 scans; pass --data-path .*/first/.*/second/"):
        read(path)
    assert_reads_as(made, path, data_path="/second/instrument/detector/data")
    assert_reads_as(made, path, data_path="/second/data/data")


def test_a_master_file_that_links_an_entry(tmp_path, made):
    write_nxtomo(tmp_path / "scan.nx", made)
    with h5py.File(tmp_path / "master.nx", "w") as file:
        file["entry"] = h5py.ExternalLink("scan.nx", "entry0000")
    assert_reads_as(made, tmp_path / "master.nx")


def test_flats_and_darks_from_another_nxtomo_file(tmp_path, made):
    other = write_nxtomo(tmp_path / "references.nx", made)
    scan = write_exchange(tmp_path / "scan.h5", made, without=("data_white", "data_dark"))
    assert_reads_as(made, scan, flat_file_name=other, dark_file_name=other)


def test_a_text_file_may_list_the_projections_angles_alone(tmp_path, made):
    made.degrees += 5
    np.savetxt(tmp_path / "angles.txt", made.degrees)
    assert_reads_as(
        made, write_nxtomo(tmp_path / "s.nx", make()), angles_file=tmp_path / "angles.txt"
    )


@pytest.mark.parametrize(
    "keys, message", [([0] * 11, "11 image keys"), ([0] * 11 + [7], "key 7"), ([1] * 12, "none of")]
)
def test_bad_image_keys(exchange, keys, message):
    with h5py.File(exchange, "a") as file:
        file["keys"] = keys
    with pytest.raises(NearhitError, match=message):
        read(exchange, image_key_path="keys")


NAMED = {
    "data_path": "/entry/imaging/data",
    "image_key_path": "/entry/instrument/imaging/image_key",
    "angles_path": "/entry/imaging/gts_theta_value",
}


@pytest.mark.parametrize("options", [{}, {"data_path": NAMED["data_path"]}, NAMED])
def test_diad(outside_data, options):
    with open_scan(ScanSource(str(outside_data / "k11_diad/k11-18014.nxs"), **options)) as scan:
        means = [part.read(0, 3001).mean() for part in (scan.projections, scan.flats, scan.darks)]
        assert means == pytest.approx([38313.9, 45317.3, 99.2], abs=0.1)
        assert (len(scan.angles), len(scan.flats), len(scan.darks)) == (3001, 100, 100)
        assert np.rad2deg(scan.angles[[0, -1]]) == pytest.approx([89.995, 269.995], abs=1e-3)


def test_diad_without_its_folder_names_the_missing_file(outside_data, tmp_path):
    with pytest.raises(NearhitError, match=r"k11-18014-imaging\.h5"):
        read(shutil.copy(outside_data / "k11_diad/k11-18014.nxs", tmp_path))
