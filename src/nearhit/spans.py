"""Ranges of rows, angles or bytes, as slices with a start and a stop."""

from nearhit.parallel import split


def batches(total: int, most: int) -> list[slice]:
    """The fewest even ranges of at most `most` that cover `total`."""
    return split(total, -(-total // max(most, 1))) if total else []


def length(span: slice) -> int:
    return int(span.stop - span.start)


def shifted(span: slice, by: int) -> slice:
    return slice(span.start + by, span.stop + by)
