---
summary: The registry's checksums and the data folders' names use the stretched secret
status: fixed
release: 0.5.0
---
# The registry gave a short secret away

**Found by** an independent review of the manual's promises, which a model ran.

**How it showed.** The manual said that guessing a short secret is slow, but a reader of etcd could test a guess with one HMAC.

**Cause.** Only the handshake stretched the secret. The records' checksums didn't, nor did the name of a node's default data folder, which its row shows.

**Fix.** Both use the stretched secret, which for 32 characters or more is the secret itself. Old checksums still open, so receipts and backups do. The first node to start seals etcd's old values again, and each node renames its default folder and leaves a link.

**Left.** etcd's history and its backups keep the old values.

**Tests.** `tests/cluster/test_short_secret.py`.
