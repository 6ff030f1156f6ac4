"""A digest of a scan's projections that is a sum, so that those who read them can share it out."""

import numpy as np
import xxhash

from nearhit.scans.corrections import Corrections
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


def left_out_content(scan: Scan) -> str:
    """A digest of the projections of a large scan that its corrections keep out of `content`."""
    numbers = (scan.source.corrections or Corrections()).dropped("projection")
    if not (numbers and scan.is_large):
        return ""
    whole = scan.with_corrections(Corrections())  # which still lacks those that the user skips
    return content_at(whole, set(np.flatnonzero(np.isin(whole.numbers, numbers)).tolist()))


def content_at(scan: Scan, places: set[int]) -> str:
    """A digest of the projections at these places among those in use."""
    parts = in_threads(lambda at: content_part(scan.read_raw(at, at + 1), at), sorted(places))
    return added(parts).tobytes().hex()
