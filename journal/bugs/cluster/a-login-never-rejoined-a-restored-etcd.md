---
summary: With a login, no node rejoined an etcd that was restored from a backup
status: fixed
release: 0.3.0
replaced: Its login after each timeout, by [a-stall-started-a-storm-of-logins](a-stall-started-a-storm-of-logins.md)
---

# With a login, no node rejoined an etcd that was restored from a backup

**Found by** the second independent test of the operator's tools, run by a model.

**Cause.** etcd leaves unanswered a request whose token was made after the backup, and the token was dropped only if etcd refused it.

**Fix.** Any failed attempt drops the token. **Cost.** A login after each timeout.

**Test.** `test_a_certificate_and_a_login_work_together_and_outlast_a_restore` in `tests/cluster/test_etcd_logins.py`.
