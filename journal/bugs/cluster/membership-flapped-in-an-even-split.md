---
summary: In a partition of two nodes against two, the halves kept convicting each other and returning
status: fixed
release: 0.3.0
---

# In a partition of two nodes against two, the halves kept convicting each other and returning

**Found by** an independent fault campaign, run by a model. We reproduced it on four imitation machines that all kept their registry.

**Cause.** The halves' verdicts fall in the same second, so often only one node is left up. The other half then outnumbered that node and returned at once,
while its partner returned too, and it all began again.

**Fix.** A node that some witness doesn't reach waits 6 s before it returns. By then the last node's own half is back, and a tie keeps the other out.

| 21 cuts of 32 s | Cuts with several returns | With one | The last change, after |
|---|---|---|---|
| Before | 9 | 3 | 29.6 s |
| Now | 0 | 15 | 16.5 s |

All four were up within 2.2 s of each healing. That a job stands still meanwhile is [as it must be](../../decisions/failures/fault-testing.md): neither half holds the whole save.

**Cost.** A node that was wrongly found dead returns 6 s later while another node is silent.

**Test.** `test_after_crossed_verdicts_the_last_nodes_own_half_returns_first`.
