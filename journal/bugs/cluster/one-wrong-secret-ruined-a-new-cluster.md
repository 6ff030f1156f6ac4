---
summary: One wrong secret among nodes that started together ruined a new etcd cluster for good
status: fixed
release: 0.3.0
---

# One wrong secret among nodes that started together ruined a new etcd cluster for good

**Found by** the independent test of the operator's tools, run by a model.

**Cause.** All saw an empty roster and wrote their rows. Any row with another seal then stopped every reader.

**Fix.** A reader passes over foreign rows, and is refused only if they are the majority. If the odd node came first and alone, the others can't tell who is wrong,
and are refused as before; `cluster down` now clears such a lone node, unless the cluster holds a job.

Binding the name to the first secret by a swap was the first idea. The odd node can win that swap, and the cluster is then as lost as before.

**Cost.** None.

**Tests.** `tests/cluster/test_strangers.py`.
