"""A simulated scan: a phantom, a detector with an uneven beam, and photon noise.

Every frame has its own random stream, so any frame can be computed alone, in any order.
"""

import math
from collections.abc import Callable
from concurrent.futures import Executor
from dataclasses import replace
from functools import cached_property

import msgspec
import numpy as np

from nearhit.errors import NearhitError
from nearhit.lamino.simulation import instrument, projector
from nearhit.lamino.simulation.phantoms import Phantom, make_phantom
from nearhit.parallel import parallel_map
from nearhit.stages.phase import fresnel_area

REFERENCE_FRAMES = 20
_FILL = 0.92  # of the field of view, by a sample that fits
_DEPTH = 0.8  # of the slices
_DARK_LEVEL, _READ_NOISE, _BRIGHTEST = 100.0, 2.0, 40_000.0
_FRINGE_ROOM = 4  # times the open beam, lest bright fringes saturate
_PIXELS_AT_ONCE = 1 << 17
_BEAM, _PROJECTION, _FLAT, _DARK, _STAGE = range(5)
_ALWAYS_RECORDED = 11  # fields; stored jobs know their recipe by these


class Simulation(msgspec.Struct, frozen=True, kw_only=True):
    """Everything that determines a scan. Zero or None stands for the default."""

    phantom: str = "chip"
    size: int = 128  # detector columns
    slices: int = 0  # size / 4
    tilt: float = 20.0  # degrees
    seed: int = 0
    dose: float = 10_000.0  # photons a pixel in the open beam
    angles: int = 0  # size
    arc: float = 360.0  # degrees
    axis: float | None = None  # size / 2
    sample_width: float | None = None  # diameter over detector width; just fits
    height: int = 0  # detector rows; just holds the shadow of a sample that fits
    attenuation: float = 0.8  # along the longest ray through material of the mean density
    jitter: float = 0.0  # pixels: the root mean square of the stage's jitter, wobble and drift
    detector_blur: float = 0.0  # pixels
    propagation_distance: float = 0.0  # mm; the rest matter only with this
    energy: float = 25.0  # keV
    pixel_size: float = 1.6  # µm
    delta_beta: float = 100.0

    def record(self) -> bytes:
        """As JSON, without later fields that have their defaults."""
        later = msgspec.structs.fields(self)[_ALWAYS_RECORDED:]
        idle = {each.name for each in later if getattr(self, each.name) == each.default}
        fields = msgspec.structs.asdict(self)
        return msgspec.json.encode({name: fields[name] for name in fields if name not in idle})

    def __post_init__(self) -> None:
        width = 1 if self.sample_width is None else self.sample_width
        rules = {
            "the size must be from 16 to 8192": 16 <= self.size <= 8192,
            "there can be at most 8192 slices": 0 <= self.slices <= 8192,
            "there can be at most 8192 detector rows": 0 <= self.height <= 8192,
            "there can be at most 100000 angles": 0 <= self.angles <= 100_000,
            "the lamino angle must be between -80 and 80 degrees": abs(self.tilt) <= 80,
            "the seed must not be negative": self.seed >= 0,
            "the dose must be from 1 to 1e12 photons": 1 <= self.dose <= 1e12,
            "the arc must be above 0 and at most 360 degrees": 0 < self.arc <= 360,
            "the sample width must be from 0.25 to 8 detector widths": 0.25 <= width <= 8,
            "the rotation axis must be in the middle half of the detector": self.axis is None
            or abs(self.axis - self.size / 2) <= self.size / 4,
            "the attenuation must be above 0 and at most 20": 0 < self.attenuation <= 20,
            "the jitter must be from 0 to 100 pixels": 0 <= self.jitter <= 100,
            "the detector blur must be from 0 to 20 pixels": 0 <= self.detector_blur <= 20,
            "the energy must be from 0.1 to 1000 keV": 0.1 <= self.energy <= 1000,
            "the pixel size must be from 0.001 to 1000 µm": 1e-3 <= self.pixel_size <= 1000,
            "delta over beta must be from 0 to 1e5": 0 <= self.delta_beta <= 1e5,
        }
        for rule, holds in rules.items():
            if not holds:
                raise NearhitError(rule)
        if not 0 <= self.fresnel_area <= 100:
            raise NearhitError("wavelength times distance must be from 0 to 100 square pixels")

    @property
    def fresnel_area(self) -> float:
        return fresnel_area(self.energy, self.propagation_distance, self.pixel_size)


class Simulator:
    """Computes frames and the true volume. Thread-safe. `phantom` replaces the named one."""

    def __init__(self, simulation: Simulation, phantom: Phantom | None = None) -> None:
        self.simulation = spec = simulation
        self.width = spec.size
        self.slices = spec.slices or 2 * math.ceil(spec.size / 8)
        self.axis = spec.size / 2 if spec.axis is None else spec.axis
        self.tilt = math.radians(spec.tilt)
        count = spec.angles or spec.size
        self.degrees = np.arange(count) * (spec.arc / count)
        self.angles = np.radians(self.degrees)
        sin, cos = abs(math.sin(self.tilt)), math.cos(self.tilt)
        self.height = spec.height or 2 * math.ceil((spec.size * sin + self.slices * cos) / 2)
        if phantom is None:
            radius = _FILL * min(self.axis, spec.size - 1 - self.axis)
            if spec.sample_width is not None:
                radius = spec.sample_width * spec.size / 2
            phantom = make_phantom(spec.phantom, spec.size, _DEPTH * self.slices, radius, spec.seed)
        path = 1 / max(cos / (2 * phantom.radius), sin / phantom.thickness)
        density = projector.mass(phantom.shapes) / (math.pi * phantom.radius**2 * phantom.thickness)
        table = phantom.shapes.copy()
        table[:, projector.DENSITY] *= spec.attenuation / (path * density)
        self.phantom = replace(phantom, shapes=table)

    @cached_property
    def shifts(self) -> np.ndarray:
        """How far each view's image has moved, as `[view, 2]`: along columns and rows."""
        rng = self._random(_STAGE, 0)
        return instrument.stage_shifts(rng, self.angles, self.tilt, self.simulation.jitter)

    def line_integrals(self, index: int) -> np.ndarray:
        """Projection `index` without noise, fringes or blur."""
        table, axis = self._on_stage(index)
        angle = self.angles[index]
        return projector.project(table, angle, self.tilt, self.height, self.width, axis)[0]

    def _on_stage(self, index: int) -> tuple[np.ndarray, float]:
        """The shapes and the axis, where the stage has them in this view."""
        if not self.simulation.jitter:
            return self.phantom.shapes, self.axis
        across, down = self.shifts[index].tolist()
        return instrument.lowered(self.phantom.shapes, down, self.tilt), self.axis + across

    def _transmission(self, index: int) -> np.ndarray:
        spec = self.simulation
        if not spec.propagation_distance:
            depths = self.line_integrals(index)
            return np.exp(np.negative(depths, out=depths), out=depths)
        table, axis = self._on_stage(index)
        view = table, self.angles[index], self.tilt, (self.height, self.width), axis
        return instrument.behind_free_space(*view, spec.fresnel_area, spec.delta_beta)

    def frame(self, index: int) -> np.ndarray:
        """The uint16 counts of projection `index`."""
        photons = self._transmission(index)
        photons *= self._beam
        return self._detect(photons, _PROJECTION, index)

    def flat(self, index: int) -> np.ndarray:
        return self._detect(self._beam, _FLAT, index)

    def dark(self, index: int) -> np.ndarray:
        return self._detect(None, _DARK, index)

    def attenuation(self, pool: Executor | None = None) -> np.ndarray:
        """The whole noisy scan after flat, dark and -log, for studies that need no file."""

        def stack(make: Callable[[int], np.ndarray], count: int) -> np.ndarray:
            return np.array(parallel_map(make, range(count), pool), np.float32)

        flat, dark = (stack(make, REFERENCE_FRAMES).mean(axis=0) for make in (self.flat, self.dark))
        counts = np.maximum(stack(self.frame, len(self.angles)) - dark, 0.5)
        return np.log(np.maximum(flat - dark, 0.5) / counts)

    def truth_rows(
        self, rows: range | None = None, n: int | None = None, nz: int | None = None
    ) -> np.ndarray:
        """Rows [y, z, x] of the true attenuation per pixel; by default on the output's grid."""
        n = n or self.width - self.width % 2
        return projector.sample_rows(self.phantom.shapes, n, nz or self.slices, rows)

    def truth(self, pool: Executor | None = None, nz: int | None = None) -> np.ndarray:
        """The whole true volume [z, y, x], as a reconstruction would write it."""
        rows = range(self.width - self.width % 2)
        blocks = [rows[y : y + 8] for y in rows[::8]]
        parts = parallel_map(lambda block: self.truth_rows(block, nz=nz), blocks, pool)
        return np.concatenate([part.swapaxes(0, 1) for part in parts], axis=1)

    @cached_property
    def _beam(self) -> np.ndarray:
        """Photons a pixel: a smooth profile, times each pixel's own efficiency."""
        v, u = np.linspace(-1, 1, self.height)[:, None], np.linspace(-1, 1, self.width)
        rng, beam = self._random(_BEAM, 0), np.empty((self.height, self.width), np.float32)
        for rows in self._bands():
            profile = 1.1 * np.exp(-0.1 * u**2 - 0.2 * v[rows] ** 2)
            beam[rows] = self.simulation.dose * profile * rng.uniform(0.97, 1.03, profile.shape)
        return beam

    def _bands(self) -> list[slice]:
        """Ranges of detector rows, so that temporary arrays need no fresh pages."""
        step = _PIXELS_AT_ONCE // self.width
        return [slice(start, start + step) for start in range(0, self.height, step)]

    def _random(self, stream: int, index: int) -> np.random.Generator:
        return np.random.default_rng([self.simulation.seed, 1 + stream, index])

    def _detect(self, photons: np.ndarray | None, stream: int, index: int) -> np.ndarray:
        rng = self._random(stream, index)
        frame = np.zeros((self.height, self.width), np.float32)
        if photons is not None:
            for rows in self._bands():
                frame[rows] = rng.poisson(photons[rows])
            if blur := self.simulation.detector_blur:
                frame = instrument.spread_light(frame, blur)
        gain = _BRIGHTEST / max(self.simulation.dose, _BRIGHTEST / 16)
        gain /= _FRINGE_ROOM if self.simulation.propagation_distance else 1
        for counts in (frame[rows] for rows in self._bands()):
            counts *= gain
            noise = rng.standard_normal(counts.shape, np.float32)
            counts += _READ_NOISE * noise + (_DARK_LEVEL + 0.5)
            counts.clip(0, 65535, out=counts)
        return frame.astype(np.uint16)
