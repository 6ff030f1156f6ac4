"""NVIDIA's compiler on the kernels of real jobs. It needs no card."""

import ctypes
import re
from importlib.metadata import files
from types import SimpleNamespace

import numpy as np
import pytest

from nearhit.backends.cuda.card import COMPILER_OPTIONS
from nearhit.backends.cuda.depth import CardDft
from nearhit.backends.cuda.gridding import CardGridder, padded_size
from nearhit.backends.cuda.programs import FftProgram, Program, grid_sizes
from nearhit.backends.cuda.spectra import CardSpectra
from nearhit.backends.cuda.state import StateKernels
from nearhit.backends.errors import DeviceUnfit
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.planes import Planes

SHARED = {"sm_75": 64 << 10, "sm_89": 99 << 10, "sm_90": 227 << 10}


def programs_for(architecture, n, nz, tilt):
    sources = set()
    card = SimpleNamespace(
        shared_bytes=SHARED[architecture],
        array=lambda values, _: values,
        kernel=lambda source, *_: sources.add(source),
    )
    g = make_geometry(np.arange(8.0), tilt, nz, n, slices=nz)
    CardDft.along_z(card, g), CardSpectra(card, g)
    StateKernels(card, g, 0), CardGridder(card, Planes(g))
    planes = FftProgram(
        card, "planes.cu", {"PAIRED": 1, "MIRRORED": int(tilt > 0)}, padded_size(n), n, 2
    )
    return [*sources, planes.source, Program(card, ["entries.cu"], grid_sizes(g)).source]


def spilled_bytes(source, architecture):
    """Of each kernel."""
    (file,) = [f for f in files("nvidia-cuda-nvrtc") if f.name.startswith("libnvrtc.so")]
    nvrtc, program, size = ctypes.CDLL(file.locate()), ctypes.c_void_p(), ctypes.c_size_t()
    nvrtc.nvrtcCreateProgram(ctypes.byref(program), source.encode(), b"kernels.cu", 0, None, None)
    options = *COMPILER_OPTIONS, "-ftz=true", f"-arch={architecture}", "--ptxas-options=-v"
    encoded = (ctypes.c_char_p * len(options))(*map(str.encode, options))
    status = nvrtc.nvrtcCompileProgram(program, len(options), encoded)
    nvrtc.nvrtcGetProgramLogSize(program, ctypes.byref(size))
    nvrtc.nvrtcGetProgramLog(program, log := ctypes.create_string_buffer(size.value))
    assert not status, log.value.decode()
    found = re.findall(r"properties for (\w+)\n.* (\d+) bytes spill stores", log.value.decode())
    return {name: int(size) for name, size in found}


@pytest.mark.parametrize(
    ("architecture", "n", "nz", "tilt", "most"),
    [("sm_90", 2048, 512, 20, 0), ("sm_89", 3200, 600, -20, 64), ("sm_75", 2558, 1021, 0, 64)],
)
def test_every_kernel_compiles_and_fits_the_registers(architecture, n, nz, tilt, most):
    spilled = {}
    for source in programs_for(architecture, n, nz, tilt):
        spilled |= spilled_bytes(source, architecture)
    assert len(spilled) == 23 and max(spilled.values()) <= most, spilled


def test_a_grid_too_wide_for_shared_memory_is_refused():
    with pytest.raises(DeviceUnfit, match=r"FFTs of 9216 values.*Bin the scan"):
        programs_for("sm_75", 4608, 16, 0)
