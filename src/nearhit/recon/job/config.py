"""Parameter files: options by their long names, in TOML. Light to import.

Their names and types are those of `Options` and `ScanSource`, so a new option needs nothing here.
"""

import difflib
import os
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, Literal, get_args, get_origin

import msgspec

from nearhit import outputs
from nearhit.cluster.registry.etcd_url import is_url, split_login
from nearhit.cluster.resources import parse_size
from nearhit.errors import NearhitError, refusing_other_encodings
from nearhit.recon.job.modes import TRIAL_OPTIONS, TrialType
from nearhit.recon.job.options import (
    PATH_OPTIONS,
    PRIVATE_OPTIONS,
    SIZE_OPTIONS,
    Options,
    parse_weights,
)
from nearhit.scans.source import FILE_FIELDS, ScanSource, as_path

BATCH_KINDS = {"scans": list[str], "out_dir": str, "at_once": int}
_PATHS = (*FILE_FIELDS, *PATH_OPTIONS, "scans", "out_dir")
_NEVER_WRITTEN = ("corrections", "overwrite", "restart")
"""A file that is used again must not delete a volume or a save unasked."""
_ANGLES = ("angles_file", "angles_path", "angle_step")
_DISPLACED = {
    "shape": ScanSource.__struct_fields__,
    "path": ("shape",),
    "cluster": PRIVATE_OPTIONS,
    "angles_file": _ANGLES,
    "angles_path": (*_ANGLES, "angles_column"),
    "angle_step": (*_ANGLES, "angles_column", "skip_angles"),
}
"""For an option that is given, those of the file that can't go with it and so give way."""
_OF_PHASE = ("retrieve_phase_delta_beta", "energy", "propagation_distance")
_MOST_CHARACTERS = 1 << 20
_WORDS = {bool: "true or false", int: "a whole number", float: "a number", str: "text in quotes"}


def key_of(name: str) -> str:
    """What a file calls the option with this name in Python."""
    return "scan" if name == "path" else name.replace("_", "-")


def read(file: str | os.PathLike[str], more: Mapping[str, Any] | None = None) -> dict[str, Any]:
    """A file's options, as keywords of `reconstruct`. The scan is `path`, and paths are absolute.

    `more` has the types of a command's own options.
    """
    path = os.path.expanduser(as_path("config", file))
    kinds = {**(more or {}), **_kinds()}
    names = {key_of(name): name for name in kinds if name != "write_config"}
    found: dict[str, Any] = {}

    def anchored(name: str, given: str) -> str:
        if not given or "\0" in given:
            raise NearhitError(f"`{key_of(name)}` names no file; give a path or remove the line")
        return os.path.join(_folder(path) or os.getcwd(), os.path.expanduser(given))

    for key, value in _load(path).items():
        try:
            if not (name := names.get(key.replace("_", "-"))):
                raise NearhitError(_unknown(key, value, list(names)))
            if name in found:
                raise NearhitError(f"`{key_of(name)}` is given twice")
            found[name] = _each_path(name, _checked(name, value, kinds[name]), anchored)
        except NearhitError as error:
            raise NearhitError(f"{path}: {error}") from None
    return found


def displaced_by(given: Mapping[str, Any]) -> list[str]:
    """The options of a file that give way to those of a command line or a call."""
    names = [n for name in given if given[name] is not None for n in _DISPLACED.get(name, ())]
    return [*names, *_OF_PHASE] if given.get("retrieve_phase_method") == "none" else names


def write(file: str | os.PathLike[str], given: Mapping[str, Any]) -> None:
    """Save the options that differ from their defaults, so that `read` gives them back."""
    import tomli_w

    path = os.path.expanduser(as_path("write_config", file))
    defaults = {field.name: field.default for field in _fields()}
    table = {}

    def relative(name: str, other: str) -> str:
        if os.path.realpath(other := os.path.expanduser(other)) == os.path.realpath(path):
            raise NearhitError(f"{path} is also the `{key_of(name)}`; change --write-config")
        return _seen_from(_folder(path), other)

    for name, value in given.items():
        if name in _NEVER_WRITTEN or value in (None, defaults.get(name)):
            continue
        if name == "cluster" and is_url(value):
            value, _ = split_login(value)
        value = _each_path(name, value, relative)
        table[key_of(name)] = value[0] if name == "tv_weight" and len(value) == 1 else value
    with refusing_other_encodings():
        content = f"{outputs.CONFIG_MARK}\n{tomli_w.dumps(table)}".encode()
    outputs.write(Path(path), content, "parameter file", "--write-config")


def _fields() -> list[msgspec.structs.FieldInfo]:
    fields = *msgspec.structs.fields(ScanSource), *msgspec.structs.fields(Options)
    return [field for field in fields if field.name != "corrections"]


def _kinds() -> dict[str, Any]:
    kinds = {field.name: field.type for field in _fields()}
    kinds |= dict.fromkeys(TRIAL_OPTIONS, float) | dict.fromkeys(SIZE_OPTIONS, str | int)
    kinds["reconstruction_type"] |= TrialType
    return kinds | {"tv_weight": float | tuple[float, ...]} | BATCH_KINDS


def _each_path(name: str, value: Any, change: Callable[[str, str], str]) -> Any:
    """An option's value, with `change(name, path)` in place of any paths that it holds."""
    if name not in _PATHS or (name == "cluster" and is_url(value)):
        return value
    return [change(name, path) for path in value] if name == "scans" else change(name, value)


def _load(path: str) -> dict[str, Any]:
    import tomllib

    try:
        with open(path, encoding="utf-8-sig") as file:
            if len(text := file.read(_MOST_CHARACTERS + 1)) > _MOST_CHARACTERS:
                raise NearhitError(f"{path} has over 1 MiB, which is too much for --config")
        return tomllib.loads(text)
    except OSError as error:
        raise NearhitError(f"cannot read --config {path}: {outputs.cause(error)}") from None
    except UnicodeDecodeError:
        raise NearhitError(f"--config {path} is not UTF-8 text; save it as UTF-8") from None
    except (ValueError, RecursionError) as error:
        raise NearhitError(
            f"{path} is not TOML: {error}. Write lines such as slices = 64, no-cache = true or "
            "out = 'volume.h5', and each option once"
        ) from None


def _unknown(key: str, value: Any, known: list[str]) -> str:
    if isinstance(value, dict):
        return f"a parameter file has no sections; remove the line [{key}]"
    typed = key.lower().replace("_", "-")
    longer = [name for name in known if typed in name]
    (nearest,) = difflib.get_close_matches(typed, longer or known, 1, cutoff=0)
    return f"there is no option `{key}`; the nearest is `{nearest}`"


def _checked(name: str, value: Any, kind: Any) -> Any:
    if name == "tv_weight" and isinstance(value, str):
        value = parse_weights(value)
    if name in SIZE_OPTIONS and isinstance(value, str):
        parse_size(value)
    try:
        return msgspec.convert(value, kind)
    except msgspec.ValidationError:
        takes, shown = " or ".join(_in_words(kind)), msgspec.json.encode(value).decode()
        raise NearhitError(f"`{key_of(name)}` takes {takes}, not {shown[:80]}") from None


def _in_words(kind: Any) -> list[str]:
    """Each kind of value that a type allows."""
    if get_origin(kind) is Literal:
        return [f'"{choice}"' for choice in get_args(kind)]
    if get_origin(kind) is tuple:
        count = "" if ... in get_args(kind) else f"{len(get_args(kind))} "
        return [f"a list of {count}numbers"]
    if kind in _WORDS:
        return [_WORDS[kind]]
    return [words for each in get_args(kind) for words in _in_words(each)]


def _folder(path: str) -> str | None:
    """Where a file's relative paths start. A pipe has no such place."""
    is_pipe = path.startswith(("/dev/std", "/dev/fd/")) or Path(path).is_fifo()
    return None if is_pipe else os.path.realpath(os.path.dirname(path))


def _seen_from(folder: str | None, given: str) -> str:
    """Relative if it lies in the folder, which can then be moved as a whole."""
    path = Path(given).absolute()
    path = path.parent.resolve() / path.name
    return str(path.relative_to(folder) if folder and path.is_relative_to(folder) else path)
