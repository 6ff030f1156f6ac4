---
summary: Steering a job on another release's nodes announced a length that it never made
status: fixed
release: 0.7.0
---

# Steering a job on another release's nodes announced a length that it never made

**Found by** an independent test, which a model ran. On nodes of 0.5.0, `jobs set` announced 100 iterations and the job made 40. `jobs finish` hung.

**Cause and fix.** These commands lacked the check of the nodes' release that `recon` makes. They now make it.

**Test.** `test_nodes_of_another_release_are_not_steered`.
