---
summary: `out=torch.empty(0)` raised under `wrap`
status: fixed
release: 0.3.0
---

# `out=torch.empty(0)` raised under `wrap`

**Found by** independent testing of the clients, by a model.

**Cause.** `out` was looked at through NumPy before the call, after which PyTorch can't resize it.

**Fix.** A call with an empty tensor in `out` goes straight to the function.

**Cost.** Such calls get no hits.

A further independent test, by a model, found that the same look kept a used `out` from growing in a later call. It is now read through DLPack, which leaves it free, and no such view outlives its use (`test_a_tensor_that_has_served_as_out_can_still_grow`).
An input tensor still can't grow once the cache has seen it, as after `numpy()`.

**Test.** `test_an_empty_out_is_sized_by_the_function`.
