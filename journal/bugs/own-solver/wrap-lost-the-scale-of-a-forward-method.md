---
summary: `wrap` kept `scale=` from an object whose `forward` names it
status: fixed
release: 0.3.0
replaced: Its fix, by [keywords-by-signature](../../decisions/own-solver/keywords-by-signature.md)
---

# `wrap` kept `scale=` from an object whose `forward` names it

- **Found by:** an independent retest of the cache, run by a model.
- **How it showed:** An object passed `__call__(*args, **kwargs)` on to `forward(x, scale=1)`. Wrapped, it computed with 1 whatever `scale=` was given. 0.2.0 got it right.
- **Cause:** 0.2.0 read the signature of any object's `forward`. [One fix](wrap-drops-the-location.md) kept that for PyTorch modules alone, and [another](wrap-forced-its-scale-on-callees.md) removed the guess that had made up for it.
- **Fix:** An object that takes `**kwargs` gets `scale=` if its `forward` names that. If it takes only `*args` and `**kwargs`, all of `forward`'s parameters count again, so a required second one gets the location, where it had raised `TypeError`.
- **Still open, as in 0.2.0:** If such a `__call__` supplies one of `forward`'s arguments itself, the location is added as one too many. Another independent retest by a model found that.
  Ignoring `forward`'s positional parameters mends it, but breaks `forward(x, index)`, which 0.2.0 served. It has an expected failure.
- **Cost:** None against 0.2.0.
- **Test:** the two `test_an_object_like_a_module_…` in `tests/cache/test_late_callees.py`.
