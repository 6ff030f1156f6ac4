---
summary: An etcd that wanted both a client certificate and a login refused every request
status: fixed
release: 0.3.0
---

# An etcd that wanted both a client certificate and a login refused every request

**Found by** the second independent test of the operator's tools, run by a model.

**Cause.** Without an `Accept` header, etcd takes its gateway's certificate for the user. It answered "permission denied", and
we log in only after "user name is empty".

**Fix.** Send the header. **Cost.** None.

**Test.** `test_a_certificate_and_a_login_work_together_and_outlast_a_restore` in `tests/cluster/test_etcd_logins.py`.
