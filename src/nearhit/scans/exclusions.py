"""The text of the options that exclude projections and pixels. Light to import."""

import operator
import re
from collections.abc import Iterable
from itertools import groupby
from typing import Any

from nearhit.errors import NearhitError
from nearhit.scans.corrections import Block

NO_BLOCKS = "none"
NO_MASK = "none"
_NUMBER = "([0-9]{1,9})"


def parse_projections(text: str | None) -> list[range]:
    """The ranges of `--skip-proj`: `7`, `30-36` with its end, or `30:37` without."""
    ranges = []
    for item in re.findall(r"[^,\s]+", text or ""):
        found = re.fullmatch(f"{_NUMBER}(?:([-:]){_NUMBER})?", item)
        own = found and range(int(found[1]), int(found[3] or found[1]) + (found[2] != ":"))
        if not own:
            raise NearhitError(
                f"--skip-proj takes numbers and rising ranges, such as 7,30-36, not {item[:40]!r}"
            )
        ranges.append(own)
    return ranges


def projections_text(numbers: Any) -> str:
    """`--skip-proj` for a number or several."""
    try:
        given = list(numbers) if isinstance(numbers, Iterable) else [numbers]
        if any(isinstance(number, bool) for number in given):  # marks, rather than numbers
            raise TypeError
        ordered = sorted(set(map(operator.index, given)))
    except TypeError:
        raise NearhitError("skip_proj takes the projections' numbers, as whole numbers") from None
    runs = (
        [number for _, number in run]
        for _, run in groupby(enumerate(ordered), lambda pair: pair[1] - pair[0])
    )
    return ",".join(f"{run[0]}-{run[-1]}" if len(run) > 1 else str(run[0]) for run in runs)


def parse_blocks(text: str | None) -> list[Block]:
    """The rectangles of `--dead-blocks`, which gives columns before rows."""
    blocks = []
    for item in _block_items(text):
        if item == NO_BLOCKS:
            continue
        found = re.fullmatch(f"{_NUMBER}:{_NUMBER},{_NUMBER}:{_NUMBER}", item)
        left, right, top, bottom = map(int, found.groups()) if found else (0, 0, 0, 0)
        if not (left < right and top < bottom):
            raise NearhitError(
                f"--dead-blocks takes {NO_BLOCKS}, or rising ranges of columns and then rows, such "
                f"as '0:2560,510:514 64:80,0:2160', not {item[:40]!r}"
            )
        blocks.append((top, bottom, left, right))
    return blocks


def says_no_others(text: str | None) -> bool:
    """Whether `--dead-blocks` says that what is dark outside its rectangles is the sample."""
    return NO_BLOCKS in _block_items(text)


def blocks_text(blocks: Iterable[Block], no_others: bool = False) -> str:
    items = [f"{left}:{right},{top}:{bottom}" for top, bottom, left, right in blocks]
    return " ".join([*items, NO_BLOCKS] if no_others else items)


def _block_items(text: str | None) -> list[str]:
    return re.findall(r"[^;\s]+", text or "")
