---
summary: A crash of etcd or of a cache node ended every solver in which SIGPIPE had its default action.
status: fixed
release: 0.3.0
---

# A crash of etcd or of a cache node ended every solver in which SIGPIPE had its default action.

**Found by** independent testing by a model. Three of three clients died without a message when etcd was killed and started again.

**Cause.** Python ignores SIGPIPE, but a program may restore it. A write to a dead connection then ends the process.

**Fix.** Our own sockets send with `MSG_NOSIGNAL`. `http.client` and TLS take no flags, so a request to etcd blocks the signal in its thread, and discards it (`wire/sigpipe.py`).

**Cost.** Three more system calls for each request to etcd.

**Test.** `tests/wire/test_sigpipe.py`.
