"""What a NeXus file declares holds wherever it lies, and however its frames are named."""

import h5py
import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.scans.making import assert_reads_as, read, write_exchange

DETECTOR = "/entry/instrument/detector"
KEYS = [2] * 4 + [1] * 4 + [0] * 12
TIMES = [0.2] * 8 + [0.1] * 12


def nxtomo(path, made, **declared):
    with h5py.File(path, "w") as file:
        frames = np.concatenate([made.darks, made.flats, made.frames])
        file.create_group(DETECTOR).update({"data": frames, "image_key": KEYS} | declared)
        file["entry/sample/rotation_angle"] = np.r_[np.zeros(8), made.degrees]
    return path


def found(path, **options):
    """The projections' exposure, the flats' and the flips."""
    with open_scan(ScanSource(str(path), **options)) as scan:
        times = [set(each.exposures[each.indices]) for each in (scan.projections, scan.flats)]
        return *times, scan.layout.flips


@pytest.mark.parametrize("key", [0, 1])
def test_flats_named_by_their_path_keep_their_exposure(tmp_path, made, key):
    path = nxtomo(tmp_path / "s.nx", made, count_time=0.1)
    frames = {"data": np.concatenate([made.darks, made.flats]), "image_key": [2] * 4 + [key] * 4}
    flats = str(nxtomo(tmp_path / "f.nx", made, count_time=0.3, **frames))
    options = {"flat_file_name": flats, "flat_path": f"{DETECTOR}/data"}
    assert found(path, **options)[:2] == ({0.1}, {0.3})
    assert_reads_as(made, path, **options)


def test_a_key_from_another_device(tmp_path, made):
    path = nxtomo(tmp_path / "s.nx", made, count_time=TIMES, x_flipped=True)
    with h5py.File(path, "a") as file:
        file.move(f"{DETECTOR}/image_key", key := "/entry/instrument/stage/image_key")
    options = {"data_path": f"{DETECTOR}/data", "image_key_path": key}
    assert found(path, **options) == ({0.1}, {0.2}, (False, True))


def test_declarations_on_the_detector_that_the_frames_link_to(tmp_path, made):
    with h5py.File(path := nxtomo(tmp_path / "s.nx", made), "a") as file:
        camera = {"data": file[f"{DETECTOR}/data"], "count_time": TIMES, "y_flipped": True}
        file.create_group("raw/instrument/camera").update(camera)
    assert found(path) == ({0.1}, {0.2}, (True, False))


@pytest.mark.parametrize(
    "name, option", [("count_time", {"bright_ratio": 1.0}), ("x_flipped", {"flip": "none"})]
)
def test_a_declaration_in_a_missing_file(tmp_path, made, name, option):
    path = nxtomo(tmp_path / "s.nx", made, **{name: h5py.ExternalLink("gone.h5", "x")})
    with pytest.raises(NearhitError, match=rf"{name} links to x in gone\.h5.* pass --"):
        read(path)
    assert_reads_as(made, path, **option)


def test_an_image_key_beside_exchange_data(tmp_path, made):
    with h5py.File(path := nxtomo(tmp_path / "s.h5", made), "a") as file:
        file.move(DETECTOR, "exchange")
        file.move("entry/sample/rotation_angle", "exchange/theta")
        file["exchange/data_white"] = made.flats
    assert_reads_as(made, path)


@pytest.mark.parametrize("keys", [[0] * 12, KEYS])
def test_an_image_key_that_sorts_nothing(exchange, made, keys):
    with h5py.File(exchange, "a") as file:
        file["exchange/image_key"] = keys
    assert_reads_as(made, exchange)


def test_an_image_key_that_was_not_written_to_its_end(tmp_path, made):
    with h5py.File(path := nxtomo(tmp_path / "s.nx", made), "a") as file:
        del file[f"{DETECTOR}/image_key"]
        file[DETECTOR].create_dataset("image_key", (20,), "i4", chunks=(4,))[:16] = KEYS[:16]
    with pytest.raises(NearhitError, match=r"key of frame 16 .* never written"):
        read(path)


@pytest.mark.parametrize(
    "vector, sign",
    [((0, 1, 0), 1), ((0, -1, 0), -1), ((0, 0.9, -0.4), 1), ((0, -0.9, 0.4), -1), ((0, 0, -1), -1)],
)
def test_a_rotation_about_the_reversed_axis(tmp_path, made, vector, sign):
    with h5py.File(path := nxtomo(tmp_path / "s.nx", made), "a") as file:
        file["entry/sample/rotation_angle"].attrs["vector"] = vector
    np.testing.assert_allclose(read(path)[1], sign * made.degrees)


def test_oblong_pixels_are_refused(tmp_path, made):
    with h5py.File(path := nxtomo(tmp_path / "s.nx", made), "a") as file:
        for axis, size in {"x": 1.0, "y": 2.0}.items():
            file[DETECTOR].create_dataset(f"{axis}_pixel_size", data=size).attrs["units"] = "um"
    with pytest.raises(NearhitError, match=r"1 µm wide and 2 µm high.*--pixel-size"):
        read(path)
    assert_reads_as(made, path, pixel_size=1.0)


def test_a_linked_detector_and_a_name_that_is_not_utf8(tmp_path, made):
    nxtomo(tmp_path / "camera.nx", made)
    with h5py.File(path := nxtomo(tmp_path / "s.nx", made), "a") as file:
        del file[DETECTOR]
        file[DETECTOR] = h5py.ExternalLink("camera.nx", DETECTOR)
        file["entry/sample"].create_dataset("T (°C)".encode("latin-1"), data=21.0)
    assert_reads_as(made, path)
    with h5py.File(path := write_exchange(tmp_path / "s.h5", made), "a") as file:
        file.create_dataset("°".encode("latin-1"), data=21.0)
    assert_reads_as(made, path)


@pytest.mark.parametrize("units, size", [("nanometre", 0.05), ("micrometers", 50), ("ly", None)])
def test_the_samples_pixel_size_is_never_the_cameras(tmp_path, made, units, size):
    with h5py.File(path := nxtomo(tmp_path / "s.nx", made), "a") as file:
        file[DETECTOR].create_dataset("x_pixel_size", data=6.5).attrs["units"] = "um"
        file.create_dataset("entry/sample/x_pixel_size", data=50).attrs["units"] = units
    with open_scan(ScanSource(str(path))) as scan:
        assert scan.pixel_size == size


@pytest.mark.parametrize("count_time", [0.103, 100.0])
@pytest.mark.parametrize("options", [{}, {"flat_path": "/exchange/data_white"}])
def test_flats_share_the_projections_time_however_that_is_stated(
    tmp_path, made, count_time, options
):
    with h5py.File(path := write_exchange(tmp_path / "s.h5", made), "a") as file:
        file["measurement/instrument/detector/exposure_time"] = 0.1
        file.create_group(DETECTOR).update(data=file["exchange/data"], count_time=count_time)
    projections, flats, _ = found(path, **options)
    assert [*flats] == pytest.approx([*projections])


@pytest.mark.parametrize("vector, sign", [((0, -0.4, 0.9), 1), ((0, 0.4, -0.9), -1)])
def test_a_tilted_rotation_in_a_file_whose_z_is_up(tmp_path, made, vector, sign):
    with h5py.File(path := nxtomo(tmp_path / "s.nx", made), "a") as file:
        file["entry/sample/rotation_angle"].attrs["vector"] = vector
        file[f"{DETECTOR}/transformations/gravity"] = np.nan
    np.testing.assert_allclose(read(path)[1], sign * made.degrees)
