"""How the planes of entries on disk become rows of bytes, and back. A row may have spare bytes.

It runs at a86eac3, in `nearhit.recon.solve.entries`.
"""

from typing import Any

import numpy as np

from nearhit.cache.local.packed import Packing
from nearhit.lamino.operators import rounded
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.scratch import scratch


class PackedRows:
    """The cache's own format, which every processor reads. Planes are worked on as float32."""

    def __init__(self, z: ZTransform, damped: bool) -> None:
        self._z, self._packing = z, Packing(2 * z.geometry.n, damped)
        self.row_bytes = self._packing.row_bytes

    def forward(self, rows: np.ndarray, chosen: np.ndarray, codes: np.ndarray) -> None:
        """The z transform of `rows`, into `codes[chosen]`."""
        planes = scratch("unpacked", (len(codes), 1, 2, rows.shape[2]))
        for row in range(len(rows)):
            self._z.forward(rows[row : row + 1], chosen, planes)
            self._packing.pack(planes, codes[:, row : row + 1, : self.row_bytes], chosen)

    def planes(self, codes: np.ndarray) -> Any:
        """Something of which `[:, rows]` gives what the z transform takes."""
        return _Unpacking(self._packing, codes[..., : self.row_bytes], self._z.geometry.n)

    def unpack(self, codes: np.ndarray, plane: np.ndarray) -> None:
        self._packing.unpack(codes[None, :, : self.row_bytes], plane[None])

    def pack(self, plane: np.ndarray, codes: np.ndarray) -> np.ndarray:
        """Returns the plane's values."""
        self._packing.pack(plane[None], codes[None, :, : self.row_bytes], np.arange(1))
        return plane


class RoundedRows:
    """The same calls for `rounded` planes, which the transforms read and write as they are."""

    def __init__(self, z: ZTransform) -> None:
        self._z, self._n = z, z.geometry.n
        self.row_bytes = rounded.view(np.empty((1, 1, 2, self._n), np.float32)).nbytes

    def forward(self, rows: np.ndarray, chosen: np.ndarray, codes: np.ndarray) -> None:
        self._z.forward(rows, chosen, self.planes(codes))

    def planes(self, codes: np.ndarray) -> np.ndarray:
        return codes[..., None, : self.row_bytes].view(np.int32)

    def unpack(self, codes: np.ndarray, plane: np.ndarray) -> None:
        plane[...] = self.planes(codes)

    def pack(self, plane: np.ndarray, codes: np.ndarray) -> np.ndarray:
        self.planes(codes)[...] = plane
        return rounded.values(plane, self._n)


class _Unpacking:
    """Packed rows of every plane. `[:, rows]` unpacks some, into the calling thread's scratch."""

    def __init__(self, packing: Packing, codes: np.ndarray, n: int) -> None:
        self._packing, self._codes, self._n = packing, codes, n

    def __getitem__(self, index: tuple[slice, slice]) -> np.ndarray:
        codes = self._codes[index]
        planes = scratch("unpacked", (*codes.shape[:2], 2, self._n))
        self._packing.unpack(codes, planes)
        return planes
