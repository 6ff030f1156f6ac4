---
summary: `wrap` gave the cache's `scale=` to callees that had their own
status: fixed
release: 0.3.0
replaced: Its fix, by [keywords-by-signature](../../decisions/own-solver/keywords-by-signature.md)
---

# `wrap` gave the cache's `scale=` to callees that had their own

- **Found by:** an independent retest of the clients, run by a model.
- **How it showed:** With `partial(kernel, scale=0.5)(x, **kw)` in a wrapped function, the `scale=` that was meant for the tolerance replaced the 0.5, without an error. `kernel(x, 0.5, **kw)` raised `TypeError`. 0.2.0 got both right.
- **Cause:** [An earlier fix](wrap-drops-the-location.md) passed `scale=` on wherever a callee behind `**kwargs` could take it. The same code and call can mean either, so no reading or watching can tell.
- **Fix:** The guess is gone, and 0.2.0's documented rule holds again: only a parameter named `scale` gets it. Someone who meant it for the `**kwargs` is told: each operator warns once when `scale=` is kept from a function that has those, on a hit too. The tests that expected `scale=` to pass through `**kwargs` now expect this rule.
- **What failed:** Ignoring a callee's `scale` only where its caller names one withheld wanted values without a word. Raising for every doubtful call would stop programs that follow 0.2.0's manual.
- **Cost:** A function that wants `scale=` must name it, as in 0.2.0. Sound programs may log one warning.
- **Test:** `tests/cache/test_late_callees.py`.
