"""Straight-line code for the small DFTs of `kernels/fft.h`."""

import cmath
import math
from functools import cache
from itertools import combinations_with_replacement

_Value = str | None
"""The name of a complex variable, or None for a known zero."""


@cache
def radices() -> dict[int, tuple[int, ...]]:
    """For each possible length, the three most even radices up to 32, largest first."""
    triples = combinations_with_replacement(range(32, 1, -1), 3)
    return {math.prod(r): r for r in sorted(triples, key=lambda r: (-r[0], r[2]))}


@cache
def butterfly(name: str, size: int, live: int) -> str:
    """The function `dft_NAME(a)`, for an array of which only the first `live` are not zero."""
    code = _Code()
    results = code.dft([code.let(f"a[{i}]") if i < live else None for i in range(size)])
    stores = [f"a[{i}] = {value};" for i, value in enumerate(results)]
    return "\n".join([f"INLINE void dft_{name}(cf *a) {{", *code.lines, *stores, "}\n"])


class _Code:
    def __init__(self) -> None:
        self.lines: list[str] = []

    def let(self, expression: str) -> str:
        self.lines.append(f"const cf t{len(self.lines)} = {expression};")
        return f"t{len(self.lines) - 1}"

    def dft(self, a: list[_Value]) -> list[_Value]:
        n = len(a)
        if n == 2:
            return [self._add(*a), self._subtract(*a)]
        r = 4 if n > 4 and n % 4 == 0 else next(f for f in range(2, n + 1) if n % f == 0)
        if r == n:
            return self._prime(a)
        inner, m = [self.dft(a[j::r]) for j in range(r)], n // r
        outer = [self.dft([self._turn(inner[j][k], j * k, n) for j in range(r)]) for k in range(m)]
        return [outer[k % m][k // m] for k in range(n)]

    def _prime(self, a: list[_Value]) -> list[_Value]:
        """Inputs `j` and `-j` share their cosines and sines, and so do outputs `k` and `-k`."""
        n, out = len(a), [a[0]] * len(a)
        half = range(1, n // 2 + 1)
        pairs = [(self._add(a[j], a[-j]), self._subtract(a[j], a[-j])) for j in half]
        for k, (both, _) in enumerate(pairs, 1):
            out[0], even, odd = self._add(out[0], both), a[0], None
            for j, (plus, minus) in enumerate(pairs, 1):
                even = self._add(even, self._scale(plus, math.cos(2 * math.pi * j * k / n)))
                odd = self._add(odd, self._scale(minus, math.sin(2 * math.pi * j * k / n)))
            odd = self._turn(odd, 1, 4)
            out[k], out[-k] = self._add(even, odd), self._subtract(even, odd)
        return out

    def _add(self, a: _Value, b: _Value) -> _Value:
        return self.let(f"{a} + {b}") if a and b else a or b

    def _subtract(self, a: _Value, b: _Value) -> _Value:
        return self.let(f"{a} - {b}") if a and b else a or self._scale(b, -1)

    def _scale(self, a: _Value, factor: float) -> _Value:
        return a and self.let(f"{a} * {factor:.9e}f")

    def _turn(self, a: _Value, k: int, n: int) -> _Value:
        """`a` times the `k`th power of the DFT's root for length `n`."""
        if not a or k % n == 0:
            return a
        if 4 * k == n:
            return self.let(f"over_i({a})")
        root = cmath.exp(-2j * math.pi * k / n)
        return self.let(f"{a} * cf{{{root.real:.9e}f, {root.imag:.9e}f}}")
