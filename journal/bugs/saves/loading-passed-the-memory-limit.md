---
summary: Readers of a save took an offloaded job past --memory, so they now follow its budget
status: fixed
release: 0.7.0
---

# Loading a save passed the memory limit

- **Found by:** an independent test, which a model ran.
- **How it showed:** Three nodes of 16 cores had their least `--memory`, and one was lost. The others took 1.2 to 1.5 times the limit as they loaded.
- **Cause:** A load had two readers a core, whatever the budget. Each holds a block of 4 MiB, and the pages of the offloaded arrays that it fills and writes out.
- **Fix:** Offloaded arrays get two readers, and one more for each 320 MiB of the arrays' budget. The same job now peaks at 222 MiB under 219, as it does before the loss.
- **Not tried:** The set-up's count of threads would follow the plan more closely, but your own solver's state has none.
- **Cost:** On one machine, 512 MiB loaded in 0.71 to 0.79 s with two readers, 0.62 to 0.71 with five, and 0.65 to 0.69 with 32. Slow links were not timed.
- **Test:** `test_the_readers_of_offloaded_arrays_follow_the_budget`.
