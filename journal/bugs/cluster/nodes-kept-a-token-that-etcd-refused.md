---
summary: Nodes never worked again once etcd's login was switched off
status: fixed
release: 0.7.0
---

# Nodes never worked again once etcd's login was switched off

**Found by** an independent test, which a model ran. After `etcdctl auth disable`, jobs stayed at "starting".

**Cause.** etcd then refuses every token, and every login. The client kept its refused token.

**Fix.** That answer to a login means that no token is needed.

**Test.** `test_a_node_goes_on_once_etcd_wants_no_more_logins`.
