"""All that a reader finds in a scan's files is part of a job's identity, or declared harmless."""

# ruff: noqa: F811

import dataclasses
import os
import shutil
from unittest.mock import Mock

import h5py
import numpy as np
import pytest
from msgspec.structs import replace

from nearhit.errors import NearhitError
from nearhit.recon.command import same_request
from nearhit.recon.command.same_request import has_length_of, is_volume_of
from nearhit.recon.job import identity
from nearhit.recon.job.options import Options
from nearhit.scans.frames import Frames
from nearhit.scans.read.layout import FrameNumbers, Instrument, Layout, Mask, Quantity
from nearhit.scans.scan import Scan
from nearhit.state.ledger import Ledger
from tests.recon.command.asking import TURN, cluster, command, files  # noqa: F401

MASK = "measurement/instrument/detector/pixel_mask"
VIEWS = np.arange(2 * TURN)
STEPS = Quantity(np.sin(VIEWS), 1.0, "x")
CHANGED = {
    Layout: {
        "projections": lambda was: was.only(np.roll(VIEWS, 1)),
        "flats": lambda was: was.only(np.arange(1)),
        "darks": lambda was: was.only(np.arange(1)),
        "angles": lambda was: dataclasses.replace(was, values=was.values + 1),
        "flips": lambda _: (True, False),
        "invalid": lambda _: (3,),
        "instrument": lambda _: Instrument(energy=STEPS),
        "read_mask": lambda _: lambda: Mask(np.eye(99, dtype=bool)[: SHAPE[0], : SHAPE[1]], ""),
    },
    Frames: {
        "indices": lambda was: np.roll(was, 1),
        "exposures": lambda _: 1.0 + VIEWS,
        "monitor": lambda _: 1.0 + VIEWS,
        "monitor_is_rate": lambda _: True,
        "dates": lambda _: VIEWS,
    },
    Instrument: {
        "translations": lambda _: (dataclasses.replace(STEPS, origin="sample/x_translation"),),
        "energy": lambda _: STEPS,
        "distance": lambda _: STEPS,
        "rotations": lambda _: (STEPS,),
        "source_distance": lambda _: STEPS,
    },
    Quantity: {"values": lambda was: was + 1, "unit": lambda _: 2.0, "may_turn": lambda _: True},
}
"""For each field that counts, another value."""
ELSEWHERE = {Layout: ["pixel_size"], Frames: ["stack", "rows"]}
"""The options that choose these have tests of their own."""
HARMLESS = {
    Layout: {
        "format": "another", "notes": ("a note",), "missing_file": "frame_9.tif",
        "frame_numbers": FrameNumbers(VIEWS),
    },
    Quantity: {"origin": "another", "fault": "another"},
}  # fmt: skip
SHAPE = []


def with_field(layout, kind, name, change):
    def changed(part):
        return dataclasses.replace(part, **{name: change(getattr(part, name))})

    if kind is Layout:
        return changed(layout)
    if kind is Frames:
        return dataclasses.replace(layout, projections=changed(layout.projections))
    instrument = changed(layout.instrument) if kind is Instrument else None
    return dataclasses.replace(layout, instrument=instrument or Instrument(energy=changed(STEPS)))


@pytest.mark.parametrize("kind", CHANGED)
def test_every_field_of_a_scan_changes_the_id_or_is_declared_harmless(command, kind):
    given = command(pixel_size=1.0)
    harmless, layout = HARMLESS.get(kind, {}), given.opened.layout
    SHAPE[:] = layout.projections.stack.shape[1:]
    known = [*CHANGED[kind], *harmless, *ELSEWHERE.get(kind, ())]
    assert sorted(known) == sorted(field.name for field in dataclasses.fields(kind))

    def job(name, change):
        scan = Scan(given.opened.source, with_field(layout, kind, name, change))
        return identity.job_id(identity.identity_of(scan, given.options), given.options)

    for name, change in CHANGED[kind].items():
        assert job(name, change) != job(name, lambda was: was), name
    for name, other in harmless.items():
        assert job(name, lambda _, other=other: other) == job(name, lambda was: was), name


@pytest.fixture
def masked(command, tmp_path):
    """A command for a copy of the scan, whose own mask marks these columns."""

    def with_mask(*columns):
        with h5py.File(path := shutil.copy("scan.h5", tmp_path / f"{columns}.h5"), "a") as file:
            file[MASK] = np.zeros(file["exchange/data"].shape[1:], "u4")
            for column in columns:
                file[MASK][3, column] = 1
        return command(path=str(path))

    return with_mask


def as_0_6_0_made_it(given):
    known = {
        k: v for k, v in given.spec.identity.scan.items() if k in same_request._KNOWN_UNTIL_0_6
    }
    given.job = identity.job_id(replace(given.spec.identity, scan=known), given.options)
    given.spec = same_request.named(given.spec, given.job)
    del given.spec.volumes[0].parameters[identity.KNOWN]
    return given


def is_skipped(made, later, date=0):
    volume = Mock(parameters=made.spec.volumes[0].parameters, pixel_size=None, paths=["ones.h5"])
    os.utime("ones.h5", (date, date))
    return is_volume_of(volume, later.opened, later.options, later.spec.identity, None)


@pytest.mark.parametrize("cluster", ["small"], indirect=True)
@pytest.mark.parametrize(("first", "second"), [((), (5,)), ((5,), (6,)), ((5,), ())])
def test_the_files_own_mask_makes_another_job_and_volume(masked, first, second):
    made, later = masked(*first), masked(*second)
    assert made.store() == made.find() != later.find()
    assert is_skipped(made, made) and not is_skipped(made, later, date=1 << 32)


@pytest.mark.parametrize("cluster", ["small"], indirect=True)
def test_a_masked_job_of_0_6_0_goes_on_only_with_its_mask(cluster, masked):
    made, cleared = as_0_6_0_made_it(masked(5)), masked()
    record = Ledger(cluster.registry, job := made.store()).read()
    assert made.find() == job != masked(6).find() and made.asked.resuming(job, record)
    with pytest.raises(NearhitError, match="changed in its pixel_mask"):
        cleared.asked.resuming(cleared.find(), record)
    assert is_skipped(made, made, date=1 << 32) and not is_skipped(made, made)


@pytest.mark.parametrize(
    ("options", "labels", "has_length"),
    [
        ({"iterations": 30}, {"iterations": 30}, True),
        ({"iterations": 30}, {"iterations": 3}, False),
        ({"iterations": 30}, {"iterations": 60}, False),
        ({"iterations": "auto"}, {"iterations": 44}, True),
        ({"iterations": "auto"}, {"iterations": 44, "steered": True}, False),
        ({"reconstruction_type": "fbp"}, {"iterations": 0}, True),
    ],
)
def test_a_volume_has_the_length_that_is_asked_for_unless_steered(options, labels, has_length):
    asked = Options(lamino_angle=20, out="v", **options)
    assert has_length_of(Mock(parameters=labels), asked) == has_length
