---
summary: A cluster ran in a folder, and on a secret, that another user had made
status: fixed
release: 0.7.0
---

# A cluster ran in a folder, and on a secret, that another user had made

**Found by** an independent review of the design, which a model ran. In a folder that others can write, another user made `OUT.work` first, with a marker and a secret. The job ran, and that user passed the handshake, which lets them run code as ours.

**Cause.** Nothing asked who owns a folder or a secret.

**Fix.** `ownership.py` is the one judge. A folder, or a link to one, must belong to this user or to root, and not be writable by all. A secret must belong to them too, and not be open to all. Work folders are checked before anything is read from them. Data folders, `NEARHIT_DATA_DIR` and the ranks' roll are checked too.
Every process of a node checks again when it opens the cluster, since a folder without the sticky bit lets another user swap ours for theirs in mid-run.

| Question | Choice |
|---|---|
| Refuse a folder that the group can write? | No. Many systems give every user a umask of 002, and a cluster that a group shares needs it |
| Refuse an open mode behind a closed parent, such as a home of mode 700? | No. Nobody can reach it, and copies and restores often lose modes |
| Let a node join another user's cluster if its secret is shared with our group? | No. A member of that group can plant just that. The user must name the secret with `--secret-file` |
| Check commands that name a cluster? | Only the secret's mode. Naming it is the consent |
| A file server that shows our files under another number, as NFS does root's | A file that we make there tells which number is ours |

**Cost.** A second user's `nearhit node` needs `--secret-file`. A folder made under a umask of 0 needs one `chmod`, which the error gives.

**Also.** `disk.json` held a plain HMAC keyed with the secret, so local users could test guesses at a short one quickly. It now holds the stretched identity, and a node renews an old label when it starts. An earlier release then refuses that data folder, if the secret is short.

**Test.** `tests/cluster/test_other_users.py`.
