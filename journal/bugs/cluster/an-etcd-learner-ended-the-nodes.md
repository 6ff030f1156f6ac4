---
summary: A learner of etcd 3.6 answers with status 400, which ended nodes and jobs though other members served
status: fixed
release: 0.6.0
---

# An etcd learner ended the nodes

**Found by** a model's test with one real etcd behind three fronts, each of which played a learner in turn, as in a rolling replacement of members. Both nodes exited. No real learner of 3.6 was run.

**Cause.** The client took every status 400 for a wrong request, which no other member would take either. But the gateway maps three gRPC codes to 400.
One of them, 9 (`FailedPrecondition`), is about the state of the member. Learners of 3.4 and 3.5 answer with code 14 and status 503, which was retried.

**Fix.** Code 9 sends the client to the next member. If none serves in time, the registry counts as unavailable, which jobs outlast, and the error quotes the refusal.

| Not taken | Why |
|---|---|
| Look for the word "learner" | It would miss the next refusal of that kind |
| Take a refusal as final only when every member has given it | With one member down, a wrong password would take the whole timeout to report |

**Tests.** `tests/cluster/test_etcd_faults.py`, with a mock for the learner.
