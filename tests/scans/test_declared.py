"""Files that follow their format's own rules: flips, `axes`, virtual datasets and shapes."""

import h5py
import numpy as np
import pint
import pytest
import tifffile
from nxtomo import NXtomo

from nearhit.errors import NearhitError
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.scans.making import assert_reads_as, make, read, write_exchange


def write_flipped(path, made, up_down, left_right, style):
    scan, detector = NXtomo(), "entry/instrument/detector"
    frames = np.concatenate([made.darks, made.flats, made.frames])
    view = np.s_[:, :: -1 if up_down else 1, :: -1 if left_right else 1]
    scan.instrument.detector.data = np.ascontiguousarray(frames[view])
    scan.instrument.detector.image_key_control = [2] * 4 + [1] * 4 + [0] * len(made.frames)
    degree = pint.get_application_registry().degree
    scan.sample.rotation_angle = np.r_[np.zeros(8), made.degrees] * degree
    if style != "flags":
        scan.instrument.detector.set_transformation_from_ud_flipped(up_down)
        scan.instrument.detector.set_transformation_from_lr_flipped(left_right)
    scan.save(str(path), data_path="entry")
    with h5py.File(path, "a") as file:
        if style == "flags":
            file.pop(f"{detector}/transformations", None)
            file[f"{detector}/x_flipped"], file[f"{detector}/y_flipped"] = left_right, up_down
        if style == "z up":
            del file["entry"].attrs["NeXus_Coordinate_System"]
            file[f"{detector}/transformations/ry"].attrs["vector"] = [0, 0, 1]
            file[f"{detector}/transformations/rx"].attrs["vector"] = [0, 1, 0]
    return path


@pytest.mark.parametrize("style", ["y up", "z up", "flags"])
@pytest.mark.parametrize("up_down", [False, True])
@pytest.mark.parametrize("left_right", [False, True])
def test_declared_flips_are_undone(tmp_path, made, up_down, left_right, style):
    assert_reads_as(made, write_flipped(tmp_path / "s.nx", made, up_down, left_right, style))


def turn(angle, vector, units="deg"):
    return angle, {"transformation_type": "rotation", "vector": vector, "units": units}


DISTANCE = 0.1, {"transformation_type": "translation", "vector": [0, 0, 1], "units": "m"}


def write_mirrored(path, made, declared):
    """NXtomo that is stored left to right, with these datasets under its detector."""
    with h5py.File(path, "w") as file:
        detector = file.create_group("entry/instrument/detector")
        detector["data"] = np.concatenate([made.darks, made.flats, made.frames])[:, :, ::-1]
        detector["image_key"] = [2] * 4 + [1] * 4 + [0] * len(made.frames)
        file["entry/sample/rotation_angle"] = np.r_[np.zeros(8), made.degrees]
        for name, value in declared.items():
            detector[name], attributes = value if isinstance(value, tuple) else (value, {})
            detector[name].attrs.update(attributes)
    return path


@pytest.mark.parametrize(
    "declared",
    [
        {"x_flipped": True, "transformations/distance": DISTANCE},
        {"x_flipped": True, "transformations/yaw": turn(0.0, [0, 1, 0])},
        {"x_flipped": [1], "y_flipped": 0, "transformations/ry": turn(180, [0, 1, 0])},
        {"x_flipped": "True", "y_flipped": "False"},
        {"transformations/a": turn(-np.pi, [1e-16, -1, 0], "rad")},
        {"transformations/a": turn(180, [1, 0, 0]), "transformations/b": turn(180, [0, 0, 1])},
        {"depends_on": "mount/mirror", "mount/mirror": turn(180, [0, 1, 0])},
    ],
)
def test_a_flip_is_found_wherever_it_is_declared(tmp_path, made, declared):
    assert_reads_as(made, write_mirrored(tmp_path / "s.nx", made, declared))


def test_a_flip_is_found_from_a_link_to_the_frames(tmp_path, made):
    path = write_mirrored(tmp_path / "s.nx", made, {"x_flipped": True})
    with h5py.File(path, "a") as file:
        file["entry/data/data"] = h5py.SoftLink("/entry/instrument/detector/data")
        file.move("entry/instrument/detector/image_key", "entry/data/image_key")
    assert_reads_as(made, path)


@pytest.mark.parametrize(
    "declared, message",
    [
        ({"x_flipped": True, "transformations/ry": turn(0, [0, 1, 0])}, "true, but .* no left-"),
        ({"x_flipped": False, "transformations/ry": turn(180, [0, 1, 0])}, "false, but .* a left-"),
        ({"x_flipped": "left"}, "'left', neither true nor false"),
        ({"transformations/a": turn(180, [1, 1, 0])}, r"half turn about \[1, 1, 0\]"),
    ],
)
def test_a_doubtful_flip_is_asked_about(tmp_path, made, declared, message):
    path = write_mirrored(tmp_path / "s.nx", made, declared)
    with pytest.raises(NearhitError, match=f"{message}.*--flip"):
        read(path)
    assert_reads_as(made, path, flip="left-right")


def test_rows_and_columns_count_in_the_stored_frames(tmp_path, made):
    path = write_flipped(tmp_path / "s.nx", made, True, True, "y up")
    np.testing.assert_allclose(read(path, end_row=4)[0], made.attenuation[:, 6:], atol=1e-5)
    with open_scan(ScanSource(str(path))) as scan:
        assert (scan.axis(5), scan.column(12), scan.axis()) == (12, 5, 9)
        np.testing.assert_array_equal(scan.band(range(1, 4)).read_raw(0, 12), made.frames[:, 1:4])


@pytest.mark.parametrize("axes", ["y:theta:x", "x:y:theta", "theta:x:y", ["y", "theta", "x"]])
@pytest.mark.parametrize("storage", [{}, {"chunks": (2, 3, 4), "compression": "gzip"}])
def test_declared_axes_are_honoured(tmp_path, axes, storage):
    made, stored = make(), make()
    names = axes.split(":") if isinstance(axes, str) else axes
    order = [["theta", "y", "x"].index(name) for name in names]
    for part in ("frames", "flats", "darks"):
        setattr(stored, part, getattr(made, part).transpose(order))
    path = write_exchange(tmp_path / "s.h5", stored, **storage)
    with h5py.File(path, "a") as file:
        for name in ("data", "data_white", "data_dark"):
            file["exchange"][name].attrs["axes"] = axes
    assert_reads_as(made, path)
    part = read(path, start_row=3, end_row=8, start_proj=2)[0]
    np.testing.assert_allclose(part, made.attenuation[2:, 3:8], atol=1e-5)


def test_undeclared_sinograms_are_not_offered_skipped_angles(tmp_path, made):
    made.frames = made.attenuation.swapaxes(0, 1)
    path = write_exchange(tmp_path / "s.h5", made, without=("data_white", "data_dark"))
    with pytest.raises(NearhitError, match=r"12 angles for 10 .*sinograms") as error:
        read(path, normalised="attenuation")
    assert "--skip-angles" not in str(error.value)


def make_virtual(path, name, parts):
    with h5py.File(path, "a") as file, h5py.File(path.with_name("source.h5"), "w") as sources:
        sources["values"] = values = file["exchange"].pop(name)[()]
        layout = h5py.VirtualLayout(values.shape, values.dtype)
        for part in parts:
            layout[part] = h5py.VirtualSource("source.h5", "values", values.shape)[part]
        file["exchange"].create_virtual_dataset(name, layout)


@pytest.mark.parametrize("name", ["data", "data_white", "data_dark", "theta"])
@pytest.mark.parametrize("parts", [[np.s_[:2]], [np.s_[::2]], [np.s_[:3], np.s_[:3]], []])
def test_a_virtual_dataset_must_be_wholly_mapped(exchange, name, parts):
    make_virtual(exchange, name, parts)
    with pytest.raises(
        NearhitError, match=rf"{name} is not wholly mapped|mapped .*{name}|{name} .*never"
    ):
        read(exchange)


def test_unmapped_rows_are_named(exchange):
    make_virtual(exchange, "data", [np.s_[:7], np.s_[7:, :9]])
    with pytest.raises(NearhitError, match=r"frame 7 of .* is not wholly mapped"):
        read(exchange)
    assert len(read(exchange, end_proj=7)[0]) == 7


def test_interleaved_sources_cover_a_virtual_dataset(exchange, made):
    make_virtual(exchange, "data", [np.s_[::2], np.s_[1::2, :4], np.s_[1::2, 4:]])
    assert_reads_as(made, exchange)
    with open_scan(ScanSource(str(exchange))) as scan:
        assert scan.paths() == [str(exchange), str(exchange.with_name("source.h5"))]


@pytest.mark.parametrize(
    "name, shape",
    [
        ("data", (10**10, 10, 18)),
        ("data", (12, 10**6, 10**6)),
        ("data_white", (10**9, 10, 18)),
        ("data_dark", (10**6, 10**6)),
        ("theta", (10**11,)),
    ],
)
def test_enormous_datasets_are_refused(exchange, name, shape):
    with h5py.File(exchange, "a") as file:
        del file["exchange"][name]
        dataset = file["exchange"].create_dataset(name, shape, "u2", chunks=(4,) * len(shape))
        dataset[(0,) * len(shape)] = 1
    with pytest.raises(NearhitError, match=rf"{name} declares .* limit"):
        read(exchange)


@pytest.mark.parametrize("index, message", [(0, "limits are"), (1, "the frames before it")])
def test_enormous_tiffs_are_refused(tmp_path, made, index, message):
    for number, frame in enumerate(made.frames):
        tifffile.imwrite(tmp_path / f"{number}.tif", frame, metadata=None)
    with tifffile.TiffFile(tmp_path / f"{index}.tif", mode="r+") as file:
        for tag in ("ImageWidth", "ImageLength", "RowsPerStrip"):
            file.pages[0].tags[tag].overwrite(10**6, dtype="I")
    with pytest.raises(NearhitError, match=message):
        read(tmp_path, angle_step=30.0, normalised="transmission")


@pytest.mark.parametrize("role", ["flat", "dark"])
@pytest.mark.parametrize("dataset", [None, "entry/instrument/detector/data"])
@pytest.mark.parametrize("flipped", [False, True])
def test_the_flips_of_a_file_of_references_count(tmp_path, made, role, dataset, flipped):
    scan = write_flipped(tmp_path / "s.nx", made, False, flipped, "flags")
    for name, theirs in ("alike.nx", flipped), ("unlike.nx", not flipped):
        write_flipped(tmp_path / name, made, False, theirs, "flags")
    option, place = f"{role}_file_name", {f"{role}_path": dataset}
    assert_reads_as(made, scan, **{option: tmp_path / "alike.nx"}, **place)
    with pytest.raises(NearhitError, match=r"different orientations.*--flip"):
        read(scan, **{option: tmp_path / "unlike.nx"}, **place)


@pytest.mark.parametrize("width", [10, 18])
@pytest.mark.parametrize("storage", [{}, {"compression": "gzip"}])
def test_the_axes_of_a_single_flat_and_dark_are_honoured(tmp_path, width, storage):
    made, stored = make(width=width), make(width=width)
    stored.frames = made.frames.swapaxes(1, 2)
    stored.flats, stored.darks = made.flats.mean(axis=0).T, made.darks.mean(axis=0).T
    with h5py.File(path := write_exchange(tmp_path / "s.h5", stored, **storage), "a") as file:
        file["exchange/data"].attrs["axes"] = "theta:x:y"
    with pytest.raises(NearhitError, match=r"data_white (has no `axes`|are 18×10)"):
        read(path)
    with h5py.File(path, "a") as file:
        file["exchange/data_white"].attrs["axes"] = file["exchange/data_dark"].attrs["axes"] = "x:y"
    assert_reads_as(made, path)
    part = read(path, start_row=3, end_row=8)[0]
    np.testing.assert_allclose(part, made.attenuation[:, 3:8], atol=1e-5)
