---
summary: A wrapped PyTorch function took 1.10 to 1.17 times as long where reuse didn't pay
status: fixed
release: 0.3.0
---

# A wrapped PyTorch function took 1.10 to 1.17 times as long where reuse didn't pay

- **Found by:** an independent test of the clients, run by a model.
- **How it showed:** `torch.fft.fft2` on unrelated inputs, after the cache had stepped aside. `stats()` showed no loss.
- **Cause:** A result is copied in case the function writes to it again. Arrays were spared that by their reference counts, and tensors never.
- **Fix:** A tensor is spared too if it is no view, owns its memory, and has as many users as a new one. The count of a storage's users is private to PyTorch;
  where it is missing, the tensor is copied as before.
- **What failed:** Asking after the result had been checked. `numpy()` pins a storage, so that it looks like another library's.
- **Limits:** The same script now gives 1.052, on an overloaded machine. A function that returns a view, or `tensor.numpy()`, still pays for the copy.
- **Test:** `tests/cache/test_private_tensors.py`.
- **Cost:** None: the fix only spares a copy.
