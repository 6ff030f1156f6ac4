"""Holding a card against the CPU before it is trusted with a job."""

from collections.abc import Callable
from contextlib import closing
from functools import cache, partial
from pathlib import Path

import numpy as np

from nearhit.backends.cpu.backend import CpuBackend
from nearhit.backends.cuda.backend import CudaBackend
from nearhit.backends.cuda.card import Card
from nearhit.backends.cuda.placement import least_room
from nearhit.backends.cuda.spot_check import check_close
from nearhit.backends.errors import DeviceFailed, DeviceUnfit
from nearhit.backends.host.backend import HostBackend
from nearhit.backends.host.data_term import DataTerm
from nearhit.backends.host.hardware import Hardware
from nearhit.cache.local.codes import Damaged
from nearhit.cache.turns.ungated import strict_turns
from nearhit.engine.backend import Step
from nearhit.engine.budget import Budget
from nearhit.engine.store import BandStore
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.solver.momentum import momentum
from nearhit.team.alone import Alone

_GEOMETRY = make_geometry(np.arange(12) * np.pi / 6, 20, 10, 12, 6.3, 6, weighting=0.5)
_AMPLE_ROOM = 1 << 30


class _Views:
    """Fixed random frames."""

    def __init__(self) -> None:
        shape = len(_GEOMETRY.angles), _GEOMETRY.height, _GEOMETRY.width
        self._frames = np.random.default_rng(0).random(shape, np.float32)
        self.detector, self.raw_pixels = shape[1:], self._frames[0].size

    def read(self, batch: slice) -> np.ndarray:
        return self._frames[batch]

    def upright(self, frames: np.ndarray, span: slice) -> np.ndarray:
        return frames

    def __getitem__(self, index: int) -> np.ndarray:
        return self._frames[index]


@cache
def checked_card(number: int) -> Card:
    """It raises unless a small solve comes out as on the CPU, along both routes of the planes."""
    try:
        _check(card := Card(number))
    except DeviceFailed as error:  # this process is new, so another would fare no better
        DeviceFailed.first = ""
        raise DeviceUnfit(f"{error}. Check nvidia-smi, or pass --device cpu") from error
    return card


def _check(card: Card) -> None:
    for room, is_cached in (_AMPLE_ROOM, False), (least_room(Planes(_GEOMETRY)), True):
        expected = _small_solve(CpuBackend, is_cached)
        try:
            found = _small_solve(partial(CudaBackend, card, room), is_cached)
        except Damaged:
            found = [each * np.nan for each in expected]
        for pair in zip(found, expected, strict=True):
            check_close(card, "a small solve", *pair)


def _small_solve(new_backend: Callable[..., HostBackend], is_cached: bool) -> list[np.ndarray]:
    """The volume after two exact steps. If it `is_cached`, four turns follow, and give keys too."""
    store, planes = BandStore(Budget.unlimited(1), Path()), _GEOMETRY.convolved_planes
    with closing(new_backend(_GEOMETRY, Alone(), store, Hardware([1]))) as backend:
        backend.allocate(1)
        data_term = DataTerm(backend)
        data_term.transform(_Views())
        data_term.backproject()
        backend.prepare(is_cached)
        exact = backend.exact(0, step := Step(1 / backend.lipschitz, 1e-3, True))
        exact.step(0, 1.0)
        exact.convolve()
        exact.step(1, 1.0)
        if not is_cached:
            return [backend.volumes[0].copy()]
        cached = backend.cached(0, step)
        for done, plan in strict_turns(planes, range(2, 6), 16, momentum):
            cached.convolve(plan)
            cached.step(done, 1.0, None)
            keys = cached.measure().keys
        return [backend.volumes[0].copy(), keys]
