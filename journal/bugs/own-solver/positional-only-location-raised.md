---
summary: `location=` raised `TypeError` for a function whose `location` is positional only
status: fixed
release: 0.3.0
---

# `location=` raised `TypeError` for a function whose `location` is positional only

The independent test of clients, run by a model, found it; compiled functions often have such signatures. The wrapper passed it on by name. `location` and `scale` now go by place where the function demands that. It costs nothing.

Test: `test_a_function_gets_the_keywords_that_it_takes`.
