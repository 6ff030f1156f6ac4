---
summary: A result that was put under autocast was served to a lookup at full precision
status: fixed
release: 0.5.0
---
# `put` ignored PyTorch's settings

- **Found by:** an independent test, run by a model. An undeclared operator returned a float16 result for a float32 call.
- **Cause:** Only `wrap` put the gradient mode, autocast and precision into a call's identity.
- **Fix:** `lookup`, `lookup_many`, `put` and `putting` do so too.
- **Cost:** Some microseconds a call once PyTorch is imported. A `put` serves only lookups under the same settings.
- **Test:** `test_lookup_and_put_keep_the_settings_apart_too` in `tests/cache/test_torch_modes.py`.
