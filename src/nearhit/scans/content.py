"""A digest of a scan's projections that is a sum, so that those who read them can share it out."""

import numpy as np
import xxhash

from nearhit.scans.frames import in_threads
from nearhit.scans.scan import Scan


def content_part(raw: np.ndarray, first: int) -> np.ndarray:
    """What the projections from number `first` on add to the sum."""
    digests = [
        xxhash.xxh3_128_digest(np.ascontiguousarray(frame).data, seed=number)
        for number, frame in enumerate(raw, first)
    ]
    return added([np.frombuffer(digest, "<u8") for digest in digests])


def added(parts: list[np.ndarray]) -> np.ndarray:
    return np.array(parts, "<u8").reshape(-1, 2).sum(axis=0)


def content(scan: Scan) -> bytes:
    """The whole sum, which takes reading every projection."""

    def part(batch: tuple[int, int]) -> np.ndarray:
        return content_part(scan.read_raw(*batch), batch[0])

    return added(in_threads(part, scan.projections.batches())).tobytes()
