---
summary: `wrap` kept `location=` from functions that take it, so every chunk was computed as location 0.
status: fixed
release: 0.3.0
replaced: Its fix, by [keywords-by-signature](../../decisions/own-solver/keywords-by-signature.md)
---

# `wrap` kept `location=` from functions that take it, so every chunk was computed as location 0.

The independent test of clients, run by a model, found results 19 to 49% off for a class with a `forward` method.

The signature was read from `forward` on any object. That is now done only for PyTorch modules. A signature with `**kwargs`, as of a decorator or `DataParallel`, says nothing either way. The functions that it holds are looked at instead (`cache/wrap/signatures.py`), and it gets a keyword only if one of them names that. A function with three required parameters now gets the location as its second too.

**A first fix failed.** It passed the keywords on trial, and called again without them after a `TypeError`. The independent test of that fix, run by a model, found that PyTorch and SciPy refuse in other words, that a refused attempt may already have written to its input (23% off), and that `scale=` was lost to functions that ignore unknown options. Nothing is called on trial now.

**The second was too coarse.** Another independent test, by a model, found that any constant `"scale"` in a function counted as asking for it, which raised `TypeError` in the library behind it, and that the location was still dropped behind a forwarder at module level or a bound method. `cache/wrap/bytecode.py` follows the calls that get the `**kwargs`, and ignores constants in a function that only passes them on to a known callee. Its first version counted only keys beside that variable; a third test, by a model, found that this lost the location after `{**DEFAULTS, **kwargs}`, followed `f(*shape)` too, and ran properties.

**The third dropped it again.** A fourth test, by a model, found that a callee behind a property, a slot, a class method or a PyTorch submodule was no longer seen, and one in a list, a table or a default never had been. Where the callee has no plain name, all that the function can reach by the names in its code now counts (`cache/wrap/reach.py`), through any number of decorators. Refusing every doubtful function was rejected: programs that follow 0.2.0's manual pass `location=` to the cache alone. A callee that is only put in place after `wrap` can't be seen this way.

**The fourth erred both ways.** A fifth test, by a model, found a `TypeError` wherever any helper in reach had a parameter `location` or `scale`, and the location still lost behind `timed(kernel, x, **kw)` or `self.plan()(x, **kw)`. Callees are now resolved inside comprehensions too. Nothing is guessed where every callee names all its keywords, a function that is only called by name is never guessed, and nor is `scale`. That first lost the location behind `functools.wraps`, as the same test found: the inner signature was read against the outer code. Reading code can't be complete, so a callee that is made later or lies behind more than two guesses is still missed. See `tests/cache/test_forwarded_keywords.py`.

**The sixth watches the call.** Where a function takes `**kwargs` and its code shows no wish for the location, `cache/wrap/watching.py` follows the keywords from frame to frame as it runs. If they reach a function that names or reads `location`, the result is dropped, and this call and all later ones get the keyword. Unlike the first fix, it never passes a keyword that nothing asked for, and it raises if the first run wrote to an argument. See `tests/cache/test_late_callees.py`.

**`scale=` was lost in the same way**, as independent testing of the clients by a model found, even where the function popped it itself. We let the watch cover both keywords, and [later undid that](wrap-forced-its-scale-on-callees.md).

**Watching every call failed.** The retest, by a model, found solves 2 to 17 times as slow, helpers' variables kept alive, an error under `torch.compile`, and `scale=` forced on callees that had theirs already. Each kind of call is now watched only until it has had an input that is not zero.

**Cost.** One slower computation for each kind of call. The retest's solves take 1.06 to 1.16 times as long as unwrapped on a busy machine.

**Still open:** a callee that reading can't find, and that is compiled, runs in another thread or under `torch.compile`, or is chosen only by later inputs. No hook sees those, nor keywords that go through an object such as `SimpleNamespace`, nor any call while both a debugger and a profiler are at work. And where reading finds a callee that is given a `location` of its own beside the `**kwargs`, the call raises `TypeError`, as a direct one would; 0.2.0 kept the keyword. We left that, since calling on trial is how the first fix failed.

Tests: `test_a_function_that_does_not_ask_gets_no_keywords`, and `test_a_function_gets_the_keywords_that_it_takes`.
