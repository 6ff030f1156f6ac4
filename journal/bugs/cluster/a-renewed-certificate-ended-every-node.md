---
summary: Once a renewed client certificate's predecessor had expired, any new connection to etcd ended the node
status: fixed
release: 0.3.0
---

# Once a renewed client certificate's predecessor had expired, any new connection to etcd ended the node

**Found by** the second independent test of the operator's tools, run by a model.

**Cause.** A process read its certificate once, and a refusal was fatal even from an etcd that had served it before.

**Fix.** The files are read again after a failed attempt. Once etcd has served, a refused certificate or login counts as an outage,
which nodes outlast. At the start it is still an error at once. **Cost.** None.

**Test.** `test_a_refusal_is_only_a_delay_once_etcd_has_served` in `tests/cluster/test_etcd_logins.py`.
