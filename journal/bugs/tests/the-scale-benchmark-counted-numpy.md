---
summary: An idle cache node seemed to take 67 MB, because the benchmark forked it with NumPy loaded
status: fixed
release: 0.4.0
---
# The scale benchmark counted its own NumPy

With `--alone` or `--etcd`, `benchmarks/cluster_scale.py --cache-nodes 64` failed its limit of 60 MB for an idle cache node, at 67.

**Cause.** There it forks the nodes from itself, and it had imported NumPy to subtract two pairs of numbers. Nodes from `cluster up` took 46 MB, and one from `nearhit node` 49.

**Fix.** It does without NumPy, and with `--alone` its nodes take 53 MB. The product and the limit are unchanged.
