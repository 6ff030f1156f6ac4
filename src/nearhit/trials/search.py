"""Finding the rotation axis, tilt or roll: one slice for each candidate, made in this process."""

import math
import os
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import psutil

from nearhit.checks.instrument import corrected
from nearhit.errors import NearhitError, check_recordable
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.fbp import view_weights
from nearhit.parallel import parallel_map
from nearhit.recon.job.modes import check_modes
from nearhit.recon.job.options import given_column
from nearhit.recon.job.slab_rows import rows_as_binned
from nearhit.recon.job.synthetic import open_any
from nearhit.recon.queue.capacity import check_thickness
from nearhit.scans.prepare.preparer import Preparer, rows_mixed
from nearhit.scans.prepare.stripes import remove_stripes
from nearhit.scans.scan import Scan
from nearhit.scans.slab import choose_slab
from nearhit.scans.source import ScanSource, as_path
from nearhit.trials.folder import Trial, TrialFolder, Trials, folder_beside, prepare_to_draw
from nearhit.trials.options import TrialOptions, TrialType
from nearhit.trials.sharpness import sharpness
from nearhit.trials.slices import (
    FRAMES_AT_ONCE,
    Candidate,
    TrialSlices,
    rows_needed,
)
from nearhit.trials.suggestion import rank, suggest, with_best_angle

_BATCH_BYTES = 128 << 20
_SCORED_FIELD = 0.95  # of the radius that the detector sees from every angle

Progress = Callable[[float], None]


def find_geometry(
    scan: str | os.PathLike[str],
    reconstruction_type: TrialType,
    *,
    lamino_angle: float,
    out: str | os.PathLike[str],
    **options: Any,
) -> Trials:
    """What `recon --reconstruction-type try|try_lamino|try_roll` does. Options have underscores."""
    scan, out = as_path("path", scan), as_path("out", out)
    options |= {"reconstruction_type": reconstruction_type, "lamino_angle": lamino_angle}
    plain = msgspec.to_builtins(
        options | {"path": scan},
        enc_hook=lambda value: value.tolist() if hasattr(value, "tolist") else os.fspath(value),
    )
    plain["rotation_axis"] = given_column(plain.get("rotation_axis"))
    reading = {name: plain.pop(name) for name in plain.keys() & ScanSource.__struct_fields__}
    try:
        trial = msgspec.convert(plain, TrialOptions)
    except msgspec.ValidationError as error:
        raise NearhitError(f"bad option: {error}") from None
    source = ScanSource(**reading).checked()
    check_modes(msgspec.structs.asdict(source))
    return run_trials(source, trial, folder_beside(out, trial))


def run_trials(
    source: ScanSource,
    options: TrialOptions,
    folder: str | Path,
    progress: Progress = lambda _: None,
    memory: int | None = None,
) -> Trials:
    """Write a slice for each candidate into `folder`, with a contact sheet, and score them.

    `progress` hears the fraction done. Candidates that don't fit in `memory` (by default half of
    what is free) take further passes over the scan.
    """
    check_recordable(*source.files, os.path.realpath(folder))
    memory = memory or psutil.virtual_memory().available // 2
    with ExitStack() as stack:
        found = stack.enter_context(open_any(source))
        scan = corrected(found, checks=False, fingerprint=False)
        axis = scan.axis(options.rotation_axis)
        z = _slice_position(scan, options)
        values = options.values(scan.raw_width, source.bin_factor)
        rows = rows_needed(_candidates(scan, options, values, axis), z, scan.height, scan.width)
        if not rows:
            raise NearhitError("the detector doesn't see the trial slice; change --nsino")
        more = rows_mixed(scan.source)
        rows = range(max(rows.start - more, 0), min(rows.stop + more, scan.height))
        output = TrialFolder(Path(folder), options, len(values) * 4 * scan.width**2)
        stack.enter_context(output)
        pool = stack.enter_context(ThreadPoolExecutor(len(os.sched_getaffinity(0))))
        beside = stack.enter_context(ThreadPoolExecutor(1, "ranking"))
        ranked = beside.submit(rank, scan, options, values, pool)
        beside.submit(prepare_to_draw)
        stack.callback(pool.shutdown, cancel_futures=True)  # which ends the ranking after an error
        misfits: dict[float, float] = {}
        if not options.varies_axis and (ranking := ranked.result()):  # slices of axes need not wait
            misfits = with_best_angle(values, ranking.misfits.tolist())
            values = list(misfits)
            axis = ranking.axis if options.rotation_axis is None else axis
        candidates = _candidates(scan, options, values, axis)
        tilt = float(np.median([abs(each.tilt) for each in candidates]))
        projections = _Projections(scan.band(rows), pool, memory, tilt)
        radius = _SCORED_FIELD * max(min(axis, scan.width - axis), scan.width / 4)

        def keep(slices: TrialSlices, numbered: tuple[int, float]) -> Trial:
            index, value = numbered
            image = slices.slice(index)
            file = output.write(value, image)
            return Trial(value, sharpness(image, radius), file, misfits.get(value))

        trials: list[Trial] = []
        for some in _passes(candidates, scan.width, memory):
            slices = TrialSlices(candidates[some], z, scan.height, scan.width, rows)
            count = len(values[some])
            for done in projections.add_to(slices):
                progress((len(trials) + done * count) / len(values))
            if options.varies_axis and (ranking := ranked.result()):
                misfits = dict(zip(values, ranking.misfits.tolist(), strict=True))
            trials += parallel_map(partial(keep, slices), enumerate(values[some]), pool)
            del slices
        suggestion, doubt = suggest(trials, ranked.result(), options)
        result = Trials(
            option=options.varied.option,
            suggestion=suggestion,
            doubt=doubt,
            folder=str(output.path),
            z=z,
            trials=trials,
            parameters=msgspec.to_builtins(source) | msgspec.to_builtins(options),
        )
        output.finish(result)
    return result


def _candidates(
    scan: Scan, options: TrialOptions, values: list[float], axis: float
) -> list[Candidate]:
    tilt, roll = math.radians(options.lamino_angle), math.radians(options.rotation_axis_roll or 0)
    if options.varies_axis:
        return [Candidate(scan.axis(value), tilt, roll) for value in values]
    if options.reconstruction_type == "try_lamino":
        return [Candidate(axis, math.radians(value), roll) for value in values]
    return [Candidate(axis, tilt, math.radians(value)) for value in values]


def _slice_position(scan: Scan, options: TrialOptions) -> int:
    """The slice's Z: `nsino` of the way through the slab that a full run would solve."""
    if not 0 <= options.nsino <= 1:
        raise NearhitError(f"--nsino must be from 0 to 1, not {options.nsino:g}")
    shape = (scan.angles, options.lamino_angle, scan.height, scan.width)
    if isinstance(options.slices, int):
        check_thickness(make_geometry(*shape, slices=options.slices))
    whole = make_geometry(*shape).nz
    rows = rows_as_binned(
        scan, options.lamino_angle, options.lamino_start_row, options.lamino_end_row
    )
    nz, z_offset = choose_slab(whole, scan.source.bin_factor, options.slices, *rows)
    return min(int(options.nsino * nz), nz - 1) - nz // 2 + z_offset


def _passes(candidates: list[Candidate], width: int, memory: int) -> Iterator[slice]:
    start = 0
    while start < len(candidates):
        count = len(candidates) - start
        while count > 1 and TrialSlices.bytes_needed(candidates[start:][:count], width) > memory:
            count = count * 3 // 4
        yield slice(start, start + count)
        start += count


class _Projections:
    """Prepared frames, streamed from the scan, or held if their stripes must be removed."""

    def __init__(self, scan: Scan, pool: Executor, memory: int, tilt: float) -> None:
        self._scan, self._pool = scan, pool
        self._tilt = tilt
        self._preparer = Preparer(scan.source, scan.references())
        self._held: np.ndarray | None = None
        if (method := scan.source.remove_stripe_method) == "none":
            return
        shape = (len(scan.angles), scan.height + 2 * self._preparer.spare_rows, scan.width)
        if 4 * math.prod(shape) > memory:
            raise NearhitError(
                f"removing stripes for a trial needs {4e-9 * math.prod(shape):.3g} GB of memory; "
                "pass --binning, or leave out --remove-stripe-method"
            )
        held = np.empty(shape, np.float32)
        parallel_map(lambda i: np.copyto(held[i], self._frame(i)), range(len(held)), pool)
        rows = [held[:, row : row + 1] for row in range(shape[1])]
        parallel_map(lambda row: remove_stripes(method, row, scan.angles), rows, pool)
        self._held = held

    def _frame(self, index: int) -> np.ndarray:
        if self._held is not None:
            return self._held[index]
        return self._preparer.prepare(self._scan.read_raw(index, index + 1), index)[0][0]

    def add_to(self, slices: TrialSlices) -> Iterator[float]:
        """Backproject every frame, yielding the fraction done after each batch."""
        angles = self._scan.angles
        weights = view_weights(angles, self._tilt)
        threads = len(os.sched_getaffinity(0))
        room = max(_BATCH_BYTES, slices.nbytes // 4)  # each batch passes over all the slices
        fitting = max(threads, room // (4 * math.prod(slices.filtered_shape)))
        step = FRAMES_AT_ONCE * math.ceil(min(len(angles), fitting) / FRAMES_AT_ONCE)
        filtered = np.empty((step, *slices.filtered_shape), np.float32)

        def load(index: int) -> None:
            [frame] = self._preparer.chain.place(self._frame(index)[None], index)
            slices.filter(frame, weights[index], filtered[index % step])

        for start in range(0, len(angles), step):
            stop = min(start + step, len(angles))
            parallel_map(load, range(start, stop), self._pool)
            slices.add(filtered[: stop - start], angles[start:stop], self._pool)
            yield stop / len(angles)
