"""What each stage of a plane's journey costs, in nanoseconds of one core for each value.

    python -m benchmarks.codes [--rows 32] [--bits 8]

By default the rows stay in the core's cache, so the times are those of the instructions. They
include a copy to or from the port. Each is the least of many tries.
"""

import argparse
import time
from importlib import import_module

import numpy as np

from nearhit.cache.local import codes as c
from nearhit.cache.turns.ledger import Momenta, Turn

WIDTH = 4096


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=32)
    parser.add_argument("--bits", type=int, default=8, choices=c.STEPPED_WIDTHS)
    parser.add_argument("--tries", type=int, default=200)
    parser.add_argument("--lanes", type=int, help="of the build; by default the widest")
    options = parser.parse_args()
    if options.lanes:
        c._codes = import_module(f"nearhit.cache.native._codes{options.lanes}")
    rows, bits, rng, least = options.rows, options.bits, np.random.default_rng(0), {}
    widths = {"entry": c.WHOLE, "turns": c.WHOLE, "dues": c.DUES, "owed": c.OWED, "total": c.WHOLE}
    widths |= dict.fromkeys(("sent", "led", "read", "answered"), c.TREND)
    tables = {name: c.Table(1, WIDTH, each) for name, each in widths.items()}
    kept = {name: np.zeros((1, rows, each.row_bytes), np.uint8) for name, each in tables.items()}
    array = np.zeros((1, rows, c.code_bytes(WIDTH, bits)), np.uint8)
    no, yes, momenta = np.zeros(1, bool), np.ones(1, bool), Momenta(0.95, 0.95, 0.95)
    plain, keeping = (Turn(no, no, no, led, momenta, 0.0) for led in (no, yes))
    factors, unit = plain.trend_factors(False)[0], np.ones(1, np.float32)
    step, position, out = np.zeros((3, 1, rows, WIDTH), np.float32)
    step += 10 * rng.standard_normal(step.shape)

    def codes(name):
        trend = tables[name].update().trend(kept[name], factors, (0, 0))
        return c.Codes(array, WIDTH, bits, units=unit, trend=trend)

    def timed(name, work, *arguments, **more):
        began = time.perf_counter()
        result = work(*arguments, **more)
        least[name] = min(least.get(name, np.inf), time.perf_counter() - began)
        return result

    for _ in range(options.tries):
        position += step + (bits / 8) ** 5 * rng.standard_normal(step.shape, np.float32)
        update = {
            name: tables[name].update() for name in ("entry", "turns", "dues", "owed", "total")
        }
        dues = update["dues"].part(kept["dues"], (0, 0))
        port = update["turns"].payer(kept["turns"], codes("led"), keeping.terms(), False, dues=dues)
        timed("ledger with dues", c.pass_rows, position, port, write=False)
        port = update["entry"].payer(kept["entry"], codes("sent"), plain.terms(), False)
        timed("ledger", c.pass_rows, position, port, write=False)
        squeezed = timed("squeeze", c.squeeze, [array], bits, WIDTH)
        timed("spread", c.spread, squeezed, [array], bits, WIDTH)
        timed("read", c.pass_rows, out, codes("read").reader(), write=True)
        figures, repayment = np.zeros((rows, 2)), plain.repayment(0)
        port = update["owed"].answerer(kept["owed"], codes("answered"), figures, repayment)
        timed("answer", c.pass_rows, out, port, write=False)
        timed("add", c.pass_rows, out, update["total"].adder(kept["total"]), write=False)
        assert timed("verify", tables["total"].is_sound, kept["total"], 0)
    print(*(f"{name} {1e9 * each / step.size:.3f}" for name, each in least.items()), sep=", ")
    print(f"{8 * len(squeezed) / step.size:.2f} bits")


if __name__ == "__main__":
    main()
