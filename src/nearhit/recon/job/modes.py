"""Options that have no effect in some mode. Those that ask for another volume are refused.

The rest get a notice, so that one command can be switched between modes. Only commands check
this: a stored job may hold such an option, and its nodes must still be able to read its scan.
"""

import os
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import Any, Literal, NamedTuple, get_args

from nearhit.errors import NearhitError

TrialType = Literal["try", "try_lamino", "try_roll"]
Given = Mapping[str, Any]
"""Options by their names with underscores, and the scan as `path`."""


class _Mode(NamedTuple):
    applies: Callable[[Given], object]
    reason: str
    refused: tuple[str, ...] = ()
    idle: tuple[str, ...] = ()
    chosen_by: tuple[str, ...] = ("path",)
    """The options that lead to a mode that refuses others."""


def _is_tiff(path: str) -> bool:
    return os.path.isdir(path) or path.lower().endswith((".tif", ".tiff"))


def _from_tiff(role: str) -> Callable[[Given], bool]:
    return lambda given: _is_tiff(given.get(f"{role}_file_name") or given["path"])


def _has_no_text(given: Given) -> bool:
    found_in_folder = os.path.isdir(given["path"]) and given.get("angle_step") is None
    return not (given.get("angles_file") or found_in_folder)


def _type_is(*types: str) -> Callable[[Given], bool]:
    return lambda given: given.get("reconstruction_type", "full") in types


_DATASETS = ("data_path", "angles_path", "image_key_path")
_REFERENCES = ("flat_file_name", "dark_file_name", "flat_path", "dark_path", "bright_ratio")
_ITERATING = ("iterations", "cache", "tolerance", "save_every", "copies")
_SEARCHES = tuple(
    f"{what}_search_{how}" for what in ("center", "lamino", "roll") for how in ("width", "step")
)
TRIAL_OPTIONS = (*_SEARCHES, "nsino")
_MODES = (
    _Mode(
        lambda given: given["path"].lower().endswith(".json"),
        "a recipe brings its own frames, flats, darks and angles",
        (*_DATASETS, *_REFERENCES, "angles_file", "flip", "mask", "dead_blocks", "skip_proj"),
    ),
    _Mode(
        lambda given: given.get("normalised"),
        "with --normalised, no flats or darks are used",
        _REFERENCES,
        chosen_by=("normalised",),
    ),
    _Mode(
        lambda given: given.get("normalised") in ("phase", "complex"),
        "phase doesn't show how many photons a ray had",
        ("ray_weights",),
        chosen_by=("normalised",),
    ),
    _Mode(lambda given: _is_tiff(given["path"]), "a TIFF scan has no datasets", _DATASETS),
    _Mode(
        _from_tiff("flat"),
        "the flats are TIFF unless --flat-file-name is HDF5",
        ("flat_path",),
        chosen_by=("path", "flat_file_name"),
    ),
    _Mode(
        _from_tiff("dark"),
        "the darks are TIFF unless --dark-file-name is HDF5",
        ("dark_path",),
        chosen_by=("path", "dark_file_name"),
    ),
    _Mode(_has_no_text, "the angles come from no --angles-file", ("angles_column",)),
    _Mode(
        _type_is("fbp"),
        "--reconstruction-type fbp has no solver and no TV",
        ("tv_weight", "ray_weights", "initial"),
        (*_ITERATING, "weighting"),
        chosen_by=("reconstruction_type",),
    ),
    _Mode(lambda given: given.get("no_cache"), "--no-cache reuses nothing", idle=("tolerance",)),
    _Mode(lambda given: not given.get("region"), "it needs --region", idle=("approximate_region",)),
    _Mode(_type_is("full", "fbp"), "this is no trial", idle=TRIAL_OPTIONS),
    _Mode(
        _type_is("try", "try_lamino", "try_roll"),
        "a trial backprojects slices on this machine, and writes them as TIFF",
        idle=(*_ITERATING, "tv_weight", "weighting", "save_format", "report", "cluster", "nodes"),
    ),
    _Mode(
        _type_is("try", "try_lamino", "try_roll"),
        "a trial has no solver. It can use the --shifts-file that a full run's --align saves",
        ("align",),
        chosen_by=("reconstruction_type",),
    ),
    _Mode(
        _type_is("try", "try_lamino", "try_roll"),
        "a trial has no solver",
        idle=("detector_blur", "ray_weights", "device", "initial", "region", "sample_width"),
    ),
    _Mode(_type_is("try", "try_lamino", "try_roll"), "a trial takes --slices", idle=("thickness",)),
    _Mode(_type_is(*get_args(TrialType)), "a trial writes float32", idle=("dtype", "compress")),
)
_NEUTRAL = {
    "align": (False,),
    "approximate_region": (False,),
    "cache": ("auto", "off"),
    "compress": (False,),
    "detector_blur": (0,),
    "dtype": ("float32",),
    "ray_weights": ("none",),
    "device": ("cpu",),
    "flip": ("none",),
    "dark_path": ("none",),
    "bright_ratio": (1,),
    "tv_weight": ((0,), (1,)),
}
"""Values that ask for nothing that a mode can't give."""


def check_modes(given: Given) -> list[str]:
    """Refuse what can't be honoured, and return a notice for the rest. Leave out defaults."""

    def flags(names: tuple[str, ...]) -> str:
        return ", ".join("--" + name.replace("_", "-") for name in _asked(given, names))

    modes = [mode for mode in _MODES if mode.applies(given)]
    for mode in modes:
        if refused := flags(mode.refused):
            raise NearhitError(f"leave out {refused}: {mode.reason}")
    return [f"{idle} has no effect: {mode.reason}" for mode in modes if (idle := flags(mode.idle))]


def clashing(typed: Given, others: Given) -> list[str]:
    """The options that must not be among the `others` if the `typed` ones are to be honoured."""
    names, given = list[str](), {**others, **typed}
    given["path"] = given.get("path") or ""
    for mode in (mode for mode in _MODES if mode.applies(given)):
        if _asked(typed, mode.chosen_by):
            names += _asked(others, mode.refused)
        elif _asked(typed, mode.refused) and "path" not in mode.chosen_by:
            names += mode.chosen_by
    return names


def _asked(given: Given, names: tuple[str, ...]) -> list[str]:
    if isinstance(weight := given.get("tv_weight"), str):
        with suppress(ValueError):
            given = {**given, "tv_weight": (float(weight),)}
    return [name for name in names if given.get(name) not in (None, *_NEUTRAL.get(name, ()))]
