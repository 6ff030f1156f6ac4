---
summary: `linear` and split operators gave a function C-ordered arrays, whatever the solver's were
status: fixed
release: 0.7.0
---

# `linear` changed the layout

**Found by** an independent test, which a model ran. A function that reads memory as it lies got transposed planes once lives began, and the answer was 4% off. Results in Fortran order were copied to C order even while the cache stepped aside, which made a solve 1.5 times as slow.

**Cause.** A miss that aims ahead allocated its input in C order, and results were made read-only through a C-ordered view. A split operator gathered planes in C order.

**Fix.** `linear/layout.py` makes arrays with the caller's strides and alignment. Gaps lie in pages that are never touched. Inputs whose values overlap, or whose gaps would take more than the client's memory, bypass the cache. Results are stored with their order of axes. A split operator's nodes agree on the order in each call.

**Cost.** One small sum more in each call of a split operator. A result in a buffer that the function keeps must still be copied: 1.2 times the time of a 10 ms transform of 4 MB. That now counts in `seconds_spent`.

**Test.** `tests/cache/test_invisible.py` draws layouts, types and reused buffers for every interface.
