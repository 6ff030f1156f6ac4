---
summary: Entry points without a tensor, and a split operator's own methods, now keep the compiler out
status: fixed
release: 0.5.0
---

# `torch.compile` traced the cache's inner frames

**Found by.** An independent test of the clients, which a model ran.

**How it showed.** In a compiled step of a declared solver, `putting` and `SplitOperator.apply` raised `TorchRuntimeError` from inside nearhit.

**Cause.** The guard acted only if the compiler was reading its own frame. The compiler passes over a frame without tensors, such as `__enter__`, but still traces those that it calls. `keys`, `keys_of` and `apply` had no guard.

**Fix.** Once the compiler has been imported, every entry point without a deadline runs with it switched off. The split operator's methods and the client's have that guard too.

**Test.** `test_a_declared_solver_can_compile_its_step`.
