"""Scans of balls in a known geometry, and their solves."""

import math

import h5py
import numpy as np
import pytest

import nearhit
from nearhit.lamino.simulation import projector
from nearhit.scans.volumes.writing import open_volume
from nearhit.stages.roll import upright
from tests.recon.jobs import distance

TURN = np.arange(120) * 3.0


def balls(reach=38, middle=0, count=40):
    rng = np.random.default_rng(1)
    radii = rng.uniform(2.5, 5, (count, 1))
    at = (reach - 5) * np.sqrt(rng.random(count)) * np.exp(2j * np.pi * rng.random(count))
    centres = np.c_[at.real, at.imag, middle + rng.uniform(-4, 4, count)]
    return projector.shapes(projector.Kind.ELLIPSOID, centres, radii, 0.03)


def write(path, sample, tilt=25, height=56, width=96, axis=48.0, roll=0.0, degrees=TURN):
    frames = projector.project(sample, np.radians(degrees), math.radians(tilt), height, width, axis)
    frames = upright(frames, axis, -math.radians(roll))
    with h5py.File(path, "w") as file:
        noise = np.random.default_rng(0).normal(0, 0.007, frames.shape)
        file["exchange/data"] = (frames + noise).astype(np.float32)
        file["exchange/theta"] = degrees
    return path


def solve(scan, tilt=25, name="v.h5", **options):
    options = {"normalised": "attenuation", "nodes": 2, "no_cache": True} | options
    options.setdefault("beam", "steady")
    return nearhit.reconstruct(scan, lamino_angle=tilt, out=scan.with_name(name), **options)


def stop_of(path, tilt, **options):
    """The message of a job that must stop."""
    with pytest.raises(nearhit.NearhitError) as stop:
        nearhit.reconstruct(path, lamino_angle=tilt, out=path.with_name("v.h5"), nodes=1, **options)
    return str(stop.value)


def error(report, sample):
    with open_volume(report.volumes[0]) as found:
        volume = found.read()
    nz, n, _ = volume.shape
    return distance(volume, projector.sample_rows(sample, n, nz).swapaxes(0, 1))
