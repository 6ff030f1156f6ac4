---
summary: `linear` gave a function C-ordered arrays, whatever the solver's were
status: fixed
release: 0.7.0
---

# `linear` changed the layout

**Found by** an independent test, which a model ran. A function that reads memory as it lies got transposed planes once lives began, and the answer was 4% off. Results in Fortran order were copied to C order even while the cache stepped aside, which made a solve 1.5 times as slow.

**Cause.** A miss that aims ahead allocated its input in C order, and results were made read-only through a C-ordered view.

**Fix.** `linear/layout.py` makes arrays with the caller's strides and alignment. Gaps lie in pages that are never touched. Inputs whose values overlap, or whose gaps would take more than the client's memory, bypass the cache. Results are stored with their order of axes. 
We also made a split operator's planes follow the caller's order, and took that back. They have always been in C order from the first call on, so a native function may rely on it. The manual now says so.

**Cost.** A result in a buffer that the function keeps must still be copied: 1.2 times the time of a 10 ms transform of 4 MB. That now counts in `seconds_spent`.

**Test.** `tests/cache/test_invisible.py` draws layouts, types and reused buffers for every interface.
