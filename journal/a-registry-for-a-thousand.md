---
topic: Clusters and their machines
summary: A large roster passes from agent to agent, and workers far back in line seldom read the registry
---

# The registry on a thousand nodes

1,000 joining nodes drew 415 MB from etcd, since each read every other's row.
