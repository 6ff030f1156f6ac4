"""How far the exact volume moves if the data term's spectra or planes travel in 16 bits.

python -m experiments.job_ends.rounded_data_term

It runs at commit a86eac3, as `experiments/rounded_data_term.py`.
"""

import numpy as np

from benchmarks.reuse.trials import Case, Trial, on_each_core
from benchmarks.truth import Case as PreparedScan
from nearhit.cache.local.rows import code_bytes, pack_rows, unpack_rows
from nearhit.lamino.operators.spectra import to_spectra

FAINT = {"width": 3, "plate": 1.25, "dose": 1e7}
CASES = [
    Case("chip"),
    Case("chip", tv=0),
    Case("tissue", contrast=0.01, **FAINT),
    Case("tissue", contrast=0.002, tv=0.3, weighting=0, **FAINT),
]


def round_in_place(stack):
    codes = np.empty((*stack.shape[:2], code_bytes(stack[0, 0].size, 16)), np.uint8)
    pack_rows(stack, codes, 16, np.arange(len(stack)))
    unpack_rows(codes, 16, stack)


def compare(case):
    trial, rows = Trial(case), [str(case)]
    operator, padded = trial.operator, PreparedScan(trial.simulator, None).padded(trial.geometry)
    for which in "spectra", "planes":
        spectra = to_spectra(trial.geometry, padded)
        if which == "spectra":
            round_in_place(spectra.view(np.float32))
        for plane, spectrum in enumerate(spectra):
            operator.planes.backproject(plane, spectrum, operator.work[plane])
        if which == "planes":
            round_in_place(operator.work)
        operator.z.adjoint(operator.work, trial.data_term)
        volume, seconds = trial.solve(None)
        found = trial.judge(volume, 0, seconds)
        rows.append(f"{which:8} {found.drift:.3%}, in the sample {found.sample_drift:.3%}")
    return "\n  ".join(rows)


if __name__ == "__main__":
    print(*on_each_core(compare, CASES), sep="\n")
