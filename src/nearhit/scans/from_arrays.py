"""A program's arrays as a scan file, for the time of one job."""

import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import h5py
import numpy as np
from msgspec.structs import replace

from nearhit.checking import BadArgument, real_array
from nearhit.errors import NearhitError
from nearhit.questions import OpenQuestions
from nearhit.scans.source import IN_PLACE_OF_ARRAYS

NAME = "the given arrays"
"""What messages and reports call such a scan."""
_FOLDER = "nearhit-arrays-"
_DATASETS = {"scan": "data", "flats": "data_white", "darks": "data_dark", "angles": "theta"}
_STAND_INS = {"angles": ("angle_step", "angles_file"), "flats": ("normalised", "flat_file_name")}


@contextmanager
def saved_as_scan(given: dict[str, Any], options: dict[str, Any]) -> Iterator[str]:
    """The path of a temporary Data Exchange file. `given` has the arrays by their arguments' names.

    Workers are other processes, perhaps on other machines, and read the scan again after a failure.
    """
    arrays = _checked(given)
    for name in arrays:
        for other in (n for n in IN_PLACE_OF_ARRAYS[name] if options.get(n) is not None):
            raise BadArgument(f"leave out {other}, or the array `{name}` would not be used")
    for name, others in _STAND_INS.items():
        if name not in arrays and all(options.get(other) is None for other in others):
            raise BadArgument(f"a scan that is an array needs {name}, or {' or '.join(others)}")
    _check_room(sum(array.nbytes for array in arrays.values()))
    with tempfile.TemporaryDirectory(prefix=_FOLDER) as folder:
        path = str(Path(folder, "arrays.h5"))
        try:
            with h5py.File(path, "w") as file:
                for name, array in arrays.items():
                    _write(file, f"exchange/{_DATASETS[name]}", array)
                if "angles" in arrays:
                    file["exchange/theta"].attrs["units"] = str(
                        options.get("angle_units") or "degrees"
                    )
        except OSError as error:
            raise NearhitError(
                f"{NAME} can't be copied to {folder}: {error}. Set TMPDIR to another folder"
            ) from None
        del arrays
        try:
            yield path
        except OpenQuestions as stop:
            renamed = (replace(q, seen=q.seen.replace(path, NAME)) for q in stop.questions)
            raise OpenQuestions(renamed) from None
        except NearhitError as error:
            error.args = (str(error).replace(path, NAME),)
            raise


def naming_constant_darks(darks: Any) -> dict[str, str]:
    """The option that tells a level, which the caller gave, from a file's dummy darks."""
    is_constant = darks is not None and np.min(darks) == np.max(darks)
    return {"dark_path": "/exchange/data_dark"} if is_constant else {}


def lasting_name(path: str) -> str:
    """The same for every call's arrays, though each has a file of its own."""
    return NAME if Path(path).parent.name.startswith(_FOLDER) else path


def _check_room(size: int) -> None:
    if size > shutil.disk_usage(folder := tempfile.gettempdir()).free:
        raise NearhitError(
            f"{folder} has no room for a copy of {NAME}, of {size >> 20} MiB. "
            "Set TMPDIR to a folder that has"
        )


def _write(file: h5py.File, name: str, array: np.ndarray) -> None:
    """A frame at a time, since h5py first copies all of an array that is not contiguous."""
    dataset = file.create_dataset(name, array.shape, array.dtype)
    for index, part in enumerate(array):
        dataset[index] = part


def _is_complex(frames: object) -> bool:
    return isinstance(frames, np.ndarray) and frames.dtype.kind == "c" and not np.ma.isMA(frames)


def _checked(given: dict[str, Any]) -> dict[str, np.ndarray]:
    arrays = {
        name: each if name == "scan" and _is_complex(each) else real_array(name, each)
        for name, each in given.items()
        if each is not None
    }
    if (frames := arrays["scan"]).ndim != 3 or not frames.size:
        raise BadArgument(
            f"scan must be a path, or frames as [angle, row, col], not of the shape {frames.shape}"
        )
    for name in arrays.keys() & {"flats", "darks"}:
        if arrays[name].ndim > 3 or arrays[name].shape[-2:] != frames.shape[1:]:
            raise BadArgument(
                f"{name} must be one or more frames of the shape {frames.shape[1:]}, "
                f"not {arrays[name].shape}"
            )
        arrays[name] = arrays[name].reshape(-1, *frames.shape[1:])
    if "angles" in arrays and arrays["angles"].shape != frames.shape[:1]:
        raise BadArgument(
            f"angles must have one value for each of the {len(frames)} frames, "
            f"not the shape {arrays['angles'].shape}"
        )
    return arrays
