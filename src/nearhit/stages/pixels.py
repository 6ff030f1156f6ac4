"""Binning, and the logarithm that turns transmission into attenuation."""

from dataclasses import dataclass

import numpy as np


@dataclass(frozen=True)
class Binning:
    factor: int

    def apply(self, frames: np.ndarray, first: int = 0) -> np.ndarray:
        return binned(frames, self.factor)

    def memory(self, rows: int, columns: int) -> int:
        return 4 * rows * columns * (self.factor + 1)


@dataclass(frozen=True)
class HalfCount:
    """Shares half of a counter's least count among the `area` of empty pixels that are averaged.

    Afterwards the frame may no longer show how small that count is.
    """

    area: float

    def apply(self, frames: np.ndarray, first: int = 0) -> np.ndarray:
        for frame in frames:
            if frame.min() == 0:
                np.maximum(frame, least_light(frame) / self.area, out=frame)
        return frames

    def memory(self, rows: int, columns: int) -> int:
        return 0  # a mask, which is less than the next stage needs


class AboveZero:
    """Gives a logarithm to the pixels that have no light even once they are binned."""

    def apply(self, frames: np.ndarray, first: int = 0) -> np.ndarray:
        for frame in frames:
            if frame.min() <= 0:
                np.maximum(frame, least_light(frame), out=frame)
        return frames

    def memory(self, rows: int, columns: int) -> int:
        return 9 * rows * columns


@dataclass(frozen=True)
class HalfPhoton:
    """Adds half a photon to a transmission, so that its logarithm is right on average."""

    photon: float
    """The transmission that one photon stands for."""
    flat_bias: float = 0.0
    """What the mean flat's noise adds to every attenuation."""

    def apply(self, frames: np.ndarray, first: int = 0) -> np.ndarray:
        frames += np.float32(self.photon / 2)
        frames *= np.float32(np.exp(self.flat_bias))
        return frames

    def memory(self, rows: int, columns: int) -> int:
        return 0


class MinusLog:
    def apply(self, frames: np.ndarray, first: int = 0) -> np.ndarray:
        return np.negative(np.log(frames, out=frames), out=frames)

    def memory(self, rows: int, columns: int) -> int:
        return 0


class Transmission:
    """The reverse of `MinusLog`."""

    def apply(self, frames: np.ndarray, first: int = 0) -> np.ndarray:
        return np.exp(np.negative(frames, out=frames), out=frames)

    def memory(self, rows: int, columns: int) -> int:
        return 0


def least_light(frame: np.ndarray) -> float:
    """What this frame can't tell from none: its noise about zero, or else half a count."""
    if len(below := frame[frame < 0]):
        return -float(np.median(below))
    return float(frame.min(where=frame > 0, initial=1)) / 2


def binned(frames: np.ndarray, factor: int) -> np.ndarray:
    """The means of squares of `factor` pixels a side. Rows and columns left over are cut."""
    height, width = (size // factor for size in frames.shape[1:])
    rows = frames[:, : height * factor : factor, : width * factor].copy()
    for offset in range(1, factor):
        rows += frames[:, offset : height * factor : factor, : width * factor]
    out = rows[:, :, ::factor].astype(np.float32)
    for offset in range(1, factor):
        out += rows[:, :, offset::factor]
    out *= np.float32(1 / factor**2)
    return out
