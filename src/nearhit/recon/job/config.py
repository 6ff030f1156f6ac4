"""Parameter files: options by their long names, in TOML. Light to import.

Their names and types are those of `Options` and `ScanSource`, so a new option needs nothing here.
"""

import difflib
import os
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self, get_args, get_origin

import msgspec

from nearhit import outputs
from nearhit.cluster.registry.etcd_url import is_url, split_login
from nearhit.cluster.resources import parse_size
from nearhit.errors import NearhitError, refusing_other_encodings
from nearhit.recon.job.modes import TRIAL_OPTIONS, TrialType
from nearhit.recon.job.options import (
    PATH_OPTIONS,
    SIZE_OPTIONS,
    Auto,
    Options,
    parse_weights,
)
from nearhit.scans.source import FILE_FIELDS, ScanSource, as_path, is_no_mask

if TYPE_CHECKING:
    from nearhit.jobs.records import Progress

BATCH_KINDS = {"scans": list[str], "out_dir": str, "at_once": int}
MOSAIC_KINDS: dict[str, Any] = {"trust_motors": bool} | dict.fromkeys(
    ("positions", "position_paths", "position_unit", "motor_axes", "tile_dir"), str
)
OF_MANY_SCANS = BATCH_KINDS | MOSAIC_KINDS
_PATHS = (*FILE_FIELDS, *PATH_OPTIONS, "scans", "out_dir", "positions", "tile_dir")
_NEVER_WRITTEN = ("corrections", "overwrite", "restart")
"""A file that is used again must not delete a volume or a save unasked."""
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
        return os.path.join(_folder(path) or os.getcwd(), os.path.expanduser(as_path(name, given)))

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


class Pending:
    """The file of `--write-config`, if any. It is checked at once, but written only once the run
    is accepted, so that a refusal leaves the file that describes the earlier volume.

    As a context, it is written at the latest when the block succeeds.
    """

    def __init__(self, file: str | os.PathLike[str] | None, given: Mapping[str, Any]) -> None:
        self._due: tuple[Path, bytes] | None = None
        if file:
            path = Path(as_path("write_config", file)).expanduser().absolute()
            self._due = path, _encoded(str(path), given)
            outputs.check(path, "parameter file", "--write-config")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error: object, *_: object) -> None:
        if not error:
            self.write()

    def write(self) -> None:
        if self._due:
            outputs.write(*self._due, "parameter file", "--write-config")
            self._due = None

    def watching(self, watcher: "Callable[[Progress], None]") -> "Callable[[Progress], None]":
        """The same watcher, which first writes the file if a job has begun.

        It replaces an earlier file only once the nodes have accepted the geometry.
        """

        def watch(progress: "Progress") -> None:
            has_passed = progress.iteration or progress.saved_iteration is not None
            if self._due and progress.id and (has_passed or not self._due[0].exists()):
                self.write()
            watcher(progress)

        return watch


def _encoded(path: str, given: Mapping[str, Any]) -> bytes:
    """The options that differ from their defaults, so that `read` gives them back."""
    import tomli_w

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
        return f"{outputs.CONFIG_MARK}\n{tomli_w.dumps(table)}".encode()


def _fields() -> list[msgspec.structs.FieldInfo]:
    fields = *msgspec.structs.fields(ScanSource), *msgspec.structs.fields(Options)
    return [field for field in fields if field.name != "corrections"]


def _kinds() -> dict[str, Any]:
    kinds = {field.name: field.type for field in _fields()}
    kinds |= dict.fromkeys(TRIAL_OPTIONS, float) | dict.fromkeys(SIZE_OPTIONS, str | int)
    kinds["reconstruction_type"] |= TrialType
    kinds["skip_proj"] = str | int | tuple[int, ...]
    return kinds | {"tv_weight": float | tuple[float | Auto, ...]} | OF_MANY_SCANS


def _each_path(name: str, value: Any, change: Callable[[str, str], str]) -> Any:
    """An option's value, with `change(name, path)` in place of any paths that it holds."""
    if name not in _PATHS or (name == "cluster" and is_url(value)) or is_no_mask(name, value):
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
