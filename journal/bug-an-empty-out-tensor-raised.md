---
topic: Bugs
summary: `out=torch.empty(0)` raised under `wrap`
---

# `out=torch.empty(0)` raised under `wrap`

**Found by** independent testing of the clients, by a model.

**Cause.** `out` was looked at through NumPy before the call, after which PyTorch can't resize it.

**Fix.** A call with an empty tensor in `out` goes straight to the function.

**Cost.** Such calls get no hits.

**Test.** `test_an_empty_out_is_sized_by_the_function`.
