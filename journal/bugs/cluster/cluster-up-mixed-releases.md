---
summary: cluster up checks its nodes as node does
status: fixed
release: 0.5.0
---
# cluster up mixed releases

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** `cluster up` added nodes to running ones of 0.3.0. They declared each other dead, and the running job failed.

**Cause.** Only `nearhit node` checked a newcomer.

**Fix.** The launcher calls the same check before it publishes its nodes.

**Tests.** `test_cluster_up_adds_no_node_to_those_of_another_release`.
