"""A small scan to plant faults in, and what screening makes of it."""

import h5py
import msgspec
import numpy as np
import pytest

from nearhit.checks.instrument import corrected
from nearhit.checks.screening.screen import screen
from nearhit.questions import OpenQuestions
from nearhit.scans import open_scan
from nearhit.scans.corrections import Corrections
from nearhit.scans.exclusions import parse_blocks
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.source import ScanSource
from tests.scans.making import Made

COUNT, HEIGHT, WIDTH, OPEN, DARK = 90, 24, 48, 20_000, 100
DEGREES = np.arange(COUNT) * 360 / COUNT
_ROWS, _COLUMNS = np.ogrid[:HEIGHT, :WIDTH]
_ACROSS = 24 + 9 * np.cos(np.radians(DEGREES))[:, None, None]
TRUTH = 0.8 * np.exp(-((_COLUMNS - _ACROSS) ** 2 + (_ROWS - 11) ** 2) / 60)
OWN_DARKS = {"dark_path": "exchange/data_dark"}
"""Constant darks, such as a photon counter's, count only if they are named."""
GAIN = np.random.default_rng(0).uniform(0.9, 1.1, (HEIGHT, WIDTH))


def scan_with(beam=1.0, flats=(1.0,) * 6, darks=(0.0,) * 6, dtype="u2"):
    """Each argument is the share of the full beam that reached those frames."""
    rng = np.random.default_rng(1)

    def counts(light, passed=1.0):
        light = np.asarray(light, float)
        light = light.reshape(-1, 1, 1) if light.ndim < 2 else light
        return rng.poisson(OPEN * GAIN * light * passed + DARK).astype(dtype)

    return Made(counts(beam, np.exp(-TRUTH)), counts(flats), counts(darks), DEGREES, TRUTH)


def write_keyed(path, made, flats_before=None, **extra):
    """NXtomo. Each of `extra` is a dataset's path in the entry, with `__` for `/`."""
    cut = len(made.flats) if flats_before is None else flats_before
    parts = [(made.darks, 2), (made.flats[:cut], 1), (made.frames, 0), (made.flats[cut:], 1)]
    keys = np.concatenate([np.full(len(frames), key) for frames, key in parts])
    angles = np.zeros(len(keys))
    angles[keys == 0] = made.degrees
    with h5py.File(path, "w") as file:
        file["entry/instrument/detector/data"] = np.concatenate([frames for frames, _ in parts])
        file["entry/instrument/detector/image_key"] = keys
        file["entry/sample/rotation_angle"] = angles
        for name, values in extra.items():
            file["entry/" + name.replace("__", "/")] = values
    return path


def corrections_of(path, checks=True, **options):
    with open_scan(ScanSource(str(path), **options)) as scan:
        return screen(scan, checks).source.corrections or Corrections()


def blocks_in_doubt(path, **options):
    """The blocks that screening asks about, as the answer that says they are dead names them."""
    with pytest.raises(OpenQuestions) as stop:
        corrections_of(path, **options)
    dead, _ = stop.value.questions[0].answers
    return parse_blocks(dead.options["dead_blocks"])


def assert_corrected(path, left_out=(), tolerance=0.003, **options):
    """As a node would: from the source that was sent, and in batches."""
    with open_scan(ScanSource(str(path), **options)) as scan:
        sent = msgspec.json.encode(screen(scan).source)
    source = msgspec.json.decode(sent, type=ScanSource)
    assert [(frame.kind, frame.index) for frame in source.corrections.left_out] == list(left_out)
    assert source.corrections.describe()
    kept = np.setdiff1d(np.arange(COUNT), source.corrections.dropped("projection"))
    with open_scan(source) as scan:
        preparer = Preparer(scan.source, scan.references())
        parts = [
            preparer.prepare(scan.read_raw(at, at + 7), at)[0] for at in range(0, len(kept), 7)
        ]
        np.testing.assert_allclose(np.rad2deg(scan.angles), DEGREES[kept])
    error = np.concatenate(parts) - TRUTH[kept]
    assert np.abs(error.mean(axis=(1, 2))).max() < tolerance
    assert error.std() < 0.012


def each(kind, indices):
    return [(kind, index) for index in indices]


IGNORED = "ignored the beam monitor, which the projections contradict"


def prepared(path, **options):
    """As on a node that is sent the source and the references."""
    with open_scan(ScanSource(str(path), **options)) as opened:
        scan = corrected(opened)
        source = msgspec.json.decode(msgspec.json.encode(scan.source), type=ScanSource)
    with open_scan(source) as scan:
        frames, _ = Preparer(source, scan.references()).prepare(scan.read_raw(0, COUNT), 0)
        return frames, np.degrees(scan.angles), source.corrections
