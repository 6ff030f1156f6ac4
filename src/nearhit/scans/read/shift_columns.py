"""What the text above a table of shifts says about its columns. Unknown headings are errors."""

import re
from difflib import SequenceMatcher
from itertools import combinations, pairwise
from pathlib import Path

from nearhit.errors import NearhitError
from nearhit.scans.read.angles import quote

FORM = "each line needs a view's shift along the columns and then along the rows, in pixels"
REMEDY = "give the two shifts, in pixels, the headings `columns` and `rows`"

_ACROSS = {"x", "dx", "u", "du", "col", "cols", "column", "columns", "horizontal", "across"}
_DOWN = {"y", "dy", "v", "dv", "row", "rows", "vertical", "down"}
_VIEWS = re.compile(r"(view|frame|image|img|proj|projection)s?( (number|no|nr|num|index|idx|id))?")
_LINES = re.compile(r"|index|idx|id|number|no|nr|n|i|unnamed")
_PLAIN = re.compile(  # words that change nothing about a shift
    r"(shift|offset|drift|move|translation|displacement|pixel)s?|px|pix|unbinned|delta|in|along|the"
)
_OTHER_UNITS = re.compile(
    r"[cmnpuμ]?m|microns?|(centi|milli|micro|nano)?met(er|re)s?|å|[aå]ngstr[oö]ms?|inch(es)?"
    r"|binned|bin|binning|steps|counts"
)
_SCALE = re.compile(  # but not the pixels' own size, as in `in 0.65 um pixels`
    r"\b((in|units?|multiples|steps)( of| are| is)?[ :=]+|(shifts?|offsets?|values) ?[(\[/] ?)"
    r"(?P<size>[0-9][0-9.,/^e-]*+)"
    r"(?! ?([nuμm]m|micro\w+)[ -](px|pixels?)\b)"
    r"(?P<of_pixels>(ths?)? ?(of a )?(px|pixels?)\b)?",
    re.I,
)
_ASIDE = re.compile(
    r"""x-ray
    | (?<![^\W_]) (?<!\.) [0-9][0-9.,]* (e-?[0-9]+)? \ ? [^\W\d_]+   # 0.65 um
    | \b (two|three|four|five|six|several) \ steps
    | (size|distance|length|thickness|pitch) [\W_]+ (in\ )? [^\W\d]+ [\])\ :=]+ [0-9.,]+
    | (?<!\w) ([a-z]:)? [/\\] [\w.-]+ [/\\] [^\s,;]*                 # a path
    | (?-i: \b [A-Z]\.\ ?[A-Z][a-z]+ )                               # a name
    """,
    re.I | re.X,
)
_PIXELS = re.compile(r"\W*(px|pix|pixels?)\W*", re.I)
_TITLE = re.compile(  # no heading ends so
    r"\W*(\w{3,} )+(shifts|offsets|log|table|results?|scan|sample|data|alignment|corrections?)\W*",
    re.I,
)
_OF_ORDER = _ACROSS | _DOWN | {"order", "yx", "vu", "vert", "horiz", "swapped", "reversed"}
_OF_ORIGIN = re.compile(  # words that say where a table comes from
    r"tomo\w+|align\w*|regist\w+|\w*correlation|output|results?|scan|sample|beamline|run|by|from"
)
_OF_DIRECTION = re.compile(
    r"\w?[xyz]|(ax[ie]|later|vert|hor|tang|radial|transv|longit|parall|perp|side|elev|dim)\w*"
    r"|up(wards?)?|left|right|height|width|lift|rise|sway|heave|slow|fast|lines?"
)
_UNBINNED = re.compile(r"\bbin(ning)?\W*(0|1(x1)?|none|off)\b|\b(no|without) binning", re.I)
_BRACKETS = re.compile(r"[(\[][^)\]]*[0-9][^)\]]*[)\]]")  # that hold a number
_REMARK = re.compile(r"[(\[][^)\]0-9]*[)\]]")  # that holds none
_NUMBERED_AXIS = re.compile(r"(axis|dim|dimension)[ _=]?[012](?![0-9]|\.[0-9])", re.I)
_VERSION = re.compile(r"\bv[0-9]+\.[0-9.]+", re.I)
_SYMBOL = 3  # letters
_MARKS = ";", "\t", r"\|", ",", r"\s{2,}", r"\s+"


def names_views(heading: str) -> bool:
    return bool(_VIEWS.fullmatch(" ".join(_words(heading))))


def may_count_lines(heading: str) -> bool:
    return bool(_LINES.fullmatch(" ".join(_words(heading))))


def shift_headings(
    path: Path, above: list[str], width: int, numeric: list[int]
) -> tuple[list[str], list[int]]:
    """The headings of `width` cells, and which two hold the shifts: none if nothing names them."""
    found = [
        (line, cells, pair)
        for line in above
        for cells in _divisions(line, width)
        if (pair := _pair(cells, numeric))
    ]
    own, headings, pair = found[-1] if found else (None, [""] * width, [])
    for line, _, other in found:
        if other != pair:
            raise NearhitError(f"{path} has other headings beside {quote(line)}; {REMEDY}")
    if own and any(_BRACKETS.search(cells[at] + ")") for _, cells, _ in found for at in pair):
        raise NearhitError(f"{path} has the heading {quote(own)}, but {FORM}")
    for given in above:
        if given == own:
            continue
        line = _VERSION.sub("", given)
        divisions = [] if _TITLE.fullmatch(line) else _divisions(line, width)
        if pair and any(
            _pair(cells, numeric) or all(_PIXELS.fullmatch(cells[at]) for at in pair)
            for cells in divisions
        ):
            continue  # any other units are those of other columns
        words = _words(_ASIDE.sub(" ", _SCALE.sub(" ", _UNBINNED.sub(" ", line))))
        if any(map(_OTHER_UNITS.fullmatch, words)) or _scales_pixels(line):
            raise NearhitError(f"{path} has the heading {quote(given)}, but {FORM}")
        if words and not pair and (_names_an_order(line) or _may_be_headings(line, width)):
            raise NearhitError(
                f"cannot tell from {quote(given)} which shift is which in {path}; {REMEDY}"
            )
    return headings, pair


def _names_an_order(line: str) -> bool:
    """By a known word, or by two in a row that differ only in their axis, as `samy, samx` do."""
    if len(_NUMBERED_AXIS.findall(line)) > 1:
        return True
    words = _words(_ASIDE.sub(" ", line))
    return not _OF_ORDER.isdisjoint(words) or any(
        one != other and re.sub("[yz]", "x", one) == re.sub("[yz]", "x", other)
        for one, other in pairwise(words)
    )


def _may_be_headings(line: str, width: int) -> bool:
    """As it stands, or without a label before it, or a remark in brackets or at its end.

    A comment that has words to spare, or tells the table's origin, must also look like headings.
    """
    words = _words(_REMARK.sub("", line))
    is_prose = line.lstrip().startswith(("#", "%")) and (
        len(words) > width or any(map(_OF_ORIGIN.fullmatch, words))
    )
    line = _UNBINNED.sub("", line)
    ways = [line, _BRACKETS.sub("", line), _REMARK.sub("", line), re.split(r"[,;] | -+ ", line)[0]]
    ways += [way.rpartition(":")[2] for way in ways]
    return any(
        not is_prose or _lists_a_word(way) or _look_like_headings(cells)
        for way in ways
        if not (_TITLE.fullmatch(way) or _ASIDE.search(way))
        for cells in _divisions(way.strip(), width)
    )


def _lists_a_word(line: str) -> bool:
    """Whether one stands alone beside a comma or the like, as in `output (i, j)`."""
    parts = re.split("[,;|\t]", line)
    return len(parts) > 1 and any(len(_words(part)) == 1 for part in parts)


def _look_like_headings(cells: list[str]) -> bool:
    """One names a direction, or two are symbols or variants of one name."""
    return any(map(_OF_DIRECTION.fullmatch, _words(" ".join(cells)))) or any(
        max(len("".join(_words(cell))) for cell in (one, other)) <= _SYMBOL
        or SequenceMatcher(None, one, other).ratio() >= 1 / 2
        for one, other in combinations(cells, 2)
    )


def _scales_pixels(line: str) -> bool:
    """As `in units of 0.1 px` does. `steps of 0.1 px` gives only their precision."""
    return any(
        found["of_pixels"] and found["size"] not in ("1", "1.0") and "step" not in line.lower()
        for found in _SCALE.finditer(line)
    )


def _words(text: str) -> list[str]:
    text = re.sub("(?<=[a-z])(?=[A-Z])", " ", text).lower().replace("δ", " ")
    words = re.findall(r"[^\W\d_]+", re.sub("(shift|offset)s?", " ", text))
    return [word for word in words if word != "d" and not _PLAIN.fullmatch(word)]


def _divisions(line: str, width: int) -> list[list[str]]:
    """Each way to read a line as one heading for each cell. It need not be divided like them."""
    line = re.sub(r" +(?=[(\[])", "", line.lstrip("#%!/ "))
    line = re.sub(r"\A\w+: ", "", line)
    ways = [re.split(mark, line) for mark in _MARKS]
    ways += [[cell for cell in cells if _words(cell)] for cells in ways]
    if width > 2:  # R gives the names of its rows no heading
        ways += [["", *cells] for cells in ways]
    return [
        cells
        for cells in ways
        if len(cells) == width and not any(re.match(r"\s*[0-9]", cell) for cell in cells)
    ]


def _pair(headings: list[str], numeric: list[int]) -> list[int]:
    words = {at: set(_words(headings[at])) for at in numeric}
    across, down = (
        [at for at in numeric if words[at] and words[at] <= names] for names in (_ACROSS, _DOWN)
    )
    return across + down if len(across) == len(down) == 1 else []
