"""Small scans with a known attenuation, written without the code under test."""

import math
import os
from dataclasses import dataclass

import h5py
import numpy as np
import tifffile

from nearhit.checks.screening.screen import screen
from nearhit.scans import open_scan
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes import staging, writing


@dataclass
class Made:
    frames: np.ndarray
    flats: np.ndarray
    darks: np.ndarray
    degrees: np.ndarray
    attenuation: np.ndarray


def make(count=12, height=10, width=18, seed=0) -> Made:
    """Every pixel has its own flat and dark, so using the wrong ones gives a wrong answer."""
    rng = np.random.default_rng(seed)
    dark = rng.integers(90, 400, (height, width))
    response = rng.integers(20_000, 40_000, (height, width))
    frames = np.rint(dark + response * np.exp(-rng.uniform(0.1, 1, (count, height, width))))
    wobble = np.array([-3, 1, 5, -3])[:, None, None]
    return Made(
        frames.astype(np.uint16),
        (dark + response + wobble).astype(np.uint16),
        (dark + wobble).astype(np.uint16),
        np.arange(count) * 360 / count,
        -np.log((frames - dark) / response),
    )


def write_exchange(path, made, units="degrees", without=(), **storage):
    parts = {"data": made.frames, "data_white": made.flats, "data_dark": made.darks}
    with h5py.File(path, "w") as file:
        for name, frames in parts.items():
            if name not in without:
                file.create_dataset(f"exchange/{name}", data=frames, **storage)
        if "theta" not in without:
            file["exchange/theta"] = made.degrees
            if units:
                file["exchange/theta"].attrs["units"] = units
    return path


def bead_scan(path, axis, tilt, bead, height=40, width=64):
    """A Gaussian bead at (X, Y, Z), projected by the documented formula alone."""
    t, a = np.radians(np.arange(0, 360, 4.0))[:, None, None], math.radians(tilt)
    x, y, z = bead
    column = axis + x * np.cos(t) + y * np.sin(t)
    row = height // 2 + (y * np.cos(t) - x * np.sin(t)) * math.sin(a) + z * math.cos(a)
    rows, columns = np.ogrid[:height, :width]
    frames = np.exp(-((rows - row) ** 2 + (columns - column) ** 2) / 4).astype("f4")
    made = Made(frames, None, None, np.degrees(t).ravel(), None)
    return str(write_exchange(path, made, without=("data_white", "data_dark")))


def write_tiffs(folder, frames, name, **options):
    folder.mkdir(parents=True, exist_ok=True)
    for index, frame in enumerate(frames):
        tifffile.imwrite(folder / name.format(index), frame, **options)
    return folder


def read(path, **options):
    """Attenuation, angles in degrees and the count of repaired pixels."""
    options = {name: str(v) if hasattr(v, "suffix") else v for name, v in options.items()}
    with open_scan(ScanSource(str(path), **options)) as scan:
        raw = scan.read_raw(0, len(scan.angles))
        attenuation, repaired = Preparer(scan.source, scan.references()).prepare(raw, 0)
        assert attenuation.shape == (len(scan.angles), scan.height, scan.width)
        return attenuation, np.rad2deg(scan.angles), repaired


def screened(path, **options):
    """The corrections of a job that has no checks."""
    options = {name: str(v) if hasattr(v, "suffix") else v for name, v in options.items()}
    with open_scan(ScanSource(str(path), **options)) as scan:
        return screen(scan, checks=False).source.corrections


def assert_reads_as(made, path, **options):
    attenuation, degrees, repaired = read(path, **options)
    np.testing.assert_allclose(attenuation, made.attenuation, atol=1e-5)
    np.testing.assert_allclose(degrees, made.degrees, atol=1e-4)
    assert attenuation.dtype == np.float32
    assert repaired == 0


def begin(spec, epoch=1, run="run"):
    """A draft of the volume, as a command and the leader of an epoch make it."""
    staging.prepare(spec, run)
    staging.begin(draft := staging.Draft(spec, run, epoch), spec)
    return draft


def write_rows(draft, y0, rows):
    """`rows[y, z, x]` of the slab, in as many blocks as the format allows."""
    writer, together = writing.Writer(draft), writing.slices_together(draft.spec)
    first = draft.spec.slab[0] if draft.spec.slab else 0
    cuts = range(together - first % together, rows.shape[1], together)
    for z, values in zip([0, *cuts], np.split(rows, cuts, axis=1), strict=True):
        writer.write(writing.Block(y0, first + z, values))
    writer.commit([y0, y0 + len(rows)])


def write_volume(spec, rows):
    staging.check(spec)
    write_rows(draft := begin(spec, run=os.urandom(4).hex()), 0, rows)
    writing.finish(draft)
