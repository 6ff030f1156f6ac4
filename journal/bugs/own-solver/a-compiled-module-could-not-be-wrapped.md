---
summary: `wrap(torch.compile(module))` raised
status: fixed
release: 0.3.0
---

# `wrap(torch.compile(module))` raised

**Found by** an independent retest, by a model. 0.2.0 has it too.

**Cause.** The wrapper took the truth of the user's function, and a compiled module raises when it is asked for its length.

**Fix.** It compares with `None`.

**Cost.** None.

**Test.** `test_a_compiled_module_can_be_wrapped`.
