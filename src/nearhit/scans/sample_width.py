"""`--sample-width` and `--thickness`. Light to import: options are checked before NumPy loads."""

import math
import re

from nearhit.errors import NearhitError

UNKNOWN = "unknown"
_MICRONS = {"mm": 1000.0, "um": 1.0, "µm": 1.0, "μm": 1.0}
_LENGTH = r"\s*([0-9]{1,9}\.?[0-9]*(?:e[+-]?[0-9]{1,2})?|\.[0-9]+)\s*"
_FORM = re.compile(f"{_LENGTH}(?:[x×]{_LENGTH})?(px|{'|'.join(_MICRONS)})?\\s*", re.IGNORECASE)


def parse_sample_width(given: float | str | None) -> tuple[tuple[float, ...], str]:
    """A diameter or two sides, and their unit. There are none if the width is not known."""
    if given is None or str(given) == UNKNOWN:
        return (), "px"
    if found := _lengths(given):
        return found
    raise NearhitError(
        "--sample-width takes a diameter or a rectangle's two sides, in pixels or with mm or um at "
        f"the end (such as 4000, 2.5mm or 8x1.2mm), or `{UNKNOWN}`; not {given!r}"
    )


def outline_of(
    given: float | str | None, pixel_size: float | None, bin_factor: int = 1
) -> tuple[float, ...]:
    """That diameter or those sides in binned pixels, whose size is `pixel_size` µm."""
    return _in_pixels(f"--sample-width {given}", *parse_sample_width(given), pixel_size, bin_factor)


def parse_thickness(given: float | str) -> tuple[tuple[float, ...], str]:
    """One length, and its unit."""
    if (found := _lengths(given)) and len(found[0]) == 1:
        return found
    raise NearhitError(
        f"--thickness takes unbinned pixels, or a length such as 120um or 0.5mm; not {given!r}"
    )


def slices_in(given: float | str, pixel_size: float | None, bin_factor: int = 1) -> int:
    """The binned slices that `--thickness` comes nearest to."""
    [slices] = _in_pixels(f"--thickness {given}", *parse_thickness(given), pixel_size, bin_factor)
    return max(math.floor(slices + 0.5), 1)


def _lengths(given: float | str) -> tuple[tuple[float, ...], str] | None:
    if found := _FORM.fullmatch(str(given)):
        *lengths, unit = found.groups()
        if min(sides := tuple(float(each) for each in lengths if each)) > 0:
            return sides, (unit or "px").lower()
    return None


def _in_pixels(
    option: str, sides: tuple[float, ...], unit: str, pixel_size: float | None, bin_factor: int
) -> tuple[float, ...]:
    if unit == "px":
        return tuple(side / bin_factor for side in sides)
    if not pixel_size:
        raise NearhitError(
            f"{option} needs --pixel-size in µm, since the scan doesn't declare it. "
            "Or give it in unbinned pixels"
        )
    return tuple(float(f"{side * _MICRONS[unit] / pixel_size:.6g}") for side in sides)
