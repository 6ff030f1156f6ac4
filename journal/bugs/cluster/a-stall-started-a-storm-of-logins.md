---
summary: With an etcd login, one stall started a lasting storm of logins
status: fixed
release: 0.4.0
---

# With an etcd login, one stall started a lasting storm of logins

**Cause.** Every failed attempt dropped the token, because a [restored etcd](a-login-never-rejoined-a-restored-etcd.md)
never answers a token from its lost future. A login costs etcd 70 to 90 ms of a core. So after a stall all clients logged in
at once, gave up after 2 s, and logged in again. With 250 clients for one core of etcd, 161 still waited 90 s after a stall of 12 s.

**Fix.** A token is dropped only if etcd refuses it, or leaves it unanswered both before and after answering a request without one.
A login runs in a thread with a limit of one to two minutes, and later calls wait for that one. So even when all tokens are
lost, as when etcd restarts, each client logs in once.

**Tests.** `test_a_stall_costs_no_login` and `test_a_slow_login_is_waited_for_and_not_made_again` in `tests/cluster/test_etcd_logins.py`.
With the same 250 clients, all were served 11 s after the stall, which is one round of their polling.
