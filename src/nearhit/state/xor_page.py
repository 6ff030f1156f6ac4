"""Mending a pack that 0.5.0 wrote, whose tiles are followed by one page: the XOR of theirs.

That undoes any damage to one page of the pack. Nothing writes this layout any more.
"""

from collections.abc import Callable

from nearhit.state.packs import (
    BLOCK_SIZE,
    Extent,
    aligned_buffer,
    checksum,
    end_of_tiles,
    whole_pages,
)
from nearhit.state.parity import PAGE, Index

_MOST_PACK_BYTES = 1 << 60


def mend(read: Callable[[int, memoryview], None], extent: Extent, pages: memoryview) -> bool:
    """Whether the extent's `pages`, as `read` gave them, could be made to match its checksum.

    The whole copy is read through. Only the checksum can tell which page is the bad one.
    """
    buffer = aligned_buffer()
    read(0, page := buffer[:PAGE])
    end = whole_pages(end_of_tiles(page))
    if not extent.offset < end < _MOST_PACK_BYTES:  # a pack without parity, or a rotten first page
        return False
    read(end, page)
    if Index.of(page):  # today's layout
        return False

    import numpy as np  # only now, since agents otherwise run without it

    def rows(data: memoryview) -> np.ndarray:
        return np.frombuffer(data, np.uint8).reshape(-1, PAGE)

    flipped = rows(page)[0].copy()
    for offset in range(PAGE, end, BLOCK_SIZE):
        read(offset, data := buffer[: end - offset])
        flipped ^= np.bitwise_xor.reduce(rows(data))
    for suspect in rows(pages):
        suspect ^= flipped
        if checksum(pages[: extent.size]) == extent.checksum:
            return True
        suspect ^= flipped
    return False
